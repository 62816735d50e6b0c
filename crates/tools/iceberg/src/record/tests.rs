//! Seeded histories of DDL, overlapping publications and expiries. Each starts with publications
//! of release 0.1.0, and the metadata is checked after each step.

use std::collections::BTreeMap;

use rand::prelude::*;

use super::*;
use crate::column::ColumnType;
use crate::metadata::build_metadata;

const COLUMN_NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

#[derive(Clone, Debug)]
struct Definition {
    oid: u32,
    attribute_names: Vec<Option<String>>,
}

struct History {
    random: StdRng,
    record: TableRecord,
    seconds: u64,
    /// Indexed by LSN.
    definitions: Vec<Definition>,
    staged_snapshots: Vec<Snapshot>,
    /// The current snapshot's ID after each second.
    current_ids: BTreeMap<u64, Option<i64>>,
    refusal_count: usize,
    publication_count: usize,
}

fn build_time(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

impl History {
    fn new(seed: u64) -> History {
        History {
            random: StdRng::seed_from_u64(seed),
            record: TableRecord::new(&TableName {
                database: "postgres".into(),
                schema: "public".into(),
                table: "loans".into(),
            }),
            seconds: 0,
            definitions: vec![Definition {
                oid: 0,
                attribute_names: vec![Some("a".into()), Some("b".into())],
            }],
            staged_snapshots: Vec::new(),
            current_ids: BTreeMap::new(),
            refusal_count: 0,
            publication_count: 0,
        }
    }

    fn change_table(&mut self, can_replace: bool) {
        let (random, definitions) = (&mut self.random, &mut self.definitions);
        let mut table = definitions.last().unwrap().clone();
        let names = &mut table.attribute_names;
        let index = random.random_range(0..names.len());
        let name = Some(COLUMN_NAMES.choose(random).unwrap().to_string());
        match random.random_range(0..if can_replace { 6 } else { 4 }) {
            0 | 1 if !names.contains(&name) => names.push(name),
            2 if !names.contains(&name) && names[index].is_some() => names[index] = name,
            3 if names.iter().flatten().count() > 1 => names[index] = None,
            4 => {
                names.retain(Option::is_some);
                names.shuffle(random);
                table.oid = definitions.len() as u32;
            }
            5 => {
                let oid = definitions.choose(random).unwrap().oid;
                table.clone_from(definitions.iter().rfind(|item| item.oid == oid).unwrap());
            }
            _ => {}
        }
        definitions.push(table);
    }

    /// Returns a snapshot without a schema, and its columns with their attribute numbers.
    fn choose_snapshot(&mut self) -> (Snapshot, Vec<Column>) {
        let lsn = match self.random.random_bool(0.25) {
            true => self.random.random_range(0..self.definitions.len()),
            false => self.definitions.len() - 1,
        };
        let names = (1..).zip(self.definitions[lsn].attribute_names.clone());
        let columns = names.filter_map(|(id, name)| {
            Some(Column {
                id,
                name: name.filter(|_| self.random.random_bool(0.85))?,
                column_type: ColumnType::Int,
            })
        });
        let columns = columns.collect();
        let snapshot = Snapshot {
            id: self.seconds as i64,
            lsn: Lsn(lsn as u64),
            time: build_time(self.seconds),
            image_row_count: self.random.random_range(0..3),
            tail_row_count: 0,
            parent_id: None,
            sequence_number: 0,
            schema_id: self.record.schemas.len(),
            manifest_list_url: String::new(),
        };
        (snapshot, columns)
    }

    fn run_version_1_step(&mut self) {
        self.change_table(false);
        let (snapshot, columns) = self.choose_snapshot();
        self.record.schemas.push(columns);
        self.record.snapshots.push(snapshot);
    }

    fn stage_snapshot(&mut self, record: &mut TableRecord) -> anyhow::Result<()> {
        let (mut snapshot, columns) = self.choose_snapshot();
        let definition = self.get_definition(&snapshot);
        let version = TableVersion {
            id: (1, definition.oid),
            lsn: snapshot.lsn,
            attribute_names: &definition.attribute_names,
            columns: &columns,
            exact_scales: &[],
        };
        snapshot.schema_id = record.stage_snapshot(snapshot.id, &version, |id| {
            let other = self.record.snapshots.iter().find(|item| item.id == id);
            let other = other.filter(|other| other.image_row_count > 0);
            Ok(other.is_some_and(|other| self.get_definition(other).oid == definition.oid))
        })?;
        let index = (record.snapshots).partition_point(|other| other.lsn <= snapshot.lsn);
        if let Some(adjacent) = record.snapshots.get(index).or(record.snapshots.last())
            && self.staged_snapshots.is_empty()
            && self.get_definition(adjacent).oid != definition.oid
        {
            for column in &record.schemas[snapshot.schema_id] {
                let mut others = record.schemas[adjacent.schema_id].iter();
                assert!(others.all(|other| other.name != column.name || other.id == column.id));
            }
        }
        self.staged_snapshots.push(snapshot);
        self.publication_count += 1;
        Ok(())
    }

    fn change_record(&mut self, record: &mut TableRecord) -> anyhow::Result<()> {
        self.staged_snapshots.shuffle(&mut self.random);
        if self.random.random_bool(0.1) {
            let max_time = build_time(self.random.random_range(0..self.seconds));
            let snapshots = record.snapshots.clone();
            let kept_count = self.random.random_range(0..3);
            record.remove_old_snapshots(kept_count, max_time);
            for (index, snapshot) in snapshots.iter().rev().enumerate() {
                let is_current = index == 0 && !record.snapshots.is_empty();
                let is_kept = is_current || index < kept_count || snapshot.time > max_time;
                assert_eq!(record.snapshots.contains(snapshot), is_kept);
            }
        } else if let Some(mut snapshot) =
            (self.staged_snapshots).pop_if(|_| self.random.random_bool(0.8))
        {
            snapshot.time = build_time(self.seconds);
            match self.random.random_bool(0.9) {
                true => record.commit_snapshot(snapshot)?,
                false => record.cancel_snapshot(snapshot.id),
            }
        } else {
            self.stage_snapshot(record)?;
        }
        Ok(())
    }

    fn run_step(&mut self) {
        if self.random.random_bool(0.5) {
            self.change_table(true);
        }
        let mut record = self.record.clone();
        match record.apply_change(build_time(self.seconds), |item| self.change_record(item)) {
            Ok(()) => self.record = record,
            Err(error) => {
                assert!(error.to_string().starts_with("column "), "{error}");
                self.refusal_count += 1;
            }
        }
    }

    fn get_definition(&self, snapshot: &Snapshot) -> &Definition {
        &self.definitions[snapshot.lsn.0 as usize]
    }

    fn check_field_ids(&self) {
        let (mut ids, mut indexes) = (BTreeMap::new(), BTreeMap::new());
        for snapshot in &self.record.snapshots {
            let table = self.get_definition(snapshot);
            for Column { id, name, .. } in &self.record.schemas[snapshot.schema_id] {
                let mut names = table.attribute_names.iter();
                let index = names.position(|other| other.as_ref() == Some(name));
                assert_eq!(*ids.entry((table.oid, index)).or_insert(id), id);
                assert_eq!(*indexes.entry((table.oid, id)).or_insert(index), index);
            }
        }
    }

    fn check_time_travel(&self) {
        if self.record.snapshot_log.is_empty() {
            return;
        }
        let metadata = build_metadata(&self.record, "", build_time(self.seconds));
        let [entries, snapshots] =
            ["snapshot-log", "snapshots"].map(|key| metadata[key].as_array().unwrap());
        assert!(snapshots.is_sorted_by_key(|snapshot| snapshot["timestamp-ms"].as_u64()));
        let mut has_expired = false;
        for (seconds, &current_id) in self.current_ids.iter().rev() {
            has_expired |= !(self.record.snapshots.iter()).any(|item| Some(item.id) == current_id);
            let entry = (entries.iter())
                .rfind(|entry| entry["timestamp-ms"].as_u64() <= Some(seconds * 1000));
            let actual_id = entry.and_then(|entry| entry["snapshot-id"].as_i64());
            assert_eq!(actual_id, current_id.filter(|_| !has_expired));
        }
    }
}

#[test]
fn random_histories_keep_field_ids_and_time_travel() {
    let (mut publication_count, mut refusal_count) = (0, 0);
    for seed in 0..2500 {
        println!("seed {seed}");
        let mut history = History::new(seed);
        for seconds in 1..40 {
            history.seconds = seconds;
            match seconds <= seed % 4 {
                true => history.run_version_1_step(),
                false => history.run_step(),
            }
            let current_id = history.record.snapshots.last().map(|item| item.id);
            history.current_ids.insert(seconds, current_id);
            history.check_field_ids();
            history.check_time_travel();
        }
        publication_count += history.publication_count;
        refusal_count += history.refusal_count;
    }
    println!("{publication_count} publications, {refusal_count} refusals");
    assert!((1..publication_count / 4).contains(&refusal_count));
}

#[test]
fn overlapping_publications_cannot_give_a_field_two_types() {
    let mut history = History::new(0);
    let (template, _) = history.choose_snapshot();
    let [first, second] =
        [(1, ColumnType::Int), (2, ColumnType::String)].map(|(id, column_type)| {
            let name = "a".to_owned();
            let version = TableVersion {
                id: (1, 1),
                lsn: template.lsn,
                attribute_names: &[Some(name.clone())],
                columns: &[Column {
                    id: 1,
                    name,
                    column_type,
                }],
                exact_scales: &[None],
            };
            let schema_id = history
                .record
                .stage_snapshot(id, &version, |_| Ok(false))
                .unwrap();
            Snapshot {
                id,
                schema_id,
                ..template.clone()
            }
        });
    history.record.commit_snapshot(first).unwrap();
    let error = history.record.commit_snapshot(second).unwrap_err();
    assert!(error.to_string().contains("has the type int"), "{error}");
}
