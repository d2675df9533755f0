//! The ranking functions of FTS5.

use tenure_protocol::SqlState;

use crate::support::*;

const SETUP: &str = "CREATE VIRTUAL TABLE d USING fts5(title, body);; \
    INSERT INTO d VALUES ('a b', 'a a c b'), ('c', 'c'), ('c', 'c'), ('c', 'c')";

#[tokio::test]
async fn refused_functions_do_not_run_as_ranking_functions() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    for call in ["snippet(0, 1, 2, 3, 10)", "HighLight(0, 1, 2)"] {
        for sql in [
            format!("SELECT rank FROM d WHERE d MATCH 'a' AND rank MATCH '{call}'"),
            format!("SELECT 1 FROM d WHERE d MATCH 'a' AND rank MATCH '{call}' ORDER BY rank"),
        ] {
            (client.expect_error(&sql, SqlState::INSUFFICIENT_PRIVILEGE)).await;
        }
    }
}

#[tokio::test]
async fn bm25_weighs_each_instance_by_its_column() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    let sql = "SELECT bm25(d, 10, 2) FROM d WHERE d MATCH 'a OR missing OR b'";
    let score: f64 = client.query(sql).await[0].parse().unwrap();
    // Each word is in one row of four, which has twice the mean length.
    let score_word = |frequency: f64| {
        (3.5_f64 / 1.5).ln() * frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * 2.0))
    };
    assert!((score + score_word(14.0) + score_word(12.0)).abs() < 1e-9);
}
