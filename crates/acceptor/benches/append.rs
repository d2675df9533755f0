//! Measures one acceptor over loopback: `cargo bench -p tenure-acceptor`.
//!
//! Latency runs from an append's scheduled time to its acknowledgement. CPU time is that of the
//! acceptor's threads. The journal is in `TMPDIR`, which should be on the disk of interest.

#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};
use support::{TestCluster, Writer};
use tenure_protocol::messages::append::{AcceptorMessage, Append, AppendService, ProposerMessage};
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest};
use tenure_protocol::{DatabaseId, Epoch, Lsn, Seal, Term};
use tokio::sync::mpsc;

const RECORD: Bytes = Bytes::from_static(&[7; 300]);
const SEGMENT_SIZE_KIB: u32 = 8192;
const DURATION: Duration = Duration::from_secs(3);
const TRIM_INTERVAL_LSNS: u64 = 500;

#[derive(Clone, Copy, Debug)]
enum Load {
    PerSecond(u32),
    InFlight(usize),
}

fn get_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Sends each append's scheduled time, and returns this thread's CPU time. Tokio's timers are too
/// coarse for it.
fn schedule_appends(rate: u32, times: &mpsc::UnboundedSender<Instant>) -> Duration {
    let start = Instant::now();
    for index in 0..rate * DURATION.as_secs() as u32 {
        let time = start + Duration::from_secs(1) * index / rate;
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        times.send(time).unwrap();
    }
    get_cpu_time(ClockId::ThreadCPUTime)
}

async fn measure_appends(database_count: u64, load: Load, is_followed: bool) {
    let cluster = TestCluster::start(1, SEGMENT_SIZE_KIB).await;
    for id in 0..database_count {
        Writer::win_election(&cluster, DatabaseId(id), &[0]).await;
    }
    // The spare segments are written meanwhile.
    tokio::time::sleep(Duration::from_millis(300)).await;
    let (sender, mut receiver) = cluster.connect_to_acceptor::<AppendService>(0).await;
    let mut feed = cluster.open_feed(0).await;
    for id in (0..database_count).filter(|_| is_followed) {
        feed.send(
            DatabaseId(id),
            FeedRequest::Subscribe {
                epoch: Epoch::ZERO,
                after_lsn: Lsn(0),
            },
        );
    }
    let mut in_flight = vec![VecDeque::new(); database_count as usize];
    let mut fed_lsns = vec![Lsn(0); database_count as usize];
    let (mut sent_count, mut latencies) = (0, Histogram::<u64>::new(3).unwrap());
    let (time_sender, mut times) = mpsc::unbounded_channel();
    let get_other_cpu_time =
        || get_cpu_time(ClockId::ProcessCPUTime) - get_cpu_time(ClockId::ThreadCPUTime);
    let (start, start_cpu_time) = (Instant::now(), get_other_cpu_time());
    let (scheduler, mut resender) = match load {
        Load::PerSecond(rate) => (
            Some(std::thread::spawn(move || {
                schedule_appends(rate, &time_sender)
            })),
            None,
        ),
        Load::InFlight(count) => {
            (0..count).for_each(|_| time_sender.send(start).unwrap());
            (None, Some(time_sender))
        }
    };
    while !(times.is_closed() && times.is_empty() && latencies.len() == sent_count) {
        tokio::select! {
            biased;
            Some(time) = times.recv() => {
                let (id, lsn) = (sent_count % database_count, Lsn(sent_count / database_count));
                let append = Append {
                    term: Term(1),
                    after_lsn: lsn,
                    records: vec![RECORD],
                    commit_lsn: lsn,
                    round: Default::default(),
                };
                sender.send(&(DatabaseId(id), ProposerMessage::Append(append)));
                if (lsn.0 + id) % TRIM_INTERVAL_LSNS == 0 {
                    let trim_lsn = if is_followed { fed_lsns[id as usize] } else { lsn };
                    feed.send(DatabaseId(id), FeedRequest::Trim(trim_lsn));
                }
                in_flight[id as usize].push_back(time);
                sent_count += 1;
            }
            received = receiver.receive(), if latencies.len() < sent_count => {
                let (database, reply) = received.unwrap();
                assert!(matches!(reply, AcceptorMessage::Acknowledge(_)), "{reply:?}");
                let (time, now) = (in_flight[database.0 as usize].pop_front().unwrap(), Instant::now());
                latencies.record((now - time).as_micros() as u64).unwrap();
                resender.take_if(|_| now - start > DURATION);
                resender.iter().for_each(|times| times.send(now).unwrap());
            }
            received = feed.receiver.receive(), if latencies.len() < sent_count => {
                let (database, FeedMessage::Records { after_lsn, records }) = received.unwrap() else {
                    panic!("the log was trimmed past the subscription");
                };
                let fed_lsn = &mut fed_lsns[database.0 as usize];
                assert!(after_lsn == *fed_lsn && records.iter().all(|record| *record == RECORD));
                fed_lsn.0 += records.len() as u64;
            }
            else => {}
        }
    }
    let scheduler_cpu_time = scheduler.map_or(Duration::ZERO, |thread| thread.join().unwrap());
    let cpu_time = get_other_cpu_time() - start_cpu_time - scheduler_cpu_time;
    println!(
        "{database_count:>3} logs, {:<28} {:>8.0} appends/s, p50 {:>5} µs, p99 {:>5} µs, CPU {:>6.2} µs each",
        format!("{load:?}{}:", if is_followed { " and a feed" } else { "" }),
        sent_count as f64 / start.elapsed().as_secs_f64(),
        latencies.value_at_quantile(0.5),
        latencies.value_at_quantile(0.99),
        cpu_time.as_secs_f64() * 1e6 / sent_count as f64,
    );
}

async fn measure_restart(log_count: u64) {
    let mut cluster = TestCluster::start(1, SEGMENT_SIZE_KIB).await;
    for id in 0..log_count {
        let (term, lsn) = (Term(5), Lsn(1_000_000));
        cluster
            .controller
            .seal_log(DatabaseId(id), Seal { term, lsn });
    }
    for directory in ["an empty", "a current"] {
        assert!(cluster.crash_acceptor(0).await.is_none());
        let start = Instant::now();
        cluster.start_acceptor(0).await;
        cluster.wait_until_up(0).await;
        println!(
            "{log_count} sealed logs: up in {:.0?} on {directory} directory",
            start.elapsed()
        );
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for is_followed in [false, true] {
        measure_appends(1, Load::PerSecond(3000), is_followed).await;
        measure_appends(300, Load::PerSecond(100_000), is_followed).await;
        measure_appends(300, Load::InFlight(4096), is_followed).await;
    }
    measure_restart(40_000).await;
    measure_restart(400_000).await;
}
