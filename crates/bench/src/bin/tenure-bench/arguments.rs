//! The command line. Recorded results depend on it, so flags keep their meaning.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Parser, Subcommand};
use tenure_bench::faults::Fault;
use tenure_bench::fleet::Scenario;
use tenure_bench::interactive::InteractiveOptions;
use tenure_bench::link_faults::LinkFaultOptions;
use tenure_bench::long_queries::LongQueryOptions;
use tenure_bench::runaway::Runaway;
use tenure_bench::{AdminClient, Error, Isolation, LoadOptions, LocalNodes, Process, Target};
use tenure_protocol::Size;

/// Measures Tenure or PostgreSQL under an open-loop load, and checks every answer
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit status: 0 valid, 1 violation (or an error with --fail-on-error), 2 could not run."
)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    /// Print one JSON object instead of a table
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Measure throughput, latency and CPU per commit
    Commit {
        /// Length of the measured window
        #[arg(long, value_name = "SECONDS", default_value = "15", value_parser = parse_seconds)]
        duration: Duration,
        /// Also count the CPU time of this process and its descendants; repeatable
        #[arg(long = "pid", value_name = "ROLE=PID", value_parser = parse_process)]
        processes: Vec<Process>,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Measure the longest wait of any request around each of many handoffs
    #[command(
        mut_arg("workload", |argument| argument.default_value("application")),
        mut_arg("statements", |argument| argument.default_value("named"))
    )]
    Handoff {
        /// Handoffs of the busiest database
        #[arg(long = "handoffs", value_name = "N", default_value = "300")]
        handoff_count: NonZeroUsize,
        /// Move this many of the busiest databases at once
        #[arg(long = "concurrent", value_name = "N", default_value = "1")]
        moved_count: NonZeroUsize,
        /// Alternate between --size and this size; if they are equal, only change the node
        #[arg(long, value_name = "SIZE", default_value = "large")]
        to_size: Size,
        /// Cancel a handoff that takes longer
        #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
        handoff_timeout: Duration,
        /// Skip the windows without a handoff, which halves the run time
        #[arg(long)]
        no_control: bool,
        /// Add a session that holds a temp table of this size; needs --statements named
        #[arg(long, value_name = "MIB", default_value_t = 0)]
        temp_table_mib: u32,
        /// Also time this many other databases on each compute node of either size
        #[arg(long = "neighbours", value_name = "N", default_value_t = 0)]
        neighbour_count: usize,
        /// Restart the nodes of a `tenure up --no-restart` behind proxies that add this to every round trip between them
        #[arg(long, value_name = "MILLISECONDS")]
        round_trip_ms: Option<u16>,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Measure latency while sessions postpone a handoff, and how soon it completes after them
    Postponed {
        /// Length of each postponement, and of the window without a handoff before it
        #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
        duration: Duration,
        /// Handoffs of the busiest database
        #[arg(long = "rounds", value_name = "N", default_value = "2")]
        round_count: NonZeroUsize,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Measure the load and its neighbours while sessions of its database repeat a long query
    LongQueries {
        /// Length of each window with queries, and of the one without before it
        #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
        duration: Duration,
        /// Lightly loaded databases for each compute node of the load's size
        #[arg(long = "neighbours", value_name = "N", default_value_t = 0)]
        neighbour_count: usize,
        #[command(flatten)]
        options: LongQueryOptions,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Measure latency while another database on the same thread runs runaway statements
    Runaway {
        /// The kinds of runaway, comma-separated [default: all]
        #[arg(long = "kind", value_name = "KIND", value_enum, value_delimiter = ',')]
        runaways: Vec<Runaway>,
        /// Length of each window with runaways, and of the one without before it
        #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
        duration: Duration,
        /// Pairs of windows for each kind
        #[arg(long = "rounds", value_name = "N", default_value = "3")]
        round_count: NonZeroUsize,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Measure waits and errors while one node of `tenure up --no-restart` is killed or paused
    Faults {
        /// The faults to inject, comma-separated [default: all]
        #[arg(
            long = "fault",
            value_name = "FAULT",
            value_enum,
            value_delimiter = ','
        )]
        faults: Vec<Fault>,
        /// Injections of each fault
        #[arg(long = "repeats", value_name = "N", default_value = "3")]
        repeat_count: NonZeroUsize,
        /// How long the node stays dead or paused
        #[arg(long, value_name = "SECONDS", default_value = "6", value_parser = parse_seconds)]
        outage: Duration,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Update rows for a long time, and sample latency, memory, disk space and the object store
    Soak(crate::soak::SoakArguments),
    /// Measure transactions whose client waits a network round trip for each statement
    Interactive {
        /// Length of the measured window
        #[arg(long, value_name = "SECONDS", default_value = "15", value_parser = parse_seconds)]
        duration: Duration,
        /// Load before the measurement starts; checked but not timed
        #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = parse_seconds)]
        warmup: Duration,
        /// Also count the CPU time of this process and its descendants; repeatable
        #[arg(long = "pid", value_name = "ROLE=PID", value_parser = parse_process)]
        processes: Vec<Process>,
        #[command(flatten)]
        target: TargetArguments,
        #[command(flatten)]
        options: InteractiveOptions,
    },
    /// Forward TCP connections with a delay, to put a round trip between any client and a server
    Relay {
        /// The address on which to accept clients
        listen_address: SocketAddr,
        server_address: SocketAddr,
        /// Each direction is delayed by half of it
        #[arg(long, value_name = "MICROSECONDS", default_value_t = 2600)]
        round_trip_us: u32,
    },
    /// Cut or slow one node's links to one role, and measure how long service takes to recover
    LinkFault {
        /// Data directory of `tenure up --no-restart --compute small=3 --gateways 2`, whose nodes this ends
        #[arg(long, value_name = "DIR", default_value = "./.tenure")]
        data_dir: PathBuf,
        #[command(flatten)]
        options: LinkFaultOptions,
    },
    /// Measure how long any database cannot commit when the leader's zone of `tenure up --no-restart --zones 3` fails
    #[command(
        mut_arg("database_count", |argument| argument.default_value("100")),
        mut_arg("zipf_exponent", |argument| argument.default_value("0"))
    )]
    ZoneOutage(crate::zones::ZoneOutageArguments),
    /// Time a transaction of four statements with a delay between the zones
    ZoneLatency(crate::zones::ZoneLatencyArguments),
    /// Run a scenario with many databases on the cluster of `tenure up`
    Fleet {
        /// Data directory of a running `tenure up`
        #[arg(long, value_name = "DIR", default_value = "./.tenure", global = true)]
        data_dir: PathBuf,
        #[command(subcommand)]
        scenario: Scenario,
    },
    /// Compare the wakes, handoffs and cold scans of existing databases
    Wake(crate::wake::WakeArguments),
    /// Check a history in JSON lines, as --history writes it
    Check {
        file: PathBuf,
        /// serializable, repeatable-read or read-committed
        #[arg(long, value_name = "LEVEL", default_value = "serializable")]
        isolation: Isolation,
    },
}

#[derive(Args)]
pub struct RunArguments {
    /// Load before the measurement starts; checked but not timed
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = parse_seconds)]
    pub warmup: Duration,
    /// Write the history to this file as JSON lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Keep the databases; they are also kept after a violation
    #[arg(long)]
    pub keep_databases: bool,
    /// Exit with status 1 after any client error or incomplete handoff
    #[arg(long)]
    pub fail_on_error: bool,
    #[command(flatten)]
    pub target: TargetArguments,
    #[command(flatten)]
    pub load: LoadOptions,
}

#[derive(Args)]
#[command(next_help_heading = "Target")]
pub struct TargetArguments {
    /// Data directory of a running `tenure up`
    #[arg(long, value_name = "DIR", default_value = "./.tenure", conflicts_with_all = ["admin_urls", "url"])]
    data_dir: PathBuf,
    /// Admin API of a cluster; repeatable or comma-separated
    #[arg(long = "admin-url", value_name = "URL", value_delimiter = ',', requires_all = ["admin_token", "gateways"])]
    admin_urls: Vec<String>,
    /// Token for --admin-url
    #[arg(
        long,
        value_name = "TOKEN",
        env = "TENURE_ADMIN_TOKEN",
        hide_env_values = true
    )]
    admin_token: Option<String>,
    /// Gateway of the cluster at --admin-url; repeatable or comma-separated
    #[arg(
        long = "gateway",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        requires = "admin_urls"
    )]
    gateways: Vec<String>,
    /// Drive PostgreSQL instead, as a user who may create databases
    #[arg(long, conflicts_with = "admin_urls")]
    url: Option<String>,
}

impl TargetArguments {
    pub fn find_object_directory(&self) -> Option<PathBuf> {
        let directory = self.data_dir.join("object-store");
        (self.admin_urls.is_empty() && directory.is_dir()).then_some(directory)
    }

    pub fn find_local_nodes(&self) -> Result<LocalNodes, Error> {
        if self.url.is_some() || !self.admin_urls.is_empty() {
            return Err(Error::InvalidOptions(
                "faults need a cluster on this machine: use --data-dir".into(),
            ));
        }
        LocalNodes::from_data_dir(&self.data_dir)
    }

    pub fn resolve_target(&self) -> Result<Target, Error> {
        match (&self.url, &self.admin_token) {
            (Some(url), _) => Target::from_postgres_url(url),
            (None, Some(token)) if !self.admin_urls.is_empty() => {
                let admin = AdminClient::new(self.admin_urls.clone(), token.clone())?;
                Target::from_addresses(admin, &self.gateways, None)
            }
            _ => Target::from_data_dir(&self.data_dir),
        }
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text
        .parse()
        .ok()
        .filter(|seconds| (0.0..=1e6).contains(seconds));
    seconds
        .map(Duration::from_secs_f64)
        .ok_or("expected a number of seconds from 0 to 1000000")
}

fn parse_process(text: &str) -> Result<Process, &'static str> {
    let parse_parts = || {
        let (role, pid) = text.split_once('=')?;
        Some(Process {
            monitoring_url: None,
            role: role.to_owned(),
            data_dir: None,
            pid: pid.parse().ok().filter(|&pid| pid > 0)?,
        })
    };
    parse_parts().ok_or("expected ROLE=PID, such as postgres=4242")
}
