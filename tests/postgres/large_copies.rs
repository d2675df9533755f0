//! A `COPY` that the gateway sends in several batches.

use crate::run_jobs;
use crate::statement::{Protocol, Statement};

#[tokio::test]
async fn large_copy_has_one_statement_time() {
    let statements = [
        Statement::new(
            "CREATE TEMP TABLE loads (body text, loaded_at timestamptz DEFAULT statement_timestamp())",
        ),
        Statement {
            copy_data: ("x".repeat(999) + "\n").repeat(1000).into(),
            ..Statement::new("COPY loads (body) FROM STDIN")
        },
        Statement::new("SELECT count(DISTINCT loaded_at) FROM loads"),
        Statement::new("DROP TABLE loads"),
    ];
    let script = statements.map(|it| (it, Protocol::Simple));
    let report = run_jobs([script].into_iter(), |script, sessions, report| {
        report.run_script(sessions, "large-copy", &script);
    })
    .await;
    assert!(report.mismatches.is_empty(), "{report}");
}
