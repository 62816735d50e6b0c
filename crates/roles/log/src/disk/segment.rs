//! The segment file format.
//!
//! A segment is [`SEGMENT_MAGIC`], then frames, then zeros. A frame holds one entry. Its header is
//! a CRC-32C of the rest of the frame, the entry's length (`u32`), its start LSN and its term (both
//! `u64`), all little-endian.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use lakeshared_consensus::TermHistory;
use lakeshared_types::{Lsn, Term};

/// The last byte is the format version. No checksum covers it, so any other value counts as damage.
/// A new version must therefore also change that of the term history, which is read first.
pub(crate) const SEGMENT_MAGIC: &[u8; 8] = b"LSWALSG1";
pub(crate) const SEGMENT_EXTENSION: &str = "segment";
pub(super) const FRAME_HEADER_BYTES: usize = 24;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// A file that holds the log from `start_lsn` to the start of the next segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub(crate) start_lsn: Lsn,
    pub(crate) path: PathBuf,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub(crate) start_lsn: Lsn,
    pub(crate) term: Term,
    pub(crate) entry: Bytes,
}

impl Frame {
    /// A frame of another term was truncated, and its file has returned from a backup.
    pub(crate) fn matches_history(&self, history: &TermHistory) -> bool {
        let term_start = history.find_term_at(self.start_lsn);
        term_start.is_some_and(|start| start.term == self.term)
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let frame_start = output.len();
        output.put_u32_le(0);
        output.put_u32_le(u32::try_from(self.entry.len()).expect("an entry fits in a message"));
        output.put_u64_le(self.start_lsn.0);
        output.put_u64_le(self.term.0);
        output.put_slice(&self.entry);
        let (checksum, content) = output[frame_start..].split_at_mut(4);
        checksum.copy_from_slice(&crc32c::crc32c(content).to_le_bytes());
    }

    /// Returns `None` unless `input` starts with a whole frame that passes its checksum.
    fn decode(mut input: impl Read) -> io::Result<Option<Frame>> {
        let Some(header) = read_array::<FRAME_HEADER_BYTES>(&mut input)? else {
            return Ok(None);
        };
        let mut fields = &header[..];
        let (checksum, length) = (fields.get_u32_le(), fields.get_u32_le());
        let (start_lsn, term) = (Lsn(fields.get_u64_le()), Term(fields.get_u64_le()));
        // The buffer grows with the bytes that exist, not with the unchecked length.
        let mut entry = Vec::with_capacity((length as usize).min(READ_BUFFER_BYTES));
        input.take(length.into()).read_to_end(&mut entry)?;
        let is_valid = length > 0
            && entry.len() == length as usize
            && start_lsn.0.checked_add(length.into()).is_some()
            && crc32c::crc32c_append(crc32c::crc32c(&header[4..]), &entry) == checksum;
        Ok(is_valid.then(|| Frame {
            start_lsn,
            term,
            entry: entry.into(),
        }))
    }
}

fn read_array<const N: usize>(mut input: impl Read) -> io::Result<Option<[u8; N]>> {
    let mut bytes = [0; N];
    match input.read_exact(&mut bytes) {
        Ok(()) => Ok(Some(bytes)),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        Err(error) => Err(error),
    }
}

/// The position of a frame in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FramePosition {
    pub(crate) lsn: Lsn,
    pub(crate) offset: u64,
}

impl FramePosition {
    pub(crate) fn at_segment_start(lsn: Lsn) -> FramePosition {
        let offset = SEGMENT_MAGIC.len() as u64;
        FramePosition { lsn, offset }
    }
}

pub(crate) struct SegmentReader {
    input: BufReader<File>,
    /// The frame that is read next.
    pub(crate) position: FramePosition,
}

impl SegmentReader {
    pub(crate) fn open(path: &Path, position: FramePosition) -> io::Result<SegmentReader> {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(position.offset))?;
        let input = BufReader::with_capacity(READ_BUFFER_BYTES, file);
        Ok(SegmentReader { input, position })
    }

    /// Returns `None` at the end of the valid frames. The reader cannot continue after that.
    pub(crate) fn read_frame(&mut self) -> io::Result<Option<Frame>> {
        let frame = Frame::decode(&mut self.input)?;
        let frame = frame.filter(|frame| frame.start_lsn == self.position.lsn);
        if let Some(frame) = &frame {
            self.position.lsn = frame.start_lsn + frame.entry.len() as u64;
            self.position.offset += (FRAME_HEADER_BYTES + frame.entry.len()) as u64;
        }
        Ok(frame)
    }
}

/// Returns the first frame, or `None` if the file does not start with a valid one.
pub(crate) fn read_first_frame(path: &Path) -> io::Result<Option<Frame>> {
    let mut file = File::open(path)?;
    if read_array(&mut file)?.as_ref() != Some(SEGMENT_MAGIC) {
        return Ok(None);
    }
    Frame::decode(file)
}
