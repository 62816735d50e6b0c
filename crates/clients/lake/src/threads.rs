//! Concurrent calls that wait for the object store.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{Builder, ScopedJoinHandle};

use crate::determinism::is_thread_deterministic;

pub(crate) const READ_THREAD_COUNT: usize = 16;

/// Returns the thread's result, or continues its panic.
pub fn join_thread<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Maps `items` on at most `thread_count` threads, for calls that wait for the object
/// store. The results keep their order. After an error, the remaining items are skipped.
pub fn map_concurrently<T: Sync, R: Send, E: Send>(
    items: &[T],
    thread_count: usize,
    convert: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    if items.len() <= 1 || thread_count <= 1 || is_thread_deterministic() {
        return items.iter().map(convert).collect();
    }
    let next_index = AtomicUsize::new(0);
    let convert_items = || {
        let mut results = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(index) else {
                return results;
            };
            let result = convert(item);
            if result.is_err() {
                next_index.store(items.len(), Ordering::Relaxed);
            }
            results.push((index, result));
        }
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count.min(items.len()))
            .map_while(|_| Builder::new().spawn_scoped(scope, convert_items).ok())
            .collect();
        // The calling thread takes part, so a process at its thread limit is only slower.
        let mut results = convert_items();
        results.extend(threads.into_iter().flat_map(join_thread));
        results
    });
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
