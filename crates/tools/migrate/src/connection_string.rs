//! Extends a libpq connection string, in which the last value of a parameter applies.

use lakeshared_sql_client::quote_dsn_value;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use regex::Regex;

fn is_uri(dsn: &str) -> bool {
    dsn.starts_with("postgresql://") || dsn.starts_with("postgres://")
}

/// Returns the text after the `?` of `uri`. libpq accepts that character in a password.
fn find_query(uri: &str) -> Option<&str> {
    let pattern = Regex::new(r"(?s)^[a-z]+://(?:[^@/]*@)?[^?]*(?:\?(.*))?$");
    let captures = pattern.expect("the pattern is valid").captures(uri)?;
    Some(captures.get(1)?.as_str())
}

fn encode_uri_value(value: &str) -> String {
    utf8_percent_encode(value, NON_ALPHANUMERIC).to_string()
}

fn append_uri_parameter(uri: &str, name: &str, encoded_value: &str) -> String {
    let separator = match find_query(uri) {
        None => "?",
        Some(query) if query.is_empty() || query.ends_with('&') => "",
        Some(_) => "&",
    };
    format!("{uri}{separator}{name}={encoded_value}")
}

/// Returns the parameters of `dsn` in the keyword syntax. The values keep their backslashes.
fn list_parameters(dsn: &str) -> Vec<(String, String)> {
    let pattern = Regex::new(r"(?s)([^\s=]+)\s*=\s*(?:'((?:[^'\\]|\\.)*)'|((?:[^\s\\]|\\.)*))");
    let pattern = pattern.expect("the pattern is valid");
    let parameters = pattern.captures_iter(dsn).map(|captures| {
        let (_, [name, value]) = captures.extract();
        (name.to_owned(), value.to_owned())
    });
    parameters.collect()
}

pub(crate) fn set_parameter(dsn: &str, name: &str, value: &str) -> String {
    if is_uri(dsn) {
        return append_uri_parameter(dsn, name, &encode_uri_value(value));
    }
    // After a final `password=`, libpq would read the new parameter as the password.
    let empty_value = match list_parameters(dsn).last() {
        Some((_, value)) if value.is_empty() && dsn.trim_end().ends_with('=') => "''",
        None => return set_parameter(&format!("dbname={}", quote_dsn_value(dsn)), name, value),
        Some(_) => "",
    };
    format!("{dsn}{empty_value} {name}={}", quote_dsn_value(value))
}

/// Appends `options` to those that `dsn` has.
pub(crate) fn append_options(dsn: &str, options: &str) -> String {
    if is_uri(dsn) {
        let mut parameters = find_query(dsn).unwrap_or_default().rsplit('&');
        let previous = parameters.find_map(|parameter| parameter.strip_prefix("options="));
        let value = previous.unwrap_or_default().to_owned() + "%20" + &encode_uri_value(options);
        return append_uri_parameter(dsn, "options", &value);
    }
    let mut parameters = list_parameters(dsn).into_iter();
    let previous = parameters.rfind(|(name, _)| name == "options");
    let previous = previous.map(|(_, value)| value).unwrap_or_default();
    let escape = Regex::new(r"(?s)\\(.)").expect("the pattern is valid");
    let value = format!("{} {options}", escape.replace_all(&previous, "$1"));
    set_parameter(dsn, "options", &value)
}

#[cfg(test)]
mod tests {
    use super::append_options;

    #[test]
    fn options_follow_those_of_the_connection_string() {
        for (dsn, expected_suffix) in [
            ("host=a", " options=' -c b'"),
            ("host=a password=", "'' options=' -c b'"),
            ("password=a=", " options=' -c b'"),
            (
                r"options = '-c x=\'' password='options=y'",
                r" options='-c x=\' -c b'",
            ),
            (r"options=-cx options=-c\ y", " options='-c y -c b'"),
            ("postgres://a/b", "?options=%20%2Dc%20b"),
            ("postgres://u:p?w@a/b", "?options=%20%2Dc%20b"),
            (
                "postgresql://a?options=-cx&port=1",
                "&options=-cx%20%2Dc%20b",
            ),
        ] {
            assert_eq!(
                append_options(dsn, "-c b"),
                format!("{dsn}{expected_suffix}")
            );
        }
        assert_eq!(append_options("app", "-cb"), "dbname=app options=' -cb'");
    }
}
