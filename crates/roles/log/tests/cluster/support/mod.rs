//! Log nodes as processes, and a writer whose log has predictable content.

mod cluster;
mod writer;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, ORIGIN_LSN};
pub use writer::{Writer, assert_log_content};

pub const TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_satisfied() {
        assert!(start_time.elapsed() < TIMEOUT, "timed out: {description}");
        std::thread::sleep(Duration::from_millis(2));
    }
}
