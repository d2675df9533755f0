//! A definition that compares a converted column keeps SQLite's results, or the import is refused.

use rusqlite::Connection;

use super::exported_schemas::try_import_copy;
use super::imported_values::create_foreign_file;
use super::round_trips::query_rows;
use super::*;

/// A type, and two of its values in another form than the stored one.
const VALUES: [(&str, &str, &str); 4] = [
    (
        "uuid",
        "'ABCDEF01-0000-4000-8000-00000000000A'",
        "'ABCDEF01-0000-4000-8000-00000000000B'",
    ),
    (
        "datetime",
        "'2031-03-04T05:06:07Z'",
        "'2031-03-04T15:06:07Z'",
    ),
    ("boolean", "'true'", "'false'"),
    ("blob", "'first'", "'second'"),
];

/// Each of these queries returns one integer, and relies on the form of `parent.value`. `$1` is its first value.
const DEPENDENT_QUERIES: [&str; 17] = [
    "SELECT count(*) FROM parent JOIN copy ON parent.value = copy.text",
    "SELECT count(*) FROM copy c, parent AS p WHERE c.value IS p.value",
    "SELECT count(*) FROM parent JOIN copy USING (value)",
    "SELECT count(*) FROM parent NATURAL JOIN copy",
    "SELECT count(*) FROM copy WHERE text NOT IN (SELECT value FROM parent)",
    "SELECT count(*) FROM copy c WHERE EXISTS (SELECT 1 FROM parent WHERE (id, value) = (c.id, c.text))",
    "SELECT count(*) FROM (SELECT value FROM parent EXCEPT SELECT text FROM copy)",
    "SELECT count(*) FROM (SELECT value renamed FROM parent) WHERE renamed = $1",
    "SELECT count(*) FROM aliases WHERE renamed IN (NULL, $1)",
    "SELECT count(*) FROM (SELECT * FROM aliases) a WHERE $1 = a.renamed",
    "WITH rows (n, v) AS (SELECT * FROM parent) SELECT count(*) FROM rows WHERE v BETWEEN $1 AND $1",
    "SELECT sum(CASE value WHEN $1 THEN 1 ELSE 0 END) FROM parent",
    "SELECT count(nullif(value, $1)) FROM parent",
    "SELECT count(*) FROM parent WHERE coalesce(value, 0) IS NOT DISTINCT FROM $1",
    "SELECT count(*) FROM parent WHERE value = (SELECT min(text) FROM copy)",
    "SELECT count(*) FROM parent WHERE CASE WHEN id > 0 THEN value END = trim($1)",
    "SELECT count(*) FROM copy WHERE text = (SELECT value FROM parent WHERE id = 1)",
];

/// Like [`DEPENDENT_QUERIES`], for one type.
const TYPED_DEPENDENT_QUERIES: [(usize, &str); 13] = [
    (
        1,
        "SELECT count(*) FROM parent WHERE value >= '2031-03-04 12:00'",
    ),
    (
        0,
        "SELECT count(*) FROM parent p, copy c, json_each(json_array(c.text)) e WHERE e.value = p.value",
    ),
    (
        1,
        "SELECT count(*) FROM parent WHERE substr(value, 1, 13) < strftime('%Y-%m-%dT%H', '2031-03-04 12:00')",
    ),
    (
        0,
        "SELECT count(*) FROM search WHERE text IN (SELECT value FROM parent)",
    ),
    (1, "SELECT count(*) FROM parent WHERE instr(value, 'T')"),
    (2, "SELECT count(*) FROM parent WHERE like('t%', value)"),
    (0, "SELECT count(*) FROM parent WHERE value GLOB 'AB*'"),
    (
        0,
        "SELECT count(*) FROM parent p, copy c WHERE p.id || p.value = c.id || c.text",
    ),
    (1, "SELECT count(*) FROM parent WHERE value LIKE '%T05:%'"),
    (
        1,
        "SELECT count(*) FROM parent WHERE value < strftime('%Y-%m-%dT%H:%M:%SZ', '2031-03-04 12:00')",
    ),
    (1, "SELECT count(*) FROM parent WHERE length(value) >= 20"),
    (2, "SELECT count(*) FROM parent WHERE value LIKE 't%'"),
    (
        2,
        "SELECT count(*) FROM parent WHERE substr(value, 1, 1) = 'f'",
    ),
];

/// The conversion changes no result of these. Without an index into [`VALUES`], that holds for all types.
const INDEPENDENT_QUERIES: [(Option<usize>, &str); 18] = [
    (
        None,
        "SELECT count(*) FROM parent p, json_each('[2, 3]') e WHERE e.value IN (p.id, p.value) AND trim(p.value) <> '' AND p.id > 1",
    ),
    (
        Some(1),
        "SELECT count(*) FROM parent WHERE trim(value) > '2031-01-01' AND typeof(value) = 'text'",
    ),
    (
        None,
        "SELECT count(*) FROM (SELECT 1, value FROM parent UNION SELECT 2, text FROM copy)",
    ),
    (
        Some(1),
        "SELECT count(*) FROM parent, days WHERE value LIKE day || '%' AND value > day",
    ),
    (None, "SELECT count(*) FROM parent JOIN child USING (value)"),
    (
        None,
        "SELECT count(*) FROM child WHERE value IN (SELECT renamed FROM aliases)",
    ),
    (
        None,
        "SELECT count(*) FROM parent p JOIN copy c ON c.id = p.id WHERE c.value = $1 AND p.value IS NOT NULL",
    ),
    (
        None,
        "SELECT count(*) FROM parent WHERE id IN (SELECT id FROM copy WHERE value = $1)",
    ),
    (
        None,
        "SELECT count(*) FROM (SELECT value FROM parent UNION ALL SELECT text FROM copy)",
    ),
    (
        None,
        "SELECT count(*) FROM (SELECT value, $1 AS label FROM parent) WHERE label = $1",
    ),
    (
        None,
        "SELECT count(*) FROM (SELECT 1 FROM parent GROUP BY value HAVING count(value) = 1)",
    ),
    (
        Some(0),
        "SELECT count(*) FROM parent p, copy c WHERE lower(p.value) = lower(c.text)",
    ),
    (
        Some(0),
        "SELECT count(*) FROM parent p, copy c WHERE p.value = c.text COLLATE NOCASE",
    ),
    (
        Some(0),
        "SELECT count(*) FROM parent WHERE value LIKE 'AB%' AND length(value) = 36",
    ),
    (
        Some(1),
        "SELECT count(*) FROM parent WHERE value LIKE '2031-03%' AND substr(value, 1, 10) = '2031-03-04'",
    ),
    (
        Some(1),
        "SELECT count(*) FROM parent WHERE value >= date('2031-03-04') AND value < '2032-01-01' AND value > datetime('2001-01-01')",
    ),
    (
        Some(1),
        "SELECT count(*) FROM parent p, copy c WHERE julianday(p.value) - julianday(c.text) > 0 AND strftime('%H', p.value) = '15'",
    ),
    (
        Some(3),
        "SELECT count(*) FROM parent WHERE json_extract(json_quote(CAST(value AS TEXT)), '$') = $1",
    ),
];

/// Compares what the trigger of `definitions` stores in SQLite and in Tenure. Returns whether the file is imported.
async fn check_queries(
    cluster: &TestCluster,
    name: &str,
    type_index: usize,
    definitions: &str,
) -> bool {
    let (type_name, first, second) = VALUES[type_index];
    let script = format!(
        "CREATE TABLE parent (id integer, value {type_name}); INSERT INTO parent VALUES (1, {first}), (2, {second});
        CREATE TABLE child (value {type_name}); CREATE TABLE copy (id integer, text text, value);
        INSERT INTO child SELECT value FROM parent; INSERT INTO copy SELECT id, value, value FROM parent;
        CREATE VIRTUAL TABLE search USING fts5(text UNINDEXED, tokenize = ascii); INSERT INTO search SELECT text FROM copy;
        CREATE TABLE days (day date); INSERT INTO days VALUES ('2031-03-04');
        CREATE VIEW aliases AS SELECT value AS renamed FROM parent; CREATE TABLE results (result integer);
        {}",
        definitions.replace("$1", first)
    );
    let path = create_foreign_file(cluster, name, &script);
    let Some(client) = try_import_copy(cluster, name, Path::new(&path)).await else {
        return false;
    };
    let (insert, query) = (
        "INSERT INTO results VALUES (NULL)",
        "SELECT group_concat(result) FROM results",
    );
    let file = Connection::open(&path).unwrap();
    file.execute_batch(insert).unwrap();
    let expected: String = file.query_row(query, [], |row| row.get(0)).unwrap();
    let actual = query_rows(&client, &format!("{insert}; {query}")).await;
    assert_eq!(actual, expected, "{type_name}: {definitions}");
    true
}

/// Defines a trigger that stores the result of each of `queries`.
fn render_definitions(queries: &[&str], uses_views: bool) -> String {
    let (mut views, mut body) = (String::new(), String::new());
    for (index, query) in queries.iter().enumerate() {
        if uses_views {
            views += &format!("CREATE VIEW v{index} AS {query};");
            body += &format!("INSERT INTO results SELECT * FROM v{index};");
        } else {
            body += &format!("INSERT INTO results VALUES (({query}));");
        }
    }
    format!(
        "{views} CREATE TRIGGER g AFTER INSERT ON results WHEN new.result IS NULL BEGIN {body} END"
    )
}

#[tokio::test]
async fn import_changes_no_result_of_a_view_or_trigger() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let general_cases = (0..VALUES.len()).flat_map(|index| DEPENDENT_QUERIES.map(|it| (index, it)));
    for (index, (type_index, query)) in general_cases.chain(TYPED_DEPENDENT_QUERIES).enumerate() {
        let definitions = render_definitions(&[query], index % 2 == 0);
        check_queries(&cluster, &format!("case{index}"), type_index, &definitions).await;
    }
}

/// Crosses each operator with constants in the stored form, and the conditions and sums of a boolean.
#[tokio::test]
async fn import_changes_no_result_at_a_boundary_or_of_a_condition() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let constants = [
        (1, "'2031-03-04 05:06:07'"),
        (1, "datetime('2031-03-04', '+12 hours')"),
        (1, "'2031-03-04 25'"),
        (2, "1"),
        (2, "'0'"),
        (2, "TRUE"),
    ];
    let comparisons = constants.into_iter().flat_map(|(type_index, constant)| {
        let conditions = [
            "value = $2",
            "value IS NOT $2",
            "value <= $2",
            "$2 < value",
            "value BETWEEN $2 AND 'z'",
            "value NOT BETWEEN '2' AND $2",
        ];
        conditions.map(|it| (type_index, it.replace("$2", constant)))
    });
    let conditions = [
        "value",
        "NOT value",
        "id > 0 AND (coalesce(parent.value, 0))",
        "(value OR id > 5)",
        "id = CASE WHEN value THEN 1 END",
        "id = iif(value, 1, 0)",
        "id = (SELECT count(*) FILTER (WHERE renamed) FROM aliases)",
        "id * value > 0",
    ];
    let queries = (comparisons.chain(conditions.map(|it| (2, it.to_owned()))))
        .map(|(index, it)| (index, format!("SELECT count(*) FROM parent WHERE {it}")));
    let sums = [
        "sum(value)",
        "sum(DISTINCT value)",
        "sum(ALL value)",
        r#""sum"(value)"#,
        "max(value << 1)",
        "max(value >> 0)",
        "max(length(substr('abc', 1, value)))",
        "max(round(value))",
        "max(printf('%d', value))",
        "max(id * value)",
        "max(CAST(value AS int))",
    ];
    let sums = sums.map(|it| (2, format!("SELECT CAST({it} AS int) FROM parent")));
    for (index, (type_index, query)) in queries.chain(sums).enumerate() {
        let definitions = render_definitions(&[&query], index % 2 == 0);
        check_queries(&cluster, &format!("case{index}"), type_index, &definitions).await;
    }
}

#[tokio::test]
async fn import_changes_no_comparison_of_a_date_with_a_computed_midnight() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let query = "SELECT count(*) FROM days, parent WHERE day = datetime(value, 'start of day')";
    let definitions =
        "UPDATE days SET day = datetime(day);".to_owned() + &render_definitions(&[query], false);
    check_queries(&cluster, "shop", 1, &definitions).await;
}

#[tokio::test]
async fn import_judges_a_comparison_by_its_operator_and_collation() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let definitions = "CREATE TABLE events (at datetime, token uuid COLLATE NOCASE, is_done boolean);
        INSERT INTO events VALUES ('2031-03-04 05:06:07.000', 'ABCDEF01-0000-4000-8000-00000000000A', 'f');";
    let queries = [
        "SELECT count(*) FROM events WHERE at >= '2031-03-04 05:06:07'",
        "SELECT count(*) FROM events WHERE '2031-03-04 05:06:07' > at",
        "SELECT count(*) FROM events WHERE at BETWEEN '2031-03-04 05:06:07' AND '2032'",
        "SELECT count(*) FROM events WHERE token = 'abcdef01-0000-4000-8000-00000000000a'",
        "SELECT count(*) FROM events WHERE NOT is_done AND is_done IS FALSE AND is_done <> 1",
    ];
    let definitions = definitions.to_owned() + &render_definitions(&queries, true);
    assert!(check_queries(&cluster, "shop", 0, &definitions).await);
}

#[tokio::test]
async fn import_takes_no_table_for_a_numeric_function() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let definitions = "CREATE TABLE log (is_done boolean UNIQUE); INSERT INTO log VALUES ('t');
        CREATE INDEX by_state ON log (is_done); CREATE TABLE job (is_done boolean REFERENCES log (is_done));
        CREATE TRIGGER copy AFTER UPDATE ON job BEGIN INSERT INTO log (is_done) VALUES (true); END;
        CREATE VIEW states AS WITH exp (is_done) AS (SELECT is_done FROM log) SELECT count(*) FROM exp;";
    let definitions =
        definitions.to_owned() + &render_definitions(&["SELECT count(*) FROM log"], true);
    assert!(check_queries(&cluster, "shop", 0, &definitions).await);
}

#[tokio::test]
async fn import_accepts_a_trigger_that_compares_whole_rows() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let conditions = [
        "json_object('id', old.id, 'value', old.value) <> json_object('id', new.id, 'value', new.value)",
        "json_array(old.id, old.value) IS NOT json_array(new.id, new.value)",
        "old.id || ',' || old.value != new.id || ',' || new.value",
        "old.value IS NOT new.value AND new.value NOT NULL AND new.value NOT IN (old.value)",
        "CASE old.value WHEN new.value THEN 0 ELSE 1 END",
        "EXISTS (SELECT 1 FROM json_each(json_object('id', old.id, 'value', old.value)) o
            JOIN json_each(json_object('id', new.id, 'value', new.value)) n ON o.key = n.key AND o.value IS NOT n.value)",
    ];
    let mut definitions = render_definitions(&["SELECT count(*) FROM parent"], false);
    for (index, condition) in conditions.iter().enumerate() {
        definitions += &format!(
            "; CREATE TRIGGER audit{index} AFTER UPDATE ON parent WHEN {condition} BEGIN
                INSERT INTO child VALUES (new.value) ON CONFLICT (value) DO NOTHING;
            END"
        );
    }
    definitions += "; CREATE UNIQUE INDEX child_key ON child (value)";
    for type_index in 0..3 {
        let name = format!("case{type_index}");
        assert!(
            check_queries(&cluster, &name, type_index, &definitions).await,
            "{name} is refused"
        );
    }
}

#[tokio::test]
async fn import_accepts_the_comparisons_that_it_does_not_change() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    for type_index in 0..VALUES.len() {
        let cases =
            (INDEPENDENT_QUERIES.iter()).filter(|it| it.0.is_none_or(|it| it == type_index));
        let queries = Vec::from_iter(cases.map(|it| it.1));
        for uses_views in [false, true] {
            let definitions = render_definitions(&queries, uses_views)
                + "; CREATE TRIGGER copies AFTER UPDATE ON parent WHEN old.value <> new.value BEGIN
                    UPDATE copy SET text = new.value, value = old.value WHERE id = new.id;
                    UPDATE child SET value = strftime('%Y-%m-%dT%H:%M:%fZ') WHERE value = old.value;
                END";
            let name = format!("case{type_index}{uses_views}");
            assert!(
                check_queries(&cluster, &name, type_index, &definitions).await,
                "{name} is refused"
            );
        }
    }
}
