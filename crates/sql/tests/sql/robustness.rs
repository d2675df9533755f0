//! No input panics or overflows the stack, and every value fits the type of its column.

use proptest::prelude::*;
use tenure_sql::{bind_arguments, classify_statement, split_statements};

use crate::database::Database;

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, a int, r real, s text, at timestamp, u);
    INSERT INTO t VALUES (1, -3, 1.5, 'x', NULL, 1), (2, NULL, -2.0, '12', NULL, 'y'), (3, 7, NULL, NULL, NULL, 0.5);
    CREATE VIEW v AS SELECT a + 1 AS a FROM t";

const STATEMENTS: [&str; 12] = [
    "WITH c ( n ) AS ( SELECT $1 :: int UNION ALL SELECT n + 1 FROM c ) SELECT * , CAST ( n AS text ) FROM c , v LIMIT 1 FOR UPDATE",
    "SELECT CASE WHEN at > '2024-05-06' THEN E'\\n' END FROM t NATURAL JOIN ( VALUES ( 1 ) ) x ( a ) WHERE id = ANY ( $2 )",
    "INSERT INTO public . t ( a , at ) VALUES ( ? , date '2024-05-06' ) ON CONFLICT DO UPDATE SET a = $1 RETURNING *",
    "UPDATE t SET ( a , s ) = ( SELECT 1 , $$x$$ ) FROM generate_series ( 1 , 2 ) g WHERE ( a , s ) IN ( ( 1 , 'x' ) )",
    "CREATE TABLE u ( id serial , j jsonb DEFAULT '{}' :: jsonb , w timestamp ( 3 ) DEFAULT now ( ) , PRIMARY KEY ( id ) )",
    "ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY ( a ) , ADD COLUMN IF NOT EXISTS b int",
    "CREATE UNIQUE INDEX ON t USING btree ( a ) WITH ( fillfactor = 1 )",
    "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT EXTRACT ( year FROM at ) ; END",
    "COPY ( SELECT 't' :: regclass , pg_get_indexdef ( 1 ) FROM pg_catalog . pg_class ) TO STDOUT ( FORMAT csv )",
    "PREPARE p ( int [] ) AS SELECT information_schema . tables . a ~ 'é' ; EXECUTE p ( ARRAY[ 1 ] )",
    "SET LOCAL TIME ZONE - 1.5e+3 ; VACUUM ( ANALYZE ) t ; TRUNCATE t , v RESTART IDENTITY",
    "SELECT [a] , \"s\" , `r` , x'00' , 0x1F , :n , $n , 'open \" /* -- \\ é",
];

fn process_text(sql: &str, database: &Database) {
    for statement in split_statements(sql).chain([sql]) {
        _ = classify_statement(statement);
        _ = database.translate(statement, &[]);
        _ = bind_arguments(&statement.to_owned().into(), &[], &[statement]);
    }
}

/// A valid statement with some tokens deleted, replaced or joined to their neighbours.
fn generate_mutated_statement() -> impl Strategy<Value = String> {
    let vocabulary: Vec<&str> = STATEMENTS.iter().flat_map(|sql| sql.split(' ')).collect();
    let mutation = (
        any::<prop::sample::Index>(),
        prop::sample::select(vocabulary),
        0..4,
    );
    (
        prop::sample::select(&STATEMENTS[..]),
        prop::collection::vec(mutation, 0..4),
    )
        .prop_map(|(sql, mutations)| {
            let mut tokens: Vec<String> = sql.split(' ').map(|token| format!("{token} ")).collect();
            for (index, other, kind) in mutations {
                let token = index.get_mut(&mut tokens);
                *token = match kind {
                    0 => String::new(),
                    1 => format!("{other} "),
                    2 => format!("{token}{other} "),
                    _ => token.trim_end().to_owned(),
                };
            }
            tokens.concat()
        })
}

/// An expression in a mixture of both dialects over the columns of `t`.
fn generate_expression() -> impl Strategy<Value = String> {
    let leaves = [
        "id", "a", "r", "s", "u", "t.a", "NULL", "0", "2", "0.5", "'x'", "'it''s'", "true",
    ];
    let templates = [
        "(@ + #)",
        "(@ * #)",
        "(@ / #)",
        "(@ % #)",
        "(- @)",
        "(@ || #)",
        "(@ < #)",
        "(@ IS NOT #)",
        "(@ AND #)",
        "(NOT @)",
        "(@ & #)",
        "(@ IN (#, 2))",
        "(@ LIKE #)",
        "CASE WHEN a > 0 THEN @ ELSE # END",
        "coalesce(@, #)",
        "nullif(@, #)",
        "max(@, #)",
        "iif(@, #, r)",
        "abs(@)",
        "round(@)",
        "length(@)",
        "substr(@, 1, 2)",
        "CAST(@ AS TEXT)",
        "(SELECT sum(@) FROM t)",
        "(SELECT @ UNION ALL SELECT # LIMIT 1 OFFSET 1)",
    ];
    prop::sample::select(leaves.to_vec())
        .prop_map(str::to_owned)
        .prop_recursive(4, 16, 2, move |operand| {
            (
                prop::sample::select(templates.to_vec()),
                operand.clone(),
                operand,
            )
                .prop_map(|(template, first, second)| {
                    template.replace('@', &first).replace('#', &second)
                })
        })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn no_mutated_statement_panics(sql in generate_mutated_statement()) {
        process_text(&sql, &Database::new(SCHEMA));
    }

    #[test]
    fn no_text_panics(text in "(SELECT |SET |COPY )?[ -~é\n]{0,30}") {
        process_text(&text, &Database::new(""));
    }

    /// SQLite accepts whatever the resolver does, and each value that it computes fits its type.
    #[test]
    fn resolved_types_admit_every_value(expression in generate_expression()) {
        let database = Database::new(SCHEMA);
        let sql = format!("SELECT {expression} FROM t");
        if let (Ok(_), Err(error)) = (database.translate(&sql, &[]), database.run_script(&sql)) {
            prop_assert!(error.state.as_str().starts_with("22"), "{sql}: {error}");
        }
    }
}

/// The engine translates on stacks of 32 MiB.
#[test]
fn deep_nesting_fits_a_quarter_of_the_stack() {
    let patterns = [
        ("(", ")"),
        ("abs(", ")"),
        ("- 1 + - - - - (", ")"),
        ("NOT ", ""),
        ("", "::int"),
        ("", " + 1"),
        ("", " COLLATE nocase"),
        ("", " IS NULL"),
        ("", " UNION SELECT 1"),
        ("CASE WHEN 1 THEN ", " END"),
        ("(SELECT ", ")"),
        ("1 FROM (SELECT ", ")"),
        ("1 IN (WITH c AS (SELECT ", ") SELECT 1)"),
        ("CAST(", " AS int)"),
        ("true = ANY(ARRAY[", "])"),
    ];
    let translate_patterns = move || {
        let database = Database::new("");
        for (prefix, suffix) in patterns {
            for depth in [49, 98, 450, 990, 9000, 200_000] {
                let sql = format!("SELECT {}$1{}", prefix.repeat(depth), suffix.repeat(depth));
                let result = database.translate(&sql, &[]).map(drop);
                let is_refused = result
                    .as_ref()
                    .is_err_and(|error| error.state.as_str().starts_with("54"));
                assert!(depth > 49 || result.is_ok(), "{prefix}{suffix}: {result:?}");
                assert!(depth < 9000 || is_refused, "{prefix}{suffix}: {result:?}");
            }
        }
    };
    std::thread::Builder::new()
        .stack_size(8 << 20)
        .spawn(translate_patterns)
        .unwrap()
        .join()
        .unwrap();
}

#[test]
fn refuses_statements_whose_cost_outgrows_their_length() {
    let columns: Vec<_> = (0..1000).map(|index| format!("c{index}")).collect();
    let database = Database::new(&format!("CREATE TABLE wide ({})", columns.join(", ")));
    for (sql, state) in [
        (
            format!(
                "SELECT 1 FROM wide WHERE c0 IN ({}1)",
                "c999,".repeat(100_000)
            ),
            "54001",
        ),
        (
            format!(
                "SELECT 1 WHERE true IN ({}1)",
                "EXISTS (SELECT * FROM wide),".repeat(10_000)
            ),
            "54001",
        ),
        (
            format!(
                "SELECT {}true{}",
                "(".repeat(90),
                " BETWEEN false AND true)".repeat(90)
            ),
            "54001",
        ),
        (
            format!(
                "SELECT 1 FROM {}SELECT {}1 1{}",
                "(".repeat(98),
                "1, ".repeat(5000),
                ")".repeat(98)
            ),
            "54001",
        ),
        (
            format!("ALTER TABLE wide {}DROP a", "DROP a,".repeat(3000)),
            "54000",
        ),
    ] {
        assert_eq!(
            database.translate(&sql, &[]).unwrap_err().state.as_str(),
            state,
            "{}",
            &sql[..40]
        );
    }
    let wide_select = format!("SELECT {} FROM wide", columns.join(", "));
    assert_eq!(
        database.run_script(&wide_select).unwrap().columns.len(),
        1000
    );
}
