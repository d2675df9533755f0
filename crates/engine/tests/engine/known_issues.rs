//! Results that differ from PostgreSQL 15 without an error. `docs/known-issues.md` lists them.
//! Each test asserts PostgreSQL's result, and `should_panic` names the current one.

use crate::support::*;

async fn assert_result(setup: &str, query: &str, expected: &str) {
    let fixture = Fixture::create(setup).await;
    let [mut client] = fixture.connect();
    let actual = client.query(query).await.pop().unwrap();
    assert_eq!(actual, expected, "the result is {actual}.");
}

#[tokio::test]
#[should_panic(expected = "the result is 3.")]
async fn known_issue_volatile_call_follows_the_end_of_a_set() {
    let setup = "CREATE SEQUENCE s";
    let query = "SELECT nextval('s'), generate_series(1, 2);; SELECT nextval('s')";
    assert_result(setup, query, "4").await;
}

#[tokio::test]
#[should_panic(expected = "the result is integer[].")]
async fn known_issue_array_keeps_the_domain_of_its_elements() {
    let query = "SELECT pg_typeof(ARRAY[1::amount])::text";
    assert_result("CREATE DOMAIN amount AS int", query, "amount[]").await;
}
