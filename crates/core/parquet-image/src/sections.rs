//! Byte strings with numbered postcard values, of which a reader parses only those that it needs.
//!
//! The string ends with each section's offset and then their count, all `u32`. Any other bytes can
//! lie between the sections.

use serde::{Deserialize, Serialize};

use crate::error::{Result, report_invalid};

#[derive(Default)]
pub(crate) struct SectionWriter {
    pub(crate) content: Vec<u8>,
    offsets: Vec<u32>,
}

impl SectionWriter {
    pub(crate) fn add_section(&mut self, value: &impl Serialize) {
        self.offsets.push(self.content.len() as u32);
        postcard::to_io(value, &mut self.content).expect("a section is serializable");
    }

    pub(crate) fn finish_content(mut self) -> Vec<u8> {
        self.offsets.push(self.offsets.len() as u32);
        let trailer = self.offsets.into_iter().flat_map(u32::to_le_bytes);
        self.content.extend(trailer);
        self.content
    }
}

/// Returns `None` if `content` has no more than `index` sections.
pub(crate) fn find_section<'a, T: Deserialize<'a>>(
    content: &'a [u8],
    index: usize,
) -> Result<Option<T>> {
    let list_offsets = || {
        let (count, words) = content.as_rchunks().1.split_last()?;
        words.get(
            words
                .len()
                .checked_sub(u32::from_le_bytes(*count) as usize)?..,
        )
    };
    let offsets = list_offsets().ok_or_else(|| report_invalid("a section table is truncated"))?;
    let parse_section = |offset: &[u8; 4]| {
        let section = content.get(u32::from_le_bytes(*offset) as usize..);
        postcard::from_bytes(section.unwrap_or_default()).map_err(report_invalid)
    };
    offsets.get(index).map(parse_section).transpose()
}

pub(crate) fn read_section<'a, T: Deserialize<'a>>(content: &'a [u8], index: usize) -> Result<T> {
    find_section(content, index)?
        .ok_or_else(|| report_invalid(format!("section {index} is missing")))
}
