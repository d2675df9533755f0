//! The type `tsquery`. Its stored form is its text format, with parentheses around each right operand that is a chain
//! of the same operator. `None` is the empty query, which matches nothing.

use std::fmt::Write;

use tenure_protocol::{SqlError, SqlState};

use super::query_parser::parse_query;
use super::vector::Weight;
use super::write_quoted;
use crate::environment::{Environment, NoEnvironment};
use crate::inverted::TermQuery;
use crate::trigrams::compute_legacy_checksum;

/// As in PostgreSQL.
pub(super) const MAX_DISTANCE: u16 = 1 << 14;
/// Bounds the recursion. A chain of one operator is one level.
pub(super) const MAX_DEPTH: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Operand {
    pub lexeme: String,
    /// A bit for each [`Weight`] that matches, or 0 if all do.
    pub weight_bits: u8,
    pub is_prefix: bool,
}

impl Operand {
    pub fn accepts_weight(&self, weight: Weight) -> bool {
        self.weight_bits == 0 || self.weight_bits & (1 << weight.0) != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Operator {
    Or,
    And,
    /// With the distance.
    Phrase(u16),
}

impl Operator {
    pub fn get_precedence(self) -> u8 {
        match self {
            Self::Or => 1,
            Self::And => 2,
            Self::Phrase(_) => 3,
        }
    }

    /// Returns its number in the binary format.
    pub fn get_code(self) -> u8 {
        match self {
            Self::And => 2,
            Self::Or => 3,
            Self::Phrase(_) => 4,
        }
    }
}

pub(super) const NOT_PRECEDENCE: u8 = 4;
pub(super) const NOT_CODE: u8 = 1;

#[derive(Clone, Debug)]
pub(super) enum Node {
    Operand(Operand),
    Not(Box<Node>),
    /// One or more operators of one precedence, which group from the left.
    Chain(Box<Node>, Vec<(Operator, Node)>),
}

/// A node in the order of the binary format.
pub(super) enum Item<'a> {
    Operand(&'a Operand),
    Not,
    Operator(Operator),
}

impl Node {
    pub fn get_precedence(&self) -> u8 {
        match self {
            Self::Chain(_, rest) => rest[0].0.get_precedence(),
            _ => NOT_PRECEDENCE,
        }
    }

    /// Each operator precedes its right operand, and that its left one.
    pub fn list_items(&self) -> Vec<Item<'_>> {
        fn append<'a>(node: &'a Node, items: &mut Vec<Item<'a>>) {
            match node {
                Node::Operand(operand) => items.push(Item::Operand(operand)),
                Node::Not(operand) => {
                    items.push(Item::Not);
                    append(operand, items);
                }
                Node::Chain(first, rest) => {
                    for (operator, operand) in rest.iter().rev() {
                        items.push(Item::Operator(*operator));
                        append(operand, items);
                    }
                    append(first, items);
                }
            }
        }
        let mut items = Vec::new();
        append(self, &mut items);
        items
    }

    /// From the right to the left.
    pub fn list_operands(&self) -> Vec<&Operand> {
        Vec::from_iter(self.list_items().into_iter().filter_map(|item| match item {
            Item::Operand(operand) => Some(operand),
            _ => None,
        }))
    }

    /// Returns the part that an index can search for, which has no negation.
    pub fn remove_negations(self) -> Result<Subquery, SqlError> {
        let (first, rest) = match self {
            Self::Operand(operand) => return Ok(operand.into()),
            Self::Not(_) => return Ok(Subquery::default()),
            Self::Chain(first, rest) => (first.remove_negations()?, rest),
        };
        let mut result = first;
        for (operator, operand) in rest {
            let operand = operand.remove_negations()?;
            if operator == Operator::Or && (result.node.is_none() || operand.node.is_none()) {
                return Ok(Subquery::default());
            }
            result = result.join(operator, operand)?;
            result.gaps = [0; 2];
        }
        Ok(result)
    }

    /// With `is_stored`, parsing the text yields this tree.
    fn write_text(&self, min_precedence: u8, is_stored: bool, output: &mut String) {
        let precedence = self.get_precedence();
        *output += if precedence < min_precedence {
            "( "
        } else {
            ""
        };
        match self {
            Self::Operand(operand) => {
                write_quoted(&operand.lexeme, output);
                output.extend((operand.is_prefix || operand.weight_bits != 0).then_some(':'));
                output.extend(operand.is_prefix.then_some('*'));
                let weights = (0..4)
                    .rev()
                    .filter(|it| operand.weight_bits & (1 << it) != 0);
                output.extend(weights.map(|it| Weight(it).to_letter()));
            }
            Self::Not(operand) => {
                output.push('!');
                operand.write_text(precedence, is_stored, output);
            }
            Self::Chain(first, rest) => {
                first.write_text(precedence, is_stored, output);
                for (operator, operand) in rest {
                    match operator {
                        Operator::Or => *output += " | ",
                        Operator::And => *output += " & ",
                        Operator::Phrase(1) => *output += " <-> ",
                        Operator::Phrase(distance) => _ = write!(output, " <{distance}> "),
                    }
                    let keeps_grouping = is_stored || matches!(operator, Operator::Phrase(_));
                    operand.write_text(precedence + u8::from(keeps_grouping), is_stored, output);
                }
            }
        }
        *output += if precedence < min_precedence {
            " )"
        } else {
            ""
        };
    }

    fn convert_to_terms(&self, require_lexeme: &dyn Fn(&str, bool) -> TermQuery) -> TermQuery {
        match self {
            Self::Operand(operand) => require_lexeme(&operand.lexeme, operand.is_prefix),
            Self::Not(_) => TermQuery::AllRows,
            Self::Chain(first, rest) => {
                let operands = [&**first].into_iter().chain(rest.iter().map(|it| &it.1));
                let queries = operands.map(|it| it.convert_to_terms(require_lexeme));
                match rest[0].0 {
                    Operator::Or => TermQuery::require_any(queries),
                    _ => TermQuery::require_all(queries),
                }
            }
        }
    }

    /// In PostgreSQL's order, an operator precedes an operand, and a larger number a smaller one.
    fn append_sort_key(&self, key: &mut Vec<u8>) {
        match self {
            Self::Operand(Operand { lexeme, .. }) => {
                key.push(u8::MAX);
                key.extend((compute_legacy_checksum(lexeme) ^ i32::MAX as u32).to_be_bytes());
                key.extend(lexeme.bytes().chain([0]));
            }
            Self::Not(operand) => {
                key.push(!NOT_CODE);
                operand.append_sort_key(key);
            }
            Self::Chain(first, rest) => {
                for (operator, operand) in rest.iter().rev() {
                    key.push(!operator.get_code());
                    operand.append_sort_key(key);
                }
                first.append_sort_key(key);
                for (operator, _) in rest {
                    if let Operator::Phrase(distance) = operator {
                        key.extend((!distance).to_be_bytes());
                    }
                }
            }
        }
    }
}

/// A part of a query that is being built. The default is a stop word.
#[derive(Default)]
pub(super) struct Subquery {
    pub node: Option<Node>,
    depth: usize,
    /// The positions that stop words take before and after `node`. Without that, both are the whole width.
    gaps: [u16; 2],
}

impl From<Operand> for Subquery {
    fn from(operand: Operand) -> Self {
        Self {
            node: Some(Node::Operand(operand)),
            ..Self::default()
        }
    }
}

impl Subquery {
    pub fn negate(self) -> Result<Self, SqlError> {
        let node = self.node.map(|it| Node::Not(it.into()));
        Self {
            node,
            depth: self.depth + 1,
            ..self
        }
        .check_depth()
    }

    /// A phrase's distance includes the stop words between its operands.
    pub fn join(self, mut operator: Operator, right: Self) -> Result<Self, SqlError> {
        let ([left_start, left_end], [right_start, right_end]) = (self.gaps, right.gaps);
        let span = match &mut operator {
            Operator::Phrase(distance) => {
                *distance = MAX_DISTANCE.min(left_end + *distance + right_start);
                Some(*distance)
            }
            _ => None,
        };
        let (node, depth, gaps) = match (self.node, right.node) {
            (None, None) => (None, 0, [span.unwrap_or(left_start.max(right_start)); 2]),
            (None, node) => (node, right.depth, [span.unwrap_or(right_start), right_end]),
            (node, None) => (node, self.depth, [left_start, span.unwrap_or(left_end)]),
            (Some(left), Some(right_node)) => {
                let (first, mut rest, left_depth) = match left {
                    Node::Chain(first, rest)
                        if rest[0].0.get_precedence() == operator.get_precedence() =>
                    {
                        (first, rest, self.depth)
                    }
                    other => (other.into(), Vec::new(), self.depth + 1),
                };
                rest.push((operator, right_node));
                let gaps = span.map_or([0; 2], |_| [left_start, right_end]);
                (
                    Some(Node::Chain(first, rest)),
                    left_depth.max(right.depth + 1),
                    gaps,
                )
            }
        };
        Self { node, depth, gaps }.check_depth()
    }

    fn check_depth(self) -> Result<Self, SqlError> {
        (self.depth <= MAX_DEPTH)
            .then_some(self)
            .ok_or_else(create_depth_error)
    }
}

pub(super) fn create_depth_error() -> SqlError {
    let message = format!("a tsquery nests more than {MAX_DEPTH} levels");
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}

fn format_node(node: Option<&Node>, is_stored: bool) -> String {
    let mut text = String::new();
    node.inspect(|it| it.write_text(0, is_stored, &mut text));
    text
}

pub(super) fn format_stored(node: Option<&Node>) -> String {
    format_node(node, true)
}

/// Returns the text format.
pub(crate) fn format_query(
    stored: &str,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    Ok(format_node(
        parse_query(stored, environment)?.as_ref(),
        false,
    ))
}

/// Returns the lexemes that a matching `tsvector` has. The second argument of `require_lexeme` marks a prefix.
pub(crate) fn convert_query(
    stored: &str,
    require_lexeme: &dyn Fn(&str, bool) -> TermQuery,
    environment: &dyn Environment,
) -> Result<TermQuery, SqlError> {
    Ok(parse_query(stored, environment)?
        .map_or(TermQuery::NO_ROWS, |it| it.convert_to_terms(require_lexeme)))
}

/// Returns bytes in PostgreSQL's order of `tsquery`, which starts with a value's size and ignores weights and prefixes.
pub(crate) fn create_query_key(stored: &str) -> Vec<u8> {
    let mut key = Vec::new();
    if let Ok(Some(node)) = parse_query(stored, &NoEnvironment) {
        let text_size: usize = node
            .list_operands()
            .iter()
            .map(|it| it.lexeme.len() + 1)
            .sum();
        key.extend(
            [node.list_items().len(), text_size]
                .map(usize::to_be_bytes)
                .concat(),
        );
        node.append_sort_key(&mut key);
    }
    key
}
