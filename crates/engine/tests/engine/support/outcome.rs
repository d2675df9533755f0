//! Describes what a request returns or fails with, as one comparable string.

use super::{Client, Fixture};

impl Client {
    /// Returns the rows joined by commas, `ok` for none, or the SQLSTATE.
    pub async fn query_outcome(&mut self, sql: &str) -> String {
        match self.try_query(sql).await {
            Ok(rows) if rows.is_empty() => "ok".to_owned(),
            Ok(rows) => rows.join(","),
            Err(error) => error.state.as_str().to_owned(),
        }
    }
}

/// The panic's message has all of `actual` in one phrase, so that `should_panic` can name it.
#[track_caller]
pub fn assert_outcomes_equal(actual: &[String], expected: &[&str]) {
    assert_eq!(actual, expected, "got <{}>", actual.join("; "));
}

/// Runs `setup` on a new database, and then each of `cases`, which are requests with their expected outcomes.
pub async fn assert_outcomes(setup: &str, cases: &[(&str, &str)]) {
    let ([mut client], mut actual) = (Fixture::create(setup).await.connect(), Vec::new());
    for (sql, _) in cases {
        actual.push(client.query_outcome(sql).await);
    }
    assert_outcomes_equal(&actual, &Vec::from_iter(cases.iter().map(|it| it.1)));
}
