//! Constants, casts and parentheses.

use tenure_sql_core::builtins::find_common_type;
use tenure_sql_core::codec::{format_text, parse_text};
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::Deparser;

pub(super) struct Term {
    pub text: String,
    pub data_type: Type,
    pub shape: Shape,
}

/// Decides where pretty text needs parentheses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shape {
    /// A string without a type yet. The text is its value.
    Literal,
    Atom,
    Call,
    /// Each of these two has its precedence, which is higher if it binds more tightly.
    Arithmetic(u8),
    Logic(u8),
    /// Another operator, or a test such as `IS NULL`.
    Operator,
    /// `ANY`, `ALL` or `CASE`.
    Compound,
}

#[derive(Clone, Copy)]
pub(super) enum Context {
    Argument,
    Cast,
    Operand { parent: Shape, is_first: bool },
}

impl Term {
    pub fn new(text: String, data_type: Type, shape: Shape) -> Self {
        Self {
            text,
            data_type,
            shape,
        }
    }
}

impl Deparser<'_> {
    /// Returns a term whose outermost node is an operator.
    pub(super) fn create_operation(&self, text: String, data_type: Type, shape: Shape) -> Term {
        Term::new(
            if self.is_pretty {
                text
            } else {
                format!("({text})")
            },
            data_type,
            shape,
        )
    }

    pub(super) fn embed_term(&self, term: Term, context: Context) -> String {
        let needs_parentheses = match (context, term.shape) {
            (Context::Cast, _) if !self.is_pretty => true,
            _ if !self.is_pretty => false,
            (Context::Argument, _) | (_, Shape::Atom | Shape::Call) => false,
            (
                Context::Operand {
                    parent: Shape::Arithmetic(outer),
                    is_first,
                },
                Shape::Arithmetic(inner),
            ) => inner < outer || inner == outer && !is_first,
            (
                Context::Operand {
                    parent: Shape::Logic(outer),
                    ..
                },
                Shape::Logic(inner),
            ) => inner < outer || outer == NOT_PRECEDENCE,
            (
                Context::Operand {
                    parent: Shape::Logic(_),
                    ..
                },
                shape,
            ) => shape == Shape::Compound,
            _ => true,
        };
        if needs_parentheses {
            format!("({})", term.text)
        } else {
            term.text
        }
    }

    /// Omits the quotes and the type if the constant has that type without them.
    pub(super) fn create_constant(&self, value: &Value<'_>, data_type: Type) -> Option<Term> {
        let text = format_text(value, data_type, self.environment).ok()?;
        let text = match data_type {
            Type::Bool => (text == "t").to_string(),
            Type::Int4 if !text.starts_with('-') => text,
            Type::NUMERIC if !text.starts_with('-') && text.contains('.') => text,
            _ => format!(
                "{}::{}",
                quote_string(&text),
                data_type.format_cast_target()
            ),
        };
        Some(Term::new(text, data_type, Shape::Atom))
    }

    pub(super) fn cast_term(&self, term: Term, target: Type) -> Option<Term> {
        let operand = match (term.shape, term.data_type) {
            (Shape::Literal, _) => {
                return self.create_constant(
                    &parse_text(target.without_modifier(), &term.text, self.environment).ok()?,
                    target,
                );
            }
            (_, source) if source == target => return Some(term),
            (_, Type::Unknown) => term.text,
            _ => self.embed_term(term, Context::Cast),
        };
        Some(Term::new(
            format!("{operand}::{}", target.format_cast_target()),
            target,
            Shape::Atom,
        ))
    }

    /// Applies an implicit cast, which never changes only the modifier.
    pub(super) fn coerce_term(&self, term: Term, target: Type) -> Option<Term> {
        let is_dynamic = [term.data_type, target].contains(&Type::Any);
        match term.data_type != Type::Unknown
            && (is_dynamic || term.data_type.get_oid() == target.get_oid())
        {
            true => Some(term),
            false => self.cast_term(term, target.without_modifier()),
        }
    }

    /// Converts `terms` to `target`, or else to their common type.
    pub(super) fn unify_terms(
        &self,
        terms: Vec<Term>,
        target: Option<Type>,
    ) -> Option<(Vec<String>, Type)> {
        let target = target.or_else(|| find_common_type("", &list_types(&terms)).ok())?;
        let texts = terms
            .into_iter()
            .map(|term| Some(self.coerce_term(term, target)?.text));
        Some((texts.collect::<Option<_>>()?, target))
    }
}

pub(super) const NOT_PRECEDENCE: u8 = 2;

pub(super) fn list_types(terms: &[Term]) -> Vec<Type> {
    terms.iter().map(|term| term.data_type).collect()
}
