//! The optimizer changes no result, and makes the work of the queries that it is for proportional to their rows.

mod generator;
mod work;

use std::io::Write;

use tenure_sql::Optimizations;

use self::generator::{Generator, Statement};
use crate::database::Database;

const SWITCHES: [Optimizations; 15] = [
    Optimizations::HASHED_GROUPS,
    Optimizations::LIMITED_PLANS,
    Optimizations::EXPRESSION_KEYS,
    Optimizations::CORRELATED_INDEXES,
    Optimizations::RIGHT_JOIN_INDEXES,
    Optimizations::SEMI_JOINS,
    Optimizations::IMPLIED_CONDITIONS,
    Optimizations::SUBQUERY_KEYS,
    Optimizations::FIRST_ROWS,
    Optimizations::EXTREMES,
    Optimizations::LOOKUP_COSTS,
    Optimizations::OUTER_JOINS,
    Optimizations::COLLATED_DISJUNCTIONS,
    Optimizations::SELECTED_PERCENTILES,
    Optimizations::STABLE_CONSTANTS,
];
const STATEMENTS_PER_SEED: usize = 120;

impl Database {
    /// Without the engine, which takes the samples, only SQLite's own `ANALYZE` gives the planner statistics.
    fn with_statistics(schema: &str) -> Self {
        let database = Self::new(schema);
        if schema.contains("ANALYZE") {
            database.connection.execute_batch("ANALYZE").unwrap();
        }
        database
    }

    /// It has no interpreter for the calls that are not inlined.
    fn set_optimizations(&self, optimizations: Optimizations) {
        self.optimizations
            .set(optimizations | Optimizations::INLINED_FUNCTIONS);
    }
}

/// Equal values can have several forms, of which a group may show any.
fn normalize_value(value: &str) -> &str {
    match value.contains('.') {
        true => value.trim_end_matches('0').trim_end_matches('.'),
        false => value.trim_end(),
    }
}

fn list_rows(
    database: &Database,
    statement: &Statement,
    optimizations: Optimizations,
) -> Vec<String> {
    database.set_optimizations(optimizations);
    database.connection.execute_batch("BEGIN").unwrap();
    let result = database.run_script(&statement.sql);
    database.connection.execute_batch("ROLLBACK").unwrap();
    let result =
        result.unwrap_or_else(|error| panic!("{error} with {optimizations:?}: {}", statement.sql));
    let normalize_row = |row: &str| Vec::from_iter(row.split('|').map(normalize_value)).join("|");
    let mut rows = Vec::from_iter(result.rows.split("; ").map(normalize_row));
    if !statement.is_ordered {
        rows.sort();
    }
    rows
}

/// Returns the opcodes of the program.
fn describe_program(database: &Database, sql: &str, optimizations: Optimizations) -> Vec<String> {
    database.set_optimizations(optimizations);
    let sql = format!(
        "EXPLAIN {}",
        database.translate(sql, &[]).unwrap().statements[0]
    );
    let mut statement = database.connection.prepare(&sql).unwrap();
    let opcodes = statement.query_map([], |row| row.get(1)).unwrap();
    opcodes.map(Result::unwrap).collect()
}

/// `TENURE_OPTIMIZER_SEEDS=START..END` chooses other seeds. `TENURE_OPTIMIZER_SCRIPT=PATH` writes their schemas and
/// statements to that file as JSON lines, for a comparison with PostgreSQL.
#[test]
fn generated_statements_have_the_same_results_with_each_optimization() {
    let seeds = std::env::var("TENURE_OPTIMIZER_SEEDS").unwrap_or("0..12".to_owned());
    let [start, end] =
        <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let mut script =
        std::env::var_os("TENURE_OPTIMIZER_SCRIPT").map(|it| std::fs::File::create(it).unwrap());
    let forced = Optimizations::FORCE_SECOND_FORMS | Optimizations::FORCE_SMALL_GROUP_TABLE;
    let mut use_counts = [0; SWITCHES.len()];
    for seed in start..end {
        let mut generator = Generator::new(seed);
        let schema = generator.create_schema();
        let statements =
            Vec::from_iter((0..STATEMENTS_PER_SEED).map(|_| generator.create_statement()));
        if let Some(script) = &mut script {
            let texts = Vec::from_iter(statements.iter().map(|it| (&it.sql, it.is_ordered)));
            writeln!(script, "{}", serde_json::json!([seed, schema, texts])).unwrap();
        }
        let database = Database::with_statistics(&schema);
        for statement in statements {
            let expected = list_rows(&database, &statement, Optimizations::NONE);
            let plain_program = describe_program(&database, &statement.sql, Optimizations::NONE);
            let mut sets = vec![Optimizations::ALL, Optimizations::ALL | forced];
            for (switch, use_count) in SWITCHES.into_iter().zip(&mut use_counts) {
                let set = switch | forced;
                if describe_program(&database, &statement.sql, set) != plain_program {
                    *use_count += 1;
                    sets.push(set);
                }
            }
            for set in sets {
                assert_eq!(
                    list_rows(&database, &statement, set),
                    expected,
                    "seed={seed} {set:?}: {}",
                    statement.sql
                );
            }
        }
    }
    println!("changed programs for each switch: {use_counts:?}");
    assert!(
        use_counts.iter().all(|it| *it > 0),
        "a switch changed no program: {use_counts:?}"
    );
}
