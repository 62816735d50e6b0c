//! Decompression of page images and of inline varlenas.

use crate::ByteReader;
use crate::error::{Result, ensure, format_error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompressionMethod {
    Pglz,
    Lz4,
    Zstd,
}

impl CompressionMethod {
    /// Fills `output`, whose length must equal the uncompressed length.
    pub fn decompress(self, input: &[u8], output: &mut [u8]) -> Result<()> {
        let length = match self {
            CompressionMethod::Pglz => decompress_pglz(input, output)?,
            CompressionMethod::Lz4 => lz4_flex::block::decompress_into(input, output)
                .map_err(|error| format_error!("invalid LZ4 data: {error}"))?,
            CompressionMethod::Zstd => zstd::bulk::decompress_to_buffer(input, output)
                .map_err(|error| format_error!("invalid Zstandard data: {error}"))?,
        };
        ensure!(
            length == output.len(),
            "{self:?} data decompresses to {length} bytes, expected {}",
            output.len()
        );
        Ok(())
    }
}

/// Each control byte describes 8 items: a literal byte (bit 0) or a back-reference (bit 1).
fn decompress_pglz(input: &[u8], output: &mut [u8]) -> Result<usize> {
    let mut reader = ByteReader::new(input);
    let mut position = 0;
    // The bit above the control byte marks its end.
    let mut control = 1u16;
    while !reader.is_empty() {
        ensure!(
            position < output.len(),
            "pglz data continues after {position} output bytes"
        );
        if control == 1 {
            control = 0x100 | u16::from(reader.read_u8()?);
            continue;
        }
        if control & 1 == 0 {
            output[position] = reader.read_u8()?;
            position += 1;
        } else {
            position = copy_pglz_match(&mut reader, output, position)?;
        }
        control >>= 1;
    }
    Ok(position)
}

fn copy_pglz_match(reader: &mut ByteReader, output: &mut [u8], position: usize) -> Result<usize> {
    let [first, second] = reader.read_array()?.map(usize::from);
    let distance = (first & 0xF0) << 4 | second;
    let mut length = (first & 0x0F) + 3;
    if length == 18 {
        length += usize::from(reader.read_u8()?);
    }
    ensure!(
        (1..=position).contains(&distance),
        "pglz match distance {distance} is invalid at position {position}"
    );
    let end = output.len().min(position + length);
    // The source and the destination can overlap, which repeats the last `distance` bytes.
    for index in position..end {
        output[index] = output[index - distance];
    }
    Ok(end)
}
