//! Measures decoding and redo on one core, with the WAL of pgbench's default transaction.
//!
//! Run `make postgres`, then `cargo run --release -p lakeshared-pgformat --example measure_wal`.

#[path = "../tests/oracle/checker/server.rs"]
mod server;

use std::hint::black_box;
use std::time::Instant;

use anyhow::Result;
use lakeshared_pgformat::wal::{Record, WalDecoder, find_last_record_end};
use lakeshared_pgformat::{BlockChange, ByteReader, redo};
use lakeshared_types::{Lsn, PAGE_SIZE, PageId};
use server::Server;

const FIRST_USER_RELFILENUMBER: u32 = 16384;
const REPETITION_COUNT: usize = 5;

fn main() -> Result<()> {
    let (start_lsn, wal) = record_pgbench()?;
    let visit_records = |visit: &mut dyn FnMut(&Record) -> Result<()>| -> Result<()> {
        let (mut decoder, mut input) = (WalDecoder::new(start_lsn), wal.as_slice());
        while let Some(record) = decoder.decode_next(&mut input)? {
            visit(&record)?;
        }
        Ok(())
    };
    let (mut record_count, mut changes) = (0, Vec::new());
    visit_records(&mut |record| {
        record_count += 1;
        for change in record.list_block_changes() {
            let change = change?;
            if change.page.fork.relation.relfilenumber >= FIRST_USER_RELFILENUMBER {
                let mut bytes = Vec::new();
                change.encode(&mut bytes);
                changes.push((change.page, change.lsn, bytes));
            }
        }
        Ok(())
    })?;
    let encoded_size: usize = changes.iter().map(|(_, _, bytes)| bytes.len()).sum();
    println!("{record_count} records in {} bytes", wal.len());
    println!("{} changes in {encoded_size} bytes", changes.len());

    measure("find boundaries", record_count, || {
        black_box(find_last_record_end(start_lsn, &wal)?);
        Ok(())
    })?;
    measure("decode", record_count, || visit_records(&mut |_| Ok(())))?;
    measure("decode with events and changes", record_count, || {
        visit_records(&mut |record| {
            black_box(record.decode_event()?);
            for change in record.list_block_changes() {
                black_box(change?.page);
            }
            Ok(())
        })
    })?;
    // As in a log file, the changes of each page are contiguous in memory.
    changes.sort_by_key(|&(page, lsn, _)| (page, lsn));
    let all_bytes: Vec<u8> = changes
        .iter()
        .flat_map(|(_, _, bytes)| bytes)
        .copied()
        .collect();
    let mut reader = ByteReader::new(&all_bytes);
    let changes = (changes.iter())
        .map(|(page, lsn, bytes)| Ok((*page, *lsn, reader.read_bytes(bytes.len())?)))
        .collect::<Result<Vec<_>>>()?;
    measure("redo, page by page", changes.len(), || redo_pages(&changes))
}

fn record_pgbench() -> Result<(Lsn, Vec<u8>)> {
    let server = Server::initialize("wal_consistency_checking = ''\nwal_compression = off")?;
    let start_lsn = server.read_checkpoint_lsn()?;
    server.start()?;
    server.run_program("pgbench", &["--initialize", "--scale=4"])?;
    server.run_program(
        "pgbench",
        &["--client=4", "--transactions=50000", "--no-vacuum"],
    )?;
    server.stop()?;
    Ok((start_lsn, server.take_archived_wal(start_lsn, usize::MAX)?))
}

fn redo_pages(changes: &[(PageId, Lsn, &[u8])]) -> Result<()> {
    for page_changes in changes.chunk_by(|first, second| first.0 == second.0) {
        let mut page = [0; PAGE_SIZE];
        for (id, lsn, bytes) in page_changes {
            redo(&mut page, &BlockChange::decode(*id, *lsn, bytes)?)?;
        }
        black_box(&page);
    }
    Ok(())
}

fn measure(name: &str, item_count: usize, run: impl Fn() -> Result<()>) -> Result<()> {
    let mut durations = Vec::new();
    for _ in 0..REPETITION_COUNT {
        let start = Instant::now();
        run()?;
        durations.push(start.elapsed() / item_count as u32);
    }
    println!("{name}: {durations:?} each");
    Ok(())
}
