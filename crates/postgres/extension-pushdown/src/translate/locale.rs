//! The locale behind a collation, and its case conversion.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::{CStr, CString, c_char};

use lakeshared_collation::{LibcLocale, find_locale};
use lakeshared_plan::{DatabaseLocale, LetterCase, Locale, LocaleProvider, TextFunction};
use pgrx::pg_sys::{self, Oid};

use super::Unsupported;
use super::allowlist::{check_deterministic_collation, check_utf8_encoding};
use crate::nodes::read_c_string;

type CharacterPairs = Vec<(char, char)>;

unsafe extern "C-unwind" {
    fn get_collation_actual_version(provider: c_char, name: *const c_char) -> *mut c_char;
    fn lc_collate_is_c(collation: Oid) -> bool;
    fn lc_ctype_is_c(collation: Oid) -> bool;
    safe fn unicode_lowercase_simple(code: u32) -> u32;
    safe fn unicode_uppercase_simple(code: u32) -> u32;
}

/// The source of a collation's character classes and case conversion.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum CharacterRules {
    Ascii,
    Builtin,
    Libc(CString),
    Icu(CString),
}

/// The columns of `pg_collation`, or those of `pg_database` for the default collation.
struct Definition {
    provider: u8,
    libc_collate: CString,
    libc_ctype: CString,
    locale_name: CString,
    icu_rules: CString,
}

/// A NULL column is returned as an empty string.
fn read_definition(collation: Oid) -> Result<Definition, Unsupported> {
    use pg_sys::*;

    let (cache, key, provider_number, text_numbers) = if collation == DEFAULT_COLLATION_OID {
        (
            SysCacheIdentifier::DATABASEOID,
            // SAFETY: The variable is constant after the backend's start.
            unsafe { MyDatabaseId },
            Anum_pg_database_datlocprovider,
            [
                Anum_pg_database_datcollate,
                Anum_pg_database_datctype,
                Anum_pg_database_datlocale,
                Anum_pg_database_daticurules,
            ],
        )
    } else {
        (
            SysCacheIdentifier::COLLOID,
            collation,
            Anum_pg_collation_collprovider,
            [
                Anum_pg_collation_collcollate,
                Anum_pg_collation_collctype,
                Anum_pg_collation_colllocale,
                Anum_pg_collation_collicurules,
            ],
        )
    };
    // SAFETY: The attributes are a `"char"` and four of type `text`, which are copied before the
    // tuple is released.
    unsafe {
        let tuple = SearchSysCache1(cache as i32, key.into());
        if tuple.is_null() {
            return Err(Unsupported::new("a collation that was dropped"));
        }
        let read_attribute = |number: u32| {
            let mut is_null = false;
            let datum = SysCacheGetAttr(cache as i32, tuple, number as i16, &mut is_null);
            (!is_null).then_some(datum)
        };
        let provider = read_attribute(provider_number).map_or(0, |datum| datum.value() as u8);
        let [libc_collate, libc_ctype, locale_name, icu_rules] = text_numbers.map(|number| {
            let text = read_attribute(number).map(|datum| text_to_cstring(datum.cast_mut_ptr()));
            text.map_or(c"", |text| CStr::from_ptr(text)).to_owned()
        });
        ReleaseSysCache(tuple);
        Ok(Definition {
            provider,
            libc_collate,
            libc_ctype,
            locale_name,
            icu_rules,
        })
    }
}

pub fn get_database_locale() -> Result<DatabaseLocale, Unsupported> {
    let definition = read_definition(pg_sys::DEFAULT_COLLATION_OID)?;
    let versioned_name = match definition.provider {
        pg_sys::COLLPROVIDER_LIBC => &definition.libc_collate,
        _ => &definition.locale_name,
    };
    // SAFETY: The function takes a C string and returns null or another. The closure owns no value
    // with a destructor.
    let (version, encoding) = unsafe {
        let version = pg_sys::ffi::pg_guard_ffi_boundary(|| {
            get_collation_actual_version(definition.provider as c_char, versioned_name.as_ptr())
        });
        (
            (!version.is_null()).then(|| read_c_string(version)),
            pg_sys::GetDatabaseEncoding(),
        )
    };
    if encoding == pg_sys::pg_enc::PG_MULE_INTERNAL as i32 {
        return Err(Unsupported::new(
            "this function in the encoding MULE_INTERNAL",
        ));
    }
    let convert_name = |name: &CStr| {
        name.to_str()
            .map(str::to_owned)
            .map_err(|_| build_locale_error(name))
    };
    Ok(DatabaseLocale {
        encoding,
        provider: definition.provider,
        libc_collate: convert_name(&definition.libc_collate)?,
        libc_ctype: convert_name(&definition.libc_ctype)?,
        locale_name: convert_name(&definition.locale_name)?,
        icu_rules: convert_name(&definition.icu_rules)?,
        version,
    })
}

fn build_locale_error(name: &CStr) -> Unsupported {
    Unsupported::new(format!("the locale {name:?}"))
}

/// Returns the locale that orders text in `collation`, or `None` if that is the order of the bytes.
pub fn get_ordering_locale(collation: Oid) -> Result<Option<Locale>, Unsupported> {
    check_deterministic_collation(collation)?;
    // SAFETY: The collation is valid, and the closure holds no value with a destructor.
    if unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| lc_collate_is_c(collation)) } {
        return Ok(None);
    }
    check_utf8_encoding()?;
    let definition = read_definition(collation)?;
    if !definition.icu_rules.is_empty() {
        return Err(Unsupported::new("ordering in a collation with ICU rules"));
    }
    let (provider, name) = match definition.provider {
        pg_sys::COLLPROVIDER_ICU => (LocaleProvider::Icu, definition.locale_name),
        _ => (LocaleProvider::Libc, definition.libc_collate),
    };
    find_locale(provider, &name)
        .map(Some)
        .ok_or_else(|| build_locale_error(&name))
}

pub fn get_character_rules(collation: Oid) -> Result<CharacterRules, Unsupported> {
    check_utf8_encoding()?;
    check_deterministic_collation(collation)?;
    // SAFETY: The collation is valid, and the closure holds no value with a destructor.
    if unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| lc_ctype_is_c(collation)) } {
        return Ok(CharacterRules::Ascii);
    }
    let definition = read_definition(collation)?;
    Ok(match definition.provider {
        pg_sys::COLLPROVIDER_BUILTIN => CharacterRules::Builtin,
        pg_sys::COLLPROVIDER_ICU => CharacterRules::Icu(definition.locale_name),
        _ => CharacterRules::Libc(definition.libc_ctype),
    })
}

impl CharacterRules {
    /// Returns `lower` or `upper`. Only ICU's depend on the context of a character, so the others
    /// are sent as tables, and do not depend on the scan node's libraries.
    pub fn get_case_conversion(&self, case: LetterCase) -> Result<TextFunction, Unsupported> {
        thread_local! {
            /// The installed libc locales bound the number of entries.
            static TABLES: RefCell<HashMap<(CharacterRules, LetterCase), CharacterPairs>> =
                RefCell::default();
        }
        let key = (self.clone(), case);
        if let Some(pairs) = TABLES.with_borrow(|tables| tables.get(&key).cloned()) {
            return Ok(TextFunction::MapCharacters(pairs));
        }
        let convert_unicode = |code| match case {
            LetterCase::Lower => unicode_lowercase_simple(code),
            LetterCase::Upper => unicode_uppercase_simple(code),
        };
        let pairs = match self {
            CharacterRules::Ascii => list_changes('\x7f', convert_unicode),
            CharacterRules::Builtin => list_changes(char::MAX, convert_unicode),
            CharacterRules::Libc(name) => {
                let locale = LibcLocale::open(name).ok_or_else(|| build_locale_error(name))?;
                list_changes(char::MAX, |code| locale.convert_case(case, code))
            }
            CharacterRules::Icu(name) => {
                let locale = find_locale(LocaleProvider::Icu, name);
                let locale = locale.ok_or_else(|| build_locale_error(name))?;
                return Ok(TextFunction::ConvertIcuCase(case, locale));
            }
        };
        TABLES.with_borrow_mut(|tables| tables.insert(key, pairs.clone()));
        Ok(TextFunction::MapCharacters(pairs))
    }

    /// Returns whether regular expressions pair each ASCII letter with its ASCII counterpart. In a
    /// Turkish libc locale, they do not.
    pub fn has_ascii_case_pairs(&self) -> bool {
        let CharacterRules::Libc(name) = self else {
            return true;
        };
        LibcLocale::open(name).is_some_and(|locale| {
            (0..=0x7f_u8).all(|byte| {
                let convert = |case| locale.convert_case(case, byte.into());
                convert(LetterCase::Lower) == u32::from(byte.to_ascii_lowercase())
                    && convert(LetterCase::Upper) == u32::from(byte.to_ascii_uppercase())
            })
        })
    }
}

fn list_changes(last: char, convert: impl Fn(u32) -> u32) -> CharacterPairs {
    let pairs = ('\0'..=last).filter_map(|old| Some((old, char::from_u32(convert(old.into()))?)));
    pairs.filter(|(old, new)| old != new).collect()
}
