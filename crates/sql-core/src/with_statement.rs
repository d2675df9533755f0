//! Splits a statement with a write inside `WITH` into its common tables and its main statement.

use crate::identifier::Identifier;
use crate::token_stream::TokenCursor;

pub struct CommonTableText<'a> {
    pub name: Identifier,
    pub column_names: Vec<Identifier>,
    /// From its name to its closing parenthesis.
    pub definition: &'a str,
    pub sql: &'a str,
}

pub struct WithStatement<'a> {
    pub is_recursive: bool,
    pub tables: Vec<CommonTableText<'a>>,
    pub main_sql: &'a str,
}

/// The common tables of a write must be queries.
pub fn is_write(sql: &str) -> bool {
    let main_sql = WithStatement::parse(sql).map_or(sql, |it| it.main_sql);
    TokenCursor::new(main_sql).accept_any(&["INSERT", "UPDATE", "DELETE"])
}

impl<'a> WithStatement<'a> {
    /// Returns `None` unless `sql` starts with a well-formed `WITH` clause.
    fn parse(sql: &'a str) -> Option<Self> {
        let mut cursor = TokenCursor::new(sql);
        cursor.accept("WITH").then_some(())?;
        let is_recursive = cursor.accept("RECURSIVE");
        let tables = cursor.take_list(|cursor| {
            let start = cursor.get_consumed_end();
            let name = cursor.take_identifier()?.into_truncated();
            let column_names = cursor.take_optional_list(TokenCursor::take_identifier)?;
            cursor.expect("AS")?;
            cursor.accept_any(&["MATERIALIZED", "NOT MATERIALIZED"]);
            cursor.expect("(")?;
            let body = cursor.take_until(&[")"])?;
            cursor.expect(")")?;
            Ok(CommonTableText {
                name,
                column_names,
                definition: &sql[start..cursor.get_consumed_end()],
                sql: body,
            })
        });
        Some(Self {
            is_recursive,
            tables: tables.ok()?,
            main_sql: &sql[cursor.get_consumed_end()..],
        })
    }

    /// Returns `None` unless one of the common tables of `sql` is a write.
    pub fn parse_with_write(sql: &'a str) -> Option<Self> {
        Self::parse(sql).filter(|it| it.tables.iter().any(|table| is_write(table.sql)))
    }
}
