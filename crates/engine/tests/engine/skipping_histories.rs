//! Generated schedules with `SKIP LOCKED` have a serial order that agrees with their order in time.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_protocol::statement::Request;
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE job (id serial PRIMARY KEY, queue int, priority int DEFAULT 0);;
    CREATE TABLE flag (id int PRIMARY KEY, value int);; INSERT INTO flag VALUES (0, 0), (1, 0)";
const SESSION_COUNT: usize = 3;
const TRANSACTION_COUNT: usize = 8;

/// Each has the index of a queue or a flag.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    ClaimJobs(usize),
    CountJobs(usize),
    AddJob(usize),
    /// Returns the lowest priority.
    ClaimFirstJob(usize),
    /// Also has a priority.
    AddSortedJob(usize, usize),
    ReadFlag(usize),
    IncrementFlag(usize),
}

#[derive(Clone, Copy, Default)]
struct Model {
    job_counts: [usize; 2],
    flags: [usize; 2],
    min_priorities: [Option<usize>; 2],
}

#[derive(Debug, Default)]
struct Transaction {
    start_time: usize,
    end_time: usize,
    is_autocommit: bool,
    operations: Vec<Operation>,
    results: Vec<usize>,
}

impl Operation {
    fn format_sql(self) -> String {
        match self {
            // No row is ever locked against this mode.
            Self::ClaimJobs(index) => {
                format!("SELECT 1 FROM job WHERE queue = {index} FOR SHARE SKIP LOCKED")
            }
            Self::CountJobs(index) => format!("SELECT count(*) FROM job WHERE queue = {index}"),
            Self::AddJob(index) => format!("INSERT INTO job (queue) VALUES ({index})"),
            Self::ClaimFirstJob(index) => format!(
                "SELECT priority FROM job WHERE queue = {index} ORDER BY priority LIMIT 1 FOR SHARE SKIP LOCKED"
            ),
            Self::AddSortedJob(index, priority) => {
                format!("INSERT INTO job (queue, priority) VALUES ({index}, {priority})")
            }
            Self::ReadFlag(index) => format!("SELECT value FROM flag WHERE id = {index}"),
            Self::IncrementFlag(index) => {
                format!("UPDATE flag SET value = value + 1 WHERE id = {index}")
            }
        }
    }

    /// Returns the sum of the statement's rows.
    fn apply_to(self, model: &mut Model) -> usize {
        match self {
            Self::ClaimJobs(index) | Self::CountJobs(index) => return model.job_counts[index],
            Self::ReadFlag(index) => return model.flags[index],
            Self::AddJob(index) => model.job_counts[index] += 1,
            Self::ClaimFirstJob(index) => return model.min_priorities[index].unwrap_or(0),
            Self::AddSortedJob(index, priority) => {
                let min_priority = model.min_priorities[index].get_or_insert(priority);
                *min_priority = priority.min(*min_priority);
                model.job_counts[index] += 1;
            }
            Self::IncrementFlag(index) => model.flags[index] += 1,
        }
        0
    }
}

fn generate_transaction(random: &mut SmallRng, start_time: usize, is_sorted: bool) -> Transaction {
    use Operation::*;
    type Kinds = &'static [fn(usize) -> Operation];
    let kinds: [Kinds; 3] = [
        &[AddJob, AddJob, ReadFlag, IncrementFlag],
        &[CountJobs, ReadFlag, ReadFlag],
        &[AddJob, CountJobs, ReadFlag, IncrementFlag, IncrementFlag],
    ];
    let role = random.random_range(0..kinds.len());
    let mut operations = Vec::from_iter((role == 2).then(|| ClaimJobs(random.random_range(0..2))));
    for _ in 0..random.random_range(1..=2) {
        operations.push(kinds[role].choose(random).unwrap()(
            random.random_range(0..2),
        ));
    }
    if is_sorted {
        let second_claim =
            (role == 2 && random.random_ratio(1, 4)).then(|| ClaimJobs(random.random_range(0..2)));
        operations.extend(second_claim);
        for operation in &mut operations {
            *operation = match *operation {
                ClaimJobs(index) => ClaimFirstJob(index),
                // Later jobs tend to precede earlier ones.
                AddJob(index) => {
                    AddSortedJob(index, 1000 - start_time + random.random_range(0..20))
                }
                other => other,
            };
        }
    }
    Transaction {
        start_time,
        is_autocommit: operations.len() == 1,
        operations,
        ..Transaction::default()
    }
}

fn has_serial_order(transactions: &[&Transaction], model: Model) -> bool {
    let can_be_first = |index: usize| {
        let (mut others, mut model) = (transactions.to_vec(), model);
        let first = others.swap_remove(index);
        others.iter().all(|it| it.end_time > first.start_time)
            && (first.operations.iter().zip(&first.results))
                .all(|(operation, result)| operation.apply_to(&mut model) == *result)
            && has_serial_order(&others, model)
    };
    transactions.is_empty() || (0..transactions.len()).any(can_be_first)
}

async fn run_request(client: &mut Client, sql: &str, tries_batch: bool) -> Result<usize, SqlState> {
    let request = Request {
        state: client.state,
        timeouts: client.timeouts,
        steps: parse_steps(sql),
    };
    let batched = tries_batch.then(|| {
        client
            .database
            .execute_batch(&[(client.id, request)])
            .remove(0)
    });
    let reply = match batched.flatten() {
        Some(completion) => completion.reply,
        None => client.send_sql(sql).await.reply,
    };
    client.state = reply.state;
    let values = decode_rows(&reply.outputs)
        .into_iter()
        .map(|it| it.parse::<usize>().unwrap());
    reply
        .error
        .map_or(Ok(values.sum()), |error| Err(error.state))
}

/// Returns the committed transactions.
async fn run_history(seed: u64, is_sorted: bool) -> Vec<Transaction> {
    let (random, fixture) = (
        &mut SmallRng::seed_from_u64(seed),
        Fixture::create(SCHEMA).await,
    );
    if seed.is_multiple_of(2) {
        (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
    }
    let mut clients = fixture.connect::<SESSION_COUNT>();
    if is_sorted {
        let indexes = [
            "SELECT 1",
            "CREATE INDEX ON job (queue)",
            "CREATE INDEX ON job (queue, priority)",
        ];
        clients[0].query(indexes.choose(random).unwrap()).await;
    }
    clients.iter_mut().for_each(|it| it.timeouts.lock_ms = 1000);
    let (mut open, mut committed) = ([const { None }; SESSION_COUNT], Vec::new());
    for time in 0.. {
        if committed.len() >= TRANSACTION_COUNT && open.iter().all(Option::is_none) {
            break;
        } else if random.random_ratio(1, 60) {
            hand_off(&fixture, clients.each_mut());
        }
        // A transaction block is slower than the statements beside it.
        let index = random.random_range(0..SESSION_COUNT);
        if open[index].is_some() && random.random_bool(0.5)
            || open[index].is_none() && committed.len() >= TRANSACTION_COUNT
        {
            continue;
        }
        let mut transaction =
            (open[index].take()).unwrap_or_else(|| generate_transaction(random, time, is_sorted));
        let operation = transaction.operations.get(transaction.results.len());
        let sql = match operation.map(|it| it.format_sql()) {
            Some(sql) if transaction.results.is_empty() && !transaction.is_autocommit => {
                format!("BEGIN;; {sql}")
            }
            sql => sql.unwrap_or("COMMIT".into()),
        };
        match run_request(&mut clients[index], &sql, random.random()).await {
            Ok(result) if operation.is_none() || transaction.is_autocommit => {
                transaction.results.push(result);
                committed.push(Transaction {
                    end_time: time,
                    ..transaction
                });
            }
            Ok(result) => {
                transaction.results.push(result);
                open[index] = Some(transaction);
            }
            Err(state) => {
                let is_query =
                    |it: &Operation| matches!(it, Operation::CountJobs(_) | Operation::ReadFlag(_));
                assert!(
                    !transaction.operations.iter().all(is_query),
                    "seed {seed}: {transaction:?} got {state}"
                );
                let conflict_state =
                    (!transaction.is_autocommit).then_some(SqlState::SERIALIZATION_FAILURE);
                assert!(
                    state == SqlState::LOCK_NOT_AVAILABLE || Some(state) == conflict_state,
                    "seed {seed}: {state}"
                );
            }
        }
    }
    committed
}

async fn check_histories(is_sorted: bool) {
    // By whether the claim has found a row.
    let mut reordered_counts = [0; 2];
    for seed in 0..600 {
        let history = run_history(seed, is_sorted).await;
        assert!(
            has_serial_order(&Vec::from_iter(&history), Model::default()),
            "seed {seed}: {history:#?}"
        );
        let model = &mut Model::default();
        for transaction in &history {
            let results =
                Vec::from_iter(transaction.operations.iter().map(|it| it.apply_to(model)));
            reordered_counts[usize::from(transaction.results[0] > 0)] += usize::from(
                matches!(
                    transaction.operations[..],
                    [
                        Operation::ClaimJobs(_) | Operation::ClaimFirstJob(_),
                        ..,
                        Operation::IncrementFlag(_)
                    ]
                ) && transaction.results[0] != results[0],
            );
        }
    }
    assert!(
        reordered_counts[0] > 10 && reordered_counts[1] > 0,
        "only {reordered_counts:?} workers have committed after a missed job"
    );
}

#[tokio::test(start_paused = true)]
async fn generated_histories_are_strictly_serializable() {
    check_histories(false).await;
}

#[tokio::test(start_paused = true)]
async fn generated_histories_of_sorted_queues_are_strictly_serializable() {
    check_histories(true).await;
}
