//! Explicit casts, type names and `COLLATE`.

use sqlparser::ast::{self, Expr};
use tenure_protocol::SqlState;

use super::ascii_collation::{ASCII_COLLATION, UNICODE_COLLATION};
use super::names::fold_builtin_name;
use super::{Resolver, Result, fail, refuse};
use crate::errors::{abbreviate_text, create_syntax_error};
use crate::routines::CastContext;
use crate::tree::{Expression, Query};
use crate::types::{CatalogType, Type, is_ascii_collation};

impl Resolver<'_> {
    pub(super) fn resolve_cast(
        &mut self,
        operand: &Expr,
        data_type: &ast::DataType,
    ) -> Result<Expression> {
        let operand =
            self.resolve_converted(operand, matches!(data_type, ast::DataType::Time(..)))?;
        if format_type_name(data_type) == "blob" {
            let operand = self.apply_default_type(operand)?;
            let syntax = &["CAST(", " AS BLOB)"];
            return Ok(Expression::from_syntax(syntax, [operand], Type::Bytea));
        }
        let is_name = operand.data_type.is_string() || operand.data_type == Type::Unknown;
        match resolve_type(data_type)? {
            Type::REGCLASS if is_name => self.call_function("regclass", vec![operand]),
            Type::REGTYPE if is_name => self.call_function("to_regtype", vec![operand]),
            Type::Catalog(CatalogType::RegProc) => {
                refuse("a cast to regproc", "Compare the name as text.")
            }
            target => self.cast_expression(operand, target, CastContext::Explicit),
        }
    }

    /// A `regclass` compares as an OID, but its text format is the relation's name.
    pub(super) fn add_relation_names(&mut self, query: Query) -> Result<Query> {
        if !query.list_types().contains(&Type::REGCLASS) {
            return Ok(query);
        }
        let query = self.wrap_query(query)?;
        self.map_outputs(query, |resolver, _, output| match output.data_type {
            Type::REGCLASS => resolver.call_function("tenure_named_regclass", vec![output]),
            _ => Ok(output),
        })
    }

    pub(super) fn resolve_collation(
        &mut self,
        operand: &Expr,
        collation: &ast::ObjectName,
    ) -> Result<Expression> {
        let operand = self.resolve_expression(operand)?;
        self.apply_collation(operand, collation)
    }

    pub(super) fn apply_collation(
        &mut self,
        operand: Expression,
        collation: &ast::ObjectName,
    ) -> Result<Expression> {
        let operand = self.apply_default_type(operand)?;
        let data_type = operand.data_type;
        if !data_type.is_string() && data_type != Type::Any {
            let message = format!("collations are not supported by type {data_type}");
            return fail(SqlState::DATATYPE_MISMATCH, message);
        }
        let syntax: &[&str] = match &*fold_builtin_name(collation).to_ascii_lowercase() {
            name if is_ascii_collation(name) => ASCII_COLLATION,
            "default" | "c.utf8" | "c.utf-8" => UNICODE_COLLATION,
            "binary" => &["(", " COLLATE binary)"],
            "nocase" => &["(", " COLLATE nocase)"],
            "rtrim" => &["(", " COLLATE rtrim)"],
            other => {
                let feature = format!("the collation \"{}\"", abbreviate_text(other));
                return refuse(&feature, "Use \"C\", NOCASE or RTRIM.");
            }
        };
        Ok(Expression::from_syntax(syntax, [operand], data_type))
    }
}

/// Returns the name with its modifiers, in lower case and without its schema. Only `"char"` keeps quotes.
fn format_type_name(data_type: &ast::DataType) -> String {
    let text = data_type.to_string().to_ascii_lowercase();
    let unquoted = text.replace('"', "");
    let name = unquoted.strip_prefix("pg_catalog.").unwrap_or(&unquoted);
    match name {
        "char" | "char[]" if name != text => name.replace("char", "\"char\""),
        _ => {
            let name = (name
                .strip_prefix('n')
                .filter(|rest| rest.starts_with("char")))
            .unwrap_or(name);
            let element = name.split_once(" array").map(|(element, _)| element);
            element.map_or_else(|| name.to_owned(), |element| format!("{element}[]"))
        }
    }
}

pub(super) fn resolve_type(data_type: &ast::DataType) -> Result<Type> {
    parse_type_name(&format_type_name(data_type))
}

fn parse_type_name(text: &str) -> Result<Type> {
    if let Some(data_type) = Type::from_catalog_name(text) {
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
        .collect::<Result<Vec<i64>>>()?;
    Type::from_name(&format!("{head}{tail}"), &modifiers).or_else(|error| {
        // SQLite derives a type from a part of any name, such as `tinyint` or `clob`.
        match Type::from_legacy_declaration(text) {
            _ if error.state != SqlState::UNDEFINED_OBJECT || text.contains("range") => Err(error),
            Type::Any => Err(error),
            data_type => Ok(data_type),
        }
    })
}

/// Returns the name of a result column that is a cast to `data_type`.
pub(super) fn get_cast_name(data_type: &ast::DataType) -> String {
    let name = format_type_name(data_type);
    parse_type_name(&name).map_or(name, |data_type| data_type.get_catalog_name().to_owned())
}
