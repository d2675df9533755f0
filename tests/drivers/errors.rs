//! What a user sees for each kind of mistake, and for SQL that must not run.

use ::tokio_postgres::error::ErrorPosition;

use crate::start_shop;

const SCHEMA: &str = "
    CREATE TABLE orders (item_id integer NOT NULL REFERENCES items, amount integer CHECK (amount > 0));
    INSERT INTO items VALUES (1, 1)";

/// A statement, its SQLSTATE, and a part of its message or hint.
#[rustfmt::skip]
const CASES: &[(&str, &str, &str)] = &[
    ("INSERT INTO items VALUES (2, 1)", "23505", "items_n_key"),
    ("INSERT INTO orders VALUES (NULL, 1)", "23502", "\"item_id\" of relation \"orders\""),
    ("INSERT INTO orders VALUES (2, 1)", "23503", "orders_item_id_fkey"),
    ("INSERT INTO orders VALUES (1, 0)", "23514", "orders_amount_check"),
    ("SELEC 1", "42601", "SELEC"),
    ("SELECT * FROM missing", "42P01", "missing"),
    ("SELECT missing FROM items", "42703", "missing"),
    ("SELECT \"missing\" FROM items", "42703", "missing"),
    ("SELECT missing()", "42883", "missing"),
    ("CREATE TABLE items (n integer)", "42P07", "items"),
    ("SELECT 'abc'::integer", "22P02", "abc"),
    ("SELECT CAST('abc' AS integer)", "22P02", "abc"),
    ("SELECT 'May'::timestamp", "22007", "ISO 8601"),
    ("INSERT INTO orders VALUES (1, 'abc')", "22P02", "abc"),
    ("UPDATE items SET n = n::text", "42804", "text"),
    ("SELECT abs(random()) % 10", "42883", "floor(random() * n)"),
    ("SAVEPOINT outside", "25P01", "transaction block"),
    ("DECLARE c CURSOR FOR SELECT 1", "25P01", "transaction block"),
    ("EXECUTE missing", "26000", "missing"),
    ("FETCH missing", "34000", "missing"),
    ("COPY items FROM 'items.csv'", "0A000", "STDIN"),
    ("CHECKPOINT", "0A000", "Remove"),
    ("ATTACH ':memory:' AS other", "0A000", "its own database"),
    ("VACUUM INTO ':memory:'", "0A000", "COPY"),
    ("SELECT load_extension('missing')", "42501", "load_extension"),
    ("SELECT fts3_tokenizer('simple')", "42501", "fts3_tokenizer"),
    ("CREATE VIRTUAL TABLE words USING fts3", "42501", "fts5"),
    ("SELECT * FROM sqlite_dbpage", "42P01", "sqlite_dbpage"),
    ("DELETE FROM sqlite_schema", "42501", "may not be modified"),
    ("PRAGMA writable_schema = ON", "42501", "writable_schema"),
    ("PRAGMA trusted_schema = ON", "42501", "trusted_schema"),
    ("PRAGMA journal_mode = OFF", "42501", "journal_mode"),
    ("PRAGMA synchronous = OFF", "42501", "synchronous"),
    ("PRAGMA locking_mode = EXCLUSIVE", "42501", "locking_mode"),
    ("PRAGMA page_size = 512", "42501", "page_size"),
    ("PRAGMA schema_version = 1", "42501", "schema_version"),
    ("PRAGMA wal_checkpoint", "42501", "wal_checkpoint"),
    ("PRAGMA hard_heap_limit = 1", "42501", "hard_heap_limit"),
    ("PRAGMA soft_heap_limit = 1", "42501", "soft_heap_limit"),
    ("PRAGMA temp_store_directory = ''", "42501", "temp_store_directory"),
    ("PRAGMA cache_size = 1000000", "42501", "cache_size"),
    ("SELECT * FROM pragma_hard_heap_limit", "42501", "hard_heap_limit"),
    ("PRAGMA busy_timeout = 100", "42501", "lock_timeout"),
    ("PRAGMA data_version", "42501", "data_version"),
    ("SELECT * FROM pragma_data_version", "42501", "data_version"),
];

#[tokio::test]
async fn each_mistake_has_its_sqlstate_and_names_its_cause_in_both_protocols() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SCHEMA).await.unwrap();
    let mut mismatches = Vec::new();
    for (sql, state, text) in CASES {
        let results = [
            client.batch_execute(sql).await,
            client.query(*sql, &[]).await.map(drop),
        ];
        for result in results {
            let error = result.as_ref().err().and_then(|error| error.as_db_error());
            let actual = error.map(|error| (error.code().code(), error.to_string()));
            if !actual
                .as_ref()
                .is_some_and(|actual| actual.0 == *state && actual.1.contains(text))
            {
                mismatches.push(format!("{sql}: {actual:?}"));
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

#[tokio::test]
async fn violation_has_the_fields_of_postgresql() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE SCHEMA s;
        CREATE TABLE s.t (id serial PRIMARY KEY, name text NOT NULL, price numeric CHECK (price > 0), ok bool, UNIQUE (price, ok));
        CREATE UNIQUE INDEX by_name ON s.t (lower(name));
        INSERT INTO s.t VALUES (1, 'O''x', 1.5, true)";
    client.batch_execute(schema).await.unwrap();
    #[rustfmt::skip]
    let cases = [
        ("1, 'b', 2, true", "s|t||t_pkey|Key (id)=(1) already exists."),
        ("2, 'b', 1.5, true", "s|t||t_price_ok_key|Key (price, ok)=(1.5, t) already exists."),
        ("2, 'o''X', 2, true", "s|t||by_name|Key (lower(name))=(o'x) already exists."),
        ("2, 'b', 0, true", "s|t||t_price_check|"),
        ("2, NULL, 2, true", "s|t|name||"),
        ("NULL, 'b', 2, true", "|t|id||"),
    ];
    for (values, expected) in cases {
        let error = client
            .batch_execute(&format!("INSERT INTO s.t VALUES ({values})"))
            .await
            .unwrap_err();
        let error = error.as_db_error().unwrap();
        let fields = [
            error.schema(),
            error.table(),
            error.column(),
            error.constraint(),
            error.detail(),
        ];
        assert_eq!(
            fields.map(Option::unwrap_or_default).join("|"),
            expected,
            "{error}"
        );
    }

    let statement = client
        .prepare("SELECT price, 's.t'::regclass::oid FROM s.t")
        .await
        .unwrap();
    let table_oid: u32 = client.query_one(&statement, &[]).await.unwrap().get(1);
    let origins = statement
        .columns()
        .iter()
        .map(|it| it.table_oid().zip(it.column_id()));
    assert_eq!(Vec::from_iter(origins), [Some((table_oid, 3)), None]);
}

#[tokio::test]
async fn lock_table_excludes_other_writers() {
    let (cluster, database) = start_shop().await;
    let (holder, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    let insert = "SET lock_timeout = 200; INSERT INTO items (n) VALUES (NULL)";
    holder
        .batch_execute("BEGIN; LOCK items IN ACCESS SHARE MODE")
        .await
        .unwrap();
    other.batch_execute(insert).await.unwrap();
    holder
        .batch_execute("COMMIT; BEGIN; LOCK items")
        .await
        .unwrap();
    let error = other.batch_execute(insert).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "55P03");
    holder.batch_execute("COMMIT").await.unwrap();
    other.batch_execute(insert).await.unwrap();
}

#[tokio::test]
async fn error_has_a_position_if_its_token_is_unique() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    for (sql, expected) in [
        ("SELECT 'é', i.Missing FROM items i", Some(13)),
        ("SELECT 'missing' FROM public.missing", Some(23)),
        ("SELECT 1 + missing(1)", Some(12)),
        ("SELECT 1 AS a b", Some(15)),
        (" SELEC 1", Some(2)),
        ("SELECT missing AS missing", None),
    ] {
        for result in [
            client.batch_execute(sql).await,
            client.prepare(sql).await.map(drop),
        ] {
            let error = result.unwrap_err();
            let position = error.as_db_error().unwrap().position().cloned();
            assert_eq!(
                position,
                expected.map(ErrorPosition::Original),
                "{sql}: {error:?}"
            );
        }
    }
}
