//! Translates an aggregation over a filtered scan into one loop over the rows of a morsel.
//!
//! The loop is specialized for the constants of the plan, and for the code widths, scales and NULLs
//! of the columns. It has no overflow checks, which favors it in the comparison.

use anyhow::{Result, bail};
use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I8, I16, I32, I64};
use cranelift_codegen::ir::{AbiParam, InstBuilder, MemFlagsData, Value};
use cranelift_frontend::{FunctionBuilder, FunctionBuilderContext};
use cranelift_jit::{JITBuilder, JITModule};
use cranelift_module::{Module, default_libcall_names};
use lakeshared_plan::{Aggregate, ArithmeticOperator, ComparisonOperator, Expression};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ColumnShape {
    /// 0 if every code is zero.
    pub code_bytes: usize,
    pub scale: u16,
    pub has_nulls: bool,
    pub has_dictionary: bool,
}

/// The run-time part of a column.
#[repr(C)]
pub struct ColumnArguments {
    pub codes: *const u8,
    pub base: i64,
    pub validity: *const u64,
    /// The table-wide integer of each dictionary entry.
    pub translation: *const i64,
}

/// A key column, whose integers are `min..min + size`.
pub struct Key {
    pub column_index: usize,
    pub min: i64,
    pub size: i64,
}

pub struct Query<'a> {
    pub predicates: &'a [Expression],
    pub keys: Vec<Key>,
    pub aggregates: &'a [Aggregate],
}

/// Takes the columns, the visibility words, the row count, and one total for each group and
/// aggregate.
pub type RowLoop = unsafe extern "C" fn(*const ColumnArguments, *const u64, usize, *mut i64);

/// With `skips_rows`, a row that fails a predicate takes a branch. Otherwise it adds zeros. The code
/// is never freed.
pub fn compile_loop(
    query: &Query<'_>,
    shapes: &[ColumnShape],
    skips_rows: bool,
) -> Result<RowLoop> {
    let flags = [("opt_level", "speed"), ("enable_verifier", "false")];
    let mut module = JITModule::new(JITBuilder::with_flags(&flags, default_libcall_names())?);
    let mut context = module.make_context();
    context.func.signature.params = vec![AbiParam::new(I64); 4];
    let id = module.declare_anonymous_function(&context.func.signature)?;
    let mut builder_context = FunctionBuilderContext::new();
    let builder = FunctionBuilder::new(&mut context.func, &mut builder_context);
    let mut emitter = Emitter {
        builder,
        shapes,
        columns: Vec::new(),
    };
    emitter.emit_loop(query, skips_rows)?;
    emitter.builder.finalize(module.target_config());
    module.define_function(id, &mut context)?;
    module.finalize_definitions()?;
    // SAFETY: The function has four 64-bit parameters and the platform's calling convention.
    Ok(unsafe { std::mem::transmute::<*const u8, RowLoop>(module.get_finalized_function(id)) })
}

struct Emitter<'a> {
    builder: FunctionBuilder<'a>,
    shapes: &'a [ColumnShape],
    /// The fields of each column's `ColumnArguments`.
    columns: Vec<[Value; 4]>,
}

impl Emitter<'_> {
    fn emit_loop(&mut self, query: &Query<'_>, skips_rows: bool) -> Result<()> {
        let [entry, header, body, update, next, exit] =
            [(); 6].map(|()| self.builder.create_block());
        self.builder.append_block_params_for_function_params(entry);
        self.builder.switch_to_block(entry);
        let [columns, visibility, row_count, totals] =
            self.builder.block_params(entry).try_into()?;
        for index in 0..self.shapes.len() as i32 {
            let fields = [0, 8, 16, 24].map(|offset| {
                (self.builder.ins()).load(
                    I64,
                    MemFlagsData::trusted(),
                    columns,
                    index * 32 + offset,
                )
            });
            self.columns.push(fields);
        }
        let row = self.builder.append_block_param(header, I64);
        let zero = self.builder.ins().iconst(I64, 0);
        self.builder.ins().jump(header, &[zero.into()]);

        self.builder.switch_to_block(header);
        let has_row = self
            .builder
            .ins()
            .icmp(IntCC::UnsignedLessThan, row, row_count);
        self.builder.ins().brif(has_row, body, &[], exit, &[]);

        self.builder.switch_to_block(body);
        let mut is_selected = self.emit_bit(visibility, row);
        for predicate in query.predicates {
            let (passes, _) = self.emit_expression(predicate, row)?;
            is_selected = self.builder.ins().band(is_selected, passes);
        }
        match skips_rows {
            true => self.builder.ins().brif(is_selected, update, &[], next, &[]),
            false => self.builder.ins().jump(update, &[]),
        };

        self.builder.switch_to_block(update);
        self.emit_update(query, row, totals, (!skips_rows).then_some(is_selected))?;
        self.builder.ins().jump(next, &[]);

        self.builder.switch_to_block(next);
        let next_row = self.add_constant(row, 1);
        self.builder.ins().jump(header, &[next_row.into()]);

        self.builder.switch_to_block(exit);
        self.builder.ins().return_(&[]);
        self.builder.seal_all_blocks();
        Ok(())
    }

    fn emit_update(
        &mut self,
        query: &Query<'_>,
        row: Value,
        totals: Value,
        is_selected: Option<Value>,
    ) -> Result<()> {
        let (mut address, mut stride) = (totals, query.aggregates.len() as i64 * 8);
        for key in &query.keys {
            let integer = self.emit_column(key.column_index, row);
            let position = self.add_constant(integer, -key.min);
            let offset = self.multiply_by_constant(position, stride);
            address = self.builder.ins().iadd(address, offset);
            stride *= key.size;
        }
        for (aggregate, offset) in query.aggregates.iter().zip((0..).step_by(8)) {
            let mut addend = match &aggregate.argument {
                Some(argument) => self.emit_expression(argument, row)?.0,
                None => self.builder.ins().iconst(I64, 1),
            };
            let filter = aggregate
                .filter
                .as_ref()
                .map(|filter| self.emit_expression(filter, row));
            for flag in filter
                .transpose()?
                .map(|(flag, _)| flag)
                .into_iter()
                .chain(is_selected)
            {
                let mask = self.builder.ins().ineg(flag);
                addend = self.builder.ins().band(addend, mask);
            }
            let total = self
                .builder
                .ins()
                .load(I64, MemFlagsData::trusted(), address, offset);
            let total = self.builder.ins().iadd(total, addend);
            self.builder
                .ins()
                .store(MemFlagsData::trusted(), total, address, offset);
        }
        Ok(())
    }

    /// Returns the integer and its scale. Only the left column of a comparison can have NULLs.
    fn emit_expression(&mut self, expression: &Expression, row: Value) -> Result<(Value, u16)> {
        Ok(match expression {
            &Expression::Column(index) => (self.emit_column(index, row), self.shapes[index].scale),
            Expression::Cast { operand, .. } => self.emit_expression(operand, row)?,
            Expression::Constant { value, .. } => {
                let Some((integer, scale)) = crate::convert_to_scaled(value.into()) else {
                    bail!("unsupported constant {value:?}");
                };
                (self.builder.ins().iconst(I64, integer), scale)
            }
            Expression::Arithmetic {
                operator: ArithmeticOperator::Multiply,
                left,
                right,
                ..
            } => {
                let (left, right) = (
                    self.emit_expression(left, row)?,
                    self.emit_expression(right, row)?,
                );
                (self.builder.ins().imul(left.0, right.0), left.1 + right.1)
            }
            Expression::Arithmetic {
                operator,
                left,
                right,
                ..
            } => {
                let (left, right, scale) = self.emit_aligned_operands(left, right, row)?;
                match operator {
                    ArithmeticOperator::Add => (self.builder.ins().iadd(left, right), scale),
                    ArithmeticOperator::Subtract => (self.builder.ins().isub(left, right), scale),
                    _ => bail!("unsupported operator {operator:?}"),
                }
            }
            Expression::Compare {
                operator,
                left,
                right,
            } => (self.emit_comparison(*operator, left, right, row)?, 0),
            _ => bail!("unsupported expression {expression:?}"),
        })
    }

    fn emit_comparison(
        &mut self,
        operator: ComparisonOperator,
        left: &Expression,
        right: &Expression,
        row: Value,
    ) -> Result<Value> {
        let condition = match operator {
            ComparisonOperator::Equal => IntCC::Equal,
            ComparisonOperator::NotEqual => IntCC::NotEqual,
            ComparisonOperator::Less => IntCC::SignedLessThan,
            ComparisonOperator::LessOrEqual => IntCC::SignedLessThanOrEqual,
            ComparisonOperator::Greater => IntCC::SignedGreaterThan,
            ComparisonOperator::GreaterOrEqual => IntCC::SignedGreaterThanOrEqual,
        };
        let (left_value, right_value, _) = self.emit_aligned_operands(left, right, row)?;
        let flag = self.builder.ins().icmp(condition, left_value, right_value);
        let flag = self.builder.ins().uextend(I64, flag);
        Ok(match *left {
            Expression::Column(index) if self.shapes[index].has_nulls => {
                let is_valid = self.emit_bit(self.columns[index][2], row);
                self.builder.ins().band(flag, is_valid)
            }
            _ => flag,
        })
    }

    fn emit_aligned_operands(
        &mut self,
        left: &Expression,
        right: &Expression,
        row: Value,
    ) -> Result<(Value, Value, u16)> {
        let sides = [
            self.emit_expression(left, row)?,
            self.emit_expression(right, row)?,
        ];
        let scale = sides[0].1.max(sides[1].1);
        let [left, right] = sides.map(|(value, own_scale)| {
            self.multiply_by_constant(value, 10i64.pow((scale - own_scale).into()))
        });
        Ok((left, right, scale))
    }

    fn emit_column(&mut self, index: usize, row: Value) -> Value {
        let ([codes, base, _, translation], shape) = (self.columns[index], self.shapes[index]);
        let integer = match shape.code_bytes {
            0 => base,
            code_bytes => {
                let code = self.load_element(codes, row, code_bytes);
                self.builder.ins().iadd(code, base)
            }
        };
        match shape.has_dictionary {
            true => self.load_element(translation, integer, 8),
            false => integer,
        }
    }

    fn emit_bit(&mut self, words: Value, row: Value) -> Value {
        let [one, six] = [1, 6].map(|value| self.builder.ins().iconst(I64, value));
        let word_index = self.builder.ins().ushr(row, six);
        let word = self.load_element(words, word_index, 8);
        let shifted = self.builder.ins().ushr(word, row);
        self.builder.ins().band(shifted, one)
    }

    /// The load is marked as pure, so that equal ones are merged.
    fn load_element(&mut self, array: Value, index: Value, element_bytes: usize) -> Value {
        let offset = self.multiply_by_constant(index, element_bytes as i64);
        let address = self.builder.ins().iadd(array, offset);
        let element_type = [I8, I16, I32, I64][element_bytes.ilog2() as usize];
        let flags = MemFlagsData::trusted().with_readonly().with_can_move();
        let element = self.builder.ins().load(element_type, flags, address, 0);
        match element_bytes {
            8 => element,
            _ => self.builder.ins().uextend(I64, element),
        }
    }

    fn add_constant(&mut self, value: Value, constant: i64) -> Value {
        let constant = self.builder.ins().iconst(I64, constant);
        self.builder.ins().iadd(value, constant)
    }

    fn multiply_by_constant(&mut self, value: Value, constant: i64) -> Value {
        let constant = self.builder.ins().iconst(I64, constant);
        self.builder.ins().imul(value, constant)
    }
}
