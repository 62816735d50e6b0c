//! Tests of the public interface, on generated tables.

mod corruption;
mod fuzzing;
mod generator;
mod round_trip;
mod statistics;
mod typed_columns;
mod visibility;
