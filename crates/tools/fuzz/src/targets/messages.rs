//! Frames, the handshake, and the messages of log and storage nodes.

use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use lakeshared_consensus::{self as consensus, LogExcerpt};
use lakeshared_engine::{Fragment, FragmentOutput};
use lakeshared_log_client::protocol::{Delivery, Hello, Purpose, SkippedRun};
use lakeshared_log_client::{NodeStatus, ShardBatch};
use lakeshared_net::fuzzing::count_handshake_frames;
use lakeshared_plan::{ScanNodeStatus, ScanResponse};
use lakeshared_storage_client::{ReadPosition, Request, RequestFrame, Response, ResponseFrame};
use lakeshared_types::{Lsn, ShardId};

use super::Seeds;
use crate::fixture::visit_records;
use crate::input::{decode_message, encode_value, join_input, split_input};
use crate::pgformat_parsers::consume_record;

/// The input is the size of each read, the payloads of valid frames, and raw bytes that follow.
pub fn parse_frames(input: &[u8]) -> Result<()> {
    let ((read_size, payloads), raw_bytes): ((u8, Vec<Vec<u8>>), _) = split_input(input)?;
    let mut stream = Vec::new();
    for payload in &payloads {
        stream.extend((payload.len() as u32).to_le_bytes());
        stream.extend(crc32c::crc32c(payload).to_le_bytes());
        stream.extend(payload);
    }
    stream.extend(raw_bytes);
    let frame_count = count_handshake_frames(&stream, usize::from(read_size) + 1)?;
    assert!(frame_count >= payloads.len(), "a valid frame was lost");
    Ok(())
}

pub fn build_frame_seeds() -> Seeds {
    let (nonce, proof) = ([1u8; 16], [2u8; 32]);
    let payloads = [
        encode_value(&("log", 1u32, nonce)),
        encode_value(&(nonce, proof)),
        encode_value(&Some(proof)),
    ];
    let build_seed = |payload| join_input(&(9u8, vec![payload; 2]), &[1, 0]);
    Ok(payloads.map(build_seed).into())
}

/// The first byte selects the type of the message.
pub fn parse_message(input: &[u8]) -> Result<()> {
    let (type_index, message): (u8, _) = split_input(input)?;
    match type_index {
        0 => decode_message::<Hello>(message).map(drop),
        1 => decode_message::<Delivery>(message).map(drop),
        2 => decode_message::<consensus::Request>(message).map(drop),
        3 => decode_message::<RequestFrame>(message).map(drop),
        4 => decode_message::<ResponseFrame>(message).map(drop),
        5 => decode_message::<ScanResponse>(message).map(drop),
        6 => decode_message::<consensus::Reply>(message).map(drop),
        7 => decode_message::<LogExcerpt>(message).map(drop),
        8 => decode_message::<NodeStatus>(message).map(drop),
        9 => decode_message::<ScanNodeStatus>(message).map(drop),
        10 => decode_message::<Fragment>(message).map(drop),
        11 => decode_message::<FragmentOutput>(message).map(drop),
        _ => bail!("no message type has index {type_index}"),
    }
}

pub fn build_message_seeds() -> Seeds {
    let (start_lsn, bytes) = (Lsn(8), Bytes::from_static(b"content"));
    let hello = Hello {
        node_name: "log1".to_owned(),
        purpose: Purpose::Subscribe {
            start_lsn,
            min_interval: Duration::from_millis(5),
            filter: None,
        },
    };
    let request = RequestFrame {
        may_download: true,
        is_low_priority: false,
        id: 1,
        shard: ShardId(1),
        request: Request::BaseBackup {
            position: ReadPosition::exactly_at(start_lsn),
            cursor: Default::default(),
        },
    };
    let response = ResponseFrame {
        id: 1,
        result: Ok(Response::BaseBackup {
            lsn: start_lsn,
            data: bytes.clone(),
            encoded_terms: vec![0, 0],
            next_cursor: None,
        }),
    };
    let mut seeds = vec![
        join_input(&(0u8, hello), &[]),
        join_input(&(1u8, Delivery::Fragment { start_lsn, bytes }), &[]),
        join_input(
            &(2u8, consensus::Request::Probe(consensus::WriterId(1))),
            &[],
        ),
        join_input(&(3u8, request), &[]),
        join_input(&(4u8, response), &[]),
        join_input(&(5u8, ScanResponse::Batch(Default::default())), &[]),
    ];
    // Zeros encode the first variant of each enum, and empty sequences.
    seeds.extend((6..=11u8).map(|type_index| join_input(&type_index, &[0; 64])));
    Ok(seeds)
}

pub fn parse_shard_batch(input: &[u8]) -> Result<()> {
    let ((start_lsn, skipped_runs), bytes) = split_input(input)?;
    let mut batch = ShardBatch::new(start_lsn, bytes.to_vec().into(), skipped_runs);
    while let Some(record) = batch.decode_next()? {
        consume_record(&record)?;
    }
    Ok(())
}

/// Each seed has a record and a skipped run after it.
pub fn build_shard_batch_seeds() -> Seeds {
    let mut seeds = Vec::new();
    visit_records(|record, bytes| {
        let run = SkippedRun {
            offset: bytes.len() as u64,
            byte_count: 64,
            previous_record_distance: bytes.len() as u64,
            last_record_distance: 32,
            newest_xid: record.xid,
            extension: None,
        };
        seeds.push(join_input(&(record.start_lsn, vec![run]), bytes));
    })?;
    Ok(seeds.into_iter().step_by(200).collect())
}

pub fn build_proxy_seeds() -> Seeds {
    let encode_message = |text: &str| {
        let (message_type, body) = text.as_bytes().split_at(1);
        [message_type, &(body.len() as u32 + 4).to_be_bytes(), body].concat()
    };
    let sessions = [
        "puser\0clerk\0\0|pSCRAM-SHA-256\0\0\0\0\x09n,,n=,r=a",
        "P\0SELECT\0\0\0|B\0name\0|DSname\0|S|1|T\0\x01a\x00123456789012345678|G|c|ZI",
        "QDEALLOCATE name\0|CDISCARD ALL\0",
    ];
    Ok(sessions
        .map(|texts| texts.split('|').flat_map(encode_message).collect())
        .into())
}
