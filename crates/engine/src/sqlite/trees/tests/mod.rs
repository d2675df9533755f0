//! Compares buffered statements with the same statements on SQLite's own B-trees.

mod workload;

use std::cell::RefCell;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tenure_protocol::SqlError;
use tenure_runtime::limits::Limits;
use tenure_sql::schema::{Row, SchemaSource};
use tenure_transaction::{Key, Read, RowWrite, TreeId, TreeSchema, WriteBuffer};

use self::workload::{SCHEMA, TABLES, Workload};
use super::{KeyLookup, TreeAccess};
use crate::DatabaseConfig;
use crate::sqlite::temp_file::TempFile;
use crate::sqlite::{Handle, initialize_sqlite};
use crate::task::{Task, TaskContext, run_coroutine};

/// The rows, and the number of changes.
type Outcome = (Result<Vec<Row>, SqlError>, u64);

#[derive(Default)]
struct RecordingAccess {
    buffer: RefCell<WriteBuffer>,
    visible_length: Option<usize>,
    reads: RefCell<Vec<Read>>,
}

impl TreeAccess for RecordingAccess {
    fn is_buffered(&self) -> bool {
        true
    }

    fn get_buffer(&self) -> &RefCell<WriteBuffer> {
        &self.buffer
    }

    fn get_visible_length(&self) -> usize {
        self.visible_length.unwrap_or(usize::MAX)
    }

    fn must_merge_tree(&self, _: TreeId) -> bool {
        true
    }

    fn records_reads(&self) -> bool {
        true
    }

    fn record_read(&self, read: Read) {
        self.reads.borrow_mut().push(read);
    }

    fn lock_found_key(&self, _: &TreeSchema, _: Key, _: KeyLookup) -> Result<(), SqlError> {
        Ok(())
    }

    fn write_entry(&self, _: &TreeSchema, write: RowWrite) -> Result<(), SqlError> {
        self.buffer.borrow_mut().push(write);
        Ok(())
    }

    fn prepare_page_write(&self, tree: TreeId, _: bool) -> Result<(), SqlError> {
        panic!("a buffered statement wrote a page of {tree:?}")
    }
}

/// Two databases with the same contents.
struct Comparison {
    reference: Rc<Handle>,
    buffered: Rc<Handle>,
    access: RecordingAccess,
    workload: Workload,
    seed: u64,
}

fn open_database() -> Rc<Handle> {
    let handle = Handle::open(Rc::new(TempFile::new()), &Limits::default()).unwrap();
    let schema = SCHEMA.replace("{numeric}", tenure_sql::COLLATIONS[0].name);
    handle
        .execute_trusted("PRAGMA journal_mode = MEMORY")
        .unwrap();
    handle.execute_trusted(&schema).unwrap();
    handle
}

fn run_statement(handle: &Handle, sql: &str) -> Outcome {
    let rows = handle.query_rows(sql, &[]);
    let is_write = rows.is_ok() && !sql.starts_with("SELECT");
    (
        rows,
        if is_write {
            handle.get_change_count()
        } else {
            0
        },
    )
}

impl Comparison {
    fn run_buffered(&self, sql: &str) -> Outcome {
        self.buffered.with_tree_access(&self.access, || {
            self.buffered.execute_cached("BEGIN").unwrap();
            let outcome = run_statement(&self.buffered, sql);
            self.buffered.execute_cached("COMMIT").unwrap();
            outcome
        })
    }

    fn compare_statement(&self, sql: &str) -> Outcome {
        let expected = run_statement(&self.reference, sql);
        assert_eq!(
            self.run_buffered(sql),
            expected,
            "seed {}: {sql}",
            self.seed
        );
        let is_valid = |error: &SqlError| !["42", "XX"].contains(&&error.state.as_str()[..2]);
        assert!(
            expected.0.as_ref().err().is_none_or(is_valid),
            "{sql}: {expected:?}"
        );
        expected
    }

    fn compare_statements(&mut self, count: usize) {
        for _ in 0..count {
            let sql = match self.workload.random.random_bool(0.6) {
                true => self.workload.generate_write(),
                false => self.workload.generate_query(),
            };
            drop(self.compare_statement(&sql));
        }
    }

    fn apply_buffer(&mut self) -> Vec<RowWrite> {
        let changes = Vec::from_iter(self.access.buffer.take().iter_changes());
        self.buffered.execute_cached("BEGIN").unwrap();
        self.buffered.apply_changes(&changes).unwrap();
        self.buffered.execute_cached("COMMIT").unwrap();
        changes
    }

    fn compare_stored_trees(&self) {
        for sql in TABLES.map(|table| format!("SELECT * FROM {table} ORDER BY 1")) {
            let expected = run_statement(&self.reference, &sql);
            assert_eq!(
                run_statement(&self.buffered, &sql),
                expected,
                "seed {}: {sql}",
                self.seed
            );
        }
        let problems = self.buffered.query_rows("PRAGMA integrity_check", &[]);
        assert_eq!(problems, Ok(vec![vec!["ok".into()]]), "seed {}", self.seed);
    }
}

async fn run_with_seeds(test: impl Fn(&mut Comparison)) {
    initialize_sqlite().unwrap();
    let context = Rc::new(TaskContext::new(&DatabaseConfig::default()));
    for seed in 0..6 {
        let run_test = || {
            test(&mut Comparison {
                reference: open_database(),
                buffered: open_database(),
                access: RecordingAccess::default(),
                workload: Workload {
                    random: StdRng::seed_from_u64(seed),
                    key_count: [12, 50, 400][seed as usize % 3],
                },
                seed,
            });
            Ok(())
        };
        let task = Task::new(context.clone(), Default::default());
        run_coroutine(&task, run_test).await.unwrap();
    }
}

#[tokio::test]
async fn buffered_transactions_equal_those_of_sqlite() {
    run_with_seeds(|comparison| {
        for _ in 0..100 {
            for _ in 0..4 {
                let length = comparison.access.buffer.borrow().len();
                comparison.reference.execute_cached("SAVEPOINT s").unwrap();
                comparison.compare_statements(8);
                if comparison.workload.random.random_bool(0.25) {
                    comparison
                        .reference
                        .execute_cached("ROLLBACK TO s")
                        .unwrap();
                    comparison.access.buffer.borrow_mut().truncate(length);
                }
                comparison.reference.execute_cached("RELEASE s").unwrap();
            }
            comparison.apply_buffer();
            comparison.compare_stored_trees();
        }
    })
    .await;
}

#[tokio::test]
async fn prefix_of_a_buffer_is_its_earlier_state() {
    run_with_seeds(|comparison| {
        for _ in 0..30 {
            comparison.compare_statements(15);
            let length = comparison.access.buffer.borrow().len();
            let queries = [(); 20].map(|()| comparison.workload.generate_query());
            let outcomes = queries
                .each_ref()
                .map(|sql| comparison.compare_statement(sql));
            comparison.compare_statements(15);
            comparison.access.visible_length = Some(length);
            for (sql, expected) in queries.iter().zip(outcomes) {
                assert_eq!(comparison.run_buffered(sql), expected, "{sql}");
            }
            comparison.access.visible_length = None;
            comparison.apply_buffer();
        }
    })
    .await;
}

#[tokio::test]
async fn result_changes_only_with_an_entry_that_its_query_has_read() {
    run_with_seeds(|comparison| {
        let (mut changed_count, mut unaffected_count) = (0, 0);
        for _ in 0..200 {
            let queries = [(); 30].map(|()| {
                let sql = comparison.workload.generate_query();
                comparison.access.reads.take();
                (
                    comparison.run_buffered(&sql),
                    comparison.access.reads.take(),
                    sql,
                )
            });
            comparison.compare_statements(5);
            let changes = comparison.apply_buffer();
            for (outcome, reads, sql) in queries {
                let is_read =
                    |change: &RowWrite| (reads.iter()).any(|read| read.is_affected_by(change));
                let is_affected = changes.iter().any(is_read);
                let is_changed = comparison.run_buffered(&sql) != outcome;
                assert!(
                    is_affected || !is_changed,
                    "{sql} read {reads:?}, and missed {changes:?}"
                );
                let has_read_tree =
                    |change: &RowWrite| reads.iter().any(|it| it.tree == change.tree);
                changed_count += u32::from(is_changed);
                unaffected_count += u32::from(!is_affected && changes.iter().any(has_read_tree));
            }
        }
        assert!(
            changed_count > 100 && unaffected_count > 100,
            "{changed_count}, {unaffected_count}"
        );
    })
    .await;
}

#[tokio::test]
async fn scan_ignores_other_rows_and_columns() {
    run_with_seeds(|comparison| {
        drop(comparison.run_buffered(
            "INSERT INTO cell_copy VALUES (1, 1, 1, '1'), (2, 2, 2, '2'), (3, 3, 3, '3')",
        ));
        comparison.apply_buffer();
        for (query, assignment, expected) in [
            ("count(*) FROM cell_copy", "y = 9", false),
            ("amount FROM cell_copy", "x = 9", false),
            ("amount FROM cell_copy", "amount = '9'", true),
            ("* FROM cell_copy WHERE y = '1'", "y = 9", false),
            ("* FROM cell_copy WHERE y = '9'", "y = 9", true),
            ("* FROM cell_copy WHERE y IN (1, 3)", "y = 9", false),
            ("* FROM cell_copy WHERE y IS NULL", "y = 9", false),
            ("* FROM cell_copy WHERE id < 2", "y = 9", false),
            ("* FROM cell_copy WHERE x < 2", "x = 9", false),
            ("* FROM cell_copy WHERE x <= 2", "x = 9", true),
        ] {
            comparison.access.reads.take();
            drop(comparison.run_buffered(&format!("SELECT {query}")));
            let reads = comparison.access.reads.take();
            drop(
                comparison.run_buffered(&format!("UPDATE cell_copy SET {assignment} WHERE id = 2")),
            );
            let buffer = comparison.access.buffer.take();
            let is_affected = buffer
                .iter_changes()
                .any(|change| reads.iter().any(|it| it.is_affected_by(&change)));
            assert_eq!(is_affected, expected, "{query} and {assignment}: {reads:?}");
        }
    })
    .await;
}
