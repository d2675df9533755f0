//! The defaults of domains from fdb380dc, which stored their translations only in columns.

use tenure_protocol::statement::Settings;

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

const REMOVE_TRANSLATIONS: &str = r#"PRAGMA writable_schema = ON;
    UPDATE sqlite_tenure_catalog SET definition = json_remove(definition,
        (SELECT fullkey FROM json_tree(definition) WHERE key = 'default_sql')) WHERE instr(definition, '"default_sql"')"#;
const LIST_DEFAULTS: &str =
    "SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE typtype = 'd';;
    SELECT adrelid::regclass, pg_get_expr(adbin, adrelid) FROM pg_attrdef";

async fn create_earlier_database(zone: &str, sql: &str) -> Fixture {
    let fixture = Fixture::create("SELECT 1").await;
    let [mut client] = fixture.connect();
    client.state.time_zone = find_zone(zone);
    client.query(sql).await;
    open_file(&edit_file(
        &fixture.storage.build_file(),
        REMOVE_TRANSLATIONS,
    ))
}

/// Runs `sql` with the empty `search_path` of `pg_dump`.
async fn query_as_dump(fixture: &Fixture, sql: &str) -> Vec<String> {
    let [mut client] = fixture.connect();
    let settings = Settings::from_iter([("search_path", "")]);
    client.query_with_settings(sql, &settings).await
}

#[tokio::test]
async fn dumped_default_has_the_schema_of_its_function_and_follows_it() {
    for table in ["CREATE TABLE t (a code)", "SELECT 1"] {
        let setup = format!(
            "CREATE FUNCTION get_code() RETURNS text RETURN 'a';; CREATE DOMAIN code AS text DEFAULT get_code();; {table}"
        );
        let fixture = create_earlier_database("UTC", &setup).await;
        let sql = format!(
            "{LIST_DEFAULTS};; SELECT count(*) FROM pg_depend WHERE classid = 'pg_type'::regclass AND refclassid = 'pg_proc'::regclass"
        );
        assert_eq!(
            query_as_dump(&fixture, &sql).await,
            ["public.get_code()", "1"]
        );
    }
}

#[tokio::test]
async fn dumped_default_has_the_time_that_its_column_stores() {
    let setup = "CREATE DOMAIN start_time AS timestamptz DEFAULT '2020-01-01';; CREATE TABLE t (a start_time)";
    let fixture = create_earlier_database("America/New_York", setup).await;
    assert_eq!(
        query_as_dump(&fixture, LIST_DEFAULTS).await,
        ["'2020-01-01 05:00:00+00'::timestamp with time zone"]
    );
}

#[tokio::test]
async fn column_with_another_time_is_dumped_with_its_own_default() {
    let setup = "CREATE DOMAIN start_time AS timestamptz DEFAULT '2020-01-01';;
        CREATE TABLE t (a start_time);; CREATE TABLE u (a start_time)";
    let fixture = create_earlier_database("America/New_York", setup).await;
    // fdb380dc translated the default in the zone of the session that created the column.
    let edit = "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, '05:00:00', '08:00:00') WHERE name = 'u'";
    let fixture = open_file(&edit_file(&fixture.storage.build_file(), edit));
    assert_eq!(
        query_as_dump(&fixture, LIST_DEFAULTS).await,
        [
            "'2020-01-01 05:00:00+00'::timestamp with time zone",
            "public.u|'2020-01-01 08:00:00+00'::timestamp with time zone"
        ]
    );
}
