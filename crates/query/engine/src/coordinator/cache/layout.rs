//! Splits an aggregation into *components*: groupings whose results can be subtracted.
//!
//! The first has the counts and sums. Each other one counts the rows of each value of an argument.
//! Values that are equal but distinguishable, such as `1.0` and `1.00`, are in separate groups, so
//! the removal of a row also removes its influence on a display scale.

use lakeshared_expression::representation::has_representations;
use lakeshared_expression::scalar::ExpressionCompiler;
use lakeshared_expression::value::is_comparable;
use lakeshared_plan::AggregateFunction::{
    AnyValue, Count, DenseDistinctCount, FloatMoments, FloatSum, Fold, Max, Min, Sum,
};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{
    Aggregate, ArithmeticOperator, ComparisonOperator, DataType, FoldFunction, NumberFunction,
    OrderFunction, Plan, ScalarFunction,
};

use super::create_refusal;
use super::definition::{Definition, find_type_modifier};
use crate::Result;
use crate::coordinator::inspection::list_columns;
use crate::coordinator::lowering::list_plan_types;

/// Its rows have the keys and then the totals.
#[derive(Clone, PartialEq)]
pub struct Component {
    /// Only the input rows that pass these count.
    pub predicates: Vec<Expression>,
    /// The first `group_width` are the same in all components. A counted value follows them.
    pub keys: Vec<Expression>,
    pub group_width: usize,
    /// The first is `count(*)`.
    pub totals: Vec<Aggregate>,
    /// If set, the component has only the first values of each group in this order.
    pub order: Option<ValueOrder>,
    pub types: Vec<DataType>,
}

#[derive(Clone, PartialEq)]
pub struct ValueOrder {
    pub is_descending: bool,
    /// Converts a value to the `OrderKey` by which it is compared.
    pub encoder: Option<ScalarFunction>,
}

impl ValueOrder {
    pub fn build_sort_key(&self, value: Expression) -> Expression {
        (self.encoder.iter()).fold(value, |value, encoder| {
            Expression::from_call(encoder.clone(), vec![value])
        })
    }
}

/// Where a state keeps one aggregate.
#[derive(Clone, Copy)]
pub enum Storage {
    /// This and the next have indexes of the first component's totals.
    Count(usize),
    Sum {
        sum_index: usize,
        count_index: usize,
    },
    /// The index of the first component's key that holds the argument.
    Key(usize),
    /// The index of the component that counts the values of the argument.
    Values(usize),
}

pub struct Layout {
    pub components: Vec<Component>,
    /// For each aggregate of the definition.
    pub storages: Vec<Storage>,
}

pub fn find_or_append<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    let index = items.iter().position(|existing| *existing == item);
    index.unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

pub fn build_representation(value: Expression) -> Expression {
    Expression::from_call(
        ScalarFunction::Number(NumberFunction::Representation),
        vec![value],
    )
}

pub fn test_positive(count: Expression) -> Expression {
    count.compare_with(
        ComparisonOperator::Greater,
        Expression::from_word(DataType::Int8, 0),
    )
}

struct LayoutBuilder<'d> {
    source: &'d Plan,
    source_types: Vec<DataType>,
    components: Vec<Component>,
}

impl LayoutBuilder<'_> {
    fn get_type(&self, expression: &Expression) -> Result<DataType> {
        let scalar = ExpressionCompiler::new(&self.source_types).compile_scalar(expression)?;
        Ok(scalar.data_type)
    }

    /// Returns keys that differ for any two values of `expression` that are equal but distinguishable.
    fn list_representation_keys(&self, expression: &Expression) -> Result<Vec<Expression>> {
        let mut operands = Vec::new();
        match self.get_type(expression)? {
            DataType::Numeric => self.collect_scale_operands(expression, &mut operands),
            data_type if has_representations(data_type) => operands.push(expression.clone()),
            data_type if is_comparable(data_type) && data_type != DataType::OrderKey => {}
            _ => {
                return Err(create_refusal(
                    "the type of an argument cannot be a group key",
                ));
            }
        }
        Ok(operands.into_iter().map(build_representation).collect())
    }

    /// Collects the parts of a `Numeric` expression whose display scales vary and determine its own.
    fn collect_scale_operands(&self, expression: &Expression, operands: &mut Vec<Expression>) {
        use NumberFunction::{Ceil, Constrain, Floor, Truncate};
        match expression {
            Expression::Constant { .. }
            | Expression::Cast { .. }
            | Expression::Round { .. }
            | Expression::Extract { .. }
            | Expression::Call {
                function: ScalarFunction::Number(Floor | Ceil | Truncate { .. } | Constrain { .. }),
                ..
            } => {}
            &Column(index) if find_type_modifier(self.source, index).is_some() => {}
            Expression::Arithmetic {
                operator,
                left,
                right,
                ..
            } if !matches!(
                operator,
                ArithmeticOperator::Divide | ArithmeticOperator::Modulo
            ) =>
            {
                self.collect_scale_operands(left, operands);
                self.collect_scale_operands(right, operands);
            }
            _ => _ = find_or_append(operands, expression.clone()),
        }
    }

    fn add_aggregate(&mut self, aggregate: &Aggregate) -> Result<Storage> {
        let (function, is_distinct) = (aggregate.function, aggregate.is_distinct);
        let argument = match &aggregate.argument {
            Some(argument) if function != Count || is_distinct => argument,
            _ => return Ok(Storage::Count(self.add_total(aggregate.clone()))),
        };
        match function {
            Sum | FloatSum | FloatMoments if !is_distinct => {
                if function == Sum {
                    self.add_keys(self.list_representation_keys(argument)?, aggregate)?;
                }
                let count = Aggregate {
                    function: Count,
                    ..aggregate.clone()
                };
                Ok(Storage::Sum {
                    sum_index: self.add_total(aggregate.clone()),
                    count_index: self.add_total(count),
                })
            }
            // The argument usually depends on the group keys, and then adds no groups.
            AnyValue => {
                let mut keys = self.list_representation_keys(argument)?;
                keys.insert(0, argument.clone());
                Ok(Storage::Key(self.add_keys(keys, aggregate)?[0]))
            }
            Min | Max => {
                let (value, encoder) = match argument {
                    Expression::Call {
                        function: encoder @ ScalarFunction::Order(OrderFunction::Encode, _),
                        arguments,
                    } => (&arguments[0], Some(encoder.clone())),
                    _ => (argument, None),
                };
                let is_descending = function == Max;
                self.add_values(
                    value,
                    aggregate,
                    Some(ValueOrder {
                        is_descending,
                        encoder,
                    }),
                )
            }
            Count
            | DenseDistinctCount
            | Sum
            | FloatSum
            | FloatMoments
            | Fold(FoldFunction::BitAnd | FoldFunction::BitOr) => {
                self.add_values(argument, aggregate, None)
            }
            _ => Err(create_refusal(
                "an aggregate function needs all of its input",
            )),
        }
    }

    fn add_total(&mut self, total: Aggregate) -> usize {
        find_or_append(&mut self.components[0].totals, total)
    }

    /// Adds keys to the first component that are NULL for the rows that fail the filter of `aggregate`.
    fn add_keys(&mut self, keys: Vec<Expression>, aggregate: &Aggregate) -> Result<Vec<usize>> {
        let add_key = |mut key: Expression| {
            if let Some(filter) = &aggregate.filter {
                let null = Expression::from_null(self.get_type(&key)?);
                key = key.guard_with(filter.clone(), null);
            }
            // A query can omit the group keys, so those do not count.
            let Component {
                keys, group_width, ..
            } = &mut self.components[0];
            let mut other_keys = keys.split_off(*group_width);
            let index = *group_width + find_or_append(&mut other_keys, key);
            keys.extend(other_keys);
            Ok(index)
        };
        keys.into_iter().map(add_key).collect()
    }

    fn add_values(
        &mut self,
        value: &Expression,
        aggregate: &Aggregate,
        order: Option<ValueOrder>,
    ) -> Result<Storage> {
        let first = &self.components[0];
        let mut component = Component::new(first.keys[..first.group_width].to_vec());
        component.keys.push(value.clone());
        component.keys.extend(self.list_representation_keys(value)?);
        component.predicates.extend(aggregate.filter.clone());
        component.predicates.push(value.clone().test_not_null());
        component.order = order;
        Ok(Storage::Values(find_or_append(
            &mut self.components,
            component,
        )))
    }
}

impl Layout {
    pub fn new(definition: &Definition) -> Result<Layout> {
        let mut builder = LayoutBuilder {
            source: &definition.source,
            source_types: list_plan_types(&definition.source)?,
            components: Vec::new(),
        };
        let mut keys = definition.keys.clone();
        for key in &definition.keys {
            keys.extend(builder.list_representation_keys(key)?);
        }
        builder.components.push(Component::new(keys));
        let storages = (definition.aggregates.iter())
            .map(|aggregate| builder.add_aggregate(aggregate))
            .collect::<Result<_>>()?;
        for index in 1..builder.components.len() {
            if builder.components[index].order.is_some() {
                builder.add_total(builder.components[index].build_input_count());
            }
        }
        let (types, rows) = (builder.source_types, Vec::new());
        let (no_rows, mut components) = (Plan::Values { types, rows }, builder.components);
        for component in &mut components {
            component.types = list_plan_types(&component.aggregate_input(no_rows.clone()))?;
        }
        Ok(Layout {
            components,
            storages,
        })
    }

    /// Tells whether a state has one row of counts and sums for each group.
    pub fn has_only_totals(&self) -> bool {
        self.components.len() == 1 && !self.has_hidden_keys()
    }

    /// Tells whether the first component has keys for display scales or `AnyValue`.
    pub fn has_hidden_keys(&self) -> bool {
        self.components[0].keys.len() > self.components[0].group_width
    }
}

impl Component {
    fn new(keys: Vec<Expression>) -> Component {
        Component {
            predicates: Vec::new(),
            group_width: keys.len(),
            keys,
            totals: vec![Aggregate::new(Count, None)],
            order: None,
            types: Vec::new(),
        }
    }

    /// Returns the component for an `input` whose last column is a further key, such as the sign.
    pub fn add_last_column_key(&self, input: &Plan) -> Component {
        let mut component = self.clone();
        component.keys.push(Column(input.count_columns() - 1));
        component
    }

    pub fn filter_input(&self, input: Plan) -> Plan {
        match self.predicates.is_empty() {
            true => input,
            false => input.add_filter(self.predicates.clone()),
        }
    }

    /// Returns the component's rows for `input`, with all values.
    pub fn aggregate_input(&self, input: Plan) -> Plan {
        (self.filter_input(input)).add_aggregation(self.keys.clone(), self.totals.clone())
    }

    /// Returns the aggregate that counts the input rows of a component of values.
    pub fn build_input_count(&self) -> Aggregate {
        Aggregate {
            filter: self.predicates.iter().rev().nth(1).cloned(),
            ..Aggregate::new(Count, Some(self.keys[self.group_width].clone()))
        }
    }

    /// Outputs `keys` and the sums of `totals` over `rows` of this component, for the groups that
    /// have input rows. A total is given by its index and a filter, and the first is `(0, None)`.
    pub fn add_up_rows(
        &self,
        rows: Plan,
        keys: Vec<Expression>,
        totals: &[(usize, Option<Expression>)],
    ) -> Plan {
        let (key_count, mut aggregates) = (keys.len(), Vec::new());
        let mut outputs = list_columns(0..key_count);
        for (index, filter) in totals {
            let (column_index, result) = (self.keys.len() + index, Column(outputs.len()));
            let function = match self.totals[*index].function {
                Count => Sum,
                function => function,
            };
            aggregates.push(Aggregate {
                filter: filter.clone(),
                ..Aggregate::new(function, Some(Column(column_index)))
            });
            outputs.push(match self.types[column_index] {
                DataType::Int8 => result.cast_to(DataType::Int8),
                _ => result,
            });
        }
        (rows
            .add_aggregation(keys, aggregates)
            .add_projection(outputs))
        .add_filter(vec![test_positive(Column(key_count))])
    }

    /// Returns one row for each group of `rows` of this component that has input rows.
    pub fn merge_rows(&self, rows: Plan) -> Plan {
        let totals = Vec::from_iter((0..self.totals.len()).map(|index| (index, None)));
        self.add_up_rows(rows, list_columns(0..self.keys.len()), &totals)
    }
}
