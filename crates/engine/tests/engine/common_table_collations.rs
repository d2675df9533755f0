//! SQLite's collations in a `WITH` clause that has a write.

use crate::support::*;

#[tokio::test]
async fn common_table_beside_a_write_keeps_its_collations() {
    let setup = "CREATE TABLE t (name text COLLATE NOCASE, code text)";
    let query = "WITH added AS (INSERT INTO t VALUES ('A', 'B ') RETURNING name, code, code COLLATE RTRIM AS trimmed),
            copied AS (SELECT name FROM (TABLE added) s)
        SELECT a.name = 'a', code = 'b ', trimmed = 'B', c.name = 'a', a.name = 'a' COLLATE BINARY FROM added a, copied c";
    assert_outcomes(setup, &[(query, "t|f|t|t|f")]).await;
}
