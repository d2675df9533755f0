//! Generates schemas, changes and renames their objects, and restores their dumps in PostgreSQL and in Tenure.
//! The views, routines, triggers, defaults and constraints of each copy must have the results of the original.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::process::Command;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::read_variable;
use crate::support::{PostgresServer, TestCluster, run_client};

const SEED_COUNT: u64 = 4;
const CHANGE_COUNT: usize = 25;

const TABLES: &str = r#"
    CREATE EXTENSION citext; CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pg_trgm; CREATE SCHEMA app;
    CREATE TYPE stage AS ENUM ('open', 'done', 'a"b');
    CREATE TABLE owner (id int PRIMARY KEY, name text, email citext);
    CREATE TABLE task (id int, owner_id int, title text, stage stage, due timestamptz);
    CREATE TABLE app.task (id int, cost int);
    CREATE TABLE log (entry text);
    CREATE SEQUENCE tickets START 7;
    INSERT INTO owner VALUES (1, 'Ann', 'Ann@x'), (2, 'Bo', 'bo@x'), (3, NULL, 'ANN@X');
    INSERT INTO task VALUES (1, 2, 'a', 'open', '2020-01-01 02:00Z'), (2, 1, 'b', 'done', '2020-01-01 20:00Z'),
        (4, 1, 'c', 'a"b', '2019-12-31 20:00Z');
    INSERT INTO app.task VALUES (1, 10), (2, 20), (3, 30);
    CREATE FUNCTION get_rank(bigint) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
    CREATE FUNCTION is_odd(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 % 2 = 1';
    CREATE FUNCTION is_small(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 < 2';
    CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.log VALUES (TG_NAME || NEW::text); RETURN NULL; END';
    CREATE TABLE watched (id int, stage stage, due timestamptz, email citext)"#;

/// Each is valid under both of [`PATHS`]. `#` is a unique number.
const DEFINITIONS: &[&str] = &[
    "CREATE VIEW v# AS SELECT * FROM task",
    "CREATE VIEW v# AS TABLE owner",
    "CREATE VIEW v# AS SELECT o.*, t.id AS task_id FROM owner o JOIN task t USING (id)",
    "CREATE VIEW v# (a, b, c, d) AS SELECT*, 7 FROM owner",
    "CREATE VIEW v# (name, id) AS SELECT id, name FROM owner WHERE name > ''",
    "CREATE VIEW v# AS SELECT * FROM owner NATURAL JOIN task",
    "CREATE VIEW v# AS SELECT id, name FROM owner NATURAL LEFT JOIN (SELECT * FROM app.task) s WHERE cost > 10",
    "CREATE VIEW v# AS SELECT count(*) FROM owner NATURAL JOIN log",
    "CREATE VIEW v# AS SELECT to_json(s)::text AS body FROM (SELECT * FROM owner) s",
    "CREATE VIEW v# AS SELECT to_json(o)::text AS body, name FROM owner o",
    "CREATE VIEW v# AS SELECT name, title FROM owner JOIN public.task ON owner.id = owner_id",
    "CREATE VIEW v# AS SELECT name FROM owner WHERE EXISTS (SELECT * FROM app.task WHERE name = 'Ann' AND cost = 10)",
    "CREATE VIEW v# AS SELECT name, (SELECT max(cost) FROM app.task WHERE email IS NOT NULL) FROM owner",
    "CREATE VIEW v# AS WITH task AS (SELECT id FROM task WHERE id > 1) SELECT * FROM task",
    "CREATE VIEW v# AS WITH s AS (SELECT name::varchar, id FROM owner) SELECT name FROM s ORDER BY id LIMIT 2",
    "CREATE VIEW v# AS SELECT id % 2 AS cost, count(*) FROM owner GROUP BY cost",
    "CREATE VIEW v# AS SELECT name FROM owner UNION SELECT title FROM public.task ORDER BY name LIMIT 3",
    "CREATE VIEW v# AS SELECT * FROM owner UNION ALL SELECT 9, 'x', 'y'",
    "CREATE VIEW v# AS SELECT DISTINCT ON (owner_id) owner_id, title FROM public.task ORDER BY owner_id, title DESC",
    "CREATE VIEW v# AS SELECT k, name FROM owner o (k)",
    "CREATE VIEW v# AS SELECT (o).name, (o).id + 1 AS next FROM owner o",
    "CREATE VIEW v# AS SELECT o.*, count(title) FROM owner o JOIN public.task ON o.id = owner_id GROUP BY (o.id) ORDER BY name",
    "CREATE VIEW v# AS SELECT public.owner.name, public.task.title FROM owner, public.task, app.task other WHERE cost = 10",
    "CREATE VIEW v# AS SELECT id, rank() OVER (PARTITION BY owner_id ORDER BY title) FROM public.task",
    "CREATE VIEW v# AS SELECT name, title FROM owner, LATERAL (SELECT title FROM public.task WHERE name = 'Bo') t",
    "CREATE VIEW v# AS SELECT id, true AS flag, 'done'::stage AS label, '{a}'::text[] AS tags, stage 'open' AS first FROM task",
    r#"CREATE VIEW v# AS SELECT title FROM public.task WHERE stage IN ('done', 'a"b') AND stage <> ALL ('{open}')"#,
    "CREATE VIEW v# AS SELECT title, '2020-01-01' AS day FROM public.task WHERE due >= '2020-01-01'",
    "CREATE VIEW v# AS SELECT 'now'::timestamptz AS created, date 'today' AS day, '{2020-01-01}'::timestamptz[] AS times",
    "CREATE VIEW v# AS SELECT get_rank(id) AS rank FROM owner",
    "CREATE VIEW v# AS SELECT 'log'::regclass::text AS name",
    "CREATE VIEW v# AS SELECT id FROM owner WHERE email = 'ann@x' AND email LIKE 'a' || '%' AND email NOT IN ('BO@X', 'c')",
    "CREATE VIEW v# AS SELECT o.id FROM owner o WHERE o.email IN (SELECT email FROM owner WHERE id = 1) AND strpos(email, 'n') = 2",
    "CREATE VIEW v# AS SELECT id FROM owner WHERE email = ANY ('{ann@x}') AND email::text::citext ~ '^a' AND email >= 'ANN@X'",
    "CREATE VIEW v# AS SELECT id, email IS DISTINCT FROM 'aNN@x' AS a, CAST('aNN@x' AS citext) IS NOT DISTINCT FROM (email) AS b,
        (id, email) IS DISTINCT FROM (1, 'aNN@x') AS c, ROW('a'::citext, NULL::citext) IS DISTINCT FROM ROW('A', NULL) AS d FROM owner",
    "CREATE VIEW v# AS SELECT nullif(email, 'aNN@x'), nullif(nullif(email, ''), NULL) = 'aNN@x' AS a FROM owner GROUP BY 1, nullif(email, '')",
    "CREATE VIEW v# AS SELECT CASE nullif(email, 'bO@x') WHEN NULL THEN 0 WHEN 'aNN@x' THEN CASE email WHEN 'ANn@X' THEN 1 END ELSE 2 END AS a FROM owner",
    "CREATE VIEW v# AS SELECT email, o.id FROM owner o JOIN (SELECT 'aNN@x'::citext AS email) other USING (email)",
    "CREATE VIEW v# AS SELECT * FROM (SELECT id, email FROM owner) o NATURAL LEFT JOIN (SELECT 'aNN@x'::citext AS email, 1 AS n) other",
    "CREATE VIEW v# AS SELECT ROW(a.*) IS DISTINCT FROM ROW(b.*) AS a FROM (SELECT 'a'::citext AS x) a, (SELECT 'A'::citext AS x) b",
    "CREATE TRIGGER g# AFTER INSERT ON watched FOR EACH ROW WHEN (NEW.email IS DISTINCT FROM 'BO@X') EXECUTE FUNCTION log_row()",
    "CREATE TABLE t# (id int, at timestamptz, a citext DEFAULT 'x' CHECK (a IS NOT DISTINCT FROM 'X'), b citext DEFAULT 'y');
        CREATE UNIQUE INDEX ON t# (nullif(b, 'Y'))",
    "CREATE VIEW v# AS SELECT (email, id) IN (('aNN@x', 1), (NULL, 2)) AS a, (id, email) = (1, 'aNN@x') AS b,
        email LIKE 'a' || '%' c, email IS DISTINCT FROM 'aNN@x' d FROM owner",
    "CREATE TABLE t# (id int, at timestamptz, a citext DEFAULT 'NEW' CHECK (a IN ('new', 'done')), b bool GENERATED ALWAYS AS (a <> ALL ('{new}')) STORED)",
    "CREATE FUNCTION f#(cost int) RETURNS text RETURN (SELECT count(*)::text FROM owner WHERE id = cost)",
    "CREATE FUNCTION f#(note int) RETURNS text BEGIN ATOMIC SELECT s::text FROM (SELECT *, note FROM owner) s ORDER BY id; END",
    "CREATE FUNCTION f#(int) RETURNS text RETURN (SELECT name FROM (SELECT * FROM owner, app.task t (k) ORDER BY 4 DESC, 1 LIMIT 1) s)",
    "CREATE FUNCTION f#(note int) RETURNS text BEGIN ATOMIC UPDATE app.task SET cost = cost + 1 WHERE id = note RETURNING cost::text; END",
    "CREATE FUNCTION f#(int, label stage DEFAULT 'done', n int DEFAULT get_rank(1)) RETURNS text LANGUAGE sql AS 'SELECT label::text || n'",
    "CREATE TRIGGER g# AFTER INSERT ON watched FOR EACH ROW WHEN (NEW.stage = 'done') EXECUTE FUNCTION log_row()",
    "CREATE TRIGGER g# AFTER INSERT ON watched FOR EACH ROW WHEN (is_odd(NEW.id) AND NOT is_small(NEW.id)) EXECUTE FUNCTION log_row()",
    "CREATE TRIGGER g# AFTER INSERT ON watched FOR EACH ROW WHEN (NEW.due < '2020-01-01' OR NEW.email = 'BO@X') EXECUTE FUNCTION log_row()",
    "CREATE TABLE t# (id int, at timestamptz CHECK (at >= '2020-01-01'), created timestamp DEFAULT 'now', day date DEFAULT 'today')",
    "CREATE TABLE t# (id int, at timestamptz, is_late bool GENERATED ALWAYS AS (at > '2020-01-01 12:00') STORED, n int DEFAULT get_rank(1))",
    "CREATE TABLE t# (id int, at timestamptz); CREATE UNIQUE INDEX ON t# ((id % 2)) WHERE at > '2020-01-01'",
    r#"CREATE TABLE t# (id int, at timestamptz, labels stage[] DEFAULT '{"a\"b",done}', label stage DEFAULT stage 'open')"#,
    "CREATE TABLE t# (id int CHECK (uuid_generate_v4() IS NOT NULL), at timestamptz, a citext DEFAULT 'x', b citext DEFAULT 'X', CHECK (a = b))",
    "CREATE TABLE t# (id int, at timestamptz, note text); CREATE INDEX ON t# USING gin (note gin_trgm_ops)",
    "CREATE DOMAIN d# AS int DEFAULT nextval('tickets') CHECK (get_rank(VALUE) = 1); CREATE TABLE t# (id int, at timestamptz, n d#)",
];
/// Like [`DEFINITIONS`]. They are created afterwards under each path, so that adding one changes no seed's schema.
const FIXED_DEFINITIONS: &[&str] = &[
    "CREATE VIEW v# AS SELECT email IN (name, 'BO@X') AS a, o.email NOT IN ('BO@X', name, 'c' COLLATE \"C\") AS b, name IN (email, 'ann') AS c,
        email IN (name) AS d FROM (SELECT email, upper(email::text) AS name FROM owner) o",
    "CREATE VIEW v# AS SELECT id FROM owner WHERE email IN ((SELECT email FROM owner WHERE id < 3)) AND email IN ((SELECT 'aNN@x'::citext), 'b')",
    "CREATE VIEW v# AS SELECT email LIKE ANY (ARRAY['a%', 'B%']) AS a, email NOT LIKE ALL (ARRAY['a%']) AS b FROM owner",
    "CREATE VIEW v# AS SELECT email ~ ANY (ARRAY['^a']) AS a, email = ALL (ARRAY['aNN@x'::citext]) AS b, email <> ANY ('{aNN@x}') AS c,
        email > ALL (SELECT email FROM owner WHERE id = 3) AS d, email < ANY (ARRAY[name]) AS e, 'b' > ANY (ARRAY[email]) AS f FROM owner",
    "CREATE VIEW v# AS SELECT id = 1 AS a, email ILIKE ANY (ARRAY['a%']) AS b, email !~ ALL (ARRAY['^a']) AS c, ARRAY[email] < ANY (SELECT ARRAY[email] FROM owner) AS d FROM owner",
    "CREATE VIEW v# AS SELECT email = SOME (ARRAY['aNN@x'::citext]) AS a, email < SOME (SELECT email FROM owner) AS b FROM owner",
    "CREATE VIEW v# AS SELECT email SIMILAR TO 'a%' AS a, email NOT SIMILAR TO 'B' || '%' AS b FROM owner",
    r#"CREATE VIEW v# AS SELECT "strpos"(email, 'N') AS a, (email = 'aNN@x') = (id = 1) AS b FROM owner"#,
    "CREATE VIEW v# AS SELECT ARRAY[email] @> ARRAY['aNN@x'::citext] AS a, ARRAY[email] = ARRAY['aNN@x'::citext] AS b FROM owner",
    "CREATE VIEW v# AS SELECT 'twin'::regclass::text AS a, 'public.twin'::regclass::text AS b",
    "CREATE VIEW v# AS SELECT ROW(o.*)::text AS a, ROW(t.*)::text AS b FROM owner o LEFT JOIN task t ON o.id = t.id",
    "CREATE VIEW v# AS SELECT l.id FROM owner l, owner r WHERE ROW(l.*) = ROW(r.*)",
    "CREATE TRIGGER g# AFTER INSERT ON watched FOR EACH ROW WHEN (length(ROW(NEW.*)::text) % 2 = 0) EXECUTE FUNCTION log_row()",
    "CREATE DOMAIN d# AS text DEFAULT get_label() || public.get_label(); CREATE TABLE t# (id int, at timestamptz, n d#)",
];
const NAMESAKES: &str = "CREATE TABLE public.twin (id int); CREATE TABLE app.twin (id int);
    CREATE FUNCTION public.get_label() RETURNS text LANGUAGE sql AS $$SELECT 'p'$$;
    CREATE FUNCTION app.get_label() RETURNS text LANGUAGE sql AS $$SELECT 'a'$$";
const PATHS: [&str; 2] = ["public", "app, public"];
const TIME_ZONES: [&str; 3] = ["UTC", "Asia/Tokyo", "America/New_York"];

/// Some are refused or find no object, which leaves the schema as it is. `$table` and each `$name` get a random value.
const CHANGES: &[&str] = &[
    "ALTER TABLE $table ADD $name int DEFAULT 2",
    "ALTER TABLE $table ADD $name text DEFAULT 'new'",
    "ALTER TABLE $table ADD $name int DEFAULT 1",
    "ALTER TABLE $table RENAME $name TO $name",
    "ALTER TABLE $table RENAME $name TO renamed#",
    "ALTER TABLE $table RENAME $name TO \"Order #\"",
    "ALTER TABLE $table DROP $name",
    "ALTER TABLE $table RENAME TO person",
    "ALTER TABLE $table RENAME TO s",
    "CREATE TABLE $table (id int)",
    "ALTER TYPE stage RENAME VALUE 'done' TO 'closed#'; ALTER TYPE stage ADD VALUE 'done'",
    r#"ALTER TYPE stage RENAME VALUE 'a"b' TO 'c\#'"#,
    "ALTER TYPE stage RENAME VALUE 'open' TO 'new#'",
    "ALTER TYPE stage RENAME TO phase",
    "ALTER SEQUENCE tickets RENAME TO numbers",
    "ALTER FUNCTION is_odd RENAME TO other; ALTER FUNCTION is_small RENAME TO is_odd; ALTER FUNCTION other RENAME TO is_small",
    "ALTER FUNCTION is_small SET SCHEMA app",
    "CREATE FUNCTION get_rank(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'",
];
#[rustfmt::skip]
const TABLE_NAMES: [&str; 7] = ["owner", "owner", "task", "app.task", "watched", "person", "app.owner"];
#[rustfmt::skip]
const COLUMN_NAMES: [&str; 9] = ["id", "name", "email", "owner_id", "title", "stage", "cost", "note", "entry"];

/// A dump has `BEGIN ATOMIC` bodies as strings. They must not notice these either.
const LATER_CHANGES: &str = "SELECT format('ALTER TABLE %I.%I ADD IF NOT EXISTS %s int DEFAULT 3', schemaname, tablename, name)
    FROM pg_tables, unnest('{cost,note}'::text[]) name WHERE tablename IN ('owner', 'task', 'person')";
/// Each returns statements that every copy runs.
const PROBE_QUERIES: [&str; 5] = [
    "SELECT format('SELECT to_json(v)::text FROM %I.%I v', schemaname, viewname) FROM pg_views WHERE viewname ~ '^v\\d'",
    "SELECT format('INSERT INTO %s VALUES (%s, %L, %L, %L)', tgrelid::regclass, n, enumlabel, at, ('{bo@x,ann,bo}'::text[])[n])
        FROM (SELECT DISTINCT tgrelid FROM pg_trigger) g, pg_enum, generate_series(1, 3) n,
            unnest('{2019-12-31 20:00Z,2020-01-01 02:00Z}'::text[]) at",
    "SELECT format('INSERT INTO %I.%I AS t VALUES (%s, %L) RETURNING t::text', schemaname, tablename, n, at)
        FROM pg_tables, generate_series(1, 3, 2) n, unnest('{2019-12-31 20:00Z,2020-01-01 02:00Z,2020-01-01 14:00Z}'::text[]) at
        WHERE tablename ~ '^t\\d'",
    "SELECT 'TABLE log' UNION ALL SELECT format('SELECT %s(1)', oid::regproc) FROM pg_proc WHERE proname ~ '^f\\d'",
    LATER_CHANGES,
];

fn generate_statements(seed: u64) -> (Vec<String>, Vec<String>) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut definitions = Vec::from_iter(DEFINITIONS.iter().enumerate());
    definitions.shuffle(&mut random);
    // A body without quotes makes Tenure refuse most renames.
    definitions.retain(|(_, sql)| seed.is_multiple_of(3) || !sql.starts_with("CREATE FUNCTION"));
    let mut definitions = Vec::from_iter(definitions.into_iter().map(|(number, sql)| {
        let (path, zone) = (PATHS.choose(&mut random), TIME_ZONES.choose(&mut random));
        let sql = sql.replace('#', &number.to_string());
        format!(
            "SET search_path = {}; SET TimeZone = '{}'; {sql}",
            path.unwrap(),
            zone.unwrap()
        )
    }));
    definitions.push(NAMESAKES.to_owned());
    let fixed = PATHS
        .iter()
        .flat_map(|path| FIXED_DEFINITIONS.iter().map(move |sql| (path, sql)));
    definitions.extend(fixed.zip(DEFINITIONS.len()..).map(|((path, sql), number)| {
        format!(
            "SET search_path = {path}; {}",
            sql.replace("v#", "public.v#")
                .replace('#', &number.to_string())
        )
    }));
    let changes = (0..CHANGE_COUNT).map(|number| {
        let count = if random.random_bool(0.4) {
            6
        } else {
            CHANGES.len()
        };
        let mut sql = CHANGES[..count]
            .choose(&mut random)
            .unwrap()
            .replace('#', &number.to_string());
        sql = sql.replace("$table", TABLE_NAMES.choose(&mut random).unwrap());
        while sql.contains("$name") {
            sql = sql.replacen("$name", COLUMN_NAMES.choose(&mut random).unwrap(), 1);
        }
        sql
    });
    (definitions, changes.collect())
}

pub async fn connect(uri: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(uri, NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("SET TimeZone = 'UTC'").await.unwrap();
    client
}

/// Returns the sorted first column, or else the SQLSTATE.
pub async fn query_column(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(sql).await;
    let messages = messages.map_err(|error| error.code().unwrap().code().to_owned())?;
    let mut values = Vec::from_iter(messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("NULL").to_owned()),
        _ => None,
    }));
    values.sort();
    Ok(values)
}

/// Returns how many changes have succeeded.
async fn check_seed(cluster: &TestCluster, server: &PostgresServer, seed: u64) -> usize {
    let create_database = async |name: &str| {
        let name = format!("{name}{seed}");
        cluster
            .create_database(&name, serde_json::json!({}))
            .await
            .uri
    };
    let (source, (definitions, changes)) =
        (create_database("source").await, generate_statements(seed));
    let author = connect(&source).await;
    for sql in [TABLES.to_owned()].iter().chain(&definitions) {
        (author.batch_execute(sql).await).unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }
    let (original, mut change_count) = (connect(&source).await, 0);
    for sql in changes {
        if query_column(&original, &sql).await.is_ok() {
            println!("seed {seed}: {sql}");
            change_count += 1;
        }
    }
    let path = cluster.get_data_path().join("dump").display().to_string();
    let mut command = Command::new(PostgresServer::find_program("pg_dump"));
    run_client(command.args(["-O", "-f", &path, &source])).await;
    let mut copies = Vec::new();
    let reference = server.create_database(&format!("copy{seed}")).await.1.uri;
    for (name, uri) in [
        ("PostgreSQL", reference),
        ("Tenure", create_database("copy").await),
    ] {
        let mut command = Command::new(PostgresServer::find_program("psql"));
        run_client(command.args(["-Xqbv", "ON_ERROR_STOP=1", "-f", &path, &uri])).await;
        copies.push((name, connect(&uri).await));
    }
    let mut success_count = 0;
    for query in PROBE_QUERIES.iter().chain([&PROBE_QUERIES[3]]) {
        for sql in query_column(&original, query).await.expect(query) {
            let expected = query_column(&original, &sql).await;
            success_count += usize::from(expected.is_ok());
            for (name, copy) in &copies {
                assert_eq!(
                    query_column(copy, &sql).await,
                    expected,
                    "seed {seed}, copy in {name}: {sql}"
                );
            }
        }
    }
    assert!(
        success_count > DEFINITIONS.len() + PATHS.len() * FIXED_DEFINITIONS.len(),
        "seed {seed}: most probes fail"
    );
    change_count
}

#[tokio::test]
async fn restored_dump_of_a_changed_schema_has_the_same_results() {
    let (cluster, server) = tokio::join!(TestCluster::start(&[]), PostgresServer::start());
    let first_seed = read_variable("TENURE_FIRST_SEED", 0);
    let seed_count = read_variable("TENURE_DUMP_SEED_COUNT", SEED_COUNT);
    let mut change_count = 0;
    for seed in first_seed..first_seed + seed_count {
        change_count += check_seed(&cluster, &server, seed).await;
    }
    assert!(change_count as u64 > 5 * seed_count, "most changes fail");
}
