//! Entry points for the fuzz targets of storage nodes' state.

use lakeshared_lake::Manifest;

use crate::catalog::Catalog;
use crate::size_history::SizeChange;
use crate::state_files::decode_chunk;
use crate::state_history::decode_changes;

pub fn check_storage_state(manifest: &Manifest) -> anyhow::Result<()> {
    Catalog::decode(manifest).map(drop)
}

/// Returns the uncompressed content of a `.state` file, after decoding it as each kind of list.
pub fn read_state_file(content: &[u8]) -> anyhow::Result<Vec<u8>> {
    let data = decode_chunk(content)?;
    std::hint::black_box(postcard::from_bytes::<Vec<SizeChange>>(&data).is_ok());
    for change in decode_changes(&data).flatten() {
        std::hint::black_box(change.find_record_time().is_ok());
    }
    Ok(data)
}
