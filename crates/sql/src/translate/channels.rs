//! `LISTEN`, `UNLISTEN` and `NOTIFY`.

use tenure_protocol::SqlError;
use tenure_sql_core::channel_calls::{LISTEN_FUNCTION, UNLISTEN_FUNCTION};
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::token_stream::TokenCursor;

use super::{Translation, translate_data_statement};
use crate::schema::Schema;

pub(super) fn translate_channel_command(
    sql: &str,
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut cursor = TokenCursor::new(sql);
    let take_channel = |cursor: &mut TokenCursor<'_>| {
        cursor
            .take_name()
            .map(|it| quote_string(crate::schema::truncate_name(&it)))
    };
    let mut statements = if cursor.accept("LISTEN") {
        vec![format!(
            "SELECT {LISTEN_FUNCTION}({})",
            take_channel(&mut cursor)?
        )]
    } else if cursor.accept("UNLISTEN *") {
        vec![format!("SELECT {UNLISTEN_FUNCTION}(NULL)")]
    } else if cursor.accept("UNLISTEN") {
        vec![format!(
            "SELECT {UNLISTEN_FUNCTION}({})",
            take_channel(&mut cursor)?
        )]
    } else {
        cursor.expect("NOTIFY")?;
        let channel = take_channel(&mut cursor)?;
        let payload = match cursor.accept(",") {
            true => cursor.take_if(|token| token.is_string())?.text,
            false => "''",
        };
        translate_data_statement(
            &format!("SELECT pg_catalog.pg_notify({channel}, {payload})"),
            &[],
            schema,
        )?
        .statements
    };
    cursor.expect_end()?;
    // A script of several statements returns no rows.
    statements.push("SELECT 1".to_owned());
    Ok(Translation {
        statements,
        ..Translation::default()
    })
}
