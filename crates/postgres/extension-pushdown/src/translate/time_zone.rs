//! Time zones as tables of transitions.

use std::cell::RefCell;
use std::ffi::CString;

use lakeshared_plan::TimeZone;
use pgrx::pg_sys::{self, pg_tz};

use super::Unsupported;

/// 2000-01-01 00:00 UTC in Unix time.
const POSTGRES_EPOCH_SECONDS: i64 = 946_684_800;
/// A Unix time in 4716 BC, before every finite timestamp.
const START_SECONDS: i64 = -210_930_000_000;
/// 2600-01-01 00:00 UTC in Unix time. Daylight saving rules repeat forever, so the table ends here,
/// more than one 400-year calendar cycle after the last irregular transition.
const END_SECONDS: i64 = 19_880_899_200;

thread_local! {
    /// PostgreSQL never frees or changes a loaded zone, so its address identifies it.
    static LAST_TIME_ZONE: RefCell<Option<(*mut pg_tz, TimeZone)>> = const { RefCell::new(None) };
}

pub fn get_session_time_zone() -> Result<TimeZone, Unsupported> {
    // SAFETY: Only this thread sets the variable.
    get_time_zone(unsafe { pg_sys::session_timezone })
}

/// Accepts only UTC and names such as `Europe/Berlin`, since PostgreSQL first looks a name up among
/// the session's abbreviations.
pub fn get_named_time_zone(name: Vec<u8>) -> Result<TimeZone, Unsupported> {
    let is_full_name = name.contains(&b'/') || name.eq_ignore_ascii_case(b"UTC");
    let name = CString::new(name).ok().filter(|_| is_full_name);
    // SAFETY: The name is a C string.
    match name.map(|name| unsafe { pg_sys::pg_tzset(name.as_ptr()) }) {
        Some(zone) if !zone.is_null() => get_time_zone(zone),
        _ => Err(Unsupported::new(
            "a time zone that is not UTC or Area/Location",
        )),
    }
}

fn get_time_zone(zone: *mut pg_tz) -> Result<TimeZone, Unsupported> {
    let time_zone = match LAST_TIME_ZONE.take() {
        Some((last_zone, time_zone)) if last_zone == zone => time_zone,
        _ => read_transitions(zone)?,
    };
    LAST_TIME_ZONE.set(Some((zone, time_zone.clone())));
    Ok(time_zone)
}

fn read_transitions(zone: *mut pg_tz) -> Result<TimeZone, Unsupported> {
    let mut time_zone = TimeZone {
        initial_offset: 0,
        transitions: Vec::new(),
        valid_until: i64::MAX,
    };
    let mut time = START_SECONDS;
    loop {
        let (mut offset_before, mut offset_after, mut boundary) = (0, 0, 0);
        let (mut is_dst_before, mut is_dst_after) = (0, 0);
        // SAFETY: `zone` is a loaded zone, and the other pointers refer to local variables.
        let status = unsafe {
            pg_sys::pg_next_dst_boundary(
                &time,
                &mut offset_before,
                &mut is_dst_before,
                &mut boundary,
                &mut offset_after,
                &mut is_dst_after,
                zone,
            )
        };
        if time == START_SECONDS {
            time_zone.initial_offset = offset_before as i32;
        }
        // With daylight saving time all year, two transitions coincide. Only the first is reported.
        let last_transition = time_zone.transitions.last();
        if last_transition.is_some_and(|&(_, offset)| offset != offset_before as i32) {
            return Err(Unsupported::new(
                "a time zone with simultaneous transitions",
            ));
        }
        if status == 0 {
            return Ok(time_zone);
        }
        if status < 0 || boundary <= time {
            return Err(Unsupported::new("this time zone"));
        }
        if boundary >= END_SECONDS {
            time_zone.valid_until = boundary - POSTGRES_EPOCH_SECONDS;
            return Ok(time_zone);
        }
        let transition = (boundary - POSTGRES_EPOCH_SECONDS, offset_after as i32);
        time_zone.transitions.push(transition);
        time = boundary;
    }
}
