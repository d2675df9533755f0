//! The conditions that an inverted index can serve, and the terms that each requires of a row.

use tenure_protocol::SqlError;

use super::terms::{EMPTY_ARRAY_TERM, create_element_term, list_existence_terms, visit_terms};
use super::{IndexKey, TermKind, TermQuery};
use crate::codec::array::list_elements;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::types::Type;
use crate::value::{Value, get_text};
use crate::{text_search, trigrams};

/// A condition with more terms is not worth a search.
const MAX_TERM_COUNT: usize = 10_000;

/// A call in SQLite's text, or a comparison by `=`, of which one argument is a key of the index.
#[derive(Clone, Copy)]
pub struct ConditionShape<'a> {
    pub function: &'a str,
    pub argument_count: usize,
    pub key_argument_index: usize,
    /// Among the keys of the index.
    pub key_index: usize,
    /// The argument is `pg_lower` of the key.
    pub is_lowercased: bool,
}

pub struct Condition<'a> {
    pub shape: ConditionShape<'a>,
    /// The key's is unspecified.
    pub arguments: &'a [Value<'a>],
}

#[derive(Clone, Copy)]
enum Operator {
    Equality,
    DocumentContainment,
    KeyExistence,
    /// With whether the document must have all keys.
    KeyListExistence(bool),
    ArrayContainment,
    Glob,
    Regexp,
    Similarity,
    TextMatch,
}

impl ConditionShape<'_> {
    /// `kinds` is that of the index's definition.
    pub fn is_searchable(self, kinds: &str) -> bool {
        IndexKey::parse(kinds, self.key_index).is_ok_and(|it| self.find_operator(it.kind).is_some())
    }

    fn find_operator(self, kind: TermKind) -> Option<Operator> {
        use TermKind::*;
        (kind == Trigram || !self.is_lowercased).then_some(())?;
        let (key_position, count) = (self.key_argument_index, self.argument_count);
        Some(match (kind, self.function, key_position, count) {
            (Integer | Text | Trigram, "=", _, 2) => Operator::Equality,
            (Jsonb | JsonbPath, "pg_jsonb_contains", 0, 2) => Operator::DocumentContainment,
            (Jsonb, "pg_jsonb_has_key", 0, 2) => Operator::KeyExistence,
            (Jsonb, "pg_jsonb_has_any_key", 0, 2) => Operator::KeyListExistence(false),
            (Jsonb, "pg_jsonb_has_all_keys", 0, 2) => Operator::KeyListExistence(true),
            (Array(_), "pg_array_contains", 0 | 1, 4) => Operator::ArrayContainment,
            (Trigram, "GLOB", 1, 2) => Operator::Glob,
            (Trigram, "pg_regexp" | "pg_iregexp", 1, 2) => Operator::Regexp,
            (Trigram, "pg_is_similar", 0 | 1, 3) | (Trigram, "pg_has_similar_word", 1, 4) => {
                Operator::Similarity
            }
            (Lexeme, "pg_text_match", 0, 2) => Operator::TextMatch,
            _ => return None,
        })
    }
}

/// Each row that satisfies all `conditions` satisfies the result. `kinds` is that of the index's definition.
pub fn build_query(
    kinds: &str,
    conditions: &[Condition<'_>],
    environment: &dyn Environment,
) -> Result<TermQuery, SqlError> {
    let build = |condition: &Condition<'_>| {
        let key = IndexKey::parse(kinds, condition.shape.key_index)?;
        QueryBuilder { key, environment }.convert_condition(condition)
    };
    let queries: Result<Vec<_>, _> = conditions.iter().map(build).collect();
    queries.map(TermQuery::require_all)
}

struct QueryBuilder<'a> {
    key: IndexKey,
    environment: &'a dyn Environment,
}

impl QueryBuilder<'_> {
    fn convert_condition(&self, condition: &Condition<'_>) -> Result<TermQuery, SqlError> {
        let (Condition { shape, arguments }, environment) = (condition, self.environment);
        let Some(operator) = shape.find_operator(self.key.kind) else {
            return Ok(TermQuery::AllRows);
        };
        let operand = &arguments[1 - shape.key_argument_index];
        let require_trigram = |trigram: trigrams::Trigram| self.require_term(&trigram);
        match (operator, operand) {
            (_, Value::Null) => Ok(TermQuery::NO_ROWS),
            // SQLite can convert a value of another storage class before it compares.
            (Operator::Equality, _) => match (self.key.kind, operand) {
                (TermKind::Integer, Value::Integer(_))
                | (TermKind::Text | TermKind::Trigram, Value::Text(_)) => {
                    self.require_terms_of(operand)
                }
                _ => Ok(TermQuery::AllRows),
            },
            (Operator::DocumentContainment, _) => self.require_terms_of(operand),
            (Operator::KeyExistence, _) => self.require_key(operand),
            (Operator::KeyListExistence(requires_all), _) => {
                let mut keys = list_elements(operand, Type::Text, environment)?;
                keys.retain(|it| *it != Value::Null);
                self.combine_operands(requires_all, &keys, |it| self.require_key(it))
            }
            (Operator::ArrayContainment, _) => self.convert_array_condition(condition),
            (Operator::Glob, Value::Text(pattern)) => {
                trigrams::convert_glob(pattern, &require_trigram, environment)
            }
            (Operator::Regexp, Value::Text(pattern)) => {
                trigrams::convert_regexp(pattern, &require_trigram, environment)
            }
            (Operator::Similarity, Value::Text(text))
                if let Value::Real(threshold) = arguments[2] =>
            {
                let trigrams = trigrams::list_distinct_trigrams(text, environment)?;
                Ok(
                    match trigrams::count_required_trigrams(trigrams.len(), threshold) {
                        _ if trigrams.len() > MAX_TERM_COUNT => TermQuery::AllRows,
                        count => TermQuery::require_count(
                            count,
                            trigrams.into_iter().map(require_trigram),
                        ),
                    },
                )
            }
            (Operator::TextMatch, _) => {
                let require_lexeme = |lexeme: &str, is_prefix| {
                    let term = self.key.create_term(lexeme.as_bytes());
                    match is_prefix {
                        true => TermQuery::Prefix(term.to_prefix()),
                        false => TermQuery::Term(term),
                    }
                };
                text_search::convert_query(get_text(operand), &require_lexeme, environment)
            }
            (Operator::Glob | Operator::Regexp | Operator::Similarity, _) => Ok(TermQuery::AllRows),
        }
    }

    fn require_term(&self, bytes: &[u8]) -> TermQuery {
        TermQuery::Term(self.key.create_term(bytes))
    }

    fn require_terms_of(&self, value: &Value<'_>) -> Result<TermQuery, SqlError> {
        let list_terms = |kind| {
            let mut terms = Vec::new();
            visit_terms(kind, value, self.environment, &mut |bytes| {
                terms.extend((terms.len() < MAX_TERM_COUNT).then(|| self.require_term(bytes)));
                Ok(())
            })
            .map(|()| TermQuery::require_all(terms))
        };
        // A key is more common than any of its values.
        match self.key.kind {
            TermKind::Jsonb => match list_terms(TermKind::JsonbPath)? {
                TermQuery::AllRows => list_terms(TermKind::Jsonb),
                query => Ok(query),
            },
            kind => list_terms(kind),
        }
    }

    fn require_key(&self, key: &Value<'_>) -> Result<TermQuery, SqlError> {
        let terms = list_existence_terms(&format_value(key), self.environment)?;
        Ok(TermQuery::require_any(
            terms.map(|it| self.require_term(&it)),
        ))
    }

    fn combine_operands(
        &self,
        requires_all: bool,
        values: &[Value<'_>],
        convert: impl Fn(&Value<'_>) -> Result<TermQuery, SqlError>,
    ) -> Result<TermQuery, SqlError> {
        let queries = values.iter().take(MAX_TERM_COUNT).map(convert);
        Ok(match requires_all {
            true => TermQuery::require_all(queries.collect::<Result<Vec<_>, _>>()?),
            false if values.len() > MAX_TERM_COUNT => TermQuery::AllRows,
            false => TermQuery::require_any(queries.collect::<Result<Vec<_>, _>>()?),
        })
    }

    /// The arguments are an array, the values that it must have, whether it must have all, and the elements' type.
    fn convert_array_condition(&self, condition: &Condition<'_>) -> Result<TermQuery, SqlError> {
        let Condition { shape, arguments } = condition;
        let kind = Type::from_code(arguments[3].get_integer()?).map(TermKind::for_elements);
        let Some(TermKind::Array(element_type)) = kind.filter(|it| *it == self.key.kind) else {
            return Ok(TermQuery::AllRows);
        };
        let operand = &arguments[1 - shape.key_argument_index];
        let elements = list_elements(operand, element_type, self.environment)?;
        let is_containment = arguments[2] == Value::Integer(1);
        let requires_all = is_containment && shape.key_argument_index == 0;
        let query = self.combine_operands(requires_all, &elements, |element| {
            Ok(self.require_term(&create_element_term(element, element_type)))
        })?;
        Ok(match is_containment && !requires_all {
            true => TermQuery::require_any([query, self.require_term(EMPTY_ARRAY_TERM)]),
            false => query,
        })
    }
}
