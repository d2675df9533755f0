//! PostgreSQL's `"C"` collation, under which only ASCII characters have a case or a class.

use super::{Resolver, Result};
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind};
use crate::types::Type;
use crate::value::Value;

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
        values
            .into_iter()
            .filter(has_strings)
            .filter_map(derive)
            .max()
    }

    /// Adapts `call`, of the function or operator `name`, if an operand has the collation.
    pub(super) fn apply_ascii_rules(
        &mut self,
        name: &str,
        mut call: Expression,
    ) -> Result<Expression> {
        let name = name.trim_start_matches('!');
        if !matches!(name, "lower" | "upper" | "~~*" | "~" | "~*")
            || !is_ascii(self.derive_collation(&call.operands))
        {
            return Ok(call);
        }
        let lacks_classes = |pattern: &Expression| {
            matches!(pattern.as_constant(), Some(Value::Text(text))
                if !text.contains("[:") && !text.contains("(?")
                    && !text.split('\\').skip(1).any(|escape| escape.starts_with(char::is_alphabetic)))
        };
        match (name, &mut call.kind, &mut call.operands[..]) {
            ("~", _, [_, pattern]) if lacks_classes(pattern) => {}
            ("~" | "~*", _, [subject, _]) => {
                let error = Expression::from_refusal(
                    "matching non-ASCII text by case or class under COLLATE \"C\"",
                    "Add COLLATE \"default\", or list the characters in the pattern.",
                );
                let [first, second] = [(); 2].map(|()| self.copy_expression(subject));
                let syntax = &["iif(length(", ") < length(CAST(", " AS BLOB)), ", ", ", ")"];
                let operands = [first?, second?, error, subject.clone()];
                *subject = Expression::from_syntax(syntax, operands, subject.data_type);
            }
            (_, ExpressionKind::Call(routine), _) => routine.use_ascii_case(),
            _ => {}
        }
        Ok(call)
    }
}
