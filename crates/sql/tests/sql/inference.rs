use tenure_protocol::statement::TypeOid;
use tenure_sql::oid;

use crate::database::{Database, check_cases};

const SCHEMA: &str = "
    CREATE TABLE users (id INTEGER PRIMARY KEY, name varchar(20), score REAL, active BOOLEAN, photo BLOB,
                        created timestamp with time zone, token uuid, profile jsonb, anything);
    CREATE TABLE orders (id int, user_id smallint, price numeric(10, 2), day date, total int AS (id * 2), note text);
    CREATE VIEW totals (who, order_count) AS SELECT name, count(*) FROM users JOIN orders ON user_id = users.id GROUP BY name;
    CREATE VIEW nested AS SELECT order_count + 0.5 AS ratio, 'x' AS label FROM totals";

#[test]
fn infers_parameter_types() {
    let database = Database::new(SCHEMA);
    let cases = [
        (
            "SELECT * FROM users WHERE name = $2 AND $1 < id",
            "int4 text",
        ),
        (
            "SELECT * FROM users u WHERE u.score BETWEEN $1 AND $2 LIMIT $3 OFFSET $4",
            "float4 float4 int8 int8",
        ),
        (
            "SELECT 1 FROM users WHERE token IN ($1, $2) OR name LIKE $3 OR $4",
            "uuid uuid text bool",
        ),
        (
            "SELECT 1 FROM users WHERE $1 IS NULL OR created >= $1",
            "timestamptz",
        ),
        (
            "SELECT 1 FROM users WHERE (name, id) > ($1, $2) AND rowid = $3",
            "text int4 int4",
        ),
        (
            "SELECT 1 FROM users WHERE (name, id) IN (($1, $2))",
            "text int4",
        ),
        (
            "SELECT 1 FROM users WHERE $1 IN (SELECT day FROM orders WHERE user_id = users.id + $2)",
            "date int4",
        ),
        (
            "SELECT 1 FROM users WHERE id = ANY($1) AND name <> ALL($2)",
            "_int4 _text",
        ),
        (
            "SELECT 1 FROM users WHERE id = $1 + 1 + $2 AND name = coalesce($3, $4)",
            "int4 int4 text text",
        ),
        (
            "SELECT count(*) AS n FROM users GROUP BY name HAVING n > $1",
            "int8",
        ),
        (
            "SELECT CASE active WHEN $1 THEN score ELSE $2 END FROM users",
            "bool float4",
        ),
        (
            "SELECT substr($1, $2), round($3, $4), lower($5)",
            "text int4 numeric int4 text",
        ),
        (
            "SELECT $1::int, $2::bigint, CAST($3 AS INTEGER), $4::text, CAST($5 AS uuid)",
            "int4 int8 int4 text uuid",
        ),
        (
            "SELECT $1, $3 FROM users WHERE anything = $2",
            "text ? text",
        ),
        (
            "SELECT 1 FROM totals WHERE order_count = $1 AND who = $2",
            "int8 text",
        ),
        ("SELECT id FROM users UNION SELECT $1", "int4"),
        ("SELECT * FROM generate_series($1, $2)", "int8 int8"),
        (
            "INSERT INTO orders VALUES ($1, $2, $3, $4, $5)",
            "int4 int2 numeric date text",
        ),
        (
            "INSERT INTO users (photo, active) VALUES ($1, $2), ($3, NULL)",
            "bytea bool bytea",
        ),
        (
            "INSERT INTO users (profile, score) SELECT $1, $2 WHERE true",
            "jsonb float4",
        ),
        (
            "INSERT INTO users (id) VALUES ($1) ON CONFLICT (id) DO UPDATE SET score = excluded.score + $2 WHERE name = $3",
            "int4 float4 text",
        ),
        (
            "UPDATE users SET (name, score) = ($1, $2), id = id - $3 WHERE token = $4",
            "varchar float4 int4 uuid",
        ),
        (
            "UPDATE users AS u SET active = $1 FROM orders o WHERE o.day = $2 AND u.id = o.user_id",
            "bool date",
        ),
        (
            "WITH old AS (SELECT id, day FROM orders) DELETE FROM users WHERE id IN (SELECT id FROM old WHERE day < $1)",
            "date",
        ),
        ("SELECT 1 FROM users WHERE id = ? AND name = ?", "int4 text"),
        ("COPY orders FROM STDIN", "int4 int2 numeric date text"),
    ];
    check_cases(&cases, |sql| {
        let translation = match database.translate(sql, &[]) {
            Ok(translation) => translation,
            Err(error) => return error.to_string(),
        };
        database
            .connection
            .prepare(&translation.statements[0])
            .unwrap();
        database
            .get_type_names(translation.parameter_types)
            .join(" ")
    });
}

#[test]
fn declared_parameter_types_take_precedence() {
    let declared = [oid::INT2, TypeOid::UNSPECIFIED, TypeOid(705), oid::BOOL];
    let sql = "SELECT 1 FROM users WHERE id = $1::bigint AND name = $2 AND score = $3";
    let translation = Database::new(SCHEMA).translate(sql, &declared).unwrap();
    assert_eq!(
        translation.parameter_types,
        [oid::INT2, oid::TEXT, oid::FLOAT4, oid::BOOL]
    );
}

#[test]
fn infers_parameters_of_long_operator_chains() {
    let conditions: Vec<_> = (1..=900).map(|number| format!("id = ${number}")).collect();
    let sql = format!("SELECT 1 FROM users WHERE {}", conditions.join(" OR "));
    assert_eq!(
        Database::new(SCHEMA)
            .translate(&sql, &[])
            .unwrap()
            .parameter_types,
        [oid::INT4; 900]
    );
}

#[test]
fn infers_result_names_and_types() {
    let database = Database::new(SCHEMA);
    let cases = [
        (
            "SELECT * FROM users",
            "id:int4 name:varchar score:float4 active:bool photo:bytea created:timestamptz token:uuid profile:jsonb anything:?",
        ),
        (
            "SELECT count(*), sum(id), avg(id), min(name), max(created) FROM users",
            "count:int8 sum:int8 avg:numeric min:text max:timestamptz",
        ),
        (
            "SELECT 1, 1.5, 'a', x'00', NULL, true",
            "?column?:int4 ?column?:numeric ?column?:text ?column?:bytea ?column?:text ?column?:bool",
        ),
        (
            "SELECT id + 1 a, id / score b, id > 1 c, name || id d, -id e FROM users",
            "a:int4 b:float8 c:bool d:text e:int4",
        ),
        (
            "SELECT sum(price) / count(*) AS mean, coalesce(sum(id), 0) FROM orders",
            "mean:numeric coalesce:int8",
        ),
        (
            "SELECT 9223372036854775808000 a, -9223372036854775808 b, 0x10 c, 1e3 d",
            "a:numeric b:int8 c:int4 d:numeric",
        ),
        (
            "SELECT last_insert_rowid(), now(), gen_random_uuid()",
            "last_insert_rowid:int8 now:timestamptz gen_random_uuid:uuid",
        ),
        (
            "SELECT id::text, 1::int, CAST(score AS INTEGER), '1'::numeric(4, 1) n FROM users",
            "id:text int4:int4 score:int4 n:numeric",
        ),
        (
            "SELECT CASE WHEN 1 THEN 1 ELSE 2.5 END, CASE WHEN 1 THEN anything ELSE 'x' END AS mixed FROM users",
            "case:numeric mixed:?",
        ),
        (
            "SELECT EXISTS (SELECT 1), (SELECT max(day) FROM orders)",
            "exists:bool max:date",
        ),
        (
            "SELECT o.*, U.NAME FROM orders o JOIN users u ON u.id = o.user_id",
            "id:int4 user_id:int2 price:numeric day:date total:int4 note:text name:varchar",
        ),
        (
            "SELECT * FROM (SELECT 1 AS a, 'x' AS b) JOIN (SELECT 1 AS a, 2.0 AS c) USING (a)",
            "a:int4 b:text c:numeric",
        ),
        (
            "SELECT * FROM (SELECT 1 AS a, 'x' AS b) NATURAL JOIN (SELECT 2.0 AS c, 1 AS a)",
            "a:int4 b:text c:numeric",
        ),
        (
            "SELECT * FROM totals, nested",
            "who:varchar order_count:int8 ratio:numeric label:text",
        ),
        (
            "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 3) SELECT n FROM c",
            "n:int4",
        ),
        (
            "WITH users AS (SELECT 'x' AS id) SELECT id FROM users",
            "id:text",
        ),
        (
            "SELECT id FROM users UNION ALL SELECT anything FROM users",
            "id:?",
        ),
        (
            "SELECT NULL AS a UNION ALL SELECT score FROM users",
            "a:float4",
        ),
        (
            "VALUES (1, 'a'), (2.5, NULL)",
            "column1:numeric column2:text",
        ),
        (
            "SELECT 1 AS 'quoted alias', 2 AS \"a\"\"b\"",
            "quoted alias:int4 a\"b:int4",
        ),
        (
            "SELECT row_number() OVER (), lag(created) OVER (ORDER BY id) FROM users",
            "row_number:int8 lag:timestamptz",
        ),
        (
            "SELECT profile -> 'a' AS a, profile ->> 'a' AS b FROM users",
            "a:jsonb b:text",
        ),
        (
            "INSERT INTO users (name) VALUES ('a') RETURNING id, upper(name)",
            "id:int4 upper:text",
        ),
        (
            "DELETE FROM orders RETURNING *",
            "id:int4 user_id:int2 price:numeric day:date total:int4 note:text",
        ),
        (
            "CREATE TEMP TABLE derived AS SELECT 7 AS n, count(*) OVER (), active, created, profile, anything FROM users; TABLE derived",
            "n:int4 count:int8 active:bool created:timestamptz profile:jsonb anything:?",
        ),
        (
            "PRAGMA table_info(users)",
            "cid:int8 name:text type:text notnull:int8 dflt_value:text pk:int8",
        ),
        (
            "SELECT name, pk FROM pragma_table_info('users')",
            "name:text pk:int8",
        ),
        (
            "SELECT name, rootpage FROM sqlite_schema",
            "name:text rootpage:int8",
        ),
    ];
    check_cases(&cases, |sql| match database.run_script(sql) {
        Ok(result) => {
            let types =
                database.get_type_names(result.columns.iter().map(|column| column.type_oid));
            let columns = result
                .columns
                .iter()
                .zip(types)
                .map(|(column, name)| format!("{}:{name}", column.name));
            columns.collect::<Vec<_>>().join(" ")
        }
        Err(error) => error.to_string(),
    });
}

#[test]
fn untyped_parameters_compare_as_written() {
    let database =
        Database::new("CREATE TABLE t (v); INSERT INTO t VALUES (7), (2.5), ('007'), ('x')");
    for text in ["7", "2.5", "007", "x"] {
        let result = database
            .run_statement("SELECT v, $1 FROM t WHERE v = $1", &[], &[text])
            .unwrap();
        assert_eq!(result.rows, format!("{text}|{text}"));
    }
}

#[test]
fn converts_parameters_declared_with_another_stored_form() {
    let database =
        Database::new("CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('2024-05-06')");
    for (declared, text) in [
        (oid::TIMESTAMP, "2024-05-06T00:00:00"),
        (oid::DATE, "2024-05-06"),
    ] {
        let result = database
            .run_statement("SELECT count(*) FROM t WHERE at = $1", &[declared], &[text])
            .unwrap();
        assert_eq!(result.rows, "1", "{text}");
    }
}
