//! The locks of each session by the rules of `docs/transactions.md`, derived from the statements that
//! it has sent. It tells whether a deadlock, or a row that was skipped or refused, has a cause.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::workload::MAX_KEY;

const ALL_KEYS: RangeInclusive<u32> = 0..=u32::MAX;
/// Each is the start of a statement, and a table that its trigger or foreign key writes.
const SIDE_EFFECTS: [(&str, &str); 3] = [
    ("UPDATE setting", "audit"),
    ("INSERT INTO note", "document"),
    ("DELETE FROM account", "note"),
];

#[derive(Clone, Debug, PartialEq)]
enum Target {
    Schema,
    Rows(String, RangeInclusive<u32>),
    Inserts(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Shared,
    Exclusive,
    /// Exclusive, except to `NOWAIT` and `SKIP LOCKED`. Its waiter gives up in a deadlock.
    Predicted,
    /// A commit's wait for the locks that cover one of its writes.
    Write,
}

#[derive(Clone, Debug, PartialEq)]
struct Lock(Target, Mode);

/// What has been true at some time since a statement started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Findings {
    /// Another session has held or awaited a conflicting lock on one of its rows.
    pub has_met_locked_row: bool,
    /// Its wait has been the last of a cycle in which all are locking clauses.
    pub has_closed_clause_cycle: bool,
    pub was_in_cycle: bool,
}

#[derive(Default)]
struct Session {
    /// It may lack some, such as that of an absent row or of a statement that failed.
    held_locks: Vec<Lock>,
    /// The modes in which it certainly holds the schema's lock.
    schema_modes: Vec<Mode>,
    /// Those of its running statement, which holds all but the one that it awaits.
    requested_locks: Vec<Lock>,
    is_in_locking_clause: bool,
    writes: Vec<Lock>,
    findings: Findings,
}

/// What a transaction has read and written.
#[derive(Debug)]
pub struct Footprint {
    locks: Vec<Lock>,
    writes: Vec<Lock>,
}

#[derive(Default)]
pub struct LockModel(BTreeMap<u64, Session>);

impl Lock {
    fn waits_for(&self, held: &Self) -> bool {
        match (self, held) {
            (_, Self(_, Mode::Write)) | (Self(_, Mode::Predicted), _) => false,
            (Self(Target::Rows(table, keys), Mode::Write), Self(Target::Rows(other, range), _)) => {
                table == other && keys.start() <= range.end() && range.start() <= keys.end()
            }
            _ => self.0 == held.0 && (self.1, held.1) != (Mode::Shared, Mode::Shared),
        }
    }
}

impl Footprint {
    pub fn is_changed_by(&self, other: &Self) -> bool {
        (other.writes.iter()).any(|write| self.locks.iter().any(|lock| write.waits_for(lock)))
    }
}

impl LockModel {
    /// If `writes_exclusively`, the session's first write or locking clause makes it exclusive.
    pub fn start_statement(&mut self, id: u64, sql: &str, writes_exclusively: bool) {
        let session = self.0.entry(id).or_default();
        session.is_in_locking_clause = sql.contains(" FOR ");
        session.requested_locks = session.derive_locks(sql, writes_exclusively);
        for id in Vec::from_iter(self.0.keys().copied()) {
            self.0.get_mut(&id).unwrap().findings.has_met_locked_row |= self.meets_locked_row(id);
        }
    }

    /// Records each cycle that the statement of `id` can close by running now. Every other session in
    /// it must actually be blocked.
    pub fn record_cycles(&mut self, id: u64, is_blocked: impl Fn(u64) -> bool) {
        let mut cycles = Vec::new();
        for request in self.0[&id].iter_missing_locks() {
            self.collect_cycles(&mut vec![(id, request)], &is_blocked, &mut cycles);
        }
        for cycle in cycles {
            let is_of_clauses = cycle.iter().all(|id| self.0[id].is_in_locking_clause);
            for member in cycle {
                let findings = &mut self.0.get_mut(&member).unwrap().findings;
                findings.was_in_cycle = true;
                findings.has_closed_clause_cycle |= is_of_clauses && member == id;
            }
        }
    }

    pub fn finish_statement(&mut self, id: u64, has_succeeded: bool) -> Findings {
        let session = self.0.get_mut(&id).unwrap();
        let is_granted = |lock: &&Lock| has_succeeded && lock.0 == Target::Schema;
        let schema_locks = session.requested_locks.iter().filter(is_granted);
        session.schema_modes.extend(schema_locks.map(|lock| lock.1));
        session.held_locks.append(&mut session.requested_locks);
        std::mem::take(&mut session.findings)
    }

    pub fn end_transaction(&mut self, id: u64) -> Footprint {
        let session = self.0.remove(&id).unwrap();
        Footprint {
            locks: session.held_locks,
            writes: session.writes,
        }
    }

    fn meets_locked_row(&self, id: u64) -> bool {
        let others = self.0.iter().filter(|(other, _)| **other != id);
        let mut locks = others.flat_map(|(_, it)| it.held_locks.iter().chain(&it.requested_locks));
        locks.any(|lock| {
            matches!(lock, Lock(Target::Rows(..), mode) if *mode != Mode::Predicted)
                && (self.0[&id].requested_locks.iter())
                    .any(|request| request.waits_for(lock) || lock.waits_for(request))
        })
    }

    /// `path` has distinct sessions, each with the one lock for which it awaits the next.
    fn collect_cycles<'a>(
        &'a self,
        path: &mut Vec<(u64, &'a Lock)>,
        is_blocked: &dyn Fn(u64) -> bool,
        cycles: &mut Vec<Vec<u64>>,
    ) {
        let (waiter, request) = path[path.len() - 1];
        let is_awaited = |(id, awaited): (u64, &Lock)| {
            let granted = (self.0[&id].requested_locks.iter()).filter(|it| it.0 != awaited.0);
            // The schema's lock precedes all others.
            let granted = granted.filter(|_| awaited.0 != Target::Schema);
            id != waiter && (granted.chain(&self.0[&id].held_locks)).any(|it| request.waits_for(it))
        };
        if is_awaited(path[0]) {
            cycles.push(path.iter().map(|(id, _)| *id).collect());
        }
        for (&id, session) in self.0.iter().filter(|(id, _)| is_blocked(**id)) {
            for lock in session.iter_missing_locks() {
                if path.iter().all(|(other, _)| *other != id) && is_awaited((id, lock)) {
                    path.push((id, lock));
                    self.collect_cycles(path, is_blocked, cycles);
                    path.pop();
                }
            }
        }
    }
}

impl Session {
    /// An exclusive transaction needs no further lock.
    fn iter_missing_locks(&self) -> impl Iterator<Item = &Lock> {
        let is_exclusive = self.schema_modes.contains(&Mode::Exclusive);
        let is_held = |lock: &Lock| lock.0 == Target::Schema && self.schema_modes.contains(&lock.1);
        (self.requested_locks.iter()).filter(move |lock| !is_exclusive && !is_held(lock))
    }

    /// Returns the locks that `sql` may take, and records its writes.
    fn derive_locks(&mut self, sql: &str, writes_exclusively: bool) -> Vec<Lock> {
        let (keyword, mut locks) = (sql.split(' ').next().unwrap(), Vec::new());
        let has_written = self.held_locks.iter().any(|it| it.0 == Target::Schema);
        let mut add_locks = |targets: Vec<Target>, mode| {
            locks.extend(targets.into_iter().map(|target| Lock(target, mode)))
        };
        let schema_mode = match writes_exclusively {
            true => Mode::Exclusive,
            false => Mode::Shared,
        };
        match keyword {
            "COMMIT" => {
                let row_writes = self.writes.iter().filter(|it| it.0 != Target::Schema);
                return row_writes.cloned().collect();
            }
            "BEGIN" if sql != keyword => add_locks(vec![Target::Schema], Mode::Exclusive),
            "ALTER" | "CREATE" | "DROP" => {
                add_locks(vec![Target::Schema], Mode::Exclusive);
                let change = Lock(Target::Schema, Mode::Write);
                self.writes
                    .extend(sql.contains("account").then_some(change));
            }
            "SELECT" if self.is_in_locking_clause => {
                let mode = match sql.contains("FOR SHARE") {
                    true => Mode::Shared,
                    false => Mode::Exclusive,
                };
                let keys = parse_keys(sql).take_while(|key| *key <= MAX_KEY);
                let rows = keys.map(|key| Target::Rows("account".into(), key..=key));
                add_locks(vec![Target::Schema], schema_mode);
                add_locks(rows.chain(list_read_targets(sql)).collect(), mode);
            }
            // The lock is exclusive if a write is predicted to follow.
            "SELECT" | "WITH" if has_written => add_locks(list_read_targets(sql), Mode::Exclusive),
            "SELECT" => add_locks(list_read_targets(sql), Mode::Predicted),
            "INSERT" | "REPLACE" | "UPDATE" | "DELETE" => {
                let targets = list_written_targets(sql);
                (self.writes).extend(targets.iter().map(|it| Lock(it.clone(), Mode::Write)));
                add_locks(vec![Target::Schema], schema_mode);
                // Any write locks its rows if it has lately caused a conflict.
                let is_locked =
                    |it: &Target| !matches!(it, Target::Rows(_, keys) if *keys == ALL_KEYS);
                add_locks(
                    targets.into_iter().filter(is_locked).collect(),
                    Mode::Exclusive,
                );
                if let Some((_, subquery)) = sql.split_once("SELECT ") {
                    let subquery = subquery.split(" WHERE ").next().unwrap();
                    add_locks(list_read_targets(subquery), Mode::Exclusive);
                }
            }
            _ => {}
        }
        // A result may show the ids of earlier inserts.
        if keyword == "SELECT" || sql.contains(" RETURNING ") {
            let targets = self.writes.iter().map(|write| write.0.clone());
            let inserts = targets.filter(|target| matches!(target, Target::Inserts(_)));
            add_locks(inserts.collect(), Mode::Exclusive);
        }
        // A read also locks the rows in its range that its transaction has written.
        let is_read = |write: &&Lock| locks.iter().any(|lock| write.waits_for(lock));
        let own_rows = self
            .writes
            .iter()
            .filter(|write| matches!(write.0, Target::Rows(..)));
        let own_rows = own_rows.filter(|_| sql.contains("SELECT ")).filter(is_read);
        locks.extend(Vec::from_iter(
            own_rows.map(|it| Lock(it.0.clone(), Mode::Exclusive)),
        ));
        locks.dedup();
        locks
    }
}

fn find_word_after<'a>(sql: &'a str, prefix: &str) -> Option<&'a str> {
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    sql.split_once(prefix)?.1.split(is_separator).next()
}

fn parse_keys(sql: &str) -> RangeInclusive<u32> {
    let find_key = |prefix| find_word_after(sql, prefix)?.parse::<u32>().ok();
    let key = [
        "WHERE id = ",
        "WHERE account.id = ",
        "WHERE id = 'k",
        "VALUES (",
    ]
    .into_iter()
    .find_map(find_key);
    key.map_or(find_key("WHERE id >= ").unwrap_or(0)..=u32::MAX, |key| {
        key..=key
    })
}

fn list_read_targets(sql: &str) -> Vec<Target> {
    let main_query = sql.rsplit("SELECT ").next().unwrap();
    let create_target = |(prefix, keys)| {
        Some(Target::Rows(
            find_word_after(main_query, prefix)?.into(),
            keys,
        ))
    };
    let sources = [("FROM ", parse_keys(sql)), ("JOIN ", ALL_KEYS)];
    sources.into_iter().filter_map(create_target).collect()
}

fn list_written_targets(sql: &str) -> Vec<Target> {
    let mut prefixes = ["INTO ", "UPDATE ", "FROM "].into_iter();
    let table = prefixes.find_map(|it| find_word_after(sql, it)).unwrap();
    let mut targets = vec![Target::Rows(table.into(), parse_keys(sql))];
    targets.extend(sql.contains("INTO ").then(|| Target::Inserts(table.into())));
    for (_, table) in SIDE_EFFECTS.iter().filter(|it| sql.starts_with(it.0)) {
        let table = table.to_string();
        targets.extend([
            Target::Inserts(table.clone()),
            Target::Rows(table, ALL_KEYS),
        ]);
    }
    targets
}

#[test]
fn model_finds_a_cause_only_in_conflicting_locks() {
    // Two sessions each finish one statement, and then both start another.
    let list_findings = |statements: [&str; 4]| {
        let mut model = LockModel::default();
        for (index, statement) in (0..).zip(statements) {
            let sql = statement.replace('#', "SELECT * FROM account WHERE id = ");
            model.start_statement(index % 2, &sql, false);
            if index < 2 {
                model.finish_statement(index, true);
            }
        }
        model.record_cycles(1, |id| id == 0);
        let findings = model.finish_statement(1, true);
        [
            findings.has_met_locked_row,
            findings.was_in_cycle,
            findings.has_closed_clause_cycle,
        ]
    };
    let [first, second, third] = ["#1 FOR UPDATE", "#2 FOR UPDATE", "#3 FOR UPDATE"];
    let [shared, index] = ["#1 FOR SHARE", "CREATE INDEX i ON account(value)"];
    for (statements, expected) in [
        ([first, second, second, first], [true, true, true]),
        ([shared, shared, first, first], [true, true, true]),
        ([first, second, index, first], [true, true, false]),
        ([first, second, third, first], [true, false, false]),
        ([first, second, third, third], [true, false, false]),
        ([shared, second, second, shared], [false, false, false]),
        (["#1", second, third, first], [false, false, false]),
    ] {
        assert_eq!(list_findings(statements), expected, "{statements:?}");
    }
}
