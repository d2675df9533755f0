//! Which type a syntax tree's type name denotes.

use sqlparser::ast;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_syntax_error;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::type_syntax::TypeSyntax;
use tenure_sql_core::types::{Type, UNBOUNDED_BIT_NAME, find_type, is_extension_type};

/// Returns the name with its modifiers, in lower case and without its schema. Only `"char"` and `"bit"` keep quotes.
fn format_type_name(data_type: &ast::DataType) -> String {
    let text = data_type.to_string().to_ascii_lowercase();
    let unquoted = text.replace('"', "");
    let name = unquoted
        .strip_prefix("pg_catalog.")
        .or(unquoted
            .strip_prefix("public.")
            .filter(|it| is_extension_type(it.trim_end_matches("[]"))))
        .unwrap_or(&unquoted);
    match name {
        "char" | "char[]" if name != text => name.replace("char", "\"char\""),
        "bit" | "bit[]" if name != text => name.replace("bit", UNBOUNDED_BIT_NAME),
        _ => {
            let name = (name
                .strip_prefix('n')
                .filter(|rest| rest.starts_with("char")))
            .unwrap_or(name);
            let element = name
                .split_once(" array")
                .or(name.split_once('['))
                .map(|(element, _)| element);
            element.map_or_else(|| name.to_owned(), |element| format!("{element}[]"))
        }
    }
}

/// Returns `None` if a keyword names `data_type` or its elements.
pub(crate) fn parse_custom_type(data_type: &ast::DataType) -> Option<TypeSyntax> {
    let mut element = data_type;
    while let ast::DataType::Array(
        ast::ArrayElemTypeDef::SquareBracket(inner, _) | ast::ArrayElemTypeDef::Qualified(inner, _),
    ) = element
    {
        element = inner;
    }
    let text = matches!(element, ast::DataType::Custom(..)).then(|| data_type.to_string())?;
    TokenCursor::new(&text).take_type_syntax().ok()
}

pub(crate) fn resolve_builtin_type(data_type: &ast::DataType) -> Result<Type, SqlError> {
    parse_type_name(&format_type_name(data_type))
}

fn parse_type_name(text: &str) -> Result<Type, SqlError> {
    if let Some(data_type) =
        Type::from_catalog_name(text).filter(|it| it.get_element_oid() != Type::BIT.get_oid())
    {
        return Ok(data_type);
    }
    let (head, rest) = text.split_once('(').unwrap_or((text, ")"));
    let (list, tail) = rest.split_once(')').unwrap_or((rest, ""));
    let modifiers = (list.split_terminator(','))
        .map(|item| {
            item.trim()
                .parse()
                .map_err(|_| create_syntax_error(Some(item)))
        })
        .collect::<Result<Vec<i64>, _>>()?;
    Type::from_name(&format!("{head}{tail}"), &modifiers).or_else(|error| {
        let is_undefined = error.state == SqlState::UNDEFINED_OBJECT;
        Type::from_sqlite_name(&format!("{head}{tail}"))
            .filter(|data_type| is_undefined && *data_type != Type::Any)
            .ok_or(error)
    })
}

/// Returns the name of a result column that is a cast to `data_type`.
pub(crate) fn get_cast_name(data_type: &ast::DataType) -> String {
    let name = format_type_name(data_type);
    match parse_custom_type(data_type).and_then(|mut syntax| syntax.path.pop()) {
        Some(own_name)
            if find_type(&own_name).is_none() || own_name.contains(char::is_uppercase) =>
        {
            own_name
        }
        _ => {
            parse_type_name(&name).map_or(name, |data_type| data_type.get_catalog_name().to_owned())
        }
    }
}
