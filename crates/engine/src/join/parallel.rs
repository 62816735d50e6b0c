//! Fills one vector from many threads.

use parking_lot::Mutex;

use crate::scheduler::map_items;
use crate::{ExecutionContext, Result};

/// A pass of the build does about this many times less for a row than a scan does, so it needs as
/// many more rows to be worth waking a thread.
const ROWS_PER_WORK_UNIT: usize = 4;

/// Like [`map_items`], for a pass that spends about a nanosecond on each row.
pub fn map_runs<T: Send>(
    context: &ExecutionContext,
    item_count: usize,
    row_count: usize,
    function: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    map_items(
        context,
        item_count,
        row_count / ROWS_PER_WORK_UNIT,
        function,
    )
}

/// Returns the concatenation of slices with the given `lengths`, followed by `padding_len` default
/// values. `fill_slice` receives the index of a slice, and the slice with default values.
pub fn concatenate_slices<T: Copy + Default + Send>(
    context: &ExecutionContext,
    lengths: impl Iterator<Item = usize> + Clone,
    padding_len: usize,
    fill_slice: impl Fn(usize, &mut [T]) + Sync,
) -> Result<Vec<T>> {
    let total_len: usize = lengths.clone().sum();
    let mut output = vec![T::default(); total_len + padding_len];
    let mut remainder = output.as_mut_slice();
    let slices: Vec<Mutex<&mut [T]>> = lengths
        .map(|len| remainder.split_off_mut(..len).expect("len is in the total"))
        .map(Mutex::new)
        .collect();
    map_runs(context, slices.len(), total_len, |index| {
        fill_slice(index, &mut slices[index].lock());
        Ok(())
    })?;
    Ok(output)
}

/// Returns the element of `values` at each of `rows`, followed by `padding_len` default values.
pub fn gather_rows<T: Copy + Default + Send + Sync>(
    context: &ExecutionContext,
    values: &[T],
    rows: &[u32],
    padding_len: usize,
) -> Result<Vec<T>> {
    const SLICE_LEN: usize = 32_768;
    let lengths = rows.chunks(SLICE_LEN).map(<[u32]>::len);
    concatenate_slices(context, lengths, padding_len, |index, output| {
        for (value, &row) in output.iter_mut().zip(&rows[index * SLICE_LEN..]) {
            *value = values[row as usize];
        }
    })
}

/// Returns the sum of the preceding `lengths` for each of them, and then the total.
pub fn compute_offsets(lengths: impl Iterator<Item = usize>) -> Vec<u32> {
    let mut total = 0;
    let end_offsets = lengths.map(|len| {
        total += len as u32;
        total
    });
    std::iter::once(0).chain(end_offsets).collect()
}
