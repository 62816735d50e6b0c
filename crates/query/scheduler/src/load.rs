//! How quickly a pool would run new work.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

const HALF_LIFE_SECONDS: f32 = 1.0;
/// Imaginary slices at full speed, which outweigh a few slow ones and those of long ago.
const PRIOR_SECONDS: f32 = 0.1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PoolLoad {
    /// The share of the slots that are in use now.
    pub utilization: f32,
    /// The queries that have work without a slot.
    pub waiting_query_count: usize,
    /// The wall time of recent slices divided by their CPU time. It exceeds 1 when other processes,
    /// a CPU quota or the hypervisor take the cores.
    pub slowdown: f32,
}

impl Default for PoolLoad {
    fn default() -> PoolLoad {
        PoolLoad {
            utilization: 0.0,
            waiting_query_count: 0,
            slowdown: 1.0,
        }
    }
}

/// Exponentially decaying sums over the slices.
#[derive(Default)]
pub struct SlowdownMeter {
    update_time: Option<Instant>,
    wall_seconds: f32,
    cpu_seconds: f32,
}

impl SlowdownMeter {
    pub fn add_slice(&mut self, wall_time: Duration, cpu_time: Duration) {
        let now = Instant::now();
        let elapsed_time = now - self.update_time.replace(now).unwrap_or(now);
        let decay = (-elapsed_time.as_secs_f32() / HALF_LIFE_SECONDS).exp2();
        self.wall_seconds = self.wall_seconds * decay + wall_time.as_secs_f32();
        self.cpu_seconds = self.cpu_seconds * decay + cpu_time.as_secs_f32();
    }

    pub fn compute_slowdown(&mut self) -> f32 {
        self.add_slice(Duration::ZERO, Duration::ZERO);
        ((self.wall_seconds + PRIOR_SECONDS) / (self.cpu_seconds + PRIOR_SECONDS)).max(1.0)
    }
}
