//! Tests of row streams that resume on another follower.

use std::sync::Arc;

use lakeshared_pgformat::varlena::append_long;
use lakeshared_plan::{DataType, ScanError};
use lakeshared_scheduler::{ExecutionContext, NodeLimits, NodeResources};
use lakeshared_types::Datum;

use super::builders::encode_text;
use super::harness::{Row, create_context, create_morsel};
use crate::chunk::Chunk;
use crate::exchange::Part;
use crate::{DuplicateFilter, FragmentOutput, Morsel, StreamLog};

/// A coordinator that receives streams with one column, and records what its client gets.
struct Coordinator {
    context: ExecutionContext,
    data_type: DataType,
    filter: DuplicateFilter,
    log: StreamLog,
    delivered: Vec<Datum>,
}

impl Coordinator {
    fn new(data_type: DataType) -> Coordinator {
        let resources = NodeResources::new(NodeLimits {
            spill_directory: Some(std::env::temp_dir()),
            ..NodeLimits::default()
        });
        let context = create_context(usize::MAX).with_node_resources(Arc::new(resources));
        Coordinator {
            data_type,
            filter: DuplicateFilter::new(&context),
            log: StreamLog::new(&context),
            delivered: Vec::new(),
            context,
        }
    }

    fn receive_output(&mut self, datums: &[Datum]) {
        let rows: Vec<Row> = datums.iter().map(|datum| vec![datum.clone()]).collect();
        let Morsel {
            row_count, columns, ..
        } = create_morsel(&[self.data_type], &rows);
        let output = FragmentOutput {
            grouping_index: 0,
            part: Part::from_chunk(Chunk { row_count, columns }, 0),
        };
        self.log.append_output(&output);
        let result = self.filter.filter_output(output, &mut |output| {
            let chunk = output.part.get_chunk()?;
            let get_datum = |row| chunk.columns[0].get_value(row).to_datum();
            self.delivered.extend((0..chunk.row_count).map(get_datum));
            Ok(())
        });
        result.unwrap();
    }

    fn fail_stream(&mut self) {
        let log = std::mem::replace(&mut self.log, StreamLog::new(&self.context));
        self.filter.add_stream(log).unwrap();
    }
}

#[test]
fn each_delivered_row_is_removed_once() {
    let [empty, a, b] = ["", "a", "b"].map(encode_text);
    let mut coordinator = Coordinator::new(DataType::Text);
    coordinator.receive_output(&[a.clone(), Datum::Null, a.clone(), b.clone()]);
    coordinator.fail_stream();
    coordinator.receive_output(&[empty.clone(), a.clone(), a.clone(), a.clone(), Datum::Null]);
    coordinator.receive_output(&[b, Datum::Null]);
    assert_eq!(coordinator.delivered[4..], [empty, a, Datum::Null]);
    assert_eq!(coordinator.filter.check_completion(), Ok(()));
}

#[test]
fn row_that_recurs_with_another_value_is_not_delivered_again() {
    let encode_float = |value: f64| Datum::Word(value.to_bits() as i64);
    let mut coordinator = Coordinator::new(DataType::Float8);
    let first_rows = [(0.1 + 0.2) + 0.3, 1.0].map(encode_float);
    coordinator.receive_output(&first_rows);
    coordinator.fail_stream();
    coordinator.receive_output(&[0.1 + (0.2 + 0.3), 1.0, 2.0].map(encode_float));
    assert_eq!(coordinator.delivered, first_rows);
    let result = coordinator.filter.check_completion();
    assert!(matches!(result, Err(ScanError::Unavailable(_))));
}

#[test]
fn varlena_matches_in_every_physical_form() {
    let mut long_datum = Vec::new();
    append_long(&mut long_datum, b"abc");
    // The total length with the compression flag, the payload length, and three pglz literals.
    let compressed_datum = [&[12 << 2 | 2, 0, 0, 0, 3, 0, 0, 0, 0][..], b"abc"].concat();
    for datum in [long_datum, compressed_datum] {
        let mut coordinator = Coordinator::new(DataType::Text);
        coordinator.receive_output(&[Datum::Bytes(datum)]);
        coordinator.fail_stream();
        coordinator.receive_output(&["abc", "d"].map(encode_text));
        assert_eq!(coordinator.delivered[1..], [encode_text("d")]);
        assert_eq!(coordinator.filter.check_completion(), Ok(()));
    }
}

#[test]
fn withheld_rows_are_delivered_once_after_a_second_failure() {
    let mut coordinator = Coordinator::new(DataType::Int8);
    coordinator.receive_output(&[1, 2].map(Datum::Word));
    coordinator.fail_stream();
    coordinator.receive_output(&[3, 1].map(Datum::Word));
    coordinator.fail_stream();
    coordinator.receive_output(&[4, 2, 1].map(Datum::Word));
    assert_eq!(coordinator.delivered, [1, 2].map(Datum::Word));
    coordinator.receive_output(&[5, 3].map(Datum::Word));
    coordinator.receive_output(&[Datum::Word(6)]);
    assert_eq!(coordinator.delivered, [1, 2, 3, 4, 5, 6].map(Datum::Word));
    assert_eq!(coordinator.filter.check_completion(), Ok(()));
}
