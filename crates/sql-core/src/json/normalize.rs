//! Converts a document to the text that PostgreSQL prints for it as `jsonb`.

use std::borrow::Cow;
use std::ops::Range;

use tenure_protocol::{SqlError, SqlState};

use super::{TOKEN_COST, Tokens, decode_string};
use crate::decimal::Decimal;
use crate::environment::Environment;

/// SQLite's JSON functions have the same limit.
const MAX_DEPTH: usize = 1000;
/// Sorting the members of one object cannot be interrupted.
const MAX_MEMBER_COUNT: usize = 100_000;
const SIZE_CHECK_INTERVAL: usize = 64 << 10;

struct Container<'a> {
    /// The offset in the output of what follows the opening bracket.
    start: usize,
    is_object: bool,
    /// Each key, and where the output has it together with its value.
    members: Vec<(Cow<'a, str>, Range<usize>)>,
    item_count: usize,
}

pub(crate) fn normalize_document(
    document: &str,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let mut tokens = Tokens::new(document, environment)?;
    let (mut output, mut checked_size) = (String::new(), SIZE_CHECK_INTERVAL);
    let mut containers = Vec::<Container<'_>>::new();
    while let Some(token) = tokens.take_token()? {
        if let Some(container) = containers.pop_if(|_| matches!(token, "}" | "]")) {
            container.sort_members(&mut output, environment)?;
        } else if let Some(container) = containers.last_mut() {
            container.start_item(token, &mut output)?;
        }
        let previous_size = output.len();
        write_token(token, &mut output)?;
        let growth = (output.len() - previous_size).saturating_sub(token.len());
        environment.record_work(growth * TOKEN_COST)?;
        if matches!(token, "{" | "[") {
            containers.push(Container {
                start: output.len(),
                is_object: token == "{",
                members: Vec::new(),
                item_count: 0,
            });
            check_limit(containers.len(), MAX_DEPTH, "levels of nesting")?;
        }
        // A number such as 1e1000 grows.
        if output.len() > checked_size {
            environment.check_value_size(output.len())?;
            checked_size = output.len() + SIZE_CHECK_INTERVAL;
        }
    }
    Ok(output)
}

fn write_token(token: &str, output: &mut String) -> Result<(), SqlError> {
    match token.as_bytes()[0] {
        b'"' if token.contains('\\') => {
            *output += &serde_json::Value::from(decode_string(token)?).to_string();
        }
        b'-' | b'0'..=b'9' if token.contains(['e', 'E']) || token.starts_with("-0") => {
            *output += &Decimal::parse(token)?.to_string();
        }
        _ => *output += token,
    }
    Ok(())
}

impl<'a> Container<'a> {
    fn start_item(&mut self, token: &'a str, output: &mut String) -> Result<(), SqlError> {
        self.item_count += 1;
        if self.is_object && self.item_count.is_multiple_of(2) {
            *output += ": ";
            return Ok(());
        }
        self.end_member(output);
        if self.item_count > 1 {
            *output += ", ";
        }
        if self.is_object {
            self.members
                .push((decode_string(token)?, output.len()..output.len()));
        }
        check_limit(self.members.len(), MAX_MEMBER_COUNT, "keys in an object")
    }

    fn end_member(&mut self, output: &str) {
        if let Some((_, range)) = self.members.last_mut() {
            range.end = output.len();
        }
    }

    /// Shorter keys come first, and the last of equal keys is kept.
    fn sort_members(
        mut self,
        output: &mut String,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.end_member(output);
        let compare_keys = |left: &str, right: &str| (left.len(), left).cmp(&(right.len(), right));
        let members = &mut self.members;
        if members.is_sorted_by(|(left, _), (right, _)| compare_keys(left, right).is_lt()) {
            return Ok(());
        }
        members.reverse();
        members.sort_by(|(left, _), (right, _)| compare_keys(left, right));
        members.dedup_by(|(left, _), (right, _)| left == right);
        let sorted = Vec::from_iter(members.drain(..).map(|(_, range)| &output[range])).join(", ");
        output.replace_range(self.start.., &sorted);
        environment.record_work(sorted.len())
    }
}

fn check_limit(count: usize, limit: usize, quantity: &str) -> Result<(), SqlError> {
    if count <= limit {
        return Ok(());
    }
    let message = format!("a jsonb value may have at most {limit} {quantity}");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}
