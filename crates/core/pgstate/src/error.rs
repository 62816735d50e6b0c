//! Errors, and bounds-checked reads of little-endian fields.

use std::path::PathBuf;

use lakeshared_pgformat::FormatError;

#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error("{path}: {cause}")]
    Io {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("corrupt system state: {0}")]
    Corrupt(String),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("unsupported: {0}")]
    Unsupported(String),
}

pub(crate) fn read_array<const N: usize>(
    data: &[u8],
    offset: usize,
) -> Result<[u8; N], StateError> {
    let field = data.get(offset..).and_then(|rest| rest.first_chunk());
    field.copied().ok_or_else(|| {
        StateError::Corrupt(format!(
            "a field at offset {offset} exceeds a structure of {} bytes",
            data.len()
        ))
    })
}

pub(crate) fn read_u32(data: &[u8], offset: usize) -> Result<u32, StateError> {
    read_array(data, offset).map(u32::from_le_bytes)
}

pub(crate) fn read_u64(data: &[u8], offset: usize) -> Result<u64, StateError> {
    read_array(data, offset).map(u64::from_le_bytes)
}
