//! Whatever a statement multiplies, the heap stays within a small multiple of the node's budget.

use tenure_engine::{DatabaseConfig, NodeMemory, measure_peak_memory};
use tenure_protocol::SqlState;
use tenure_protocol::statement::{Execution, Format, Step};

use crate::neighbours::create_fixture;
use crate::support::*;

const BUDGET_BYTES: usize = 16 << 20;
/// One value can be in several copies between two reservations.
const MAX_PEAK_BYTES: usize = 4 * BUDGET_BYTES;
const VALUE: &str = "repeat('x', 1000000)";
/// With [`VALUE`], it is several times [`MAX_PEAK_BYTES`].
const LARGE_COUNT: usize = 200;

/// Returns `count` copies of `item`, each with its index in place of `#`.
fn format_list(item: &str, count: usize) -> String {
    Vec::from_iter((0..count).map(|index| item.replace('#', &index.to_string()))).join(",")
}

/// `format_sql` returns statements whose memory grows with its argument. They must succeed for 2.
async fn assert_bounded(format_sql: impl Fn(usize) -> String) {
    let memory = Box::leak(Box::new(NodeMemory::new(BUDGET_BYTES, usize::MAX)));
    for count in [2, LARGE_COUNT / 8, LARGE_COUNT] {
        let fixture = create_fixture(memory, "CREATE TABLE t (x int)").await;
        let ([mut client], sql) = (fixture.connect(), format_sql(count));
        let (result, peak_bytes) = measure_peak_memory(client.try_query(&sql)).await;
        let case = format!("{count} in {sql:.200}");
        assert!(peak_bytes < MAX_PEAK_BYTES, "{peak_bytes} bytes for {case}");
        if let Err(error) = result {
            let is_limit = ["53", "54"].contains(&&error.state.as_str()[..2]);
            assert!(count > 2 && is_limit, "{error:?} for {case}");
        }
        assert_eq!(client.query("SELECT count(*) FROM t").await, ["0"]);
    }
}

fn format_block(statements: &str) -> String {
    format!("DO $$ DECLARE v text := {VALUE}; r record; a text[]; BEGIN {statements} END $$")
}

/// Returns a function that runs `statement` at `depth` levels, and a call of it.
fn format_recursion(statement: &str, depth: usize) -> String {
    format!(
        "CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a text[]; x int;
         BEGIN IF n < {depth} THEN {statement}; END IF; RETURN 1; END $$;; SELECT f(0)"
    )
}

#[tokio::test]
async fn columns_of_a_routines_row() {
    for command in ["SELECT # INTO r FROM s;", "SELECT # FROM s LOOP END LOOP;"] {
        let prefix = if command.contains("LOOP") {
            "FOR r IN"
        } else {
            ""
        };
        assert_bounded(|count| {
            let command = command.replace('#', &format_list("x AS c#", count));
            format_block(&format!(
                "{prefix} WITH s (x) AS MATERIALIZED (SELECT v) {command}"
            ))
        })
        .await;
    }
}

#[tokio::test]
async fn arguments_of_execute() {
    assert_bounded(|count| {
        format_block(&format!(
            "EXECUTE 'SELECT 1' USING {};",
            format_list("v", count)
        ))
    })
    .await;
}

#[tokio::test]
async fn fields_of_notices_and_caught_errors() {
    for option in ["MESSAGE", "DETAIL", "HINT", "TABLE"] {
        assert_bounded(|count| {
            format_block(&format!(
                "FOR i IN 1..{count} LOOP RAISE NOTICE USING {option} = v; END LOOP;"
            ))
        })
        .await;
        let statement = format!(
            "BEGIN RAISE USING {option} = {VALUE}; EXCEPTION WHEN raise_exception THEN x := f(n + 1); END"
        );
        assert_bounded(|depth| format_recursion(&statement, depth / 2)).await;
    }
}

#[tokio::test]
async fn values_that_a_recursive_call_interrupts() {
    for statement in [
        format!("a[f(n + 1)] := {VALUE}"),
        format!("SELECT {VALUE} INTO a[f(n + 1)]"),
        format!("EXECUTE 'SELECT f($1)' USING n + 1, {VALUE}"),
        format!("EXECUTE 'SELECT 1' USING {VALUE}, f(n + 1)"),
        "EXECUTE 'SELECT f($1) --' || repeat('x', 250000) USING n + 1".to_owned(),
        format!("RAISE NOTICE '% %', {VALUE}, f(n + 1)"),
        format!("x := length({VALUE} || f(n + 1))"),
        format!("CASE {VALUE} WHEN f(n + 1)::text THEN NULL; ELSE NULL; END CASE"),
        format!("FOR x IN SELECT length(y) FROM {VALUE} y LOOP x := f(n + 1); END LOOP"),
    ] {
        assert_bounded(|depth| format_recursion(&statement, depth / 2)).await;
    }
}

#[tokio::test]
async fn padded_fields_of_a_composite_value() {
    let statements: [fn(usize) -> String; 6] = [
        |count| format!("SELECT '({})'::wide IS NULL", format_list("a", count)),
        |count| format!("SELECT ROW({})::wide IS NULL", format_list("'a'", count)),
        |count| {
            let members = format_list(r#""c#": "a""#, count);
            format!("SELECT json_populate_record(NULL::wide, '{{{members}}}') IS NULL")
        },
        |count| {
            let elements = format_list(r#""a""#, count);
            format!(r#"SELECT json_populate_record(NULL::list, '{{"a": [{elements}]}}') IS NULL"#)
        },
        |count| {
            format!(
                "SELECT '{{{}}}'::char(1000000)[] IS NULL",
                format_list("a", count)
            )
        },
        |count| {
            let values = format_list("'a'", count);
            format!("DO $$ DECLARE w wide; BEGIN SELECT {values} INTO w; END $$")
        },
    ];
    for format_statement in statements {
        assert_bounded(|count| {
            let fields = format_list("c# char(1000000)", count);
            format!(
                "CREATE TYPE wide AS ({fields});; CREATE TYPE list AS (a char(1000000)[]);; {}",
                format_statement(count)
            )
        })
        .await;
    }
}

#[tokio::test]
async fn copies_of_a_domain() {
    let literal = "x".repeat(200_000);
    for clause in [
        format!("CHECK (VALUE <> '{literal}')"),
        format!("DEFAULT '{literal}'"),
    ] {
        assert_bounded(|count| {
            let columns = format_list("c# d", count * count / 25 + 1);
            format!("CREATE DOMAIN d AS text {clause};; CREATE TABLE wide ({columns})")
        })
        .await;
    }
}

#[tokio::test]
async fn programs_of_called_routines() {
    assert_bounded(|count| {
        let calls = Vec::from_iter((1..=count / 2).map(|index| format!("SELECT f{index}()")));
        format!(
            "DO $$ BEGIN FOR i IN 1..{} LOOP EXECUTE 'CREATE FUNCTION f' || i || '() RETURNS int LANGUAGE plpgsql
             AS $f$ BEGIN RETURN 1;' || repeat('BEGIN END;', 5000) || ' END $f$'; END LOOP; END $$;; {}",
            calls.len(),
            calls.join(";; ")
        )
    })
    .await;
}

#[tokio::test]
async fn programs_of_running_blocks() {
    let statement = "EXECUTE 'DO $b$ DECLARE x int; BEGIN x := f(' || n + 1 || '); RETURN;' \
        || repeat('x := 1;', 10000) || ' END $b$'";
    assert_bounded(|depth| format_recursion(statement, depth / 4)).await;
}

/// The copies together would take several times the budget.
#[tokio::test]
async fn sessions_with_temp_tables_all_read_a_large_catalog() {
    static MEMORY: NodeMemory = NodeMemory::new(2 * BUDGET_BYTES, usize::MAX);
    let setup = "DO $$ BEGIN FOR i IN 1..40 LOOP EXECUTE 'CREATE FUNCTION f' || i || '() RETURNS int \
        LANGUAGE plpgsql AS $f$ BEGIN RETURN 1; /*' || repeat('x', 100000) || '*/ END $f$'; END LOOP; END $$";
    let fixture = create_fixture(&MEMORY, setup).await;
    let mut clients: [Client; 24] = fixture.connect();
    let read_catalogs = async {
        for client in &mut clients {
            let sql = "CREATE TEMP TABLE own (x int);; SELECT to_regclass('own');; \
                SELECT sum(length(prosrc)) > 4000000 FROM pg_proc";
            assert_eq!(client.query(sql).await, ["own", "t"]);
        }
    };
    let ((), peak_bytes) = measure_peak_memory(read_catalogs).await;
    assert!(peak_bytes < MAX_PEAK_BYTES, "{peak_bytes} bytes");
}

#[tokio::test]
async fn channels_of_listeners_count_against_the_nodes_memory() {
    static MEMORY: NodeMemory = NodeMemory::new(BUDGET_BYTES, usize::MAX);
    let fixture = create_fixture(&MEMORY, "CREATE TABLE t (x int)").await;
    let commands = Vec::from_iter((0..5000).map(|index| format!("LISTEN channel_{index}")));
    let sql = format!("BEGIN;; {};; COMMIT", commands.join(";; "));
    let (mut clients, mut state): ([Client; 30], _) = (fixture.connect(), None);
    for client in &mut clients {
        state = client.try_query(&sql).await.err().map(|it| it.state);
        if state.is_some() {
            break;
        }
    }
    assert_eq!(state, Some(SqlState::OUT_OF_MEMORY));
    clients[0].query("UNLISTEN *").await;
    clients[0].query("LISTEN channel_0").await;
}

/// No reservation fails here, so only the size of the heap can stop these statements.
#[tokio::test]
async fn statement_stops_at_the_limit_of_the_heap() {
    static MEMORY: NodeMemory =
        NodeMemory::new(usize::MAX, usize::MAX).with_heap_limit(MAX_PEAK_BYTES);
    let fixture = create_fixture(&MEMORY, "CREATE TABLE t (x int)").await;
    let [mut client, mut neighbor] = fixture.connect();
    for sql in [
        format_block(&format!(
            "EXECUTE 'SELECT 1' USING {};",
            format_list("v", LARGE_COUNT)
        )),
        format_block(
            "FOR r IN SELECT repeat('x', 1000) FROM generate_series(1, 200000) LOOP END LOOP;",
        ),
        format_recursion(&format!("a[f(n + 1)] := {VALUE}"), LARGE_COUNT / 2),
    ] {
        let query = client.expect_error(&sql, SqlState::OUT_OF_MEMORY);
        let (_, peak_bytes) = measure_peak_memory(query).await;
        assert!(peak_bytes < MAX_PEAK_BYTES, "{peak_bytes} bytes for {sql}");
    }
    let _other_memory = std::hint::black_box(vec![0_u8; 2 * MAX_PEAK_BYTES]);
    let sql = "INSERT INTO t VALUES (1);; SELECT count(*) FROM t";
    assert_eq!(neighbor.query(sql).await, ["1"]);
}

/// A stored element has 2 bytes, and a binary one 12.
#[tokio::test]
async fn row_that_is_too_large_only_as_sent_fails_its_statement() {
    let fixture = Fixture::open(Default::default(), DatabaseConfig::default());
    let [mut client] = fixture.connect();
    let sql = format!(
        "WITH s (x) AS MATERIALIZED (SELECT array_fill(1::bigint, ARRAY[200000])) SELECT {} FROM s",
        format_list("x", 120)
    );
    for (format, expected_state) in [
        (Format::Text, None),
        (Format::Binary, Some(SqlState::PROGRAM_LIMIT_EXCEEDED)),
    ] {
        let step = Step::Execute(Execution {
            result_formats: vec![format],
            ..create_execution(&sql)
        });
        let error = client.send_steps(vec![step]).await.reply.error;
        let state = error.map(|it| it.state);
        assert_eq!(state, expected_state);
    }
}
