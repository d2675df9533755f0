//! The module and the options in the definition of a virtual table.

use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::unquote_text;

use super::definition::Parser;

/// Returns the module of a virtual table's definition.
pub fn find_module_name(sql: &str) -> Option<String> {
    let mut parser = Parser::for_stored(sql);
    parser.expect("CREATE VIRTUAL TABLE").ok()?;
    parser.take_until(&["USING"]).ok()?;
    parser.advance();
    parser.take_name().ok().map(|name| name.text)
}

/// Returns the table or view that holds the content of the FTS5 table with the definition `sql`.
pub fn find_content_table(sql: &str) -> Option<String> {
    find_module_name(sql)?;
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    let option = tokens
        .windows(3)
        .find(|it| it[0].matches_text("content") && it[1].matches_text("="))?;
    Some(unquote_text(option[2].text).into_owned())
}
