//! The schema of the schedules, and random statements on it. Few rows make conflicts frequent.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tenure_bench::Isolation;

const MAX_KEY: u32 = 5;
/// `account` is stored by its key, and `entry` has a separate index for its key.
pub const SCHEMA: &str = "
    CREATE TABLE account (id int PRIMARY KEY, code int UNIQUE, kind int, balance int NOT NULL);
    CREATE INDEX ON account (kind);
    CREATE TABLE entry (name text PRIMARY KEY, account_id int REFERENCES account ON DELETE CASCADE);
    CREATE TABLE card (id int PRIMARY KEY, code int REFERENCES account (code))";
pub const RESET: &str = "
    DELETE FROM card; DELETE FROM entry; DELETE FROM account;
    INSERT INTO account VALUES (1, 1, 1, 10), (2, 2, 2, 20), (3, 3, 1, 30);
    INSERT INTO entry VALUES ('1', 1), ('2', 2);
    INSERT INTO card VALUES (1, 1)";
pub const READ_ALL: &str = "SELECT * FROM account; SELECT * FROM entry; SELECT * FROM card";
pub const READ_ROW_VERSIONS: &str = "
    SELECT 'account', ctid FROM account; SELECT 'entry', ctid FROM entry; SELECT 'card', ctid FROM card";
pub const READ_DUPLICATE_KEYS: &str = "
    SELECT 1 FROM account GROUP BY id HAVING count(*) > 1
    UNION SELECT 1 FROM account GROUP BY code HAVING count(code) > 1
    UNION SELECT 1 FROM entry GROUP BY name HAVING count(*) > 1
    UNION SELECT 1 FROM card GROUP BY id HAVING count(*) > 1";

/// In these templates, `#` is a key, `@` a lock strength and `?` a wait policy.
const QUERIES: &[&str] = &[
    "SELECT * FROM account WHERE id = #",
    "SELECT * FROM account WHERE code = #",
    "SELECT id FROM account WHERE kind = #",
    "SELECT * FROM account WHERE id > # ORDER BY id LIMIT 1",
    "SELECT * FROM account WHERE id <= # ORDER BY id DESC LIMIT 2",
    "SELECT id FROM account WHERE balance > #0",
    "SELECT max(code) FROM account",
    "SELECT sum(balance) FROM account",
    "SELECT count(*) FROM account",
    "SELECT count(*) FROM entry",
    "SELECT * FROM card WHERE code = #",
    "SELECT name, balance FROM entry JOIN account ON id = account_id",
];
const ROW_WRITES: &[&str] = &[
    "UPDATE account SET balance = balance + # WHERE id = #",
    "UPDATE account SET balance = balance + # WHERE id = # RETURNING *",
    "UPDATE account SET balance = balance - 9 WHERE id = # AND balance > 15 RETURNING *",
    "UPDATE account SET kind = # WHERE code = # RETURNING *",
    "UPDATE account SET code = # WHERE id = # RETURNING *",
    "UPDATE account SET id = # WHERE id = # RETURNING *",
    "UPDATE entry SET account_id = # WHERE name = '#' RETURNING *",
    "INSERT INTO account VALUES (#, #, #, #0)",
    "INSERT INTO account VALUES (#, NULL, #, #0)",
    "INSERT INTO account VALUES (#, #, #, #0) ON CONFLICT DO NOTHING",
    "INSERT INTO account VALUES (#, NULL, #, #) \
     ON CONFLICT (id) DO UPDATE SET balance = account.balance + excluded.balance RETURNING *",
    "INSERT INTO entry VALUES ('#', #)",
    "INSERT INTO card VALUES (#, #)",
    "DELETE FROM entry WHERE name = '#' RETURNING *",
    "DELETE FROM card WHERE id = # RETURNING *",
    "SELECT * FROM account WHERE id = # FOR @ ?",
    "SELECT * FROM account WHERE code = # FOR @ ?",
    "SELECT * FROM entry WHERE name = '#' FOR @ ?",
];
const MULTI_ROW_WRITES: &[&str] = &[
    "DELETE FROM account WHERE id = # RETURNING *",
    "DELETE FROM entry WHERE account_id <= # RETURNING *",
    "UPDATE account SET balance = balance + 1 WHERE kind = # RETURNING *",
    "UPDATE account SET kind = # WHERE balance > #0 RETURNING *",
    "SELECT * FROM account WHERE id >= # ORDER BY id FOR @ ?",
    "SELECT * FROM account ORDER BY balance, id LIMIT 1 FOR @ ?",
    "UPDATE account SET kind = 9 \
     WHERE id = (SELECT id FROM account WHERE kind < 9 ORDER BY id LIMIT 1 FOR UPDATE ?) RETURNING *",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StatementKind {
    Query,
    /// Writes or locks one row.
    RowWrite,
    /// Writes or locks several rows, in an order that depends on the server.
    MultiRowWrite,
}

pub fn generate_statement(
    random: &mut SmallRng,
    kind: StatementKind,
    isolation: Isolation,
) -> String {
    let templates = match kind {
        StatementKind::Query => QUERIES,
        StatementKind::RowWrite => ROW_WRITES,
        StatementKind::MultiRowWrite => MULTI_ROW_WRITES,
    };
    // No serial order explains a skipped row.
    let policies = match isolation {
        Isolation::Serializable => &["", "", "NOWAIT"][..],
        _ => &["", "", "NOWAIT", "SKIP LOCKED"],
    };
    let strengths = ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"];
    let mut sql = String::new();
    for character in templates.choose(random).unwrap().chars() {
        match character {
            '#' => sql += &random.random_range(1..=MAX_KEY).to_string(),
            '@' => sql += strengths.choose(random).unwrap(),
            '?' => sql += policies.choose(random).unwrap(),
            _ => sql.push(character),
        }
    }
    sql
}
