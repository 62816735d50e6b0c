//! A model check and a seeded simulation of the proposer and acceptor state machines.
//!
//! `LAKESHARED_TEST_SCALE=N` runs N times as many seeds and random walks. Above 1 it also runs the
//! larger exhaustive models.

mod model;
mod progress;
mod simulation;
mod storage;
mod world;

fn get_test_scale() -> u64 {
    let scale = std::env::var("LAKESHARED_TEST_SCALE");
    scale.map_or(1, |scale| {
        scale.parse().expect("LAKESHARED_TEST_SCALE is a number")
    })
}
