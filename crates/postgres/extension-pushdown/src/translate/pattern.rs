//! `LIKE`, `ILIKE` and the regular expression operators.

use lakeshared_plan::{DataType, Expression, LetterCase, ScalarFunction, TextFunction};
use pgrx::pg_sys::{self, Oid};
use pgrx::{FromDatum, IntoDatum};

use super::call::build_call;
use super::expression::build_null;
use super::locale::{CharacterRules, get_character_rules};
use super::regex::{RegexOptions, translate_regex};
use super::{Translator, Unsupported};
use crate::nodes::Expr;

/// Calls PostgreSQL's `lower`.
fn convert_to_lowercase(text: &[u8], collation: Oid) -> Option<Vec<u8>> {
    // SAFETY: The function takes and returns `text`, which has the layout of `bytea`.
    unsafe {
        let result = pg_sys::OidFunctionCall1Coll(
            pg_sys::F_LOWER_TEXT.into(),
            collation,
            text.into_datum()?,
        );
        Vec::from_datum(result, false)
    }
}

impl Translator {
    pub(super) fn translate_like(
        &mut self,
        operands: &[Expr],
        ignores_case: bool,
        collation: Oid,
    ) -> Result<Expression, Unsupported> {
        let rules = get_character_rules(collation)?;
        let mut operand = self.translate_expression(operands[0])?;
        let mut pattern = self.get_constant_text(operands[1])?;
        if ignores_case {
            let function = rules.get_case_conversion(LetterCase::Lower)?;
            operand = build_call(ScalarFunction::Text(function), vec![operand]);
            pattern = pattern.and_then(|pattern| convert_to_lowercase(&pattern, collation));
        }
        let Some(pattern) = pattern else {
            return Ok(build_null(DataType::Bool));
        };
        // Whether such a pattern raises an error depends on how far matching gets in each row.
        if pattern
            .iter()
            .rev()
            .take_while(|&&byte| byte == b'\\')
            .count()
            % 2
            == 1
        {
            return Err(Unsupported::new(
                "a LIKE pattern that ends with the escape character",
            ));
        }
        Ok(Expression::Like {
            operand: Box::new(operand),
            pattern,
        })
    }

    /// Translates `substring(text, pattern)` and `regexp_replace(text, pattern, replacement, flags)`.
    pub(super) fn translate_regex_function(
        &mut self,
        arguments: &[Expr],
        collation: Oid,
    ) -> Result<Expression, Unsupported> {
        let options = RegexOptions {
            ignores_case: false,
            has_ascii_digits: !matches!(get_character_rules(collation)?, CharacterRules::Icu(_)),
        };
        let operand = self.translate_expression(arguments[0])?;
        let constants = (arguments[1..].iter())
            .map(|&node| self.get_constant_text(node))
            .collect::<Result<Vec<_>, _>>()?;
        let Some(constants) = constants.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(build_null(DataType::Text));
        };
        let build_error = || Unsupported::new("this regular expression");
        let pattern = (str::from_utf8(&constants[0]).ok())
            .and_then(|pattern| translate_regex(pattern, options))
            .filter(|regex| regex.has_same_matches)
            .ok_or_else(build_error)?
            .pattern;
        let function = match (constants.get(1), constants.get(2).map(Vec::as_slice)) {
            (None, _) => TextFunction::ExtractRegex(pattern),
            (Some(replacement), flags @ (None | Some(b"g"))) if !replacement.contains(&b'\\') => {
                TextFunction::ReplaceRegex {
                    pattern,
                    replacement: replacement.clone(),
                    is_global: flags.is_some(),
                }
            }
            _ => return Err(build_error()),
        };
        Ok(build_call(ScalarFunction::Text(function), vec![operand]))
    }

    pub(super) fn translate_regex_match(
        &mut self,
        operands: &[Expr],
        ignores_case: bool,
        collation: Oid,
    ) -> Result<Expression, Unsupported> {
        let rules = get_character_rules(collation)?;
        if ignores_case && !rules.has_ascii_case_pairs() {
            return Err(Unsupported::new(
                "case-insensitive regular expressions in this locale",
            ));
        }
        let operand = self.translate_expression(operands[0])?;
        let Some(pattern) = self.get_constant_text(operands[1])? else {
            return Ok(build_null(DataType::Bool));
        };
        let options = RegexOptions {
            ignores_case,
            has_ascii_digits: !matches!(rules, CharacterRules::Icu(_)),
        };
        let pattern = (str::from_utf8(&pattern).ok())
            .and_then(|pattern| translate_regex(pattern, options))
            .ok_or_else(|| Unsupported::new("this regular expression"))?;
        Ok(build_call(
            ScalarFunction::Text(TextFunction::MatchRegex(pattern.pattern)),
            vec![operand],
        ))
    }
}
