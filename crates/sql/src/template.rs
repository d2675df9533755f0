//! Replaces a statement's literals with parameters, so that statements that differ only in their
//! values can share a plan.
//!
//! A literal is replaced only where a parameter means the same: as a value in `VALUES`, in `SET` or
//! in a condition. Elsewhere its text can select an `ORDER BY` term, match a grouping key, or decide a
//! type.

use std::borrow::Cow;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Format, TypeOid};
use tenure_sql_core::builtins::{
    CastContext, convert_constant, convert_literal, parse_number_literal,
};
use tenure_sql_core::codec::decode_parameter;
use tenure_sql_core::environment::{Environment, NoEnvironment};
use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::schema::Schema;
use crate::translate::{ParameterSource, Translation, translate};

/// Extraction cannot yield, and its memory is not accounted.
const MAX_SQL_SIZE: usize = 256 << 10;
const MAX_TOKEN_COUNT: usize = 32_000;
const MAX_NUMBER_LENGTH: usize = 64;

const COMPARISONS: &[&str] = &["=", "<", ">", "<=", ">=", "<>", "!=", "LIKE", "ILIKE"];
const TERM_STARTS: &[&str] = &["WHERE", "SET", "ON", "AND", "OR", "NOT", ",", "("];
/// The functions whose arguments are replaced.
const FUNCTIONS: &[&str] = &["lower", "upper", "coalesce", "greatest", "least"];

#[derive(Debug)]
pub struct Template<'a> {
    /// The statement with `$1`, `$2` and so on.
    pub sql: String,
    /// Unspecified for a string, whose type comes from its context.
    pub parameter_types: Vec<TypeOid>,
    /// A literal of the `WHERE` clause was replaced, whose value could have influenced the plan.
    pub has_condition: bool,
    literals: Literals<'a>,
    /// The length of the text before each literal, which is the same in every such statement.
    gap_lengths: Vec<usize>,
}

/// The replaced literals of one statement.
#[derive(Debug)]
pub struct Literals<'a>(Vec<Value<'a>>);

/// Where a token is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Context {
    Condition,
    /// The list of `column IN (...)`, or of a function's arguments in a condition.
    Candidates,
    Assignments,
    Values,
    /// A row of `VALUES`, or a function's arguments in one or in an assignment.
    Row,
    Outputs,
    Other,
}

/// The statement, or the inside of one pair of parentheses.
struct Level {
    context: Context,
    is_query: bool,
}

impl<'a> Template<'a> {
    /// Returns `None` if `sql` has parameters, or no literal that can be replaced.
    pub fn extract(sql: &'a str) -> Option<Self> {
        let command = Lexer::new(sql).next()?;
        if sql.len() > MAX_SQL_SIZE
            || !command.is_any(&["SELECT", "INSERT", "UPDATE", "DELETE", "WITH"])
        {
            return None;
        }
        let mut template = Self {
            sql: String::with_capacity(sql.len()),
            parameter_types: Vec::new(),
            has_condition: false,
            literals: Literals(Vec::new()),
            gap_lengths: Vec::new(),
        };
        let mut tokens: Vec<Token<'_>> = Vec::with_capacity(32);
        let mut levels = vec![Level {
            context: Context::Other,
            is_query: true,
        }];
        let (mut lexer, mut copied_end) = (Lexer::new(sql).peekable(), 0);
        while let Some(token) = lexer.next() {
            let context = levels.last()?.context;
            match token.kind {
                _ if tokens.len() == MAX_TOKEN_COUNT => return None,
                Kind::Parameter => return None,
                Kind::Word | Kind::Symbol => update_levels(&mut levels, &tokens, token),
                Kind::Number | Kind::String
                    if lexer.peek().is_none_or(is_term_end)
                        || (token.kind == Kind::String && is_driver_cast(lexer.clone())) =>
                {
                    let (preceding, start) = split_sign(&tokens, token);
                    if let Some((type_oid, value)) =
                        parse_literal(&sql[start..token.get_end_offset()], context)
                        && is_value_position(context, preceding, token.kind)
                    {
                        template.sql.push_str(&sql[copied_end..start]);
                        template.gap_lengths.push(start - copied_end);
                        template.push_literal(type_oid, value, context);
                        copied_end = token.get_end_offset();
                    }
                }
                _ => {}
            }
            tokens.push(token);
        }
        template.sql.push_str(&sql[copied_end..]);
        (!template.literals.0.is_empty()).then_some(template)
    }

    fn push_literal(&mut self, type_oid: TypeOid, value: Value<'a>, context: Context) {
        self.has_condition |= matches!(context, Context::Condition | Context::Candidates);
        self.parameter_types.push(type_oid);
        self.literals.0.push(value);
        let mut buffer = itoa::Buffer::new();
        (self.sql).extend([" $", buffer.format(self.literals.0.len()), " "]);
    }

    /// Returns every word and quoted name, which includes the tables that the statement names.
    pub fn iter_names(&self) -> impl Iterator<Item = Cow<'_, str>> {
        let names = Lexer::new(&self.sql).filter(|token| token.is_name() || token.is_string());
        names.map(|token| unquote_text(token.text))
    }

    /// A number's parameter has that literal's type, and a string's takes its type from its context as
    /// the literal would. So the translation means what that of the statement itself does.
    pub fn translate(&self, schema: Schema<'_>) -> Option<Translation> {
        let translation = translate(&self.sql, &self.parameter_types, schema).ok()?;
        // A cast to a domain truncates a literal, but not a parameter.
        translation
            .parameter_domains
            .is_empty()
            .then(|| Translation {
                parameter_source: ParameterSource::Literals,
                gap_lengths: self.gap_lengths.clone(),
                ..translation
            })
    }

    /// Returns whether each literal converts to the types that it has in `translation`. A statement must
    /// fail on one that does not, even if it would never be evaluated.
    pub fn has_valid_literals(&self, translation: &Translation) -> bool {
        let mut values = self
            .literals
            .convert_literals(&translation.parameter_types, &NoEnvironment)
            .enumerate();
        let mut casts = translation.parameter_casts.iter().peekable();
        values.all(|(index, value)| {
            let mut own_casts = std::iter::from_fn(|| casts.next_if(|cast| cast.index == index));
            value.is_ok_and(|value| {
                own_casts.all(|cast| {
                    convert_constant(&value, cast.source, cast.target, CastContext::Assignment)
                        .is_ok()
                })
            })
        })
    }
}

impl<'a> Literals<'a> {
    /// Reads only the literals of `sql`, whose template has `translation`.
    pub fn read(sql: &'a [u8], translation: &Translation) -> Option<Self> {
        let mut rest = str::from_utf8(sql).ok()?;
        let read_literal = |gap_length: &usize| {
            let text = rest.get(*gap_length..)?;
            let end = Lexer::new(text)
                .find(|token| token.text != "-")?
                .get_end_offset();
            rest = &text[end..];
            Some(parse_literal(&text[..end], Context::Other)?.1)
        };
        (translation.gap_lengths.iter().map(read_literal))
            .collect::<Option<_>>()
            .map(Self)
    }

    /// Returns whether converting a literal to its type in `parameter_types` needs the session's time zone.
    pub(crate) fn has_local_time_literal(&self, parameter_types: &[TypeOid]) -> bool {
        let mut pairs = self.0.iter().zip(parameter_types);
        pairs.any(
            |(literal, &type_oid)| match (literal, Type::from_oid(type_oid)) {
                (Value::Text(text), Some(target)) if target.is_temporal() => {
                    matches!(
                        convert_literal(text, target, CastContext::Assignment),
                        Ok(None)
                    )
                }
                _ => false,
            },
        )
    }

    /// Returns the values to bind, given the `parameter_types` of the template's translation.
    pub fn convert_literals(
        &self,
        parameter_types: &[TypeOid],
        environment: &dyn Environment,
    ) -> impl Iterator<Item = Result<Value<'_>, SqlError>> {
        let pairs = self.0.iter().zip(parameter_types);
        pairs.map(|(literal, &type_oid)| match literal {
            Value::Text(text) if type_oid == TypeOid::UNSPECIFIED => Ok(Value::from(&**text)),
            Value::Text(text) => {
                decode_parameter(type_oid, Format::Text, Some(text.as_bytes()), environment)
            }
            number => Ok(number.clone()),
        })
    }
}

/// Returns the context that the word `token` starts, if it is the keyword of a clause.
fn find_clause(token: &Token<'_>) -> Option<Context> {
    Some(match token.fold_case(&mut [0; 24]) {
        b"where" | b"on" => Context::Condition,
        b"set" => Context::Assignments,
        b"values" => Context::Values,
        b"select" | b"with" => Context::Outputs,
        b"from" | b"join" | b"inner" | b"order" | b"group" | b"having" | b"window" | b"limit"
        | b"offset" | b"returning" | b"for" | b"do" | b"union" | b"except" | b"intersect" => {
            Context::Other
        }
        _ => return None,
    })
}

/// Follows `token`, a word or a symbol. `levels` has one entry for each open parenthesis.
fn update_levels(levels: &mut Vec<Level>, preceding: &[Token<'_>], token: Token<'_>) {
    let is_outermost = levels.len() == 1;
    let Some(level) = levels.last_mut() else {
        return;
    };
    match token.kind {
        Kind::Symbol if token.text == "(" => {
            let context = match (level.context, preceding) {
                (Context::Values, _) => Context::Row,
                (Context::Row | Context::Assignments, [.., last]) if last.is_any(FUNCTIONS) => {
                    Context::Row
                }
                (Context::Condition, [column @ .., last])
                    if last.matches_text("IN") && is_term(column) || last.is_any(FUNCTIONS) =>
                {
                    Context::Candidates
                }
                (Context::Condition, [.., last]) if last.is_any(TERM_STARTS) => Context::Condition,
                _ => Context::Other,
            };
            levels.push(Level {
                context,
                is_query: false,
            });
        }
        Kind::Symbol if token.text == ")" => drop(levels.pop()),
        Kind::Word if let Some(clause) = find_clause(&token) => {
            level.is_query |= matches!(clause, Context::Outputs | Context::Values);
            level.context = match clause {
                _ if !level.is_query => level.context,
                Context::Values if !is_outermost || !preceding[0].matches_text("INSERT") => {
                    Context::Other
                }
                _ => clause,
            };
        }
        _ => {}
    }
}

/// Returns whether `tokens` start with one of the casts that drivers write after a value.
fn is_driver_cast<'a>(mut tokens: impl Iterator<Item = Token<'a>>) -> bool {
    let mut accept = |texts| tokens.next().is_some_and(|token| token.is_any(texts));
    accept(&["::"]) && accept(&["bytea", "date", "time", "timestamp", "timestamptz", "uuid"])
}

fn is_term_end(token: &Token<'_>) -> bool {
    token.is_any(&[",", ")", ";", "AND", "OR", "LEFT"]) || find_clause(token).is_some()
}

/// Returns the tokens before `literal` and its offset, counting a unary minus as part of a number.
fn split_sign<'t, 'a>(preceding: &'t [Token<'a>], literal: Token<'_>) -> (&'t [Token<'a>], usize) {
    match preceding {
        [.., operator, sign]
            if literal.kind == Kind::Number
                && sign.text == "-"
                && operator.kind == Kind::Symbol
                && operator.text != ")" =>
        {
            (&preceding[..preceding.len() - 1], sign.start)
        }
        _ => (preceding, literal.start),
    }
}

fn parse_literal(text: &str, context: Context) -> Option<(TypeOid, Value<'_>)> {
    if text.starts_with('\'') {
        return memchr::memchr(0, text.as_bytes())
            .is_none()
            .then(|| (TypeOid::UNSPECIFIED, Value::Text(unquote_text(text))));
    }
    // An exponent can stand for very many digits.
    if text.len() > MAX_NUMBER_LENGTH || text.contains(['e', 'E']) {
        return None;
    }
    match parse_number_literal(text).ok()? {
        // SQLite's planner assumes that a column that is compared with one of these is a flag.
        (_, Value::Integer(-1..=1))
            if matches!(context, Context::Condition | Context::Candidates) =>
        {
            None
        }
        (data_type, value) => Some((data_type.get_oid(), value)),
    }
}

fn is_value_position(context: Context, preceding: &[Token<'_>], kind: Kind) -> bool {
    match (context, preceding) {
        (Context::Row | Context::Candidates, [.., last]) => last.is_any(&[",", "("]),
        (Context::Condition | Context::Assignments, _) => match preceding {
            [column @ .., operator] if operator.is_any(COMPARISONS) => is_term(column),
            [column @ .., keyword] if keyword.matches_text("BETWEEN") => is_term(column),
            [column @ .., keyword, _, and]
                if keyword.matches_text("BETWEEN") && and.matches_text("AND") =>
            {
                is_term(column)
            }
            // As in `balance = balance + 5`.
            [operand @ .., operator]
                if operator.is_any(&["+", "-", "*"]) && kind == Kind::Number =>
            {
                matches!(strip_column(operand), Some([column @ .., equals])
                    if equals.text == "=" && is_term(column))
            }
            _ => false,
        },
        _ => false,
    }
}

/// Returns whether `tokens` end with a column, or a function of one, that starts a condition or an assignment.
fn is_term(tokens: &[Token<'_>]) -> bool {
    let preceding = match tokens {
        [call @ .., last]
            if last.text == ")"
                && let Some([rest @ .., name, first]) = strip_column(call) =>
        {
            (first.text == "(" && name.is_any(FUNCTIONS)).then_some(rest)
        }
        _ => strip_column(tokens),
    };
    matches!(preceding, Some([.., last]) if last.is_any(TERM_STARTS))
}

/// Returns the tokens before a final `column` or `table.column`.
fn strip_column<'t, 'a>(tokens: &'t [Token<'a>]) -> Option<&'t [Token<'a>]> {
    match tokens {
        [rest @ .., table, dot, column] if dot.text == "." => {
            (table.is_name() && column.is_name()).then_some(rest)
        }
        [rest @ .., column] => column.is_name().then_some(rest),
        [] => None,
    }
}
