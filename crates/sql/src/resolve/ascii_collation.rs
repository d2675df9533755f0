//! PostgreSQL's `"C"` collation, under which only ASCII characters have a case or a class.

use super::{Resolver, Result};
use crate::tree::{Expression, ExpressionKind};
use crate::value::Value;

/// The quotes tell it from SQLite's `BINARY`.
pub(super) const ASCII_COLLATION: &[&str] = &["(", " COLLATE \"binary\")"];
/// Returns an operand to the default collation.
pub(super) const UNICODE_COLLATION: &[&str] = &["(+", ")"];

impl Resolver<'_> {
    /// A string takes the collation from the strings that it is computed of.
    pub(super) fn has_ascii_collation(&self, value: &Expression) -> bool {
        let operands = &value.operands[..];
        let has_collation = |operand| self.has_ascii_collation(operand);
        value.data_type.is_string()
            && match &value.kind {
                ExpressionKind::Syntax(ASCII_COLLATION) => true,
                ExpressionKind::Syntax(UNICODE_COLLATION) => false,
                ExpressionKind::Column(reference) => {
                    (self.find_definition(*reference)).is_some_and(|it| it.has_ascii_collation)
                }
                ExpressionKind::Subquery(query) => {
                    (query.columns.first()).is_some_and(|it| it.has_ascii_collation)
                }
                ExpressionKind::Case { has_subject: true } => {
                    (operands[1..].chunks(2).filter_map(<[_]>::last)).any(has_collation)
                }
                _ => operands.iter().any(has_collation),
            }
    }

    /// Adapts `call`, of the function or operator `name`, if an operand has the collation.
    pub(super) fn apply_ascii_rules(
        &mut self,
        name: &str,
        mut call: Expression,
    ) -> Result<Expression> {
        let name = name.trim_start_matches('!');
        if !matches!(name, "lower" | "upper" | "~~*" | "~" | "~*")
            || !call.operands.iter().any(|it| self.has_ascii_collation(it))
        {
            return Ok(call);
        }
        let lacks_classes = |pattern: &Expression| {
            matches!(pattern.as_constant(), Some(Value::Text(text))
                if !["\\", "[:", "(?"].iter().any(|syntax| text.contains(syntax)))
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
