//! The catalog's views.

use std::sync::LazyLock;

use tenure_sql_core::split::split_statements;
use tenure_sql_core::token_stream::TokenCursor;

/// PostgreSQL's views get their OIDs in this range when a cluster is created.
const FIRST_VIEW_OID: u32 = 12_000;

pub(crate) struct SystemView {
    pub oid: u32,
    pub schema: &'static str,
    pub name: &'static str,
    pub query: &'static str,
}

impl SystemView {
    /// Returns whether it has a call that cluster version 6 lacks.
    pub fn reads_counters(&self) -> bool {
        self.name.starts_with("pg_stat_") && self.name != "pg_stat_activity"
    }
}

pub(super) static SYSTEM_VIEWS: LazyLock<Vec<SystemView>> = LazyLock::new(|| {
    let files = [
        ("pg_catalog", include_str!("views.sql")),
        ("information_schema", include_str!("information_schema.sql")),
    ];
    let definitions = files
        .into_iter()
        .flat_map(|(schema, text)| split_statements(text).map(move |sql| (schema, sql)));
    let views = definitions
        .zip(FIRST_VIEW_OID..)
        .map(|((schema, sql), oid)| {
            let mut cursor = TokenCursor::new(sql);
            let name = cursor
                .accept("CREATE VIEW")
                .then(|| cursor.advance())
                .flatten()
                .filter(|_| cursor.accept("AS"));
            SystemView {
                oid,
                schema,
                name: name.expect("the file has only views").text,
                query: &sql[cursor.get_consumed_end()..],
            }
        });
    views.collect()
});

pub(crate) fn find_system_view(schema: &str, name: &str) -> Option<&'static SystemView> {
    SYSTEM_VIEWS
        .iter()
        .find(|view| view.name == name && view.schema == schema)
}
