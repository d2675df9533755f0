//! The locks of each session by the rules of `docs/transactions.md`, derived from the statements that
//! it has sent. It tells whether a deadlock, or a row that was skipped or refused, has a cause.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::workload::MAX_KEY;

const ALL_KEYS: RangeInclusive<u32> = 0..=u32::MAX;
/// Any two writes to one of these can meet at a row: in a shadow table, or by an id that a query chose.
const SHARED_ROW_TABLES: [&str; 3] = ["area", "document", "label"];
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
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Shared,
    Exclusive,
    /// A read after a write. It never makes `NOWAIT` fail or `SKIP LOCKED` skip, and causes no `40P01`.
    Read,
    /// What a locking clause or a write has read. It conflicts only with `Write`.
    Range,
    /// A read before the first write. Its waiter gives up in a deadlock.
    Predicted,
    /// A write's wait for the reads that cover it.
    Write,
}

#[derive(Clone, Debug, PartialEq)]
struct Lock(Target, Mode);

/// What has been true at some time since a statement started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Findings {
    /// Another session has held or awaited a conflicting lock on one of its rows.
    pub has_met_locked_row: bool,
    /// It has been in a cycle in which no lock is that of a read.
    pub was_in_required_cycle: bool,
    pub was_in_cycle: bool,
}

#[derive(Default)]
struct Session {
    /// It may lack some, such as that of an absent row or of a statement that failed.
    held_locks: Vec<Lock>,
    /// The modes in which it certainly holds the schema's lock.
    schema_modes: Vec<Mode>,
    /// The locks requested by its running statement, which holds all but the one that it awaits.
    requested_locks: Vec<Lock>,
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
    fn is_required(&self) -> bool {
        matches!(self.1, Mode::Shared | Mode::Exclusive)
    }

    fn waits_for(&self, held: &Self) -> bool {
        let overlaps = match (&self.0, &held.0) {
            (Target::Rows(table, keys), Target::Rows(other, range)) => {
                table == other && keys.start() <= range.end() && range.start() <= keys.end()
            }
            (target, other) => target == other,
        };
        overlaps
            && match (self.1, held.1) {
                (Mode::Predicted, _) | (Mode::Shared, Mode::Shared) => false,
                (Mode::Write, mode) | (mode, Mode::Write) => {
                    matches!(mode, Mode::Read | Mode::Range | Mode::Predicted)
                }
                (Mode::Range, _) | (_, Mode::Range) => false,
                _ => true,
            }
    }
}

impl Footprint {
    pub fn changes_schema(&self) -> bool {
        self.writes.iter().any(|write| write.0 == Target::Schema)
    }

    pub fn is_exclusive(&self) -> bool {
        self.locks.contains(&Lock(Target::Schema, Mode::Exclusive))
    }

    /// Returns the reads of `query`, which has a locking clause, and its other reads and writes.
    pub fn split_query(&self, query: &str) -> [Self; 2] {
        let reads = list_read_targets(query).into_iter();
        let reads = Vec::from_iter(reads.map(|target| Lock(target, Mode::Range)));
        let mut locks = self.locks.clone();
        for read in &reads {
            if let Some(index) = locks.iter().position(|lock| lock == read) {
                locks.remove(index);
            }
        }
        [(reads, Vec::new()), (locks, self.writes.clone())]
            .map(|(locks, writes)| Self { locks, writes })
    }

    pub fn is_changed_by(&self, other: &Self) -> bool {
        (other.writes.iter()).any(|write| self.locks.iter().any(|lock| write.waits_for(lock)))
    }
}

impl LockModel {
    /// If `writes_exclusively`, the session's first write or locking clause makes it exclusive.
    pub fn start_statement(&mut self, id: u64, sql: &str, writes_exclusively: bool) {
        let session = self.0.entry(id).or_default();
        session.requested_locks = session.derive_locks(sql, writes_exclusively);
        for id in Vec::from_iter(self.0.keys().copied()) {
            self.0.get_mut(&id).unwrap().findings.has_met_locked_row |= self.meets_locked_row(id);
        }
    }

    /// Records each cycle that the statement of `id` can close by running now. Every other session in
    /// it must actually be blocked.
    pub fn record_cycles(&mut self, id: u64, is_blocked: impl Fn(u64) -> bool) {
        for is_required in [false, true] {
            let mut cycles = Vec::new();
            for request in self.0[&id].iter_missing_locks() {
                self.collect_cycles(
                    &mut vec![(id, request)],
                    is_required,
                    &is_blocked,
                    &mut cycles,
                );
            }
            for member in cycles.into_iter().flatten() {
                let findings = &mut self.0.get_mut(&member).unwrap().findings;
                findings.was_in_cycle = true;
                findings.was_in_required_cycle |= is_required;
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
            lock.is_required()
                && lock.0 != Target::Schema
                && (self.0[&id].requested_locks.iter())
                    .any(|request| request.is_required() && request.waits_for(lock))
        })
    }

    /// `path` has distinct sessions, each with the one lock for which it awaits the next.
    fn collect_cycles<'a>(
        &'a self,
        path: &mut Vec<(u64, &'a Lock)>,
        is_required: bool,
        is_blocked: &dyn Fn(u64) -> bool,
        cycles: &mut Vec<Vec<u64>>,
    ) {
        let (waiter, request) = path[path.len() - 1];
        let is_awaited = |(id, awaited): (u64, &Lock)| {
            let granted = (self.0[&id].requested_locks.iter())
                .filter(|it| it.0 != awaited.0 || awaited.1 == Mode::Write && it.is_required());
            // The schema's lock precedes all others.
            let granted = granted.filter(|_| awaited.0 != Target::Schema);
            id != waiter
                && (granted.chain(&self.0[&id].held_locks)).any(|it| {
                    request.waits_for(it)
                        && (!is_required || request.is_required() && it.is_required())
                })
        };
        if is_awaited(path[0]) {
            cycles.push(path.iter().map(|(id, _)| *id).collect());
        }
        for (&id, session) in self.0.iter().filter(|(id, _)| is_blocked(**id)) {
            for lock in session.iter_missing_locks() {
                if path.iter().all(|(other, _)| *other != id) && is_awaited((id, lock)) {
                    path.push((id, lock));
                    self.collect_cycles(path, is_required, is_blocked, cycles);
                    path.pop();
                }
            }
        }
    }
}

impl Session {
    /// An exclusive transaction can overtake others, which then wait for the schema's lock again.
    fn iter_missing_locks(&self) -> impl Iterator<Item = &Lock> {
        let is_exclusive = self.schema_modes.contains(&Mode::Exclusive);
        (self.requested_locks.iter()).filter(move |lock| !is_exclusive || lock.0 != Target::Schema)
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
                let schema_lock = has_written.then_some(Lock(Target::Schema, Mode::Shared));
                return row_writes.cloned().chain(schema_lock).collect();
            }
            "BEGIN" if sql != keyword => add_locks(vec![Target::Schema], Mode::Exclusive),
            "ALTER" | "CREATE" | "DROP" => {
                add_locks(
                    vec![Target::Schema, Target::Rows("account".into(), ALL_KEYS)],
                    Mode::Exclusive,
                );
                let change = Lock(Target::Schema, Mode::Write);
                self.writes
                    .extend(sql.contains("account").then_some(change));
            }
            "SELECT" if sql.contains(" FOR ") => {
                let mode = match sql.contains("FOR SHARE") {
                    true => Mode::Shared,
                    false => Mode::Exclusive,
                };
                let keys = parse_keys(sql).take_while(|key| *key <= MAX_KEY);
                let rows = keys.map(|key| Target::Rows("account".into(), key..=key));
                add_locks(vec![Target::Schema], schema_mode);
                add_locks(rows.collect(), mode);
                add_locks(list_read_targets(sql), Mode::Range);
            }
            "SELECT" | "WITH" if has_written => add_locks(list_read_targets(sql), Mode::Read),
            "SELECT" | "WITH" => add_locks(list_read_targets(sql), Mode::Predicted),
            "INSERT" | "REPLACE" | "UPDATE" | "DELETE" => {
                let targets = list_written_targets(sql);
                (self.writes).extend(targets.iter().map(|it| Lock(it.clone(), Mode::Write)));
                add_locks(vec![Target::Schema], schema_mode);
                add_locks(targets.clone(), Mode::Write);
                let is_locked = |target: &Target| matches!(target, Target::Rows(table, keys) if *keys != ALL_KEYS || SHARED_ROW_TABLES.contains(&&**table));
                let locked_targets = Vec::from_iter(targets.into_iter().filter(is_locked));
                // A write that finds no row has read its key.
                add_locks(locked_targets.clone(), Mode::Range);
                add_locks(locked_targets, Mode::Exclusive);
                if let Some(key) = find_word_after(sql, "', ").filter(|_| sql.contains("INTO note"))
                {
                    let key = key.parse().unwrap();
                    add_locks(
                        vec![Target::Rows("account".into(), key..=key)],
                        Mode::Shared,
                    );
                }
                if let Some((_, subquery)) = sql.split_once("SELECT ") {
                    let subquery = subquery.split(" WHERE ").next().unwrap();
                    add_locks(list_read_targets(subquery), Mode::Read);
                }
            }
            _ => {}
        }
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
    let keys = if SHARED_ROW_TABLES.contains(&table) {
        ALL_KEYS
    } else {
        parse_keys(sql)
    };
    let side_effects = SIDE_EFFECTS.iter().filter(|it| sql.starts_with(it.0));
    let other_targets = side_effects.map(|(_, table)| Target::Rows(table.to_string(), ALL_KEYS));
    other_targets
        .chain([Target::Rows(table.into(), keys)])
        .collect()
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
            findings.was_in_required_cycle,
        ]
    };
    let [first, second, third] = ["#1 FOR UPDATE", "#2 FOR UPDATE", "#3 FOR UPDATE"];
    let [shared, index] = ["#1 FOR SHARE", "CREATE INDEX i ON account(value)"];
    for (statements, expected) in [
        ([first, second, second, first], [true, true, true]),
        ([shared, shared, first, first], [true, true, true]),
        ([first, second, index, first], [true, true, true]),
        ([first, second, "#2", first], [true, true, false]),
        ([first, second, third, first], [true, false, false]),
        ([first, second, third, third], [true, false, false]),
        ([shared, second, second, shared], [false, false, false]),
        (["#1", second, third, first], [false, false, false]),
    ] {
        assert_eq!(list_findings(statements), expected, "{statements:?}");
    }
}
