//! Redo of insertions into hash indexes, and of the steps of a split that change few bytes.

use lakeshared_types::Page;

use super::items::{delete_items, get_special_space};
use crate::ByteReader;
use crate::error::Result;
use crate::reader::{get_u16, set_u16, set_u32};

const SPECIAL_SIZE: u16 = 16;
/// In a bucket's primary page, `hasho_prevblkno` holds the highest bucket number at its last split.
const MAX_BUCKET_OFFSET: usize = 0;
const FLAGS_OFFSET: usize = 12;
const NEEDS_SPLIT_CLEANUP: u16 = 1 << 6;
const HAS_DEAD_TUPLES: u16 = 1 << 7;
/// The position of `hashm_ntuples`, a `double`, in the metapage.
const TUPLE_COUNT_POSITION: usize = 32;

pub fn count_tuple(page: &mut Page) -> Result<()> {
    let field = &mut page[TUPLE_COUNT_POSITION..][..size_of::<f64>()];
    let tuple_count = f64::from_bits(ByteReader::new(field).read_u64()?);
    field.copy_from_slice(&(tuple_count + 1.0).to_le_bytes());
    Ok(())
}

pub fn redo_delete(page: &mut Page, mut main_data: ByteReader, block_data: &[u8]) -> Result<()> {
    let offsets: Vec<_> = ByteReader::new(block_data)
        .read_u16_array(block_data.len() / 2)?
        .collect();
    delete_items(page, &offsets)?;
    let cleared_flags = if main_data.read_u8()? != 0 {
        HAS_DEAD_TUPLES
    } else {
        0
    };
    update_flags(page, |flags| flags & !cleared_flags)
}

pub fn begin_split(page: &mut Page, mut main_data: ByteReader) -> Result<()> {
    let (new_bucket, flags) = (main_data.read_u32()?, main_data.read_u16()?);
    set_u32(
        get_special_space(page, SPECIAL_SIZE)?,
        MAX_BUCKET_OFFSET,
        new_bucket,
    );
    update_flags(page, |_| flags)
}

pub fn finish_split(page: &mut Page, mut main_data: ByteReader) -> Result<()> {
    let old_bucket_flags = main_data.read_u16()?;
    let flags = if main_data.is_empty() {
        old_bucket_flags
    } else {
        main_data.read_u16()?
    };
    update_flags(page, |_| flags)
}

pub fn finish_cleanup(page: &mut Page) -> Result<()> {
    update_flags(page, |flags| flags & !NEEDS_SPLIT_CLEANUP)
}

fn update_flags(page: &mut Page, update: impl FnOnce(u16) -> u16) -> Result<()> {
    let special = get_special_space(page, SPECIAL_SIZE)?;
    set_u16(
        special,
        FLAGS_OFFSET,
        update(get_u16(special, FLAGS_OFFSET)),
    );
    Ok(())
}
