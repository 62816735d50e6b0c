//! The bytes of a record: a magic, the write history, the value, and a CRC-32C.
//!
//! Both parts are MessagePack with the names of fields and variants. So a release can add a field
//! that has a default, and earlier releases read each record that omits it.

use std::collections::BTreeMap;

use bytes::Bytes;
use rmpv::ValueRef;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::record::WriteHistory;

const MAGIC: &[u8; 4] = b"LSR2";
/// Formats 1 and 2 have the type's version, the history and the value in postcard encoding.
const UNTAGGED_MAGIC: &[u8; 4] = b"LSR1";
const MAX_NESTING_DEPTH: usize = 64;

/// A value that is stored as a record. A released field must keep its name and its meaning.
///
/// A record with an unknown field is refused. Ignoring the field would lose it in the next write,
/// and let garbage collection overlook the files that it names.
pub trait Record: Serialize + DeserializeOwned {
    /// Decodes the postcard `encoding` of formats 1 and 2, in which the type had `version`. Returns
    /// `None` if that version is unknown or `encoding` is malformed.
    fn decode_untagged(_version: u32, _encoding: &[u8]) -> Option<Self> {
        None
    }
}

/// Decodes the concatenation of `parts`, for [`Record::decode_untagged`].
pub fn decode_postcard<T: DeserializeOwned>(parts: &[&[u8]]) -> Option<T> {
    postcard::from_bytes(&parts.concat()).ok()
}

pub(crate) fn encode_record<T: Record>(history: &WriteHistory, value: &T) -> Bytes {
    let mut content = MAGIC.to_vec();
    rmp_serde::encode::write_named(&mut content, &(history, value))
        .expect("a record is serializable");
    content.extend(crc32c::crc32c(&content).to_le_bytes());
    content.into()
}

pub(crate) fn decode_record<T: Record>(content: &[u8]) -> Result<(WriteHistory, T), String> {
    match strip_checksum(content)?.split_first_chunk() {
        Some((MAGIC, content)) => decode_tagged(content),
        Some((UNTAGGED_MAGIC, content)) => decode_untagged(content),
        _ => Err("it is not a record that this release reads".to_owned()),
    }
}

fn strip_checksum(content: &[u8]) -> Result<&[u8], String> {
    let (content, checksum) = content.split_last_chunk().ok_or("it is too short")?;
    match crc32c::crc32c(content) == u32::from_le_bytes(*checksum) {
        true => Ok(content),
        false => Err("its checksum does not match".to_owned()),
    }
}

/// Returns the string `field` of a record of any type. The result is empty if the record lacks it.
pub(crate) fn decode_text_field(content: &[u8], field: &str) -> Result<String, String> {
    let Some(mut content) = strip_checksum(content)?.strip_prefix(MAGIC) else {
        return Ok(String::new());
    };
    let record = rmpv::decode::read_value_with_max_depth(&mut content, MAX_NESTING_DEPTH);
    let record = record.map_err(|error| error.to_string())?;
    Ok(record[1][field].as_str().unwrap_or_default().to_owned())
}

/// Decodes MessagePack with field names, and refuses a field that `T` lacks.
pub fn decode_tagged<T: Serialize + DeserializeOwned>(content: &[u8]) -> Result<T, String> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(content);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    let record = Deserialize::deserialize(&mut deserializer).map_err(|error| error.to_string())?;
    let rewritten = rmp_serde::to_vec_named(&record).map_err(|error| error.to_string())?;
    if rewritten != content {
        let kept_counts = count_names(&rewritten)?;
        for (name, count) in count_names(content)? {
            if kept_counts.get(name) < Some(&count) {
                return Err(format!(
                    "it has the unknown field {name:?}, so a later release wrote it"
                ));
            }
        }
    }
    Ok(record)
}

/// Returns how often each string is the key of a map.
fn count_names(mut content: &[u8]) -> Result<BTreeMap<&str, usize>, String> {
    let value = rmpv::decode::read_value_ref_with_max_depth(&mut content, MAX_NESTING_DEPTH);
    let (mut values, mut counts) = (
        vec![value.map_err(|error| error.to_string())?],
        BTreeMap::new(),
    );
    while let Some(value) = values.pop() {
        match value {
            ValueRef::Array(elements) => values.extend(elements),
            ValueRef::Map(entries) => {
                for (key, value) in entries {
                    if let ValueRef::String(name) = key {
                        *counts
                            .entry(name.into_str().unwrap_or_default())
                            .or_default() += 1;
                    }
                    values.extend([key, value]);
                }
            }
            _ => {}
        }
    }
    Ok(counts)
}

fn decode_untagged<T: Record>(content: &[u8]) -> Result<(WriteHistory, T), String> {
    let ((version, history), encoding) =
        postcard::take_from_bytes(content).map_err(|error| error.to_string())?;
    let value = T::decode_untagged(version, encoding).ok_or_else(|| {
        format!("its format version {version} is unknown, or its value is malformed")
    })?;
    Ok((history, value))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Files<T> {
        ById(BTreeMap<(u8, u8), Option<T>>),
    }

    impl<T: Serialize + DeserializeOwned> Record for Files<T> {}

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct EarlierFile {
        name: String,
    }

    impl Record for EarlierFile {
        fn decode_untagged(version: u32, encoding: &[u8]) -> Option<Self> {
            decode_postcard(&[encoding]).filter(|_| version == 1)
        }
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct LaterFile {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        index_name: Option<String>,
        name: String,
    }

    fn nest_file<T>(file: T) -> Files<T> {
        Files::ById([((1, 2), Some(file))].into())
    }

    fn build_later_files(index_name: Option<&str>) -> Files<LaterFile> {
        nest_file(LaterFile {
            index_name: index_name.map(Into::into),
            name: "a".into(),
        })
    }

    fn convert_record<T: Record>(value: &impl Record) -> Result<T, String> {
        Ok(decode_record(&encode_record(&WriteHistory::default(), value))?.1)
    }

    #[test]
    fn releases_read_each_other_while_a_new_field_is_omitted() {
        let earlier = nest_file(EarlierFile { name: "a".into() });
        assert_eq!(convert_record(&earlier), Ok(build_later_files(None)));
        assert_eq!(convert_record(&build_later_files(None)), Ok(earlier));
    }

    #[test]
    fn nested_unknown_field_is_refused() {
        let result = convert_record::<Files<EarlierFile>>(&build_later_files(Some("b")));
        assert!(result.unwrap_err().contains("unknown field \"index_name\""));
    }

    #[test]
    fn untagged_record_is_read_only_in_a_known_version() {
        for (version, expected_name) in [(1u32, Some("a")), (2, None)] {
            let fields = (version, WriteHistory::default(), "a");
            let mut content = postcard::to_extend(&fields, UNTAGGED_MAGIC.to_vec()).unwrap();
            content.extend(crc32c::crc32c(&content).to_le_bytes());
            let file = decode_record::<EarlierFile>(&content).ok();
            assert_eq!(file.map(|(_, file)| file.name).as_deref(), expected_name);
        }
    }
}
