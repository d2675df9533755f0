//! Random interactive transactions, each of which declares the rows that it writes.

use rand::RngExt;
use rand::rngs::SmallRng;

pub const SESSION_COUNT: u32 = 6;
const KEYS_PER_SESSION: u32 = 3;
pub const MAX_KEY: u32 = 20;

/// The tables whose rows get an id from the server, and a token that is random.
pub const ORDER_TABLES: [&str; 2] = ["plain_order", "serial_order"];
const TOKEN: &str = "random() || hex(randomblob(3)) || strftime('%f')";

pub const SCHEMA: [&str; 15] = [
    "CREATE TABLE account(id INTEGER PRIMARY KEY, value INTEGER CHECK (value < 990))",
    "CREATE TABLE setting(id TEXT PRIMARY KEY, value INTEGER)",
    "CREATE TABLE counter(id INTEGER PRIMARY KEY, value INTEGER) WITHOUT ROWID",
    "CREATE TABLE note(id TEXT PRIMARY KEY, account INTEGER REFERENCES account ON DELETE CASCADE)",
    "CREATE TABLE audit(value INTEGER)",
    "CREATE TABLE plain_order(id INTEGER PRIMARY KEY, tag TEXT UNIQUE, token TEXT)",
    "CREATE TABLE serial_order(id INTEGER PRIMARY KEY AUTOINCREMENT, tag TEXT UNIQUE, token TEXT)",
    "CREATE TABLE line(id TEXT PRIMARY KEY, parent INTEGER REFERENCES plain_order DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TRIGGER log_setting AFTER UPDATE ON setting BEGIN INSERT INTO audit(value) VALUES (new.value); END",
    "CREATE VIRTUAL TABLE area USING rtree_i32(id, low, high)",
    "CREATE VIRTUAL TABLE document USING fts5(body)",
    "CREATE TRIGGER index_note AFTER INSERT ON note BEGIN INSERT INTO document VALUES (new.id); END",
    "CREATE TABLE label(id INTEGER PRIMARY KEY, tag TEXT UNIQUE, token TEXT)",
    "INSERT INTO account WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 20) SELECT i, i FROM s",
    "INSERT INTO setting SELECT 'k' || id, value FROM account",
];

#[derive(Clone, Debug)]
pub enum Action {
    Execute(String),
    /// An insert whose id and token plain SQLite must be told. `tag` names the row.
    InsertOrder {
        sql: String,
        table: &'static str,
        tag: String,
        suffix: &'static str,
    },
    /// Opens a cursor and reads one row.
    OpenCursor(String),
    FetchRemainingRows,
}

#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// `None` for an autocommit statement.
    pub begin: Option<&'static str>,
    pub actions: Vec<Action>,
    /// The rows that it writes, tries to write or refers to with a foreign key.
    pub keys: Vec<(&'static str, u32)>,
    pub starts_with_read: bool,
}

pub struct Generator<'a> {
    pub random: &'a mut SmallRng,
    pub session: u32,
    /// Unique among all transactions of a run.
    pub name: String,
}

impl Generator<'_> {
    pub fn create_transaction(&mut self) -> Transaction {
        let mut transaction = Transaction::default();
        let is_shared = self.random.random_bool(0.3);
        transaction.begin = match self.random.random_range(0..20) {
            0..3 => None,
            3 => Some("BEGIN IMMEDIATE"),
            _ => Some("BEGIN"),
        };
        transaction.starts_with_read = self.random.random_bool(0.1);
        if transaction.starts_with_read {
            self.add_read(&mut transaction);
        } else if self.random.random_bool(0.1) {
            self.add_locking_read(&mut transaction);
        }
        self.add_write(&mut transaction, is_shared);
        if transaction.begin.is_none() {
            transaction.actions.truncate(1);
            return transaction;
        }
        let has_savepoint = self.random.random_bool(0.5);
        if has_savepoint {
            transaction.add_sql("SAVEPOINT a");
        }
        for _ in 0..self.random.random_range(0..5) {
            match self.random.random_range(0..40) {
                0..4 => self.add_read(&mut transaction),
                9 | 10 => self.add_locking_read(&mut transaction),
                4..7 if has_savepoint => transaction.add_sql("ROLLBACK TO a"),
                7 => {
                    let sql = "SELECT id, value FROM account ORDER BY id";
                    transaction.actions.push(Action::OpenCursor(sql.into()));
                    self.add_write(&mut transaction, is_shared);
                    transaction.actions.push(Action::FetchRemainingRows);
                }
                8 => {
                    let name = &self.name;
                    transaction.add_sql(format!("CREATE TEMP TABLE {name} AS SELECT 7 AS x"));
                    transaction.add_sql(format!("SELECT x FROM {name}"));
                    transaction.add_sql(format!("DROP TABLE {name}"));
                }
                _ => self.add_write(&mut transaction, is_shared),
            }
        }
        let is_committed = self.random.random_bool(0.9);
        transaction.add_sql(if is_committed { "COMMIT" } else { "ROLLBACK" });
        transaction
    }

    /// Locks several rows in a random order, so that locking clauses often deadlock.
    pub fn create_locking_transaction(&mut self) -> Transaction {
        let mut transaction = Transaction {
            begin: Some("BEGIN"),
            ..Transaction::default()
        };
        for _ in 0..self.random.random_range(1..4) {
            self.add_locking_read(&mut transaction);
        }
        self.add_write(&mut transaction, true);
        transaction.add_sql("COMMIT");
        transaction
    }

    fn add_read(&mut self, transaction: &mut Transaction) {
        let key = self.random.random_range(0..=MAX_KEY);
        transaction.add_sql(match self.random.random_range(0..9) {
            0 => "SELECT sum(value) FROM account".into(),
            1 => "SELECT count(*) FROM plain_order".into(),
            2 => format!("SELECT max(value) FROM account WHERE id >= {key}"),
            3 => format!("SELECT value FROM setting WHERE id = 'k{key}'"),
            4 => format!("SELECT id FROM account WHERE value BETWEEN {key}0 AND {key}9 + 300 ORDER BY id"),
            5 => format!("SELECT note.id, value FROM account JOIN note ON note.account = account.id WHERE account.id = {key} ORDER BY 1"),
            6 => "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1000) SELECT sum(value) FROM setting, s".into(),
            _ => format!("SELECT * FROM account WHERE id = {key}"),
        });
    }

    fn add_locking_read(&mut self, transaction: &mut Transaction) {
        let key = self.random.random_range(15..=MAX_KEY);
        let strength = ["UPDATE", "SHARE"][self.random.random_range(0..2)];
        let (operator, policy) = [
            (">=", ""),
            ("=", ""),
            ("=", " NOWAIT"),
            ("=", " SKIP LOCKED"),
        ][self.random.random_range(0..4)];
        transaction.add_sql(format!("SELECT id, value FROM account WHERE id {operator} {key} ORDER BY id FOR {strength}{policy}"));
    }

    fn add_write(&mut self, transaction: &mut Transaction, is_shared: bool) {
        let owner = if is_shared {
            SESSION_COUNT
        } else {
            self.session
        };
        let key = owner * KEYS_PER_SESSION + self.random.random_range(0..KEYS_PER_SESSION);
        let value = self.random.random_range(0..1000);
        let name = format!("{}_{}", self.name, transaction.actions.len());
        let assignment = format!("SET value = (value * 3 + {value}) % 1000");
        let update = format!("UPDATE account {assignment} WHERE id = {key}");
        let select = format!("SELECT * FROM account WHERE id = {key}");
        let (table, statements) = match self.random.random_range(0..60) {
            0..16 => return self.add_order(transaction),
            16 => return self.add_schema_change(transaction),
            17 | 18 => ("account", vec![format!("{update} RETURNING *")]),
            19..22 => ("account", vec![update, select]),
            22 => (
                "account",
                vec![
                    format!("{update} AND value < 500"),
                    "SELECT changes()".into(),
                ],
            ),
            23 => (
                "account",
                vec![format!("DELETE FROM account WHERE id = {key}")],
            ),
            24..27 => (
                "account",
                vec![match value % 3 {
                    0 => format!("INSERT INTO account VALUES ({key}, {value}, 8)"),
                    _ => format!("INSERT INTO account(id, value) VALUES ({key}, {value})"),
                }],
            ),
            27 | 28 => (
                "account",
                vec![
                    format!("INSERT OR IGNORE INTO account(id, value) VALUES ({key}, {value})"),
                    select,
                ],
            ),
            29 => (
                "account",
                vec![format!("INSERT INTO note VALUES ('{name}', {key})")],
            ),
            30 => {
                let total = "(SELECT sum(value) % 900 FROM setting)";
                (
                    "account",
                    vec![
                        format!("UPDATE account SET value = {total} WHERE id = {key}"),
                        select,
                    ],
                )
            }
            31..34 => (
                "setting",
                vec![format!("UPDATE setting {assignment} WHERE id = 'k{key}'")],
            ),
            34 | 35 => {
                transaction.add_sql(format!(
                    "INSERT INTO setting VALUES ('{name}', {value}) RETURNING id"
                ));
                return transaction
                    .add_sql(format!("SELECT value FROM setting WHERE id = '{name}'"));
            }
            36 | 37 => {
                let upsert = format!(
                    "INSERT INTO counter VALUES ({key}, 1) ON CONFLICT DO UPDATE {assignment}"
                );
                (
                    "counter",
                    vec![upsert + ["", " RETURNING value"][value % 2]],
                )
            }
            38 => {
                return transaction.add_sql(format!(
                    "INSERT INTO audit(value) VALUES ({value}) RETURNING value"
                ));
            }
            39..43 => {
                let resolution = ["", "OR ROLLBACK", "OR REPLACE"][value % 3];
                let insert = format!("INSERT {resolution} INTO area VALUES ({key}, 0, {value})");
                ("area", vec![insert])
            }
            43 => ("area", vec![format!("DELETE FROM area WHERE id = {key}")]),
            44..50 => return self.add_label(transaction, name),
            _ => ("account", vec![update]),
        };
        transaction.keys.push((table, key));
        (transaction.actions).extend(statements.into_iter().map(Action::Execute));
    }

    fn add_order(&mut self, transaction: &mut Transaction) {
        let table = ORDER_TABLES[self.random.random_range(0..2)];
        let tag = format!("{}_{:02}", self.name, transaction.actions.len());
        let sql = match self.random.random_range(0..8) {
            0 if table == "serial_order" => {
                format!("INSERT INTO {table} VALUES (NULL, '{tag}', {TOKEN})")
            }
            1 => format!("INSERT INTO {table}(tag, token) SELECT '{tag}', {TOKEN}"),
            2 => format!("REPLACE INTO {table}(token, tag) VALUES ({TOKEN}, '{tag}')"),
            _ => format!("INSERT INTO {table}(tag, token) VALUES ('{tag}', {TOKEN})"),
        };
        self.add_tagged_insert(transaction, sql, table, &tag);
        match self.random.random_range(0..6) {
            0 | 1 if table == "plain_order" => transaction.add_sql(format!(
                "INSERT INTO line VALUES ('{tag}', last_insert_rowid())"
            )),
            2 => transaction.add_sql(format!(
                "SELECT tag, id, token FROM {table} WHERE id = last_insert_rowid()"
            )),
            _ => {}
        }
    }

    /// Mixes explicit keys with generated ones, whose conflict clauses must never meet them.
    fn add_label(&mut self, transaction: &mut Transaction, tag: String) {
        transaction.keys.push(("label", 0));
        let target = format!("INTO label(tag, token) VALUES ('{tag}', {TOKEN})");
        let sql = match self.random.random_range(0..3) {
            0 => format!("REPLACE {target}"),
            1 => format!("INSERT {target} ON CONFLICT (id) DO UPDATE SET tag = excluded.tag"),
            _ => format!(
                "INSERT INTO label SELECT coalesce(max(id), 0) + 1, '{tag}', {TOKEN} FROM label"
            ),
        };
        self.add_tagged_insert(transaction, sql, "label", &tag);
    }

    fn add_tagged_insert(
        &mut self,
        transaction: &mut Transaction,
        sql: String,
        table: &'static str,
        tag: &str,
    ) {
        let suffix = ["", " RETURNING tag, id, token"][usize::from(self.random.random_bool(0.6))];
        transaction.actions.push(Action::InsertOrder {
            sql: sql + suffix,
            table,
            tag: tag.into(),
            suffix,
        });
    }

    /// Each of the first two breaks `INSERT INTO account VALUES` or changes the result of `*`.
    fn add_schema_change(&mut self, transaction: &mut Transaction) {
        transaction.add_sql(match self.random.random_range(0..6) {
            0 | 1 => "ALTER TABLE account ADD COLUMN extra INTEGER DEFAULT 7",
            2..5 => "ALTER TABLE account DROP COLUMN extra",
            _ => "CREATE INDEX account_value ON account(value)",
        });
    }
}

impl Action {
    pub fn get_sql(&self) -> &str {
        match self {
            Self::Execute(sql) | Self::InsertOrder { sql, .. } | Self::OpenCursor(sql) => sql,
            Self::FetchRemainingRows => "FETCH",
        }
    }
}

impl Transaction {
    fn add_sql(&mut self, sql: impl Into<String>) {
        self.actions.push(Action::Execute(sql.into()));
    }
}
