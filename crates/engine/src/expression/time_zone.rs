//! UTC offsets of a time zone. Times are seconds since 2000-01-01 00:00.

use std::ops::Range;

use lakeshared_plan::{ScanError, TimeZone};

use crate::Result;

pub const SECONDS_PER_DAY: i64 = 86_400;

#[derive(Debug)]
pub struct ZoneRules(TimeZone);

impl ZoneRules {
    pub fn new(time_zone: TimeZone) -> ZoneRules {
        ZoneRules(time_zone)
    }

    /// Like `find_offset`, but refuses the query near or after the end of the zone's data.
    pub fn find_known_offset(&self, second: i64) -> Result<(i64, Range<i64>)> {
        // Resolving a local time looks at transitions up to a day away from it.
        let known_until = self.0.valid_until.saturating_sub(2 * SECONDS_PER_DAY);
        if second >= known_until {
            return Err(ScanError::Refused(
                "a timestamp is later than the known time zone rules".into(),
            ));
        }
        let (offset, seconds) = self.find_offset(second);
        Ok((offset, seconds.start..seconds.end.min(known_until)))
    }

    /// Returns the UTC offset at `second`, and the range of seconds in which it applies.
    fn find_offset(&self, second: i64) -> (i64, Range<i64>) {
        let TimeZone {
            initial_offset,
            transitions,
            ..
        } = &self.0;
        let (past, future) =
            transitions.split_at(transitions.partition_point(|&(time, _)| time <= second));
        let (start, offset) = past.last().copied().unwrap_or((i64::MIN, *initial_offset));
        (
            offset.into(),
            start..future.first().map_or(i64::MAX, |&(time, _)| time),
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
