//! Generates a script from a seed: a schema, rows, and a mix of queries, changes and DDL.
//!
//! Every statement has one correct outcome. So an expression that can fail appears only where it is
//! evaluated for every row, a limit follows a total order, and where a query may return any of several
//! equal values (`1.0` or `1.00`), it converts them to one spelling.

mod changes;
mod containers;
mod expressions;
mod overloads;
mod queries;
mod schema;
mod values;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub use self::containers::generate_container_script;
pub use self::overloads::{list_counted_overloads, list_overload_scripts};
use self::values::{Type, quote_string};
use crate::statement::{Expectation, Facts, PROTOCOLS, Parameter, Protocol, Statement};

const STATEMENT_COUNT: usize = 200;
const TIME_ZONES: [&str; 6] = [
    "'UTC'",
    "'America/New_York'",
    "'europe/berlin'",
    "'Asia/Kolkata'",
    "-7",
    "'GMT-03:00'",
];

#[derive(Clone)]
struct Column {
    /// In a scope, this is qualified.
    name: String,
    data_type: Type,
    /// A unique index covers it, so updating several rows could depend on their order.
    is_unique: bool,
    is_generated: bool,
}

impl Column {
    fn new(name: impl Into<String>, data_type: Type) -> Self {
        Self {
            name: name.into(),
            data_type,
            is_unique: false,
            is_generated: false,
        }
    }
}

/// A table's first column is its unique integer key, `id`.
#[derive(Clone)]
struct Relation {
    name: String,
    columns: Vec<Column>,
}

impl Relation {
    fn qualify_columns(&self, alias: &str) -> Vec<Column> {
        let qualify =
            |column: &Column| Column::new(format!("{alias}.{}", column.name), column.data_type);
        self.columns.iter().map(qualify).collect()
    }
}

struct Generator {
    random: SmallRng,
    tables: Vec<Relation>,
    views: Vec<Relation>,
    name_count: usize,
    /// The parameters of the current statement, or `None` if it cannot have any.
    parameters: Option<Vec<Parameter>>,
    /// Of the current statement.
    facts: Facts,
    script: Vec<(Statement, Protocol)>,
}

pub fn generate_script(seed: u64) -> Vec<(Statement, Protocol)> {
    let mut generator = Generator::new(seed);
    for _ in 0..3 {
        generator.add_table();
    }
    while generator.script.len() < STATEMENT_COUNT {
        match generator.random.random_range(0..100) {
            0..6 => generator.add_schema_change(),
            6..8 => generator.add_transaction(),
            8 => {
                let zone = generator.choose(&TIME_ZONES);
                generator.add_command(format!("SET TIME ZONE {zone}"));
                let style = generator.choose(&["postgres", "ISO_8601"]);
                generator.add_command(format!("SET IntervalStyle = {style}"));
            }
            9 => generator.add_cursor(),
            10..13 => generator.add_prepare_and_execute(),
            13 => generator.add_ordered_scans(),
            _ => generator.add_data_statement(),
        }
    }
    generator.script
}

impl Generator {
    fn new(seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            tables: Vec::new(),
            views: Vec::new(),
            name_count: 0,
            parameters: None,
            facts: Facts::default(),
            script: Vec::new(),
        }
    }

    fn add_data_statement(&mut self) {
        match self.random.random_range(0..100) {
            0..40 => self.add_statement(Expectation::SameOrRefused, Self::create_top_level_query),
            40..65 => {
                self.add_statement(Expectation::AnyEvaluationOrder, Self::create_fallible_query)
            }
            65..69 => self.add_copy(),
            69..72 => self.repeat_statement(),
            _ => self.add_statement(Expectation::AnyEvaluationOrder, Self::create_change),
        }
    }

    fn add_transaction(&mut self) {
        let has_savepoint = self.draw_percent(50);
        self.add_command("BEGIN");
        self.add_data_statement();
        if has_savepoint {
            self.add_command("SAVEPOINT s");
            self.add_statement(Expectation::AnyEvaluationOrder, Self::create_change);
            let command = self.choose(&["ROLLBACK TO s", "RELEASE s"]);
            self.add_command(command);
        }
        self.add_data_statement();
        let command = self.choose(&["COMMIT", "COMMIT", "ROLLBACK"]);
        self.add_command(command);
    }

    /// A cursor does not see the changes that follow its declaration.
    fn add_cursor(&mut self) {
        let query = self.create_table_scan();
        self.add_command("BEGIN");
        self.add_command(format!("DECLARE c CURSOR FOR {query}"));
        for command in [
            "FETCH 2 FROM c",
            "MOVE c",
            "FETCH ALL FROM c",
            "CLOSE c",
            "COMMIT",
        ] {
            if self.draw_percent(20) {
                self.add_statement(Expectation::AnyEvaluationOrder, Self::create_change);
            }
            // Tenure refuses a change of format between two fetches.
            self.script
                .push((Statement::new(command), Protocol::Simple));
        }
    }

    fn add_prepare_and_execute(&mut self) {
        match self.draw_percent(50) {
            true => self.add_statement(Expectation::SameOrRefused, Self::create_top_level_query),
            false => self.add_statement(Expectation::AnyEvaluationOrder, |generator| {
                let table = generator.choose_table();
                generator.create_delete_with_cte(&table)
            }),
        }
        let (
            Statement {
                sql,
                parameters,
                expectation,
                ..
            },
            _,
        ) = self.script.pop().unwrap();
        let quote_argument = |parameter: &Parameter| {
            parameter
                .text
                .as_deref()
                .map_or("NULL".to_owned(), quote_string)
        };
        let arguments = match Vec::from_iter(parameters.iter().map(quote_argument)) {
            arguments if arguments.is_empty() => String::new(),
            arguments => format!("({})", arguments.join(", ")),
        };
        let name = self.create_name("p");
        self.add_command(format!("PREPARE {name} AS {sql}"));
        self.add_statement(expectation, |_| format!("EXECUTE {name}{arguments}"));
    }

    /// Runs the last data statement again, so that its plan is reused.
    fn repeat_statement(&mut self) {
        let is_data_statement = |(statement, _): &&(Statement, _)| {
            ["SELECT", "INSERT", "UPDATE", "DELETE"]
                .iter()
                .any(|command| statement.sql.starts_with(command))
        };
        self.script
            .extend(self.script.last().filter(is_data_statement).cloned());
    }

    /// Adds a statement that may have parameters.
    fn add_statement(
        &mut self,
        expectation: Expectation,
        create_sql: impl FnOnce(&mut Self) -> String,
    ) {
        let protocol = self.choose(&PROTOCOLS);
        self.parameters = (protocol != Protocol::Simple).then(Vec::new);
        let statement = Statement {
            sql: create_sql(self),
            parameters: self.parameters.take().unwrap_or_default(),
            copy_data: Vec::new(),
            expectation,
            facts: std::mem::take(&mut self.facts),
        };
        self.script.push((statement, protocol));
    }

    /// Adds a statement that later ones rely on, and that Tenure therefore must not refuse.
    fn add_command(&mut self, sql: impl Into<String>) {
        self.add_statement(Expectation::Same, |_| sql.into());
    }

    fn choose<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    fn choose_table(&mut self) -> Relation {
        self.tables.choose(&mut self.random).unwrap().clone()
    }

    fn draw_percent(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    /// Returns between 1 and `max_count` items.
    fn create_list<T>(
        &mut self,
        max_count: usize,
        mut create_item: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.random.random_range(1..=max_count))
            .map(|_| create_item(self))
            .collect()
    }

    fn create_name(&mut self, prefix: &str) -> String {
        self.name_count += 1;
        format!("{prefix}{}", self.name_count)
    }
}
