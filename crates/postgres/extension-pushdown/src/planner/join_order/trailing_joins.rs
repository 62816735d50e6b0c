//! The joins that only add outputs. PostgreSQL removes such a join if the query reads none of them.

use std::rc::Rc;

use lakeshared_plan::JoinKind;

use crate::source::{Input, JoinSource, Source};

/// Removes the joins that can follow all others from `source`. Returns them in the order in which
/// they must be applied to it.
pub fn detach_trailing_joins(source: &mut Source) -> Vec<JoinSource> {
    let mut joins = Vec::new();
    loop {
        let mut range_indexes = source.list_range_indexes();
        range_indexes.sort_unstable();
        let find_join = |range_index| {
            let mut remainder = source.clone();
            let join = detach_join(&mut remainder, range_index)?;
            let build_indexes = join.build.list_range_indexes();
            let is_read = (remainder.list_own_conditions().iter())
                .flat_map(|condition| &condition.range_indexes)
                .any(|index| build_indexes.contains(index));
            (!is_read).then_some((remainder, join))
        };
        let Some((remainder, join)) = range_indexes.into_iter().rev().find_map(find_join) else {
            return joins;
        };
        *source = remainder;
        joins.insert(0, join);
    }
}

/// Replaces the left or mark join whose build side has `range_index` with its probe side, unless
/// another join can hide that side's columns or replace them with NULLs.
fn detach_join(source: &mut Source, range_index: i32) -> Option<JoinSource> {
    use JoinKind::{Anti, Inner, Left, Mark, NullAwareMark, Semi};
    let Input::Join(join) = &mut source.input else {
        return None;
    };
    let join = Rc::make_mut(join);
    match (
        join.kind,
        join.build.list_range_indexes().contains(&range_index),
    ) {
        (Inner, true) => detach_join(&mut join.build, range_index),
        (Inner | Left | Semi | Anti | Mark | NullAwareMark, false) => {
            detach_join(&mut join.probe, range_index)
        }
        (Left | Mark | NullAwareMark, true)
            if source.predicates.is_empty() && !matches!(join.build.input, Input::Elements(_)) =>
        {
            let join = join.clone();
            *source = join.probe.clone();
            Some(join)
        }
        _ => None,
    }
}
