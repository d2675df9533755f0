//! PostgreSQL's `"C"` collation, under which only ASCII characters have a case or a class.

use tenure_sql_core::functions::ASCII_PATTERN_PREFIX;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::{Resolver, Result};
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind};

/// The quotes tell it from SQLite's `BINARY`.
pub(super) const ASCII_COLLATION: &[&str] = &["(", " COLLATE \"binary\")"];
/// Returns an operand to the default collation.
pub(super) const UNICODE_COLLATION: &[&str] = &["((", "))"];

/// The collation of a string, and where it comes from. A later variant overrides an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Derivation {
    ImplicitAscii,
    ExplicitUnicode,
    ExplicitAscii,
}

fn is_ascii(derivation: Option<Derivation>) -> bool {
    derivation.is_some_and(|it| it != Derivation::ExplicitUnicode)
}

impl Resolver<'_> {
    pub(super) fn has_ascii_collation(&self, value: &Expression) -> bool {
        is_ascii(self.derive_collation([value]))
    }

    /// Returns whether a call with `arguments` has the collation.
    pub(crate) fn have_ascii_collation(&self, arguments: &[Expression]) -> bool {
        is_ascii(self.derive_collation(arguments))
    }

    /// A string takes the collation from the strings that it is computed of.
    fn derive_collation<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expression>,
    ) -> Option<Derivation> {
        let read_column = |column: &Column| {
            column
                .has_ascii_collation
                .then_some(Derivation::ImplicitAscii)
        };
        let derive = |value: &Expression| match &value.kind {
            ExpressionKind::Syntax(ASCII_COLLATION) => Some(Derivation::ExplicitAscii),
            ExpressionKind::Syntax(UNICODE_COLLATION) => Some(Derivation::ExplicitUnicode),
            ExpressionKind::Column(reference) => read_column(self.find_definition(*reference)?),
            ExpressionKind::Parameter(index) => {
                let is_variable = self.nested.variable_uses.get(*index)?.field_index.is_none();
                (is_variable && self.nested.variables?.has_ascii_collation())
                    .then_some(Derivation::ImplicitAscii)
            }
            ExpressionKind::Subquery(query) => read_column(query.columns.first()?),
            ExpressionKind::Case { has_subject: true } => {
                let results = value.operands[1..].chunks(2).filter_map(<[_]>::last);
                self.derive_collation(Vec::from_iter(results))
            }
            _ => self.derive_collation(&value.operands),
        };
        let has_strings = |value: &&Expression| match value.data_type {
            Type::Array(element) => element.get_type().is_string(),
            other => other.is_string(),
        };
        let derive_from_type = |value: &Expression| {
            (value.data_type == Type::Name || value.is_coerced_name)
                .then_some(Derivation::ImplicitAscii)
        };
        values
            .into_iter()
            .filter(has_strings)
            .filter_map(|it| derive(it).or_else(|| derive_from_type(it)))
            .max()
    }

    /// Adapts `call`, of the function or operator `name`, if an operand has the collation.
    pub(super) fn apply_ascii_rules(
        &mut self,
        name: &str,
        mut call: Expression,
    ) -> Result<Expression> {
        let name = name.trim_start_matches('!');
        match (name, &mut call.kind) {
            ("lower" | "upper" | "initcap" | "~~*", ExpressionKind::Call(routine)) => {
                if is_ascii(self.derive_collation(&call.operands)) {
                    routine.use_ascii_case();
                }
            }
            _ => self.restrict_pattern_to_ascii(name, &mut call.operands)?,
        }
        Ok(call)
    }

    /// Adds [`ASCII_PATTERN_PREFIX`] to the second of `arguments`, if they have the collation and the result of the
    /// function or operator `name` can depend on it.
    pub(super) fn restrict_pattern_to_ascii(
        &mut self,
        name: &str,
        arguments: &mut [Expression],
    ) -> Result<()> {
        let uses_classes = match (name, &*arguments) {
            ("~*", [_, _]) => true,
            ("substring", [_, pattern]) if pattern.data_type.is_string() => may_have_class(pattern),
            ("regexp_replace", [subject, pattern, _, flags @ ..])
            | (
                "~"
                | "regexp_like"
                | "regexp_match"
                | "regexp_matches"
                | "regexp_split_to_array"
                | "regexp_split_to_table",
                [subject, pattern, flags @ ..],
            ) => {
                may_have_class(pattern)
                    || flags.iter().any(may_ignore_case)
                    || name != "~" && subject.data_type == Type::CITEXT
            }
            _ => false,
        };
        if !uses_classes || !is_ascii(self.derive_collation(&*arguments)) {
            return Ok(());
        }
        let mut prefix = Expression::from_text(ASCII_PATTERN_PREFIX.to_owned());
        // Cluster version 5 rejects the prefix. Without it, such a node can still run a stored definition on ASCII text.
        if !arguments[0].is_volatile() {
            let subject = self.copy_expression(&arguments[0])?;
            let subject = self.apply_default_type(subject)?;
            let operands = [self.copy_expression(&subject)?, subject, prefix];
            let syntax = &["iif(length(", ") < length(CAST(", " AS BLOB)), ", ", '')"];
            prefix = Expression::from_syntax(syntax, operands, Type::Text);
        }
        let pattern = self.copy_expression(&arguments[1])?;
        let pattern = self.apply_default_type(pattern)?;
        let data_type = pattern.data_type;
        arguments[1] = Expression::from_syntax(&["(", " || ", ")"], [prefix, pattern], data_type);
        Ok(())
    }
}

/// Returns whether the regular expression `pattern` can have a class that depends on the collation, or ignore case.
fn may_have_class(pattern: &Expression) -> bool {
    match (&pattern.kind, &pattern.operands[..]) {
        (ExpressionKind::Constant(Value::Text(text)), _) => {
            let mut escapes = text.split('\\').skip(1);
            text.contains("[:")
                || text.contains("(?i")
                || escapes
                    .any(|escape| escape.starts_with(['s', 'S', 'w', 'W', 'm', 'M', 'y', 'Y']))
        }
        (ExpressionKind::Call(routine), [pattern])
            if routine.is_call_of("pg_similar_to_escape") =>
        {
            may_have_class(pattern)
        }
        _ => true,
    }
}

fn may_ignore_case(flags: &Expression) -> bool {
    !matches!(flags.as_constant(), Some(Value::Text(text)) if !text.contains('i'))
}
