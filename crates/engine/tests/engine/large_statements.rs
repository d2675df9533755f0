//! A long statement within the limits succeeds, and no statement overflows the stack.

use tenure_protocol::SqlState;

use crate::support::*;

#[tokio::test]
async fn values_can_mix_many_constant_and_computed_rows() {
    const ROW_COUNT: usize = 60_000;
    let fixture =
        Fixture::create("CREATE TABLE t (id int PRIMARY KEY, time timestamptz DEFAULT now())")
            .await;
    let [mut client] = fixture.connect();
    for (computed_value, statement) in [
        ("DEFAULT", "INSERT INTO t VALUES {}"),
        ("now()", "INSERT INTO t VALUES {} ON CONFLICT DO NOTHING"),
        ("now()", "INSERT INTO t SELECT * FROM (VALUES {}) v"),
    ] {
        let format_row = |id| match id {
            0 | 1 => format!("({id}, NULL)"),
            _ => format!("({id}, {computed_value})"),
        };
        let rows = Vec::from_iter((0..ROW_COUNT).map(format_row)).join(", ");
        client.query(&statement.replace("{}", &rows)).await;
        let actual = client.query("SELECT count(*), count(time) FROM t").await;
        assert_eq!(actual, [format!("{ROW_COUNT}|{}", ROW_COUNT - 2)]);
        client.query("DELETE FROM t").await;
    }
}

#[tokio::test]
async fn a_long_chain_of_array_bounds_or_subscripts_is_refused() {
    let fixture = Fixture::create("CREATE TABLE t (j jsonb)").await;
    let [mut client] = fixture.connect();
    for (operand, suffix) in [("NULL::int", "[1]"), ("NULL::int", " [1]"), ("j", "[1]")] {
        let sql = format!("SELECT {operand}{} FROM t", suffix.repeat(200_000));
        client
            .expect_error(&sql, SqlState::STATEMENT_TOO_COMPLEX)
            .await;
    }
}
