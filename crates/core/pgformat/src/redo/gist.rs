//! Redo of GiST changes other than splits and page deletions.

use lakeshared_types::{Lsn, Page};

use super::index_tuple::read_unpadded_tuple;
use super::items;
use crate::ByteReader;
use crate::error::Result;

pub fn redo_update(page: &mut Page, mut main_data: ByteReader, block_data: &[u8]) -> Result<()> {
    let (deleted_count, inserted_count) = (main_data.read_u16()?, main_data.read_u16()?);
    let mut reader = ByteReader::new(block_data);
    let offsets: Vec<_> = reader.read_u16_array(deleted_count.into())?.collect();
    if let (&[offset], 1) = (&offsets[..], inserted_count) {
        return items::replace_item(page, offset, read_unpadded_tuple(&mut reader)?);
    }
    items::delete_items(page, &offsets)?;
    (0..inserted_count)
        .try_for_each(|_| items::append_item(page, read_unpadded_tuple(&mut reader)?))
}

/// `gistplacetopage` sets the NSN and clears `F_FOLLOW_RIGHT` after it has logged the image.
pub fn finish_split(page: &mut Page, lsn: Lsn) -> Result<()> {
    const FLAGS_OFFSET: usize = 12;
    const FOLLOW_RIGHT: u8 = 1 << 3;
    let special = items::get_special_space(page, 16)?;
    special[..8].copy_from_slice(&lsn.0.rotate_left(32).to_le_bytes());
    special[FLAGS_OFFSET] &= !FOLLOW_RIGHT;
    Ok(())
}
