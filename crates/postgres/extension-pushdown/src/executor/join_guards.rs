//! The join inputs that need no evaluation, because the other input, their *guard*, has no rows.
//!
//! PostgreSQL usually skips such an input. Errors of subqueries, user code and local inputs cannot be
//! caught, so scan nodes are asked for a row of the guard before any of those runs.

use std::ptr;
use std::rc::Rc;

use lakeshared_plan::{JoinKind, ScanError};

use crate::source::{Input, Source};

/// It identifies the sources of one fragment by their addresses.
#[derive(Default)]
pub struct JoinGuards {
    tested_guards: Vec<*const Source>,
    pub unreached_inputs: Vec<*const Source>,
}

/// Returns each guard with the input that it guards, outermost first.
fn list_guarded_inputs(source: &Source) -> Vec<[&Source; 2]> {
    use JoinKind::*;
    let mut pairs = Vec::new();
    source.walk(&mut |source| {
        if let Input::Join(join) = &source.input {
            if !matches!(join.kind, Right | RightAnti | Full) {
                pairs.push([&join.probe, &join.build]);
            }
            if matches!(join.kind, Inner | Semi | Right | RightSemi | RightAnti) {
                pairs.push([&join.build, &join.probe]);
            }
        }
    });
    let branches = source.list_branches().into_iter();
    pairs.extend(branches.flat_map(|branch| list_guarded_inputs(&branch.source)));
    pairs
}

/// It would delay the first row, and needs the aggregates of the whole fragment.
fn remove_partial_aggregation(source: &mut Source) {
    source.partial_group_key = None;
    if let Input::Join(join) = &mut source.input {
        let join = Rc::make_mut(join);
        remove_partial_aggregation(&mut join.probe);
        remove_partial_aggregation(&mut join.build);
    }
}

impl JoinGuards {
    /// Tests the untested guards of the inputs that are `is_fallible`, and returns whether one is empty.
    pub fn find_empty_guard(
        &mut self,
        source: &Source,
        is_fallible: impl Fn(&Source) -> bool,
        mut is_empty: impl FnMut(Source) -> Result<bool, ScanError>,
    ) -> Result<bool, ScanError> {
        for [guard, input] in list_guarded_inputs(source) {
            if !self.tested_guards.contains(&ptr::from_ref(guard)) && is_fallible(input) {
                self.tested_guards.push(guard);
                let mut guard = guard.clone();
                remove_partial_aggregation(&mut guard);
                if is_empty(guard)? {
                    self.unreached_inputs.push(input);
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the result of `list_parts` for `source`, without the parts of unreached inputs.
    pub fn list_reached_parts<'a, T>(
        &self,
        source: &'a Source,
        list_parts: impl Fn(&'a Source) -> Vec<&'a T>,
    ) -> Vec<&'a T> {
        let mut parts = list_parts(source);
        for [_, input] in list_guarded_inputs(source) {
            if self.unreached_inputs.contains(&ptr::from_ref(input)) {
                let unreached_parts = list_parts(input);
                parts.retain(|&part| !unreached_parts.iter().any(|&other| ptr::eq(other, part)));
            }
        }
        parts
    }
}
