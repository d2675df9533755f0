//! Each type and each kind of definition is exported, written by plain SQLite, and imported.

use rusqlite::Connection;

use super::exported_schemas::{import_copy, try_import_copy};
use super::round_trips::{check_round_trips, query_rows};
use super::transfer::export_database;
use super::*;

const DECLARATIONS: &str = "CREATE EXTENSION citext; CREATE TYPE color AS ENUM ('red', 'blue');
    CREATE TYPE paint AS (color color, layers int[], mixed_at timestamp); CREATE DOMAIN code AS text CHECK (VALUE = lower(VALUE));
    CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1'";

const VALUES: [(&str, &str); 29] = [
    ("boolean", "t"),
    ("int2", "-32768"),
    ("int8", "9223372036854775807"),
    ("oid", "4294967295"),
    ("float4", "0.1"),
    ("float8", "3"),
    ("numeric", "1.000000000000000000010"),
    ("numeric(6, 2)", "-1.5"),
    ("text", "Ärger"),
    ("varchar(3)", "äöü"),
    ("char(4)", "a"),
    ("bytea", "\\x00ff"),
    ("date", "0044-03-15"),
    ("time", "24:00"),
    ("time(1)", "05:06:07.25"),
    ("timestamp", "infinity"),
    ("timestamp(0)", "9999-03-04 05:06:07"),
    ("timestamptz", "2031-03-04 05:06:07.123456+05"),
    ("interval", "1 mon -2 days 03:04"),
    ("uuid", "ABCDEF01-0000-4000-8000-00000000000A"),
    ("json", "{\"b\": 1,  \"a\": 1e2}"),
    ("jsonb", "[1.50, null]"),
    ("inet", "10.1.2.3/8"),
    ("citext", "Mixed"),
    ("code", "x"),
    ("color", "blue"),
    ("paint", "(red,\"{1,2}\",2031-03-04)"),
    ("paint[]", "{\"(blue,,)\",NULL}"),
    ("numeric(4, 1)[]", "[0:1][1:1]={{1},{2.25}}"),
];

/// Each defines the table `$name` with a row that has `$value` in the column `v` of `$type`.
/// The flag tells whether plain SQLite can copy that row.
const TABLES: [(&str, bool); 6] = [
    ("CREATE TABLE $name (id int PRIMARY KEY, v $type); INSERT INTO $name VALUES (1, $value), (2, NULL)", true),
    ("CREATE TABLE $name (id int, v $type NOT NULL DEFAULT $value); INSERT INTO $name VALUES (1)", true),
    ("CREATE TABLE $name (id int PRIMARY KEY, label text GENERATED ALWAYS AS (upper('é' || id)) STORED UNIQUE);
      INSERT INTO $name VALUES (1); ALTER TABLE $name ADD v $type DEFAULT $value; ALTER TABLE $name ALTER v DROP DEFAULT", true),
    ("CREATE TABLE $name (early int GENERATED ALWAYS AS (negate(id)) VIRTUAL CHECK (early < 0), id int, late int GENERATED ALWAYS AS (negate(id)) STORED UNIQUE);
      INSERT INTO $name (id) VALUES (1); ALTER TABLE $name ADD v $type DEFAULT $value; ALTER TABLE $name ALTER v DROP DEFAULT", false),
    ("CREATE TABLE $name (n numeric, id int, PRIMARY KEY (id, n)) WITHOUT ROWID; INSERT INTO $name VALUES (10, 1), (9, 1);
      ALTER TABLE $name ADD v $type DEFAULT $value; ALTER TABLE $name ALTER v DROP DEFAULT;
      CREATE INDEX ON $name (negate(id)) WHERE v IS NOT NULL", false),
    ("CREATE TABLE $name (id serial PRIMARY KEY, v $type, copy $type GENERATED ALWAYS AS (v) STORED); INSERT INTO $name (v) VALUES ($value)", true),
];

#[tokio::test]
async fn every_type_in_every_kind_of_table_comes_back() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    client.batch_execute(DECLARATIONS).await.unwrap();
    let (mut queries, mut inserts) = (vec!["PRAGMA integrity_check".to_owned()], Vec::new());
    for (type_index, (type_name, text)) in VALUES.iter().enumerate() {
        for (table_index, (template, is_writable)) in TABLES.iter().enumerate() {
            let name = format!("t{type_index}_{table_index}");
            let script = template.replace("$name", &name).replace("$type", type_name);
            query_rows(&client, &script.replace("$value", &format!("'{text}'"))).await;
            queries.push(format!("SELECT * FROM {name} ORDER BY id"));
            if *is_writable {
                inserts.push(format!(
                    "INSERT INTO {name} (id, v) SELECT 9, v FROM {name} WHERE id = 1"
                ));
            }
        }
    }
    let query = queries.join(";");
    check_round_trips(&cluster, "shop", &client, &query).await;
    let path = cluster.get_data_path().join("written.db");
    let warnings = export_database(&cluster, "shop", &path, &[]).await;
    let file = Connection::open(&path).unwrap();
    let mut written_count = 0;
    for insert in &inserts {
        match file.execute_batch(insert) {
            Ok(()) => written_count += client.execute(insert, &[]).await.unwrap(),
            Err(error) => {
                let warning = format!("warning: table {:?}", insert.split(' ').nth(2).unwrap());
                assert!(warnings.contains(&warning), "{insert}: {error}");
            }
        }
    }
    assert!(
        written_count > 100,
        "SQLite wrote only {written_count} rows"
    );
    let copy = import_copy(&cluster, "written", &path).await;
    for query in queries {
        assert_eq!(
            query_rows(&copy, &query).await,
            query_rows(&client, &query).await,
            "{query}"
        );
    }
}

#[tokio::test]
async fn a_written_value_keeps_its_meaning_or_is_refused() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    client.batch_execute(DECLARATIONS).await.unwrap();
    let cases = [
        (
            "timestamp",
            "'2031-03-04T12:00:00+05:00'",
            Some("2031-03-04 07:00:00"),
        ),
        (
            "timestamp(0)",
            "'2031-03-04 12:00:00.75-01'",
            Some("2031-03-04 13:00:01"),
        ),
        (
            "timestamptz",
            "'2031-03-04T12:00:00+05:00'",
            Some("2031-03-04 07:00:00+00"),
        ),
        ("date", "'2031-03-04 00:00:00'", Some("2031-03-04")),
        ("date", "'2031-03-04 23:30:00'", None),
        ("time", "'12:00'", Some("12:00:00")),
        ("time", "'12:00:00+05'", None),
        ("time", "'2031-03-04 12:00:00'", None),
        ("int[]", "'{1,2}'", Some("{1,2}")),
        ("int[]", "'[1,]'", None),
        ("color", "0.123", None),
        ("color[]", "'{blue}'", Some("{blue}")),
        ("color[]", "'{green}'", None),
        ("paint", "'[]'", None),
        ("code", "'é'", Some("é")),
        ("code", "'É'", None),
    ];
    for (index, (type_name, ..)) in cases.iter().enumerate() {
        query_rows(&client, &format!("CREATE TABLE t{index} (v {type_name})")).await;
    }
    let export_path = cluster.get_data_path().join("export.db");
    export_database(&cluster, "shop", &export_path, &[]).await;
    for (index, (type_name, value, expected)) in cases.into_iter().enumerate() {
        let (name, path) = (
            format!("t{index}"),
            export_path.with_extension(index.to_string()),
        );
        std::fs::copy(&export_path, &path).unwrap();
        let insert = format!("INSERT INTO {name} VALUES ({value})");
        Connection::open(&path)
            .unwrap()
            .execute_batch(&insert)
            .unwrap();
        let actual = match try_import_copy(&cluster, &name, &path).await {
            Some(copy) => Some(query_rows(&copy, &format!("TABLE {name}")).await),
            None => None,
        };
        assert_eq!(actual.as_deref(), expected, "{value} as {type_name}");
    }
}
