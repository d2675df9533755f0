//! PostgreSQL's grammar of a type's name.

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;

use crate::errors::create_type_error;
use crate::lexer::Kind;
use crate::token_stream::TokenCursor;
use crate::types::{Type, find_array_type, find_type};

/// The spellings that are keywords, longest first, each with the name in `pg_type`.
#[rustfmt::skip]
const KEYWORD_NAMES: [(&str, &str); 22] = [
    ("bigint", "int8"), ("bit varying", "varbit"), ("boolean", "bool"), ("char varying", "varchar"), ("char", "bpchar"),
    ("character varying", "varchar"), ("character", "bpchar"), ("dec", "numeric"), ("decimal", "numeric"),
    ("double precision", "float8"), ("float", "float8"), ("int", "int4"), ("integer", "int4"),
    ("national char varying", "varchar"), ("national char", "bpchar"), ("national character varying", "varchar"),
    ("national character", "bpchar"), ("nchar varying", "varchar"), ("nchar", "bpchar"), ("numeric", "numeric"),
    ("real", "float4"), ("smallint", "int2"),
];

pub struct TypeSyntax {
    /// An optional schema, and the name in `pg_type`.
    pub path: Vec<String>,
    pub modifiers: Vec<i64>,
    pub is_array: bool,
}

impl TokenCursor<'_> {
    /// Consumes a type name such as `timestamp(3) with time zone[]`.
    pub fn take_type_syntax(&mut self) -> Result<TypeSyntax, SqlError> {
        let keyword = KEYWORD_NAMES.iter().find(|(phrase, _)| self.accept(phrase));
        let mut path =
            vec![keyword.map_or_else(|| self.take_name(), |(_, name)| Ok((*name).to_owned()))?];
        while keyword.is_none() && self.accept(".") {
            path.push(self.take_name()?);
        }
        while path == ["interval"]
            && self.accept_any(&["year", "month", "day", "hour", "minute", "second", "to"])
        {
        }
        let mut modifiers = self.take_optional_list(|cursor| {
            let sign = if cursor.accept("-") { -1 } else { 1 };
            let digits = cursor.take_if(|token| token.kind == Kind::Number)?.text;
            digits
                .parse()
                .map(|number: i64| sign * number)
                .map_err(|_| cursor.create_error())
        })?;
        if keyword.is_some_and(|(phrase, _)| *phrase == "float")
            && modifiers.pop().is_some_and(|bits| bits <= 24)
        {
            path[0] = "float4".to_owned();
        }
        if matches!(&*path[0], "time" | "timestamp")
            && !self.accept("WITHOUT TIME ZONE")
            && self.accept("WITH TIME ZONE")
        {
            path[0] += "tz";
        }
        let is_array = self.accept_array_suffix()?;
        Ok(TypeSyntax {
            path,
            modifiers,
            is_array,
        })
    }

    /// Consumes `ARRAY` or bounds such as `[3][]`, which PostgreSQL ignores.
    pub fn accept_array_suffix(&mut self) -> Result<bool, SqlError> {
        if self.accept("ARRAY[") {
            self.take_if(|token| token.kind == Kind::Number)?;
            return self.expect("]").map(|()| true);
        }
        let mut is_array = self.accept("ARRAY");
        while self
            .peek()
            .is_some_and(|token| token.kind == Kind::QuotedName && token.text.starts_with('['))
        {
            is_array = self.advance().is_some();
        }
        Ok(is_array)
    }

    /// Like [`Self::take_type_syntax`], for a type whose values Tenure supports.
    pub fn take_type(&mut self) -> Result<TypeOid, SqlError> {
        let syntax = self.take_type_syntax()?;
        let name = syntax.path.join(".");
        let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
        let type_oid = find_type(name).or_else(|| Type::from_catalog_name(name).map(Type::get_oid));
        let type_oid = if syntax.is_array {
            type_oid.and_then(find_array_type)
        } else {
            type_oid
        };
        type_oid.ok_or_else(|| create_type_error(name))
    }
}
