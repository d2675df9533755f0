//! Times the front end on pgbench's statements: `cargo bench -p tenure-sql`.

use std::hint::black_box;
use std::time::Instant;

use tenure_protocol::SqlError;
use tenure_sql::schema::{Row, Schema, SchemaCache, SchemaSource};
use tenure_sql::{Value, classify_statement, split_statements, translate};

const STATEMENTS: [&str; 3] = [
    "UPDATE pgbench_accounts SET abalance = abalance + -4213 WHERE aid = 73912;",
    "SELECT abalance FROM pgbench_accounts WHERE aid = 73912;",
    "INSERT INTO pgbench_accounts (aid, bid, abalance, filler) VALUES (73912, 1, -4213, 'filler');",
];

const CREATE_TABLE: &str =
    "CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int, abalance int, filler char(84))";

struct SingleTable;

impl SchemaSource for SingleTable {
    fn query_rows(&self, _sql: &str, _parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        let fields = [
            "table",
            "pgbench_accounts",
            "pgbench_accounts",
            CREATE_TABLE,
        ];
        Ok(vec![fields.map(Value::from).into()])
    }

    fn has_temp_database(&self) -> bool {
        false
    }
}

/// Returns the nanoseconds for each call in the fastest of 20 batches.
fn measure_nanos(mut call: impl FnMut()) -> u128 {
    const BATCH_SIZE: u128 = 5000;
    let measure_batch = |_| {
        let start = Instant::now();
        (0..BATCH_SIZE).for_each(|_| call());
        start.elapsed().as_nanos() / BATCH_SIZE
    };
    (0..20).map(measure_batch).min().unwrap_or_default()
}

fn main() {
    let cache = SchemaCache::default();
    let schema = Schema::new(&SingleTable, &cache);
    let connection = rusqlite::Connection::open_in_memory().unwrap();
    connection.execute(CREATE_TABLE, []).unwrap();

    println!("split+classify  translate  SQLite's prepare  (ns)");
    for query in STATEMENTS {
        let sql = query.trim_end_matches(';');
        println!(
            "{:>14}  {:>9}  {:>16}  {query}",
            measure_nanos(|| split_statements(black_box(query))
                .for_each(|sql| _ = black_box(classify_statement(sql)))),
            measure_nanos(|| _ = black_box(translate(black_box(sql), &[], schema))),
            measure_nanos(|| _ = black_box(connection.prepare(sql))),
        );
    }
}
