//! Limits the recursion of decoding, so that a message cannot overflow the stack.
//!
//! `#[serde(remote = "Self")]` turns the derived implementations into the inherent functions that
//! these implementations call.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Expression, Plan};

/// Counts operators and expressions together. It exceeds what the planner produces.
const MAX_NESTING_DEPTH: usize = 1000;

thread_local! {
    static NESTING_DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Counts one level while it exists.
struct NestingGuard;

impl NestingGuard {
    fn enter_level<E: serde::de::Error>() -> Result<NestingGuard, E> {
        if NESTING_DEPTH.get() == MAX_NESTING_DEPTH {
            return Err(E::custom(format_args!(
                "a plan is nested more than {MAX_NESTING_DEPTH} levels deep"
            )));
        }
        NESTING_DEPTH.set(NESTING_DEPTH.get() + 1);
        Ok(NestingGuard)
    }
}

impl Drop for NestingGuard {
    fn drop(&mut self) {
        NESTING_DEPTH.set(NESTING_DEPTH.get() - 1);
    }
}

macro_rules! implement_limited_serde {
    ($name:ident) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $name::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<$name, D::Error> {
                let _guard = NestingGuard::enter_level()?;
                $name::deserialize(deserializer)
            }
        }
    };
}

implement_limited_serde!(Expression);
implement_limited_serde!(Plan);

#[cfg(test)]
mod tests {
    use serde::de::DeserializeOwned;

    use super::*;

    /// `parent` has the single child `leaf`, whose encoding ends that of `parent`.
    fn check_limit<T: Serialize + DeserializeOwned>(parent: T, leaf: T) {
        let [parent, leaf] = [parent, leaf].map(|node| postcard::to_stdvec(&node).unwrap());
        let prefix = parent.strip_suffix(&leaf[..]).unwrap();
        for depth in [1_000_000, MAX_NESTING_DEPTH + 1, MAX_NESTING_DEPTH] {
            let message = [prefix.repeat(depth - 1), leaf.clone()].concat();
            let is_accepted = postcard::from_bytes::<T>(&message).is_ok();
            assert_eq!(is_accepted, depth == MAX_NESTING_DEPTH, "depth {depth}");
        }
    }

    #[test]
    fn decoding_stops_at_the_nesting_limit() {
        let column = Expression::Column(0);
        check_limit(Expression::And(vec![column.clone()]), column);
        let empty = Plan::Append(Vec::new());
        check_limit(Plan::Append(vec![empty.clone()]), empty);
    }
}
