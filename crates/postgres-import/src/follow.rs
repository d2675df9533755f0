//! Follows the source until `SIGINT`, and then checks that nothing remains to apply.
//!
//! A heartbeat passes through the source's log, so when it has been applied, all earlier commits have. That measures
//! the lag, lets the slot advance while the source is idle, and delimits the period in which the source must be quiet.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::signal::unix::Signal;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::apply::{Applier, Position, Progress};
use crate::source::{ReplicationSession, Source};
use crate::statements::Translator;
use crate::target::{State, entry, get_entry};
use crate::{Cluster, Import};

const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const MIN_SCHEMA_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Reading a large schema takes at most this fraction of the time.
const SCHEMA_POLL_TIME_DIVISOR: u32 = 10;
/// The source must have no write for this long after `SIGINT`. The application's writes are paused meanwhile.
const QUIET_PERIOD: Duration = Duration::from_secs(1);

struct Follower<'a, C> {
    import: &'a Import<'a, C>,
    fingerprint: &'a str,
    progress: watch::Sender<Progress>,
}

/// Returns the script that sets the sequences, once Tenure has all rows of the quiet source.
pub async fn follow_source<C: Cluster>(
    import: &Import<'_, C>,
    state: &State,
    interrupts: &mut Signal,
) -> anyhow::Result<String> {
    let (source, position) = (
        &import.source,
        get_entry(state, entry::POSITION)?.parse::<Position>()?,
    );
    let follower = Follower {
        import,
        fingerprint: get_entry(state, entry::FINGERPRINT)?,
        progress: watch::Sender::new(Progress {
            position,
            change_count: 0,
            heartbeat: None,
        }),
    };
    check_source(import, follower.fingerprint).await?;
    let tables = source.list_tables().await?;
    let rewritten_oids = get_entry(state, entry::REWRITTEN_TABLES)?
        .split_whitespace()
        .map(str::parse);
    let applier = Applier {
        target: import.open_target(),
        translator: Translator::new(&tables, rewritten_oids.collect::<Result<_, _>>()?),
        heartbeat_prefix: &source.slot_name,
        progress: &follower.progress,
    };
    let ReplicationSession {
        receiver,
        mut sender,
    } = source.open_stream(position.lsn).await?;
    let send_statuses = async {
        loop {
            let lsn = follower.progress.borrow().position.lsn;
            sender.send_status(lsn).await?;
            sleep(STATUS_INTERVAL).await;
        }
    };
    import.cluster.print_result(&format!(
        "{} is following the source. To finish, stop the source's writers, and press Ctrl-C or send SIGINT.",
        import.database_name
    ));
    let error = tokio::select! {
        Err(error) = applier.apply_stream(receiver) => error,
        Err::<Infallible, anyhow::Error>(error) = send_statuses => error,
        Err(error) = watch_schema(import, follower.fingerprint) => return Err(error),
        result = follower.finish_at_interrupt(interrupts) => return result,
    };
    // A schema change explains a change that Tenure has refused.
    match check_source(import, follower.fingerprint).await {
        Err(schema_error) if !source.client.is_closed() => Err(schema_error),
        _ => Err(error),
    }
}

async fn check_source<C: Cluster>(import: &Import<'_, C>, fingerprint: &str) -> anyhow::Result<()> {
    if import.follows {
        import.source.check_publication().await?;
    }
    import.source.check_schema(fingerprint).await
}

/// Fails once the source's schema no longer has `fingerprint`.
pub async fn watch_schema<C: Cluster>(
    import: &Import<'_, C>,
    fingerprint: &str,
) -> anyhow::Result<Infallible> {
    loop {
        let started_at = Instant::now();
        check_source(import, fingerprint).await?;
        sleep(MIN_SCHEMA_POLL_INTERVAL.max(started_at.elapsed() * SCHEMA_POLL_TIME_DIVISOR)).await;
    }
}

impl<C: Cluster> Follower<'_, C> {
    fn get_source(&self) -> &Source {
        &self.import.source
    }

    /// Waits until all commits so far are applied, and prints the lag. Returns the number of this run's changes in them.
    async fn catch_up(&self) -> anyhow::Result<u64> {
        let (content, started_at) = (format!("{:x}", rand::random::<u128>()), Instant::now());
        self.get_source()
            .emit_message(&content)
            .await
            .context("cannot send a heartbeat to the source")?;
        let mut receiver = self.progress.subscribe();
        let find_change_count = |progress: &Progress| {
            let heartbeat = progress
                .heartbeat
                .as_ref()
                .filter(|it| it.content == content.as_bytes())?;
            Some(heartbeat.change_count)
        };
        loop {
            let waiting = receiver.wait_for(|it| find_change_count(it).is_some());
            drop(tokio::time::timeout(STATUS_INTERVAL, waiting).await);
            let progress = self.progress.borrow().clone();
            let change_count = find_change_count(&progress);
            self.import.cluster.print_status(&format!(
                "following: lag {}{:.3} s, {} changes applied",
                if change_count.is_some() { "" } else { "over " },
                started_at.elapsed().as_secs_f64(),
                progress.change_count
            ));
            if let Some(change_count) = change_count {
                return Ok(change_count);
            }
        }
    }

    async fn show_lag(&self) -> anyhow::Result<Infallible> {
        loop {
            self.catch_up().await?;
            sleep(STATUS_INTERVAL).await;
        }
    }

    async fn finish_at_interrupt(&self, interrupts: &mut Signal) -> anyhow::Result<String> {
        tokio::select! {
            Err(error) = self.show_lag() => return Err(error),
            _ = interrupts.recv() => {}
        }
        self.import
            .cluster
            .print_progress("Catching up, and checking that the source is quiet.");
        tokio::select! {
            result = self.check_quiet() => result,
            _ = interrupts.recv() => anyhow::bail!("interrupted while catching up"),
        }
    }

    async fn check_quiet(&self) -> anyhow::Result<String> {
        let (source, quiet_period) = (self.get_source(), sleep(QUIET_PERIOD));
        let (change_count, sequences) = tokio::try_join!(self.catch_up(), source.read_sequences())?;
        quiet_period.await;
        // A write that is not open now precedes the next heartbeat, unless it starts later.
        ensure!(
            !source.has_open_write().await?,
            "the source is not quiet: a transaction that has written is still open"
        );
        check_source(self.import, self.fingerprint).await?;
        let (final_change_count, final_sequences) =
            tokio::try_join!(self.catch_up(), source.read_sequences())?;
        ensure!(
            final_change_count == change_count,
            "the source is not quiet: it has committed {} changes since the signal",
            final_change_count - change_count
        );
        ensure!(
            final_sequences == sequences,
            "the source is not quiet: a sequence has advanced since the signal"
        );
        Ok(sequences)
    }
}
