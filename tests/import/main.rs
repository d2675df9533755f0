//! Moving a database between PostgreSQL and Tenure: with `pg_dump`, and with `tenure db import`.

mod checks;
mod command;
mod copying;
mod dumps;
mod following;
mod materialized_views;
mod sessions;

use tenure_test_support as support;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

async fn connect_to(uri: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(uri, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Returns each row of `sql` as its values, separated by `|`.
async fn query_lines(client: &Client, sql: &str) -> Vec<String> {
    let messages = client
        .simple_query(sql)
        .await
        .unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let format_row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(
            Vec::from_iter((0..row.len()).map(|index| row.get(index).unwrap_or("<null>")))
                .join("|"),
        ),
        _ => None,
    };
    messages.iter().filter_map(format_row).collect()
}
