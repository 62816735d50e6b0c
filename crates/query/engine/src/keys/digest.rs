//! Bounds the bytes that a hash table keeps for one key.
//!
//! Partitions are sized by the stored bytes of their rows, but a compressed value or a TOAST pointer
//! can expand to any length. So a table with such keys identifies a long key by its digest.

use std::borrow::Cow;

const MAX_VERBATIM_KEY_BYTES: usize = 256;
/// Each key of this length is hashed too, so that no verbatim key equals a digest. It exceeds
/// BLAKE3's usual 32 bytes, because many keys have that length.
const DIGEST_BYTES: usize = 47;

/// Returns `content` or, only with `uses_digests`, its BLAKE3 digest. For one value of `uses_digests`,
/// results are equal exactly if the contents are.
#[inline]
pub fn shorten_key(content: &[u8], uses_digests: bool) -> Cow<'_, [u8]> {
    if !uses_digests || (content.len() <= MAX_VERBATIM_KEY_BYTES && content.len() != DIGEST_BYTES) {
        return Cow::Borrowed(content);
    }
    Cow::Owned(compute_digest(content))
}

#[inline(never)]
fn compute_digest(content: &[u8]) -> Vec<u8> {
    let mut digest = vec![0; DIGEST_BYTES];
    blake3::Hasher::new()
        .update(content)
        .finalize_xof()
        .fill(&mut digest);
    digest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_that_equals_a_digest_stays_distinct() {
        let digest = shorten_key(&[0; MAX_VERBATIM_KEY_BYTES + 1], true);
        assert_ne!(shorten_key(&digest, true), digest);
    }
}
