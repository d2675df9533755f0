//! Generated legacy schemas, queries and writes. A translation from before the writes must give the result of ordinary
//! tables that have the same values.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::database::Database;

/// A type, three values in their stored form, and SQLite expressions that mostly yield other forms of them.
#[rustfmt::skip]
const TYPES: &[(&str, &[&str], &[&str])] = &[
    ("timestamp", &["'2024-05-06 00:00:00'", "'2024-05-06 07:08:09.5'", "'2024-05-07 00:00:00'"],
        &["'2024-05-06'", "date('2024-05-07')", "'2024-05-06T07:08:09.500Z'", "datetime('2024-05-06', 'subsec')", "strftime('%FT%TZ', '2024-05-07')", "datetime('2024-05-06')"]),
    ("timestamptz", &["'2024-05-06 00:00:00'", "'2024-05-06 23:00:00'", "'2024-05-07 00:00:00'"],
        &["'2024-05-06'", "'2024-05-07 01:00:00+02:00'", "strftime('%F %H:%M', '2024-05-07')", "'2024-05-06T23:00:00.000000'"]),
    ("date", &["'2024-05-06'", "'2024-05-07'", "'2024-05-08'"], &["datetime('2024-05-06')", "'2024-05-07T00:00:00Z'", "date('2024-05-08')"]),
    ("time", &["'07:08:00'", "'07:08:09.5'", "'07:09:00'"], &["'07:08'", "time('07:08:09.5', 'subsec')", "time('07:09')"]),
    ("boolean", &["false", "true", "false"], &["'f'", "'true'", "1 < 2"]),
    ("bytea", &["x'61'", "x'62'", "x'00'"], &["'a'", "char(98)", "unhex('61')"]),
    ("uuid", &["'a0000000-0000-0000-0000-00000000000b'", "'b0000000-0000-0000-0000-00000000000a'", "'10000000-0000-0000-0000-000000000000'"],
        &["'B0000000-0000-0000-0000-00000000000A'", "x'a000000000000000000000000000000b'", "'a000000000000000000000000000000b'"]),
];

/// `@name` stands for one of the alternatives of a rule, which `|` separates.
#[rustfmt::skip]
const RULES: &[(&str, &str)] = &[
    ("table", "a|b"),
    ("relation", "a|b|a|b|legacy"),
    ("column", "v|v|w"),
    ("id", "1|2|3|4"),
    ("value", "@stored|@stored|@stored|@stored|NULL|@other"),
    ("row", "new|old"),
    ("copy", "@value|@other|@row.@column|@row.@column|coalesce(@row.@column, @value)|(SELECT max(@column) FROM @relation)|CASE WHEN @row.id = 1 THEN @value ELSE @row.@column END|iif(@row.id > 1, @value, NULL)"),
    ("option", "|||UNIQUE|DEFAULT (@value)|DEFAULT (@other)"),
    ("object", "CREATE INDEX i@id ON @table (@column)|CREATE INDEX i@id ON @table (w, v)|CREATE INDEX i@id ON @table (id) WHERE @column = @stored|\
        INSERT INTO @table (v, w) VALUES (@value, @value)|INSERT INTO @table (v, w) VALUES (@value, @value)|INSERT INTO @table (v, w) VALUES (@stored, @stored)|\
        CREATE TRIGGER g@id AFTER UPDATE ON @table BEGIN @step; END"),
    ("step", "UPDATE @table SET @column = @copy WHERE id = new.id|UPDATE @table SET (v, w) = (@copy, @copy) WHERE id = @id|INSERT INTO @table (@column) VALUES (@copy)|\
        INSERT OR IGNORE INTO @table SELECT * FROM @relation|REPLACE INTO @table VALUES (@id, @copy, @copy)|\
        INSERT INTO @table VALUES (@id, @copy, @copy) ON CONFLICT (id) DO UPDATE SET @column = excluded.@column"),
    ("view", "SELECT * FROM @table|SELECT id, w AS v, v AS w FROM @table|SELECT a.id, a.v, b.w FROM a JOIN b USING (id)|SELECT * FROM a UNION ALL SELECT id + 100, w, v FROM b"),
    ("write", "INSERT INTO @table (@column) VALUES (@stored)|UPDATE @table SET id = id|UPDATE @table SET @column = @stored WHERE id = @id|UPDATE @table SET v = w WHERE id = @id|\
        INSERT INTO @table (v, w) SELECT w, v FROM @relation WHERE id = @id|DELETE FROM @table WHERE id = @id"),
    ("index", "CREATE INDEX ON @table (id) WHERE @column @operator @stored|CREATE INDEX ON @table (coalesce(v, w))|SELECT 1|SELECT 1"),
    ("operator", "=|=|=|<|<=|>|>=|<>|IS DISTINCT FROM"),
    ("condition", "x.@column @operator @stored|@stored @operator x.@column|x.v @operator x.w|x.@column IN (@stored, @stored)|x.@column BETWEEN @stored AND @stored|\
        x.@column IN (SELECT @column FROM @relation)|x.@column NOT IN (SELECT @column FROM @relation)|coalesce(x.v, x.w) = @stored|(x.v, x.w) >= (@stored, @stored)|\
        EXISTS (SELECT 1 FROM @relation z WHERE z.@column @operator x.@column)|(@condition) OR (@condition)|NOT (@condition)"),
    ("query", "SELECT id FROM @relation x WHERE @condition ORDER BY 1|SELECT id FROM @relation x WHERE @condition ORDER BY 1|\
        SELECT x.id, y.id AS other FROM @relation x LEFT JOIN @relation y ON x.@column @operator y.@column ORDER BY 1, 2|\
        SELECT count(*) FROM @relation x JOIN @relation y USING (@column) WHERE @condition|SELECT @column, count(*) FROM @relation GROUP BY 1 ORDER BY 1|\
        SELECT id FROM @relation ORDER BY @column, id LIMIT 2|SELECT count(DISTINCT @column) FROM @relation|SELECT v FROM @relation INTERSECT SELECT w FROM @relation ORDER BY 1"),
];

struct Generator<I> {
    type_index: usize,
    choices: I,
}

impl<I: Iterator<Item = usize>> Generator<I> {
    fn expand_rule(&mut self, rule: &str) -> String {
        let (type_name, stored, other) = TYPES[self.type_index];
        let mut parts = rule.split('@');
        let mut sql = parts.next().unwrap().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|it: char| it.is_ascii_lowercase());
            let alternatives = match &part[..part.len() - rest.len()] {
                "type" => vec![type_name],
                "stored" => stored.to_vec(),
                "other" => other.to_vec(),
                name => RULES
                    .iter()
                    .find(|it| it.0 == name)
                    .unwrap()
                    .1
                    .split('|')
                    .collect(),
            };
            let index = self.choices.next().unwrap_or(0) % alternatives.len();
            sql += &(self.expand_rule(alternatives[index]) + rest);
        }
        sql
    }
}

/// Copies the rows as text, as a client would.
fn create_oracle(database: &Database, type_name: &str) -> Database {
    let oracle = Database::new("");
    for name in ["a", "b", "legacy"] {
        let rows = database.run_script(&format!("TABLE {name}")).unwrap().rows;
        let mut sql = format!("CREATE TABLE {name} (id bigint, v {type_name}, w {type_name})");
        for row in rows.split_terminator("; ") {
            sql += &format!(
                "; INSERT INTO {name} VALUES ('{}')",
                row.replace('|', "', '")
            )
            .replace("'NULL'", "NULL");
        }
        oracle.run_script(&sql).unwrap();
    }
    oracle
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn legacy_tables_answer_like_ordinary_ones(type_index in 0..TYPES.len(), choices in prop::collection::vec(0..27_720_usize, 600)) {
        let mut generator = Generator { type_index, choices: choices.into_iter() };
        let mut expand_rule = |rule: &str| {
            let sql = generator.expand_rule(rule);
            println!("{sql};");
            sql
        };
        let database = Database::new("");
        let columns = "(id integer PRIMARY KEY, v @type @option, w @type @option)";
        let schema = expand_rule(&format!("CREATE TABLE a {columns}; CREATE TABLE b {columns}; CREATE VIEW legacy AS @view"));
        database.connection.execute_batch(&schema).unwrap();
        for _ in 0..10 {
            // A name or a key may exist already.
            let _ = database.connection.execute_batch(&expand_rule("@object"));
        }
        database.run_script(&expand_rule("@index")).unwrap();
        let queries = Vec::from_iter((0..10).map(|index| {
            let sql = expand_rule("@query");
            database.run_script(&format!("CREATE VIEW v{index} AS {sql}")).unwrap();
            (database.translate(&sql, &[]).unwrap(), sql)
        }));
        for _ in 0..8 {
            if let Err(error) = database.run_script(&expand_rule("@write")) {
                prop_assert_eq!(error.state.as_str(), "23505", "{}", error);
            }
        }
        let oracle = create_oracle(&database, TYPES[type_index].0);
        for (index, (translation, sql)) in queries.iter().enumerate() {
            let expected = oracle.run_script(sql).unwrap().rows;
            prop_assert_eq!(&database.run_translation(translation, &[]).unwrap().rows, &expected, "{}", sql);
            prop_assert_eq!(database.run_script(&format!("TABLE v{index}")).unwrap().rows, expected, "the view of {}", sql);
            tenure_sql::schema::Schema::new(&database, &Default::default()).check_stored_query(&format!("v{index}")).unwrap();
        }
    }
}
