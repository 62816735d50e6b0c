//! Decompression of chunks.

use lz4_flex::block::DecompressError;

use crate::StateError;

const MAX_COMPRESSION_RATIO: usize = 255;

/// Reverses `lz4_flex::compress_prepend_size`, and refuses a size that `data` cannot expand to.
pub fn decompress_lz4(data: &[u8]) -> Result<Vec<u8>, StateError> {
    let convert_error = |error: DecompressError| StateError::Corrupt(error.to_string());
    let (byte_count, block) = lz4_flex::block::uncompressed_size(data).map_err(convert_error)?;
    if byte_count > block.len() * MAX_COMPRESSION_RATIO {
        let message = format!("{} bytes cannot expand to {byte_count}", block.len());
        return Err(StateError::Corrupt(message));
    }
    lz4_flex::decompress(block, byte_count).map_err(convert_error)
}

#[cfg(test)]
mod tests {
    use crate::SystemState;

    #[test]
    fn base_backup_with_an_impossible_chunk_size_is_refused() {
        let data = postcard::to_stdvec(&("header", vec![u8::MAX; 8])).unwrap();
        let error = SystemState::decode_base_backup(&data).err().unwrap();
        assert!(error.to_string().contains("cannot expand"), "{error}");
    }
}
