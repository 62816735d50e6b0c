//! UTC offsets of a time zone. Times are seconds since 2000-01-01 00:00.

use std::ops::Range;

use lakeshared_plan::TimeZone;

use super::calendar::{DAYS_PER_400_YEARS, SECONDS_PER_DAY};

/// The calendar, including the days of the week, repeats after this long.
const SECONDS_PER_CYCLE: i64 = DAYS_PER_400_YEARS * SECONDS_PER_DAY;

#[derive(Debug)]
pub struct ZoneRules(TimeZone);

impl ZoneRules {
    /// A local time that is this far from a transition is neither skipped nor repeated.
    pub const MARGIN_SECONDS: i64 = 8 * SECONDS_PER_DAY;

    pub fn new(time_zone: TimeZone) -> ZoneRules {
        ZoneRules(time_zone)
    }

    pub fn new_or_utc(time_zone: Option<TimeZone>) -> ZoneRules {
        ZoneRules(time_zone.unwrap_or(TimeZone {
            initial_offset: 0,
            transitions: Vec::new(),
            valid_until: i64::MAX,
        }))
    }

    /// Returns the UTC offset at `second`, and a range of seconds around it in which it applies.
    /// The range ends at the next transition, or at least two days after `second`.
    pub fn find_offset(&self, second: i64) -> (i64, Range<i64>) {
        let cycle_end = self.0.valid_until.saturating_sub(2 * SECONDS_PER_DAY);
        if second < cycle_end {
            return self.find_listed_offset(second);
        }
        let shift = ((second - cycle_end) / SECONDS_PER_CYCLE + 1) * SECONDS_PER_CYCLE;
        let (offset, seconds) = self.find_listed_offset(second - shift);
        let start = seconds.start.max(cycle_end - SECONDS_PER_CYCLE);
        (offset, start + shift..seconds.end.saturating_add(shift))
    }

    fn find_listed_offset(&self, second: i64) -> (i64, Range<i64>) {
        let TimeZone {
            initial_offset,
            transitions,
            valid_until,
        } = &self.0;
        let (past, future) =
            transitions.split_at(transitions.partition_point(|&(time, _)| time <= second));
        let (start, offset) = past.last().copied().unwrap_or((i64::MIN, *initial_offset));
        (
            offset.into(),
            start..future.first().map_or(*valid_until, |&(time, _)| time),
        )
    }

    /// `DetermineTimeZoneOffset`: a skipped local time takes the offset from before the transition,
    /// and a repeated one takes the offset from after it.
    pub fn resolve_offset(&self, local_second: i64) -> i64 {
        let (offset_before, seconds) = self.find_offset(local_second - SECONDS_PER_DAY);
        let (offset_after, _) = self.find_offset(seconds.end);
        if local_second - offset_after >= seconds.end {
            offset_after
        } else {
            offset_before
        }
    }
}
