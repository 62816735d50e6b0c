//! Fills one vector from many threads.

use std::mem::MaybeUninit;

use lakeshared_expression::kernels::gather_scattered;
use lakeshared_scheduler::ExecutionContext;
use lakeshared_scheduler::map_items;
use parking_lot::Mutex;

use crate::Result;

/// A pass of the build does about this many times less for a row than a scan does, so it needs as
/// many more rows to be worth waking a thread.
const ROWS_PER_WORK_UNIT: usize = 4;

/// The length of the slices from [`split_length`].
pub const SLICE_LEN: usize = 32_768;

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

/// Returns the lengths of slices of `SLICE_LEN` elements that cover `total_len` elements.
pub fn split_length(total_len: usize) -> impl Iterator<Item = usize> + Clone {
    let starts = (0..total_len).step_by(SLICE_LEN);
    starts.map(move |start| SLICE_LEN.min(total_len - start))
}

/// Returns `function` of the index and the elements of each of `slices`. The work is that of a
/// pass over `row_count` rows.
pub fn map_slices<'a, T: Send + 'a, R: Send>(
    context: &ExecutionContext,
    slices: impl Iterator<Item = &'a mut [T]>,
    row_count: usize,
    function: impl Fn(usize, &mut [T]) -> R + Sync,
) -> Result<Vec<R>> {
    let slices: Vec<Mutex<&mut [T]>> = slices.map(Mutex::new).collect();
    map_runs(context, slices.len(), row_count, |index| {
        Ok(function(index, &mut slices[index].lock()))
    })
}

/// Like [`concatenate_slices`], and also returns the results of `fill_slice`. The work is that of a
/// pass over `row_count` rows.
pub fn fill_slices<T: Copy + Default + Send, R: Send>(
    context: &ExecutionContext,
    (lengths, padding_len): (impl Iterator<Item = usize>, usize),
    row_count: usize,
    fill_slice: impl Fn(usize, &mut [T]) -> R + Sync,
) -> Result<(Vec<T>, Vec<R>)> {
    let lengths: Vec<usize> = lengths.collect();
    let total_len: usize = lengths.iter().sum();
    let mut output = Vec::with_capacity(total_len + padding_len);
    let mut remainder = output.spare_capacity_mut();
    let split_slice = |len| remainder.split_off_mut(..len).expect("len is in the total");
    let slices = lengths.into_iter().map(split_slice);
    // A zeroed allocation would be cleared by this thread alone.
    let results = map_slices(context, slices, row_count, |index, slice| {
        slice.fill(MaybeUninit::new(T::default()));
        // SAFETY: `fill` has initialized each element.
        let slice = unsafe { &mut *(std::ptr::from_mut(slice) as *mut [T]) };
        fill_slice(index, slice)
    })?;
    // SAFETY: The slices cover `total_len` elements, and `map_slices` has visited each of them.
    unsafe { output.set_len(total_len) };
    output.resize(total_len + padding_len, T::default());
    Ok((output, results))
}

/// Returns the concatenation of slices with the given `lengths`, followed by `padding_len` default
/// values. `fill_slice` receives the index of a slice, and the slice with default values.
pub fn concatenate_slices<T: Copy + Default + Send>(
    context: &ExecutionContext,
    lengths: impl Iterator<Item = usize> + Clone,
    padding_len: usize,
    fill_slice: impl Fn(usize, &mut [T]) + Sync,
) -> Result<Vec<T>> {
    let row_count = lengths.clone().sum();
    Ok(fill_slices(context, (lengths, padding_len), row_count, fill_slice)?.0)
}

pub fn create_default_values<T: Copy + Default + Send>(
    context: &ExecutionContext,
    len: usize,
) -> Result<Vec<T>> {
    concatenate_slices(context, split_length(len), 0, |_, _| ())
}

/// Returns the element of `values` at each of `rows`, followed by `padding_len` default values.
pub fn gather_rows<T: Copy + Default + Send + Sync>(
    context: &ExecutionContext,
    values: &[T],
    rows: &[u32],
    padding_len: usize,
) -> Result<Vec<T>> {
    let lengths = split_length(rows.len());
    concatenate_slices(context, lengths, padding_len, |index, output| {
        let rows = &rows[index * SLICE_LEN..][..output.len()];
        output.copy_from_slice(&gather_scattered(values, rows, |value| value));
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
