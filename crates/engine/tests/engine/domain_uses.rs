//! The defaults and checks of domains in views and triggers, and after a `DROP`.

use crate::support::*;

#[tokio::test]
async fn insert_into_a_view_uses_the_default_of_a_domain() {
    let setup = "CREATE DOMAIN priority AS int DEFAULT 3;; CREATE TABLE task (id int, priority priority);;
        CREATE VIEW task_view AS TABLE task;;
        CREATE FUNCTION insert_task() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO task VALUES (NEW.id, NEW.priority); RETURN NEW; END';;
        CREATE TRIGGER redirect INSTEAD OF INSERT ON task_view FOR EACH ROW EXECUTE FUNCTION insert_task();;
        INSERT INTO task_view (id) VALUES (1);; INSERT INTO task_view VALUES (2, DEFAULT)";
    let cases = [("SELECT priority FROM task", "3,3")];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dropped_function_leaves_domains_usable() {
    let setup = "CREATE FUNCTION is_even(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 % 2 = 0';;
        CREATE DOMAIN even AS int CHECK (is_even(VALUE));; CREATE TABLE pair (size even);;
        CREATE FUNCTION get_priority() RETURNS int LANGUAGE sql AS 'SELECT 9';;
        CREATE DOMAIN priority AS int DEFAULT 3;; CREATE TABLE task (priority priority DEFAULT get_priority());;
        DROP FUNCTION is_even CASCADE;; DROP FUNCTION get_priority CASCADE";
    let cases = [
        ("INSERT INTO pair VALUES (2)", "ok"),
        ("INSERT INTO task DEFAULT VALUES RETURNING priority", "3"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn each_statement_of_a_trigger_gets_a_later_check_of_its_domain() {
    for (number, prefix) in [(1, ""), (2, "DELETE FROM target;")] {
        let setup = format!(
            "CREATE DOMAIN amount AS int;; CREATE TABLE source (n int);; CREATE TABLE target (n int);;
            CREATE TRIGGER copy_row AFTER INSERT ON source BEGIN {prefix} INSERT INTO target VALUES (NEW.n::amount); END"
        );
        let [mut client] = Fixture::create(&setup).await.connect();
        let sql = "ALTER DOMAIN amount ADD CHECK (VALUE >= 0);; INSERT INTO source VALUES (-1);; TABLE target";
        let outcome = client.query_outcome(sql).await;
        assert!(
            ["0A000", "23514"].contains(&&*outcome),
            "the cast in statement {number} has accepted {outcome}"
        );
    }
}

#[tokio::test]
async fn view_column_gets_the_current_default_of_its_domain_for_each_row() {
    let setup = "CREATE SEQUENCE numbers;; CREATE FUNCTION get_label() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN ''new''; END';;
        CREATE DOMAIN number AS int DEFAULT nextval('numbers');; CREATE DOMAIN label AS text DEFAULT 'old';;
        CREATE TABLE task (id int, number number, label label);; CREATE VIEW task_view AS TABLE task;;
        CREATE FUNCTION insert_task() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO task VALUES (NEW.id, NEW.number, NEW.label); RETURN NEW; END';;
        CREATE TRIGGER redirect INSTEAD OF INSERT ON task_view FOR EACH ROW EXECUTE FUNCTION insert_task();;
        INSERT INTO task_view (id) SELECT generate_series(1, 2);;
        ALTER DOMAIN label SET DEFAULT get_label();; ALTER SEQUENCE numbers INCREMENT 10;;
        INSERT INTO task_view DEFAULT VALUES;; INSERT INTO task_view VALUES (4, NULL, 'own')";
    let cases = [
        ("SELECT number FROM task", "1,2,12,NULL"),
        ("SELECT label FROM task", "old,old,new,own"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn view_and_unnest_keep_the_domain_of_an_array() {
    let setup =
        "CREATE DOMAIN amount AS int;; CREATE VIEW lists AS SELECT ARRAY[1::amount] AS list";
    let query = "SELECT pg_typeof(list)::text, pg_typeof(item)::text FROM lists, unnest(list) item";
    assert_outcomes(setup, &[(query, "amount[]|amount")]).await;
}

#[tokio::test]
async fn default_cannot_use_a_sequence_that_ends_with_the_session() {
    let cases = [
        ("CREATE TEMP TABLE t (id serial)", "ok"),
        (
            "CREATE DOMAIN code AS int DEFAULT nextval('t_id_seq')",
            "0A000",
        ),
    ];
    assert_outcomes("SELECT 1", &cases).await;
}

#[tokio::test]
async fn array_of_a_domain_is_described_with_its_own_type() {
    let [mut client] = Fixture::create("CREATE DOMAIN amount AS int")
        .await
        .connect();
    let expected = client
        .query_outcome("SELECT typarray FROM pg_type WHERE typname = 'amount'")
        .await;
    let step = create_describe_step("SELECT ARRAY[1::amount]");
    let reply = client.send_steps(vec![step]).await.reply;
    let Some(tenure_protocol::statement::Output::Description(description)) = reply.outputs.first()
    else {
        panic!("{reply:?}");
    };
    let actual = description.columns[0].type_oid.0.to_string();
    assert_eq!(actual, expected);
}
