//! Random schemas that mix both kinds of trigger, routines, key actions and conflict clauses, and writes to them.
//!
//! All values are in a small range, so that writes meet each other's rows and tables stay small. A routine that could
//! recurse for ever writes only while the table `budget` allows it.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub const TABLES: [&str; 3] = ["first", "second", "third"];
const COLUMNS: [&str; 4] = ["id", "code", "parent", "amount"];
const EVENTS: [&str; 3] = ["INSERT", "UPDATE", "DELETE"];
const ACTIONS: [&str; 8] = [
    "NO ACTION",
    "RESTRICT",
    "CASCADE",
    "CASCADE",
    "CASCADE",
    "SET NULL",
    "SET NULL",
    "SET DEFAULT",
];

/// What the expressions of a statement can use.
#[derive(Clone, Copy, Default)]
struct Scope {
    /// The rows of the enclosing trigger.
    rows: &'static [&'static str],
    can_call: bool,
    is_client: bool,
    /// PL/pgSQL would read `INSERT OR ... INTO` as an assignment.
    is_routine: bool,
    is_upsert: bool,
}

pub struct Generator {
    random: SmallRng,
    pub is_temp: bool,
    /// The schema can keep a part of a failed statement.
    pub has_fail_clause: bool,
    uses_fail_clauses: bool,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            is_temp: random.random_bool(0.15),
            uses_fail_clauses: random.random_bool(0.2),
            has_fail_clause: false,
            random,
        }
    }

    pub fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).unwrap()
    }

    fn include_text(&mut self, probability: f64, text: impl Into<String>) -> String {
        match self.random.random_bool(probability) {
            true => text.into(),
            false => String::new(),
        }
    }

    fn choose_conflict_action(&mut self) -> &'static str {
        let action = self.choose(&["REPLACE", "REPLACE", "IGNORE", "ABORT", "FAIL"]);
        if action == "FAIL" && !self.uses_fail_clauses {
            return "REPLACE";
        }
        self.has_fail_clause |= action == "FAIL";
        action
    }

    fn create_conflict_clause(&mut self, prefix: &str) -> String {
        let action = self.choose_conflict_action();
        self.include_text(0.2, format!("{prefix} {action}"))
    }

    /// Returns the tables with their rows, and then the routines and triggers.
    pub fn create_schema(&mut self) -> Vec<String> {
        let mut statements = vec![
            "CREATE SEQUENCE deferred_calls;; CREATE TABLE budget AS SELECT 0 AS call_count"
                .to_owned(),
        ];
        for (index, table) in TABLES.into_iter().enumerate() {
            statements.extend(self.create_table(table, &TABLES[..=index]));
        }
        let mut body = self.create_routine_body(Scope::default());
        let has_stored_calls = self.random.random_bool(0.4);
        if has_stored_calls {
            // The function's writes can then call it again.
            body = format!(
                "IF (SELECT call_count FROM budget) > 0 THEN UPDATE budget SET call_count = call_count - 1; {body} END IF;"
            );
        }
        statements.push(format!(
            "CREATE FUNCTION write_rows(argument int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN {body} RETURN argument; END $$"
        ));
        statements.push(format!(
            "CREATE FUNCTION read_rows(number int) RETURNS int STABLE LANGUAGE sql AS 'SELECT (number + count(*)::int) % 9 FROM {}'",
            self.choose(&TABLES)
        ));
        statements.extend(self.create_view());
        for _ in 0..if has_stored_calls { 2 } else { 0 } {
            let change = self.choose(&[
                "ALTER parent SET DEFAULT write_rows(1)",
                "ALTER rank SET DEFAULT write_rows(1)",
                "ADD CHECK (write_rows(code) <> 11) NOT VALID",
                "ADD CHECK (read_rows(amount) < 9) NOT VALID",
            ]);
            statements.push(format!("ALTER TABLE {} {change}", self.choose(&TABLES)));
        }
        for index in 0..self.random.random_range(0..6) {
            match self.random.random_bool(0.5) {
                true => statements.push(self.create_sqlite_trigger(index, has_stored_calls)),
                false => statements.extend(self.create_function_trigger(index)),
            }
        }
        statements
    }

    fn create_table(&mut self, table: &str, parents: &[&str]) -> Vec<String> {
        let clause = self.create_conflict_clause("ON CONFLICT");
        let (id, constraint, option) = match self.random.random_range(0..9) {
            0 | 1 => (format!("int PRIMARY KEY {clause}"), "", ""),
            2 => ("serial PRIMARY KEY".into(), "", ""),
            3 => ("integer PRIMARY KEY AUTOINCREMENT".into(), "", ""),
            4 => (format!("int NOT NULL UNIQUE {clause}"), "", ""),
            5 | 6 => (format!("int PRIMARY KEY {clause}"), "", "WITHOUT ROWID"),
            7 => (
                "int UNIQUE".into(),
                ", PRIMARY KEY (rank, id)",
                "WITHOUT ROWID",
            ),
            _ => (
                "int UNIQUE".into(),
                ", PRIMARY KEY (id DESC, amount)",
                "WITHOUT ROWID",
            ),
        };
        let mut columns = vec![
            format!("id {id} CHECK (id < 40)"),
            format!(
                "code int UNIQUE {}",
                self.create_conflict_clause("ON CONFLICT")
            ),
            format!("parent int DEFAULT 1 {}", self.create_reference(parents)),
            match self.random.random_range(0..4) {
                0 => format!("amount int DEFAULT 2 {}", self.create_reference(parents)),
                1 => "amount int DEFAULT 2 CHECK (amount <> 8)".into(),
                _ => "amount int DEFAULT 2".into(),
            },
            "rank real DEFAULT 1".into(),
            "note text DEFAULT 'a note that is not stored in its register'".into(),
        ];
        if self.random.random_bool(0.3) {
            let storage = self.choose(&["STORED", "VIRTUAL"]);
            columns.push(format!(
                "total int GENERATED ALWAYS AS (code + amount) {storage}"
            ));
        }
        // SQLite's masks of used columns have 32 bits.
        if self.random.random_bool(0.1) {
            columns.extend((0..32).map(|index| format!("padding{index} int")));
        }
        let first_index = self.random.random_range(0..columns.len());
        columns.rotate_left(first_index);
        let (columns, kind) = (columns.join(", "), if self.is_temp { "TEMP" } else { "" });
        let mut statements = vec![
            format!("CREATE {kind} TABLE {table} ({columns}{constraint}) {option}"),
            format!(
                "INSERT INTO {table} (id, code, parent, amount) {}",
                FILL_QUERY
            ),
        ];
        for key in [
            "(parent)",
            "(amount, note)",
            "((code + parent))",
            "(note) WHERE amount > 2",
        ] {
            if self.random.random_bool(0.3) {
                statements.push(format!("CREATE INDEX ON {table} {key}"));
            }
        }
        statements
    }

    /// Returns the view `entries`, with one `INSTEAD OF` trigger for each event.
    fn create_view(&mut self) -> Vec<String> {
        let table = self.choose(&TABLES);
        let mut statements = vec![format!(
            "CREATE VIEW entries AS SELECT id, code, parent, amount, rank, note FROM {table}"
        )];
        for event in EVENTS {
            let scope = Scope {
                rows: list_trigger_rows(event),
                ..Scope::default()
            };
            let trigger =
                format!("CREATE TRIGGER on_{event} INSTEAD OF {event} ON entries FOR EACH ROW");
            if self.random.random_bool(0.5) {
                statements.push(format!("{trigger} BEGIN {}; END", self.create_write(scope)));
                continue;
            }
            let (body, row) = (self.create_routine_body(scope), scope.rows[0]);
            statements.push(format!("CREATE FUNCTION on_{event}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN {row}; END $$"));
            statements.push(format!("{trigger} EXECUTE FUNCTION on_{event}()"));
        }
        statements
    }

    fn create_reference(&mut self, parents: &[&str]) -> String {
        let (parent, key) = (self.choose(parents), self.choose(&["id", "code"]));
        let (on_delete, on_update) = (self.choose(&ACTIONS), self.choose(&ACTIONS));
        let timing = self.include_text(0.3, "DEFERRABLE INITIALLY DEFERRED");
        format!("REFERENCES {parent} ({key}) ON DELETE {on_delete} ON UPDATE {on_update} {timing}")
    }

    fn create_sqlite_trigger(&mut self, index: u32, can_call: bool) -> String {
        let (timing, event) = (self.choose(&["BEFORE", "AFTER"]), self.choose(&EVENTS));
        let scope = Scope {
            rows: list_trigger_rows(event),
            can_call,
            ..Scope::default()
        };
        let condition = self.create_row_condition(scope);
        let condition = self.include_text(0.3, format!("WHEN {condition}"));
        let mut body = String::new();
        for _ in 0..self.random.random_range(1..3) {
            body += &match self.random.random_range(0..5) {
                0 => {
                    let action = match self.choose_conflict_action() {
                        "REPLACE" | "IGNORE" => "IGNORE".into(),
                        action => format!("{action}, 'refused'"),
                    };
                    format!(
                        "SELECT RAISE({action}) WHERE {};",
                        self.create_row_condition(scope)
                    )
                }
                _ => format!("{};", self.create_write(scope)),
            };
        }
        let table = self.choose(&TABLES);
        format!(
            "CREATE TRIGGER trigger{index} {timing} {event} ON {table} {condition} BEGIN {body} END"
        )
    }

    fn create_function_trigger(&mut self, index: u32) -> [String; 2] {
        let (timing, event) = (self.choose(&["BEFORE", "AFTER"]), self.choose(&EVENTS));
        let level = self.choose(&["ROW", "ROW", "ROW", "STATEMENT"]);
        let scope = Scope {
            rows: if level == "ROW" {
                list_trigger_rows(event)
            } else {
                &[]
            },
            ..Scope::default()
        };
        let is_deferred = timing == "AFTER" && level == "ROW" && self.random.random_bool(0.2);
        // Deferred triggers can fire each other for ever at one depth.
        let (kind, deferral, guard) = match is_deferred {
            true => (
                "CONSTRAINT",
                "DEFERRABLE INITIALLY DEFERRED",
                "nextval('deferred_calls') < 40",
            ),
            false => ("", "", "pg_trigger_depth() < 3"),
        };
        let writes = self.create_routine_body(scope);
        let mut body = self.include_text(0.7, format!("IF {guard} THEN {writes} END IF;"));
        if level == "ROW" {
            let skip = format!(
                "IF {} THEN RETURN NULL; END IF;",
                self.create_row_condition(scope)
            );
            body += &self.include_text(0.3, skip);
            if event != "DELETE" {
                let (column, value) = (self.choose(&COLUMNS), self.create_value(scope, &[]));
                body += &self.include_text(0.5, format!("NEW.{column} := {value};"));
            }
        }
        let result = if event == "DELETE" { "OLD" } else { "NEW" };
        // An upper-case name precedes those of the triggers of foreign keys.
        let (prefix, table) = (self.choose(&["A", "a"]), self.choose(&TABLES));
        [
            format!(
                "CREATE FUNCTION function{index}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN {result}; END $$"
            ),
            format!(
                "CREATE {kind} TRIGGER \"{prefix}{index}\" {timing} {event} ON {table} {deferral} FOR EACH {level} EXECUTE FUNCTION function{index}()"
            ),
        ]
    }

    fn create_routine_body(&mut self, scope: Scope) -> String {
        let scope = Scope {
            is_routine: true,
            ..scope
        };
        let write = self.create_write(scope);
        match self.random.random_range(0..4) {
            0 => format!(
                "BEGIN {write}; EXCEPTION WHEN integrity_constraint_violation THEN NULL; END;"
            ),
            1 => format!("{write}; {};", self.create_write(scope)),
            _ => format!("{write};"),
        }
    }

    /// `columns` are those that the value can read, beside the rows of `scope`.
    fn create_value(&mut self, scope: Scope, columns: &[&str]) -> String {
        let number = self.random.random_range(1..10);
        match self.random.random_range(0..20) {
            0 => "NULL::int".into(),
            1..3 if scope.can_call => format!("write_rows({number})"),
            3 if scope.can_call => format!("read_rows({number})"),
            4 if !scope.is_upsert => format!("(SELECT max(code) FROM {})", self.choose(&TABLES)),
            5..10 if !scope.rows.is_empty() => {
                format!("{}.{}", self.choose(scope.rows), self.choose(&COLUMNS))
            }
            8..15 if !columns.is_empty() => format!("({} + {number}) % 12", self.choose(columns)),
            _ => number.to_string(),
        }
    }

    fn create_row_condition(&mut self, scope: Scope) -> String {
        let (row, column) = (self.choose(scope.rows), self.choose(&COLUMNS));
        format!("{row}.{column} % 3 = {}", self.random.random_range(0..3))
    }

    fn create_filter(&mut self, scope: Scope) -> String {
        let (column, operator) = (
            self.choose(&COLUMNS),
            self.choose(&["=", "=", "=", ">", "<"]),
        );
        let value = self.create_value(scope, &[]);
        self.include_text(0.9, format!("WHERE {column} {operator} {value}"))
    }

    fn create_assignments(&mut self, scope: Scope, columns: &[&str]) -> String {
        let count = self.random.random_range(1..3);
        let targets = Vec::from_iter(COLUMNS.iter().chain(&["rank"]).copied());
        let targets = Vec::from_iter(targets.sample(&mut self.random, count));
        let assignments = targets
            .iter()
            .map(|it| format!("{it} = {}", self.create_value(scope, columns)));
        Vec::from_iter(assignments).join(", ")
    }

    fn create_insert(&mut self, scope: Scope, table: &str) -> String {
        let clause = match scope.is_routine {
            true => String::new(),
            false => self.create_conflict_clause("OR"),
        };
        let mut create_row = |columns: &[&str]| {
            COLUMNS
                .map(|_| self.create_value(scope, columns))
                .join(", ")
        };
        let rows = [
            create_row(&[]),
            create_row(&[]),
            create_row(&["number"]),
            create_row(&COLUMNS),
        ];
        let source = match self.random.random_range(0..6) {
            0..3 => format!("VALUES ({})", rows[0]),
            3 => format!("VALUES ({}), ({})", rows[0], rows[1]),
            4 => format!(
                "SELECT {} FROM (SELECT 1 AS number UNION ALL SELECT 2) AS numbers WHERE true",
                rows[2]
            ),
            _ => format!(
                "SELECT {} FROM {} AS source WHERE id < 4",
                rows[3],
                self.choose(&TABLES)
            ),
        };
        let upsert = match self.random.random_range(0..5) {
            _ if !clause.is_empty() || table == "entries" => String::new(),
            0 | 1 => "ON CONFLICT DO NOTHING".into(),
            // A trigger in SQLite's syntax refuses some upserts of several rows.
            2 if scope.is_client
                || scope.is_routine
                || source == format!("VALUES ({})", rows[0]) =>
            {
                format!(
                    "ON CONFLICT (code) DO UPDATE SET {}",
                    self.create_assignments(
                        Scope {
                            is_upsert: true,
                            ..scope
                        },
                        &["excluded.id", "excluded.amount"]
                    )
                )
            }
            _ => String::new(),
        };
        format!("INSERT {clause} INTO {table} (id, code, parent, amount) {source} {upsert}")
    }

    fn create_write(&mut self, scope: Scope) -> String {
        let table = match scope.is_client && self.random.random_bool(0.1) {
            true => "entries",
            false => self.choose(&TABLES),
        };
        match self.random.random_range(0..10) {
            0..4 => self.create_insert(scope, table),
            4..7 => {
                let (clause, assignments) = (
                    self.create_conflict_clause("OR"),
                    self.create_assignments(scope, &COLUMNS),
                );
                format!(
                    "UPDATE {clause} {table} SET {assignments} {}",
                    self.create_filter(scope)
                )
            }
            7 => format!(
                "UPDATE {table} SET {} FROM (SELECT 2 AS number UNION ALL SELECT 5) AS numbers WHERE {} = number",
                self.create_assignments(scope, &["number", "code"]),
                self.choose(&COLUMNS)
            ),
            _ => format!("DELETE FROM {table} {}", self.create_filter(scope)),
        }
    }

    /// Returns a client's write.
    pub fn create_statement(&mut self) -> String {
        let scope = Scope {
            can_call: true,
            is_client: true,
            ..Scope::default()
        };
        let (write, table) = (self.create_write(scope), self.choose(&TABLES));
        match self.random.random_range(0..20) {
            0 => format!("{write} RETURNING *"),
            1 => format!("{write} RETURNING write_rows(id), note"),
            2 => format!("WITH part AS ({}) {write}", self.create_write(scope)),
            3 => format!(
                "INSERT INTO {table} (id, code, parent, amount) {FILL_QUERY} ON CONFLICT DO NOTHING"
            ),
            4 => format!(
                "COPY {table}(id) FROM STDIN 7 {};; COPY {table}(id) FROM STDIN",
                self.random.random_range(1..12)
            ),
            5 if self.random.random_bool(0.3) => {
                format!("TRUNCATE {table} CASCADE")
            }
            6 => format!("SELECT write_rows(id), note FROM {table}"),
            7 => format!("DO $$ BEGIN {} END $$", self.create_routine_body(scope)),
            _ => write,
        }
    }
}

const FILL_QUERY: &str = "SELECT number, 7 - number, (number + 1) / 2, number % 3 + 1 FROM generate_series(1, 6) AS number";

fn list_trigger_rows(event: &str) -> &'static [&'static str] {
    match event {
        "INSERT" => &["NEW"],
        "UPDATE" => &["OLD", "NEW"],
        _ => &["OLD"],
    }
}
