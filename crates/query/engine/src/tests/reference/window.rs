//! Window functions, by testing each pair of rows against the definition of the frame.

use lakeshared_plan::{Frame, FrameBound, RankKind, Window, WindowFunction};

use super::*;

struct Partition<'a> {
    window: &'a Window,
    types: &'a [DataType],
    rows: Vec<Row>,
    /// For each row, the index of its group of peers.
    groups: Vec<i64>,
}

pub fn interpret_window(window: &Window, types: &[DataType], rows: Vec<Row>) -> Result<Vec<Row>> {
    let mut partitions = BTreeMap::<String, Vec<Row>>::new();
    for row in rows {
        let columns = window.partition_columns.iter();
        let key: Vec<_> = columns.map(|&i| (types[i], row[i].clone())).collect();
        partitions.entry(format_key(&key)).or_default().push(row);
    }
    let compare_rows = |left: &Row, right: &Row| {
        let keys = window.sort_keys.iter();
        (keys.map(|key| compare_by_key(key, types, left, right)))
            .fold(Ordering::Equal, Ordering::then)
    };
    let mut output = Vec::new();
    for mut rows in partitions.into_values() {
        rows.sort_by(compare_rows);
        let peers = rows.chunk_by(|left, right| compare_rows(left, right).is_eq());
        let groups = peers.zip(0..).flat_map(|(peers, i)| vec![i; peers.len()]);
        let partition = Partition {
            window,
            types,
            groups: groups.collect(),
            rows,
        };
        for (index, row) in partition.rows.iter().enumerate() {
            let get_rank = |kind| partition.get_rank(kind, index) as usize;
            if (window.limit).is_none_or(|limit| get_rank(limit.kind) <= limit.max_rank) {
                let functions = window.functions.iter();
                let results = functions.map(|function| partition.evaluate(function, index));
                output.push([row.clone(), results.collect::<Result<_>>()?].concat());
            }
        }
    }
    Ok(output)
}

impl Partition<'_> {
    fn get_rank(&self, kind: RankKind, index: usize) -> i64 {
        let group = self.groups[index];
        1 + match kind {
            RankKind::RowNumber => index as i64,
            RankKind::Rank => self.groups.partition_point(|&other| other < group) as i64,
            RankKind::DenseRank => group,
        }
    }

    fn list_frame_rows(&self, frame: Frame, index: usize) -> Vec<Row> {
        let compare = |other: usize, bound| match bound {
            FrameBound::Unbounded => Ordering::Equal,
            FrameBound::Rows(offset) => (other as i64 - index as i64).cmp(&offset),
            FrameBound::Groups(offset) => (self.groups[other] - self.groups[index]).cmp(&offset),
            FrameBound::Value(column) => {
                let (key, mut limit) = (&self.window.sort_keys[0], self.rows[index].clone());
                limit[key.column_index] = limit[column].clone();
                compare_by_key(key, self.types, &self.rows[other], &limit)
            }
        };
        (0..self.rows.len())
            .filter(|&row| compare(row, frame.start).is_ge() && compare(row, frame.end).is_le())
            .map(|row| self.rows[row].clone())
            .collect()
    }

    fn evaluate(&self, function: &WindowFunction, index: usize) -> Result<Datum> {
        match *function {
            WindowFunction::Rank(kind) => Ok(Datum::Word(self.get_rank(kind, index))),
            WindowFunction::Value {
                column,
                row_index,
                frame,
            } => {
                let mut rows = self.list_frame_rows(frame, index).into_iter();
                let row = match usize::try_from(row_index) {
                    Ok(row_index) => rows.nth(row_index),
                    Err(_) => rows.nth_back(!row_index as usize),
                };
                Ok(row.map_or(Datum::Null, |row| row[column].clone()))
            }
            WindowFunction::Aggregate {
                function,
                column,
                frame,
            } => {
                let call = create_call(function, column.map(Expression::Column));
                compute_aggregate(&call, self.types, &self.list_frame_rows(frame, index))
            }
            _ => panic!("only the engine creates {function:?}"),
        }
    }
}
