//! Interrupts a request at each point at which it can yield.
//!
//! A step must be kept with its locks or undone exactly, and its reply must say which. So each run is compared with
//! one in which the request takes effect once, and with one in which it takes none.

use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use tenure_engine::{BlockReason, Completion, DatabaseConfig, NodeMemory};
use tenure_protocol::statement::Output;
use tenure_protocol::{IsolationLevel, SqlState};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE counter(id int PRIMARY KEY, total int);;
    INSERT INTO counter VALUES (1, 0), (2, 0);;
    CREATE TABLE event(id serial PRIMARY KEY, body text);;
    CREATE TABLE item(action text);;
    CREATE TABLE child(parent_id int REFERENCES counter DEFERRABLE INITIALLY DEFERRED);;
    CREATE VIRTUAL TABLE document USING fts5(body);;
    CREATE FUNCTION record_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE counter SET total = total + 1 WHERE id = 1;
        IF NEW.action = 'notice' THEN RAISE NOTICE 'recorded';
        ELSIF NEW.action = 'temp' THEN INSERT INTO staged VALUES (3);
        ELSIF NEW.action = 'sequence' THEN INSERT INTO event(body) VALUES ('trigger');
        END IF;
        RETURN NULL;
    END $$;;
    CREATE CONSTRAINT TRIGGER item_trigger AFTER INSERT ON item DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION record_item()";
const RESET: &str = "UPDATE counter SET total = 0;; DELETE FROM event;; DELETE FROM item;; DELETE FROM child;;
    DELETE FROM document;; DELETE FROM staged;; DROP INDEX IF EXISTS by_total;; SELECT setval('event_id_seq', 1)";
const SELECT_CONTENTS: &str = "SELECT total FROM counter ORDER BY id;; SELECT body FROM event ORDER BY id;;
    SELECT * FROM item;; SELECT * FROM child;; SELECT * FROM document('word');; SELECT count(*) FROM staged;;
    SELECT name FROM sqlite_schema WHERE name = 'by_total'";
const INCREMENT: &str = "UPDATE counter SET total = total + 1";
const BLOCK: &str = "BEGIN;; INSERT INTO event(body) VALUES ('earlier');; SAVEPOINT s";
const TEMP_BLOCK: &str = "BEGIN;; INSERT INTO event(body) VALUES ('earlier');; INSERT INTO staged VALUES (1);; SAVEPOINT s";
const PAGE_BLOCK: &str = "BEGIN;; CREATE INDEX by_total ON counter(total);; SAVEPOINT s";
/// The connection must compile every statement again, including those that end a write.
const COLD_BLOCK: &str =
    "BEGIN;; SAVEPOINT s;; CREATE INDEX by_total ON counter(total);; ROLLBACK TO s;; SAVEPOINT s";
/// Such rows exceed one partial result.
const LARGE_VALUE: &str = "repeat('x', 300000)";
const MEMORY_LIMIT: usize = 1 << 30;
/// A request with more points loads or changes the schema.
const MAX_POINT_COUNT: usize = 300;
/// Such a request is interrupted at this many points at its end, and at as many before.
const SAMPLED_POINT_COUNT: usize = 40;
/// A new writer is much slower than the other faults.
const HANDOFF_POINT_COUNT: usize = 8;
/// A step that is kept postpones a freeze for at most this many polls. The write of a sequence's mark takes 15.
const MAX_POSTPONED_POLL_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// The same writer resumes the request.
    Freeze,
    /// Its gateway resumes it so late that another session can take the locks of the suspended step.
    LateResumption,
    Handoff,
    Cancel,
    MemoryShortage,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Outcome {
    /// The size of each row, and each notice.
    outputs: Vec<String>,
    lock_count: usize,
    /// What `lastval()` adds to the reset sequence, and the rows that `total_changes()` has counted.
    session_counters: (u32, i64),
    contents: Vec<String>,
}

struct Scenario {
    fixture: Fixture,
    config: DatabaseConfig,
    client: Client,
    other: Client,
    prefix: String,
    request: String,
    /// The only reason for which the request may postpone a freeze.
    block_reason: Option<BlockReason>,
    /// The points at which it has done so.
    refused_points: Vec<usize>,
}

impl Scenario {
    async fn create(prefix: &str, request: &str, block_reason: Option<BlockReason>) -> Self {
        let config = DatabaseConfig {
            time_slice: Duration::from_secs(3600),
            max_repeated_cpu_time: Duration::MAX,
            node_memory: Box::leak(Box::new(NodeMemory::new(MEMORY_LIMIT, usize::MAX))),
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::open(Fixture::create(SCHEMA).await.storage, config);
        let [mut client, mut other] = fixture.connect();
        client.state.isolation.database = IsolationLevel::ReadCommitted;
        other.timeouts.lock_ms = 2000;
        client.query("CREATE TEMP TABLE staged(id bigint)").await;
        let (prefix, request) = (prefix.to_owned(), request.to_owned());
        Self {
            fixture,
            config,
            client,
            other,
            prefix,
            request,
            block_reason,
            refused_points: Vec::new(),
        }
    }

    async fn run_prefix(&mut self) {
        self.client.query(RESET).await;
        if !self.prefix.is_empty() {
            self.client.query(&self.prefix).await;
        }
    }

    /// Commits the transaction if it is open.
    async fn read_contents(&mut self) -> Vec<String> {
        if self.client.state.transaction.is_some() {
            self.client.query("COMMIT").await;
        }
        self.client.query(SELECT_CONTENTS).await
    }

    fn hand_off(&mut self) {
        let (writer, client) = (&self.fixture.database, &mut self.client);
        let successor = Fixture::open(self.fixture.storage.clone(), self.config);
        let sessions = [(client.id, client.state.temp_objects.unwrap())];
        copy_temp_objects(writer, &successor.database, &sessions);
        (successor
            .database
            .install_transactions(&writer.create_exporter().export_final()))
        .unwrap();
        (client.database, self.other.database) =
            (successor.database.clone(), successor.database.clone());
        self.fixture = successor;
    }

    /// Causes `fault` after `point` polls. Also returns the number of polls until the fault or the request's end.
    async fn send_request(&mut self, fault: Fault, point: usize) -> (Completion, usize) {
        let (database, session) = (self.fixture.database.clone(), self.client.id);
        let mut request = pin!(maybe_done(self.client.send_sql(&self.request)));
        database.set_yields_always(true);
        for poll_count in 0..point {
            if futures::poll!(&mut request).is_ready() {
                database.set_yields_always(false);
                return (request.take_output().unwrap(), poll_count);
            }
        }
        database.set_yields_always(false);
        let shortage = if fault == Fault::MemoryShortage {
            2 * MEMORY_LIMIT as isize
        } else {
            0
        };
        self.config.node_memory.add_working_bytes(shortage);
        match fault {
            Fault::MemoryShortage => {}
            Fault::Cancel => database.cancel(session),
            _ => match database.try_freeze() {
                Ok(late_readers) => assert_eq!(late_readers, []),
                Err(blockers) => {
                    assert_eq!(Some(blockers[0].reason), self.block_reason);
                    self.refused_points.push(point);
                }
            },
        }
        let head_lsn = database.get_head_lsn();
        request.as_mut().await;
        self.config.node_memory.add_working_bytes(-shortage);
        let completion = request.take_output().unwrap();
        assert!(completion.resume_step.is_none() || database.get_head_lsn() == head_lsn);
        (completion, point)
    }

    /// Returns the error's state if the request fails, and also the number of polls and whether it was suspended.
    async fn run_request(
        &mut self,
        fault: Fault,
        point: usize,
    ) -> (Result<Outcome, SqlState>, usize, bool) {
        self.run_prefix().await;
        let initial_state = self.client.state;
        let (mut completion, poll_count) = self.send_request(fault, point).await;
        let (resume_step, mut has_other_write) = (completion.resume_step, false);
        match (fault, resume_step) {
            (Fault::Handoff, Some(_)) => self.hand_off(),
            _ => self.fixture.database.thaw(),
        }
        if let Some(index) = resume_step {
            if fault == Fault::LateResumption {
                let write = "UPDATE counter SET total = total + 100 WHERE id = 1";
                has_other_write = self.other.try_query(write).await.is_ok();
            }
            // Like a gateway, this keeps only the output of finished steps.
            let earlier_outputs = std::mem::take(&mut completion.reply.outputs);
            completion = (self
                .client
                .send_steps(parse_steps(&self.request).split_off(index)))
            .await;
            (completion.reply.outputs)
                .splice(..0, earlier_outputs.into_iter().filter(|_| index > 0));
        }
        if let Some(error) = completion.reply.error {
            return (Err(error.state), poll_count, resume_step.is_some());
        }
        let (outputs, state) = (&completion.reply.outputs, self.client.state);
        let notices = outputs.iter().filter(|it| matches!(it, Output::Notice(_)));
        let row_sizes = decode_rows(outputs)
            .into_iter()
            .map(|it| it.len().to_string());
        let mut outcome = Outcome {
            outputs: row_sizes
                .chain(notices.map(|it| format!("{it:?}")))
                .collect(),
            lock_count: self.fixture.database.get_statistics().lock_count,
            session_counters: (
                state.sequence_use_count - initial_state.sequence_use_count,
                (state.total_change_count - initial_state.total_change_count) as i64,
            ),
            contents: self.read_contents().await,
        };
        if has_other_write {
            outcome.contents[0] = (outcome.contents[0].parse::<i64>().unwrap() - 100).to_string();
        }
        (Ok(outcome), poll_count, resume_step.is_some())
    }
}

fn list_points(point_count: usize) -> Vec<usize> {
    if point_count <= MAX_POINT_COUNT {
        return Vec::from_iter(1..=point_count);
    }
    let dense_start = point_count - SAMPLED_POINT_COUNT;
    let sparse_points = (1..dense_start).step_by(dense_start / SAMPLED_POINT_COUNT);
    sparse_points.chain(dense_start..=point_count).collect()
}

async fn check_each_point(prefix: &str, request: &str, block_reason: Option<BlockReason>) {
    let mut scenario = Scenario::create(prefix, request, block_reason).await;
    scenario.client.query(RESET).await;
    let initial_contents = scenario.read_contents().await;
    scenario.run_prefix().await;
    let prefix_contents = scenario.read_contents().await;
    let mut error_count = 0;
    for fault in [
        Fault::Freeze,
        Fault::LateResumption,
        Fault::Cancel,
        Fault::MemoryShortage,
        Fault::Handoff,
    ] {
        // The first run compiles the statements.
        let _ = scenario.run_request(fault, usize::MAX).await;
        let (expected, point_count, _) = scenario.run_request(fault, usize::MAX).await;
        let (expected, mut suspension_count) = (expected.unwrap(), 0);
        let points = match fault {
            Fault::Handoff => {
                Vec::from_iter((1..point_count).step_by(point_count.div_ceil(HANDOFF_POINT_COUNT)))
            }
            _ => list_points(point_count),
        };
        for point in points {
            let description =
                format!("{fault:?} after {point} of {point_count} polls: {prefix};; {request}");
            let (result, _, is_suspended) = scenario.run_request(fault, point).await;
            suspension_count += usize::from(is_suspended);
            match (result, fault) {
                (Ok(mut outcome), _) => {
                    // A shortage makes a transaction write pages, which needs fewer locks.
                    if fault == Fault::MemoryShortage {
                        outcome.lock_count = expected.lock_count;
                    }
                    assert_eq!(outcome, expected, "{description}");
                }
                (Err(SqlState::QUERY_CANCELED), Fault::Cancel)
                | (Err(SqlState::OUT_OF_MEMORY), Fault::MemoryShortage) => {
                    error_count += 1;
                    let is_open = scenario.client.state.transaction.is_some();
                    if is_open {
                        scenario.client.query("ROLLBACK TO s").await;
                    }
                    let expected = if is_open {
                        &prefix_contents
                    } else {
                        &initial_contents
                    };
                    assert_eq!(&scenario.read_contents().await, expected, "{description}");
                    let must_recover = fault == Fault::Cancel && prefix.ends_with("SAVEPOINT s");
                    assert!(is_open || !must_recover, "{description}");
                }
                (Err(state), _) => panic!("{description} failed with {state}"),
            }
            if fault == Fault::Handoff {
                let _ = scenario.run_request(fault, usize::MAX).await;
            }
        }
        let refused_points = std::mem::take(&mut scenario.refused_points);
        if let (Some(BlockReason::LongStatement), [first, .., last]) =
            (block_reason, &refused_points[..])
        {
            assert!(
                last - first < MAX_POSTPONED_POLL_COUNT,
                "{fault:?} was refused at the points {refused_points:?}: {prefix};; {request}"
            );
        }
        let can_move =
            !prefix.contains("staged") && !matches!(fault, Fault::Cancel | Fault::MemoryShortage);
        assert_eq!(
            suspension_count > 0,
            can_move,
            "{fault:?}: {prefix};; {request}"
        );
    }
    assert!(error_count > 0, "{prefix};; {request}");
    assert_eq!(
        scenario.client.query("PRAGMA integrity_check").await,
        ["ok"]
    );
}

macro_rules! check_requests {
    ($block_reason:expr; $($name:ident: $prefix:expr, $request:expr;)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            check_each_point($prefix, &format!($request), $block_reason).await;
        }
    )*};
}

check_requests! {
    None;
    write_is_atomic: BLOCK, "{INCREMENT}";
    write_to_virtual_table_is_atomic: BLOCK, "INSERT INTO document VALUES ('word')";
    first_schema_change_is_atomic: BLOCK, "CREATE INDEX by_total ON counter(total)";
    commit_with_deferred_check_is_atomic: "BEGIN;; INSERT INTO child VALUES (1)", "COMMIT";
    commit_with_deferred_update_is_atomic: "BEGIN;; INSERT INTO item VALUES ('update')", "COMMIT";
    commit_of_pages_is_atomic: "BEGIN;; CREATE INDEX by_total ON counter(total);; INSERT INTO item VALUES ('update')", "COMMIT";
}

// These send a partial result, log the mark of a sequence or have raised a notice.
check_requests! {
    Some(BlockReason::LongStatement);
    autocommit_write_with_large_result_is_atomic: "", "{INCREMENT} RETURNING {LARGE_VALUE}";
    autocommit_temp_write_with_sequence_is_atomic: "", "INSERT INTO staged VALUES (nextval('event_id_seq'))";
    autocommit_write_with_deferred_trigger_is_atomic: "", "INSERT INTO item VALUES ('temp')";
    write_with_large_result_is_atomic: BLOCK, "{INCREMENT} RETURNING {LARGE_VALUE}";
    write_that_logs_a_mark_is_atomic: BLOCK, "INSERT INTO event(body) VALUES ('a'), ('b')";
    transaction_in_one_request_is_atomic: "", "BEGIN;; INSERT INTO event(body) VALUES ('a');; {INCREMENT};; COMMIT";
    cold_write_with_large_result_is_atomic: COLD_BLOCK, "{INCREMENT} RETURNING {LARGE_VALUE}";
    cold_write_that_logs_a_mark_is_atomic: COLD_BLOCK, "INSERT INTO event(body) VALUES ('a')";
    virtual_table_write_with_large_result_is_atomic: BLOCK, "INSERT INTO document VALUES ('word'), ('word') RETURNING {LARGE_VALUE}";
    first_temp_write_is_atomic: BLOCK, "INSERT INTO staged VALUES (1), (2) RETURNING {LARGE_VALUE}";
    page_write_with_large_result_is_atomic: PAGE_BLOCK, "{INCREMENT} RETURNING {LARGE_VALUE}";
    commit_with_deferred_notice_is_atomic: "BEGIN;; INSERT INTO item VALUES ('notice')", "COMMIT";
    commit_with_deferred_sequence_use_is_atomic: "BEGIN;; INSERT INTO item VALUES ('sequence')", "COMMIT";
}

check_requests! {
    Some(BlockReason::TempWrites);
    write_keeps_earlier_temp_writes: TEMP_BLOCK, "{INCREMENT}";
    query_keeps_earlier_temp_writes: TEMP_BLOCK, "SELECT total, upper(body) FROM counter, event, staged";
    command_keeps_earlier_temp_writes: TEMP_BLOCK, "SET CONSTRAINTS ALL IMMEDIATE";
    schema_change_keeps_earlier_temp_writes: TEMP_BLOCK, "CREATE INDEX by_total ON counter(total)";
    commit_with_deferred_temp_write_is_atomic: "BEGIN;; INSERT INTO item VALUES ('temp')", "COMMIT";
}
