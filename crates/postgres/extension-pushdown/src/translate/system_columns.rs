//! `ctid`, `tableoid` and whole-row references. Each is computed above the filter of its relation and
//! below all joins, so that an outer join makes it NULL.

use lakeshared_plan::{DataType, Expression, Plan, RecordShape, RowFunction, ScalarFunction};
use lakeshared_types::ColumnLayout;
use pgrx::PgTupleDesc;
use pgrx::pg_sys::{self, AttrNumber};

use super::call::build_call;
use super::expression::{build_boolean, build_null};
use super::percentile::get_layout;
use super::{ColumnId, Translator, Unsupported};
use crate::nodes::{Expr, insert_unique, read_list};
use crate::source::{Input, Source, SubquerySource};

pub const WHOLE_ROW_ATTRIBUTE: AttrNumber = 0;
pub const TUPLE_ID_ATTRIBUTE: AttrNumber = pg_sys::SelfItemPointerAttributeNumber as AttrNumber;
pub const TABLE_OID_ATTRIBUTE: AttrNumber = pg_sys::TableOidAttributeNumber as AttrNumber;
/// `ctid` as an `int8`. PostgreSQL has neither this attribute nor the next two.
pub const ADDRESS_ATTRIBUTE: AttrNumber = -100;
/// The `int8` index of the row's table among the scanned partitions or inheritance children.
pub const LEAF_INDEX_ATTRIBUTE: AttrNumber = -101;
/// True in each row of the relation.
const PRESENCE_ATTRIBUTE: AttrNumber = -102;

/// If `call` is `count(relation.*)`, returns a column with the same count.
pub(super) fn find_presence_column(call: pg_sys::Aggref) -> Option<ColumnId> {
    if call.aggfnoid.to_u32() != pg_sys::F_COUNT_ANY || !call.aggdistinct.is_null() {
        return None;
    }
    // SAFETY: This aggregate has an argument, in a target entry.
    let argument = unsafe { Expr::new(read_list::<pg_sys::TargetEntry>(call.args)[0].read().expr) };
    let var = argument.downcast::<pg_sys::Var>()?;
    (var.varattno == WHOLE_ROW_ATTRIBUTE).then_some(ColumnId {
        range_index: var.varno,
        attribute_number: PRESENCE_ATTRIBUTE,
    })
}

/// Returns the registered descriptor of an anonymous record with the columns of `subquery`.
fn describe_anonymous_record(subquery: &SubquerySource) -> pg_sys::TupleDesc {
    let outputs = &subquery.branches[0].outputs;
    // SAFETY: Each attribute of the new descriptor is initialized.
    unsafe {
        let descriptor = pg_sys::CreateTemplateTupleDesc(outputs.len() as i32);
        for ((output, name), number) in outputs.iter().zip(&subquery.column_names).zip(1..) {
            let type_oid = pg_sys::exprType(output.as_ptr());
            pg_sys::TupleDescInitEntry(descriptor, number, name.as_ptr(), type_oid, -1, 0);
            pg_sys::TupleDescInitEntryCollation(descriptor, number, output.get_collation());
        }
        pg_sys::BlessTupleDesc(descriptor)
    }
}

/// Returns the header of a datum with `descriptor` whose fields are all NULL.
fn build_record_header(descriptor: &PgTupleDesc<'_>) -> Vec<u8> {
    let (values, null_flags) = (
        vec![pg_sys::Datum::null(); descriptor.len()],
        vec![true; descriptor.len()],
    );
    // SAFETY: Both arrays have an element for each attribute, and the datum has the tuple's length.
    unsafe {
        let tuple =
            pg_sys::heap_form_tuple(descriptor.as_ptr(), values.as_ptr(), null_flags.as_ptr());
        let datum = pg_sys::heap_copy_tuple_as_datum(tuple, descriptor.as_ptr());
        std::slice::from_raw_parts(datum.cast_mut_ptr(), (*tuple).t_len as usize).to_vec()
    }
}

/// Returns the type of `whole_row`, which refers to `input`, and the attributes that are not dropped.
fn describe_record(input: &Input, whole_row: Expr) -> Option<(RecordShape, Vec<AttrNumber>)> {
    const DROPPED_LAYOUT: ColumnLayout = ColumnLayout {
        length: 1,
        alignment: 1,
        is_by_value: true,
    };
    // SAFETY: The type is composite, and both descriptors are in the current memory context.
    let descriptor = unsafe {
        PgTupleDesc::from_pg_unchecked(match (input, whole_row.get_base_type()) {
            (Input::Subquery(subquery), pg_sys::RECORDOID) => describe_anonymous_record(subquery),
            (_, type_oid)
                if type_oid == pg_sys::RECORDOID || !pg_sys::type_is_rowtype(type_oid) =>
            {
                return None;
            }
            (_, type_oid) => pg_sys::lookup_rowtype_tupdesc_copy(type_oid, -1),
        })
    };
    if let Input::Subquery(subquery) = input {
        // SAFETY: The outputs are expressions.
        let output_types = subquery.branches[0]
            .outputs
            .iter()
            .map(|node| unsafe { pg_sys::exprType(node.as_ptr()) });
        output_types
            .eq(descriptor.iter().map(|column| column.atttypid))
            .then_some(())?;
    }
    let layouts = descriptor.iter().map(|column| {
        if column.attisdropped {
            DROPPED_LAYOUT
        } else {
            get_layout(column.atttypid)
        }
    });
    let shape = RecordShape {
        header: build_record_header(&descriptor),
        layouts: layouts.collect(),
    };
    let columns = descriptor.iter().filter(|column| !column.attisdropped);
    Some((shape, columns.map(|column| column.attnum).collect()))
}

impl Translator {
    /// Like `translate_filtered_input`, but returns `None` unless one of `required_columns` is computed
    /// from other columns of the relation `source`.
    pub(super) fn translate_system_columns(
        &mut self,
        source: &Source,
        required_columns: &[ColumnId],
    ) -> Result<Option<Plan>, Unsupported> {
        let (range_index, computed_attributes): (_, &[_]) = match &source.input {
            Input::Table(table) => (
                table.range_index,
                &[PRESENCE_ATTRIBUTE, WHOLE_ROW_ATTRIBUTE, TUPLE_ID_ATTRIBUTE],
            ),
            Input::Subquery(subquery) => (
                subquery.range_index,
                &[PRESENCE_ATTRIBUTE, WHOLE_ROW_ATTRIBUTE],
            ),
            Input::Local(input) if input.relations.len() == 1 => {
                (input.relations[0].range_index, &[PRESENCE_ATTRIBUTE])
            }
            _ => return Ok(None),
        };
        let identify_column = |attribute_number| ColumnId {
            range_index,
            attribute_number,
        };
        let mut computed_columns = computed_attributes.iter().copied().map(identify_column);
        let Some(column) = computed_columns.find(|column| required_columns.contains(column)) else {
            return Ok(None);
        };
        let (function, arguments) = match column.attribute_number {
            PRESENCE_ATTRIBUTE => (None, Vec::new()),
            TUPLE_ID_ATTRIBUTE => (
                Some(RowFunction::BuildTupleId),
                vec![Some(ADDRESS_ATTRIBUTE)],
            ),
            _ => {
                let whole_row = self
                    .whole_rows
                    .iter()
                    .find(|node| node.list_range_indexes() == [range_index]);
                let (shape, numbers) = whole_row
                    .and_then(|&node| describe_record(&source.input, node))
                    .ok_or_else(|| Unsupported::new("this whole-row reference"))?;
                let fields = (1..=shape.layouts.len() as AttrNumber)
                    .map(|number| numbers.binary_search(&number).ok().map(|_| number))
                    .collect();
                (Some(RowFunction::BuildRecord(shape)), fields)
            }
        };
        let mut input_columns = required_columns.to_vec();
        input_columns.retain(|&other| other != column);
        for &number in arguments.iter().flatten() {
            insert_unique(&mut input_columns, identify_column(number));
        }
        let input = self.translate_filtered_input(source, &input_columns)?;
        let read_argument = |number: Option<AttrNumber>| {
            number.map_or(Ok(build_null(DataType::Bool)), |number| {
                self.translate_column(identify_column(number), DataType::Bool)
            })
        };
        let arguments = arguments
            .into_iter()
            .map(read_argument)
            .collect::<Result<_, _>>()?;
        let value = function.map_or(build_boolean(true), |function| {
            build_call(ScalarFunction::Row(function), arguments)
        });
        let outputs = (0..self.input_columns.len())
            .map(Expression::Column)
            .chain([value]);
        self.input_columns.push(column);
        Ok(Some(input.add_projection(outputs)))
    }
}
