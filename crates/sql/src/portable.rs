//! Rewrites a stored schema for an export, so that plain SQLite can evaluate it.
//!
//! A call whose arguments are strings is evaluated. Any other becomes an expression of SQLite's own
//! functions, which has the same value for ordinary input and does not fail on invalid input.

use crate::environment::NoEnvironment;
use crate::functions::{
    BOOLEAN_TEXT_CAST, CAST_FUNCTION, CHECK_JSON_SIZE_FUNCTION, CHECK_NUMBER_FUNCTION,
    DATE_TIMESTAMP_CAST, FUNCTIONS, Function,
};
use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::{quote_string, unquote_text};
use crate::types::{find_type_or_array, oid, widen_type};
use crate::value::Value;

/// A replacement may repeat its operand, so nested calls grow exponentially. This is the default of
/// `SQLITE_MAX_SQL_LENGTH` in old versions of SQLite.
const MAX_OPERAND_SIZE: usize = 1_000_000;

const RANDOM_UUID: &str = "lower(printf('%s-%s-4%.3s-%X%.3s-%s', hex(randomblob(4)), \
    hex(randomblob(2)), hex(randomblob(2)), 8 + (random() & 3), hex(randomblob(2)), \
    hex(randomblob(6))))";

#[derive(Debug, Default, PartialEq, Eq)]
pub struct PortableSql {
    pub sql: String,
    /// The functions that Tenure adds to SQLite and that `sql` still calls.
    pub remaining_functions: Vec<&'static str>,
}

/// An open parenthesis. Offsets are in the output.
struct Group {
    /// The function before the parenthesis, and the offset of its name.
    call: Option<(&'static Function, usize)>,
    /// The offsets of the parenthesis and of each comma.
    separators: Vec<usize>,
}

/// `sql` is the text of one row of `sqlite_schema`.
pub fn convert_to_portable_sql(sql: &str) -> PortableSql {
    let mut output = PortableSql::default();
    let (mut groups, mut previous_function, mut copied_end) = (Vec::new(), None, 0);
    for token in Lexer::new(sql) {
        output
            .sql
            .push_str(&sql[copied_end..token.get_end_offset()]);
        copied_end = token.get_end_offset();
        let offset = output.sql.len() - token.text.len();
        if token.matches_text("(") {
            groups.push(Group {
                call: previous_function,
                separators: vec![offset],
            });
        } else if let (true, Some(group)) = (token.is_any(&[",", ")"]), groups.last_mut()) {
            group.separators.push(offset);
            if let Some(group) = groups.pop_if(|_| token.matches_text(")")) {
                output.replace_call(&group);
            }
        } else if token.matches_text("REGEXP") {
            output.remaining_functions.push("regexp");
        }
        let function = FUNCTIONS
            .iter()
            .find(|function| token.matches_text(function.name));
        previous_function = function.map(|function| (*function, offset));
    }
    output.sql.push_str(&sql[copied_end..]);
    output.remaining_functions.sort_unstable();
    output.remaining_functions.dedup();
    output
}

impl PortableSql {
    fn replace_call(&mut self, group: &Group) {
        let Some((function, start)) = group.call else {
            return;
        };
        let arguments = group.separators.windows(2);
        let mut arguments = Vec::from_iter(arguments.map(|ends| &self.sql[ends[0] + 1..ends[1]]));
        arguments.retain(|argument| Lexer::new(argument).next().is_some());
        if ![-1, arguments.len() as i32].contains(&function.argument_count) {
            return;
        }
        match evaluate_call(function, &arguments).or_else(|| expand_call(function, &arguments)) {
            Some(replacement) => self.sql.replace_range(start.., &format!("({replacement})")),
            None => self.remaining_functions.push(function.name),
        }
    }
}

fn parse_string(argument: &str) -> Option<String> {
    let mut tokens = Lexer::new(argument);
    let is_string = |token: &Token<'_>| token.kind == Kind::String;
    let string = tokens.next().filter(is_string)?;
    (tokens.next().is_none()).then(|| unquote_text(string.text).into_owned())
}

/// Returns the literal of the result, if the call is deterministic and has only string arguments.
fn evaluate_call(function: &Function, arguments: &[&str]) -> Option<String> {
    let parse_value = |argument: &&str| parse_string(argument).map(Value::from);
    let values: Option<Vec<_>> = arguments.iter().map(parse_value).collect();
    let values = values.filter(|_| function.is_deterministic)?;
    Some(match (function.call)(&values, &NoEnvironment).ok()? {
        Value::Null => "NULL".into(),
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => real.is_finite().then(|| format!("{real:?}"))?,
        Value::Text(text) => quote_string(&text),
        Value::Blob(blob) => format!("x'{}'", hex::encode(blob)),
    })
}

fn expand_call(function: &Function, arguments: &[&str]) -> Option<String> {
    let (template, operand) = match (function.name, arguments) {
        ("now" | "statement_timestamp", []) => ("CURRENT_TIMESTAMP", ""),
        ("gen_random_uuid" | "uuid_generate_v4", []) => (RANDOM_UUID, ""),
        (CHECK_NUMBER_FUNCTION, [operand]) => ("$1", *operand),
        (CHECK_JSON_SIZE_FUNCTION, [operand, _]) => ("$1", *operand),
        ("char_length", [operand]) => ("length($1)", *operand),
        (CAST_FUNCTION, [operand, name]) => (find_cast_template(&parse_string(name)?)?, *operand),
        ("extract" | "date_part", [field, operand]) => {
            (find_field_template(&parse_string(field)?)?, *operand)
        }
        _ => return None,
    };
    (operand.len() <= MAX_OPERAND_SIZE).then(|| template.replace("$1", operand))
}

fn find_cast_template(type_name: &str) -> Option<&'static str> {
    Some(match type_name {
        BOOLEAN_TEXT_CAST => "CASE WHEN $1 THEN 'true' WHEN NOT ($1) THEN 'false' END",
        DATE_TIMESTAMP_CAST => "datetime($1, 'start of day')",
        _ => match widen_type(find_type_or_array(type_name)?) {
            oid::INT8 => "CAST(CASE typeof($1) WHEN 'real' THEN round($1) ELSE $1 END AS INTEGER)",
            oid::FLOAT8 | oid::NUMERIC => "CAST($1 AS REAL)",
            oid::TEXT | oid::JSON | oid::JSONB => "CAST($1 AS TEXT)",
            oid::BYTEA => "CAST($1 AS BLOB)",
            oid::BOOL => "lower(trim($1)) NOT IN ('0', 'f', 'false', 'n', 'no', 'off')",
            oid::UUID => "lower($1)",
            oid::DATE => "date($1)",
            oid::TIME => "rtrim(rtrim(strftime('%H:%M:%f', $1), '0'), '.')",
            oid::TIMESTAMP | oid::TIMESTAMPTZ => {
                "rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', $1), '0'), '.')"
            }
            _ => return None,
        },
    })
}

fn find_field_template(field: &str) -> Option<&'static str> {
    Some(match field.to_ascii_lowercase().as_str() {
        "epoch" => "strftime('%s', $1) + substr(strftime('%f', $1), 3)",
        "year" => "strftime('%Y', $1) + 0.0",
        "quarter" => "(strftime('%m', $1) + 2) / 3 + 0.0",
        "month" => "strftime('%m', $1) + 0.0",
        // An ISO week belongs to the year of its Thursday.
        "week" => "(strftime('%j', $1, '-3 days', 'weekday 4') + 6) / 7 + 0.0",
        "day" => "strftime('%d', $1) + 0.0",
        "dow" => "strftime('%w', $1) + 0.0",
        "doy" => "strftime('%j', $1) + 0.0",
        "hour" => "strftime('%H', $1) + 0.0",
        "minute" => "strftime('%M', $1) + 0.0",
        "second" => "strftime('%f', $1) + 0.0",
        _ => return None,
    })
}
