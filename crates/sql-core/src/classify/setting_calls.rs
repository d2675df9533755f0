//! The calls of `set_config` that the gateway, which holds the settings, can apply before their statement runs.

use tenure_protocol::SqlError;

use crate::codec::parse_bool;
use crate::lexer::Kind;
use crate::quoting::decode_string;
use crate::token_stream::TokenCursor;

#[derive(Debug, PartialEq, Eq)]
pub struct SettingCall {
    pub name: String,
    pub value: String,
    pub is_local: bool,
}

/// A quick test that is true whenever [`list_setting_calls`] finds any.
pub fn may_call_set_config(sql: &[u8]) -> bool {
    memchr::memchr_iter(b'_', sql).any(|offset| {
        sql[offset..]
            .get(..7)
            .is_some_and(|it| it.eq_ignore_ascii_case(b"_config"))
    })
}

/// Returns the calls that `sql` makes exactly once and before anything else: those that start a select list without a
/// table, in the query itself or in the one common table that it reads. `get_parameter` takes an index from 0.
pub fn list_setting_calls(
    sql: &str,
    get_parameter: &dyn Fn(usize) -> Option<String>,
) -> Vec<SettingCall> {
    parse_statement(&mut TokenCursor::new(sql), get_parameter).unwrap_or_default()
}

fn parse_statement(
    cursor: &mut TokenCursor<'_>,
    get_parameter: &dyn Fn(usize) -> Option<String>,
) -> Result<Vec<SettingCall>, SqlError> {
    let table_name = cursor
        .accept("WITH")
        .then(|| cursor.take_name())
        .transpose()?;
    cursor.accept_any(&["AS (", "AS MATERIALIZED ("]);
    let items = take_select_list(cursor)?;
    if let Some(name) = table_name {
        cursor.expect(")")?;
        take_select_list(cursor)?;
        if !cursor.accept("FROM") || cursor.take_name()? != name {
            return Ok(Vec::new());
        }
    }
    cursor.expect_end()?;
    Ok(items
        .into_iter()
        .map_while(|item| parse_call(item, get_parameter))
        .collect())
}

fn take_select_list<'a>(cursor: &mut TokenCursor<'a>) -> Result<Vec<&'a str>, SqlError> {
    cursor.expect("SELECT")?;
    cursor.take_list(|it| {
        it.take_until(&[
            ",",
            ")",
            "FROM",
            "WHERE",
            "GROUP",
            "HAVING",
            "ORDER",
            "LIMIT",
            "FETCH",
            "UNION",
            "INTERSECT",
            "EXCEPT",
        ])
    })
}

fn parse_call(item: &str, get_parameter: &dyn Fn(usize) -> Option<String>) -> Option<SettingCall> {
    let mut cursor = TokenCursor::new(item);
    cursor.accept_call("set_config").then_some(())?;
    let [name, value, flag] = [",", ",", ")"].map(|end| {
        let text = match cursor.advance()? {
            token if token.is_string() => decode_string(&token).ok()?.into_owned(),
            token if token.kind == Kind::Parameter => {
                get_parameter(token.text[1..].parse::<usize>().ok()?.checked_sub(1)?)?
            }
            token => token
                .is_any(&["true", "false"])
                .then(|| token.text.to_owned())?,
        };
        cursor.accept_any(&[":: text", ":: varchar", ":: boolean", ":: bool"]);
        cursor.accept(end).then_some(text)
    });
    let is_local = match flag?.as_str() {
        // The binary format.
        flag @ ("\0" | "\x01") => flag == "\x01",
        text => parse_bool(text)?,
    };
    Some(SettingCall {
        name: name?.to_ascii_lowercase(),
        value: value.filter(|it| !it.contains('\0'))?,
        is_local,
    })
}
