//! Text ordering and case conversion by the libc and ICU libraries that PostgreSQL uses.
//!
//! The results depend on the library's version. A plan holds the version that PostgreSQL's process
//! has, and a scan node refuses the plan unless its own is equal.

mod glibc;
mod icu;

use std::cell::RefCell;
use std::cmp::Ordering;
use std::ffi::{CStr, CString};

use lakeshared_plan::{Locale, LocaleProvider, ScanError};

pub use self::glibc::LibcLocale;
use self::icu::IcuCollator;
pub use self::icu::convert_icu_case;

/// The limit for each thread.
const MAX_OPEN_COLLATOR_COUNT: usize = 16;

enum Collator {
    Libc(LibcLocale),
    Icu(IcuCollator),
}

thread_local! {
    static COLLATORS: RefCell<Vec<(LocaleProvider, CString, Collator)>> = RefCell::default();
}

/// Returns `None` if the locale cannot be opened.
fn use_collator<T>(
    provider: LocaleProvider,
    name: &CStr,
    function: impl FnOnce(&Collator) -> T,
) -> Option<T> {
    COLLATORS.with_borrow_mut(|entries| {
        let entry = (entries.iter()).find(|entry| entry.0 == provider && *entry.1 == *name);
        if let Some((.., collator)) = entry {
            return Some(function(collator));
        }
        let collator = match provider {
            LocaleProvider::Libc => Collator::Libc(LibcLocale::open(name)?),
            LocaleProvider::Icu => Collator::Icu(IcuCollator::open(name)?),
        };
        let result = function(&collator);
        entries.truncate(MAX_OPEN_COLLATOR_COUNT - 1);
        entries.insert(0, (provider, name.into(), collator));
        Some(result)
    })
}

/// Returns the locale with this process's library version, or `None` if it cannot be opened.
pub fn find_locale(provider: LocaleProvider, name: &CStr) -> Option<Locale> {
    let version = use_collator(provider, name, |collator| match collator {
        Collator::Libc(_) => LibcLocale::get_version(),
        Collator::Icu(collator) => collator.get_version(),
    })?;
    Some(Locale {
        provider,
        name: name.into(),
        version,
    })
}

/// Refuses a locale that this process does not have in the same version.
pub fn check_locale(locale: &Locale) -> Result<(), ScanError> {
    let own_version = match find_locale(locale.provider, &locale.name) {
        Some(own_locale) if own_locale == *locale => return Ok(()),
        Some(own_locale) => own_locale.version,
        None => "no such locale".into(),
    };
    Err(ScanError::Refused(format!(
        "PostgreSQL has locale {:?} from {}, but a scan node has {own_version}",
        locale.name, locale.version
    )))
}

/// Compares UTF-8 text in a deterministic collation. Returns `None` if the library fails.
pub fn compare_text(
    provider: LocaleProvider,
    locale_name: &CStr,
    left: &CStr,
    right: &CStr,
) -> Option<Ordering> {
    let byte_order = left.cmp(right);
    if byte_order.is_eq() {
        return Some(byte_order);
    }
    let order = use_collator(provider, locale_name, |collator| match collator {
        Collator::Libc(locale) => Some(locale.compare(left, right)),
        Collator::Icu(collator) => collator.compare(left, right),
    })??;
    Some(order.then(byte_order))
}

#[cfg(test)]
mod tests {
    use lakeshared_plan::LetterCase::{Lower, Upper};
    use lakeshared_plan::LocaleProvider::{Icu, Libc};

    use super::*;

    #[test]
    fn another_version_or_a_missing_locale_is_refused() {
        for (provider, name) in [(Libc, c"C.UTF-8"), (Icu, c"en")] {
            let mut locale = find_locale(provider, name).unwrap();
            assert_eq!(check_locale(&locale), Ok(()));
            locale.version.push('1');
            assert!(matches!(check_locale(&locale), Err(ScanError::Refused(_))));
        }
        let mut locale = find_locale(Libc, c"C.UTF-8").unwrap();
        locale.name = c"missing_LOCALE".into();
        assert!(matches!(check_locale(&locale), Err(ScanError::Refused(_))));
    }

    #[test]
    fn order_follows_the_locale_and_then_the_bytes() {
        assert_eq!(compare_text(Icu, c"de", c"ä", c"z"), Some(Ordering::Less));
        assert_eq!(
            compare_text(Icu, c"sv", c"ä", c"z"),
            Some(Ordering::Greater)
        );
        let order = compare_text(Icu, c"en-u-ks-level1", c"a", c"A");
        assert_eq!(order, Some(Ordering::Greater));
    }

    #[test]
    fn icu_case_depends_on_the_locale_and_the_context() {
        assert_eq!(
            convert_icu_case(Upper, c"tr", "ißΐ").unwrap(),
            "İSSΙ\u{308}\u{301}"
        );
        assert_eq!(convert_icu_case(Lower, c"el", "ΣΟΣ").unwrap(), "σος");
    }
}
