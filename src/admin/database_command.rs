//! The grammar of `tenure db`.

use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use serde::{Serialize, Serializer};

use super::login::LoginCommand;

const SIZES: [&str; 3] = ["small", "medium", "large"];
pub const POLICIES: [&str; 2] = ["pin", "migrate"];

#[derive(Debug, clap::Subcommand)]
pub enum DatabaseCommand {
    /// Create a database and print its credentials
    #[command(after_help = "\
Examples:
  tenure db create shop
  tenure db create shop --size medium --idle-timeout 1h --session-state migrate")]
    Create {
        /// Up to 63 letters, digits, underscores and hyphens
        name: String,
        /// The size of its compute node [default: small]
        #[arg(long, value_parser = SIZES)]
        size: Option<String>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Create a database from the present or a past state of another, without copying its pages
    ///
    /// It gets the other's present size and settings, except for those given here.
    #[command(after_help = "\
Examples:
  tenure db branch shop shop-test
  tenure db branch shop shop-restored --at 10m
  tenure db branch shop shop-restored --at '2027-01-07 14:30:00+01'")]
    Branch {
        /// The existing database
        ancestor: String,
        /// The new database
        name: String,
        #[command(flatten)]
        position: Position,
        /// The size of its compute node [default: the ancestor's]
        #[arg(long, value_parser = SIZES)]
        size: Option<String>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Create a database from a PostgreSQL database, or from a SQLite file, which is only read
    ///
    /// It first reports what Tenure would refuse or treat differently in a PostgreSQL database, and then copies one
    /// snapshot. After any interruption, the same command resumes.
    #[command(after_help = "\
Examples:
  tenure db import shop shop.db
  tenure db import shop postgresql://owner@db.example.com/shop --follow")]
    Import {
        /// The new database
        name: String,
        /// The SQLite file, or a postgresql:// URI. Other users can see an argument, so put the password in PGPASSWORD
        source: OsString,
        #[command(flatten)]
        postgres_options: super::postgres_import::PostgresOptions,
        /// If a value cannot be converted, import all as they are, as for an export of an earlier release
        #[arg(long = "keep-values")]
        keeps_values: bool,
        /// The size of its compute node [default: small]
        #[arg(long, value_parser = SIZES)]
        size: Option<String>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Write a consistent copy of a database to a new SQLite file, while writes go on
    #[command(after_help = "Example:\n  tenure db export shop shop.db")]
    Export {
        name: String,
        /// The SQLite file, which must not exist
        file: PathBuf,
        #[command(flatten)]
        position: Position,
        /// Keep the schema's calls of Tenure's functions, for a later import instead of plain SQLite
        #[arg(long = "exact-schema")]
        is_schema_exact: bool,
    },
    /// List the databases, with their current load or cumulative usage
    #[command(after_help = "\
Examples:
  tenure db list --state running --search shop
  tenure db list --sort cpu --limit 10
  tenure db list --usage")]
    List(ListOptions),
    /// Show a database's state, usage, placement, settings and latest handoff
    Show { name: String },
    /// Change a database's settings
    #[command(after_help = "Example:\n  tenure db update shop --session-state migrate")]
    Update {
        name: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Hand the writer off to a node of another size, keeping its sessions
    #[command(after_help = "\
Examples:
  tenure db resize shop large
  tenure db resize shop small --session-state migrate")]
    Resize {
        name: String,
        #[arg(value_parser = SIZES)]
        size: String,
        #[command(flatten)]
        options: HandoffOptions,
    },
    /// Hand the writer off to another node, keeping its sessions
    #[command(after_help = "\
Examples:
  tenure db move shop
  tenure db move shop compute-small-2")]
    Move {
        name: String,
        /// The compute node [default: another node of the same size]
        node: Option<String>,
        #[command(flatten)]
        options: HandoffOptions,
    },
    /// List a database's last 16 handoffs, with the duration of each phase
    Handoffs { name: String },
    /// Cancel the handoff that is in progress
    CancelHandoff { name: String },
    /// Stop a database that has no sessions. The next connection wakes it
    Stop { name: String },
    /// Close a database's sessions, stop it, and refuse logins until it is resumed
    Suspend { name: String },
    /// Let clients connect to a suspended database again
    Resume { name: String },
    /// Delete a database that has no sessions, with all its data
    Delete {
        name: String,
        /// Do not ask for confirmation on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Bring back a deleted database with its logins and settings, within the grace period
    Undelete { name: String },
    /// Return a database to a past state, keeping its name, logins and settings
    ///
    /// Its sessions are closed. It prints the command that undoes the restore.
    #[command(after_help = "\
Examples:
  tenure db restore shop --at 10m
  tenure db restore shop --at '2027-01-07 14:30:00+01'")]
    #[command(mut_group("Position", |group| group.required(true)))]
    Restore {
        name: String,
        #[command(flatten)]
        position: Position,
    },
    /// Create, list or delete a database's logins
    #[command(subcommand)]
    Login(LoginCommand),
    /// Print a database's connection URL
    ///
    /// The URL includes the password only if this program generated it and saved it in --data-dir.
    /// The cluster itself does not store passwords.
    #[command(after_help = "Example:\n  pgbench -n -f script.sql \"$(tenure db url shop)\"")]
    Url { name: String },
    /// Replace a database's password and print the new one. Connected sessions stay
    ResetPassword { name: String },
    /// Connect to a database with psql
    #[command(after_help = "\
Examples:
  tenure db shell shop
  tenure db shell shop -- -c 'SELECT count(*) FROM orders'")]
    Shell {
        name: String,
        /// Arguments for psql
        #[arg(last = true)]
        psql_arguments: Vec<OsString>,
    },
    /// List a database's sessions, and what makes each postpone a handoff
    Sessions { name: String },
    /// List a database's recent wakes, stops, handoffs, failovers, stalls and restores, with their reasons
    Events { name: String },
    /// List the statements on which a database has spent the most time
    Statements { name: String },
    /// Apply a SQL file once to every database, or to those with a prefix
    #[command(after_help = "Example:\n  tenure db migrate 012-add-invoices.sql --prefix customer-")]
    Migrate(super::migration::MigrationOptions),
    /// Close a session, rolling back its open transaction
    EndSession {
        name: String,
        /// The id that `tenure db sessions` shows
        session: String,
    },
    /// Show the state of a database's log on each acceptor
    Log { name: String },
}

#[derive(Debug, clap::Args)]
pub struct ListOptions {
    /// List only the databases in this state
    #[arg(long, value_parser = ["stopped", "starting", "running", "stopping", "suspended"])]
    pub state: Option<String>,
    /// List only the databases whose name contains this text
    #[arg(long, value_name = "TEXT")]
    pub search: Option<String>,
    /// Sort by this column. Numbers are in descending order
    #[arg(long, value_name = "COLUMN", default_value = "name")]
    pub sort: SortColumn,
    /// List only the first N databases
    #[arg(long, value_name = "N")]
    pub limit: Option<NonZeroUsize>,
    /// Show the cumulative awake time, CPU time and storage. Sorting by one of them implies this
    #[arg(long = "usage")]
    pub shows_usage: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum SortColumn {
    Name,
    Running,
    Requests,
    Cpu,
    Data,
    AwakeTime,
    CpuTime,
    Storage,
}

impl SortColumn {
    pub fn get_api_field(self) -> &'static str {
        match self {
            Self::Name => "name",
            Self::Running => "running_request_count",
            Self::Requests => "requests_per_second",
            Self::Cpu => "cpu_percent",
            Self::Data => "data_size_bytes",
            Self::AwakeTime => "awake_time_ms",
            Self::CpuTime => "cpu_time_us",
            Self::Storage => "storage_byte_hours",
        }
    }

    pub fn is_cumulative(self) -> bool {
        matches!(self, Self::AwakeTime | Self::CpuTime | Self::Storage)
    }
}

/// Serializes to the API's request body. An absent flag is an absent field.
#[derive(Debug, Default, PartialEq, Serialize, clap::Args)]
pub struct Settings {
    /// Stop the database this long after its last session closes, such as 30s or 1h (initially 5m)
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(rename = "idle_timeout_ms", serialize_with = "serialize_milliseconds")]
    #[serde(skip_serializing_if = "Option::is_none")]
    idle_timeout: Option<Duration>,
    /// How long an idle session keeps the database awake; 0 means until it closes (initially default,
    /// which follows `tenure cluster show`)
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| parse_nullable_duration(text, "default"))]
    #[serde(
        rename = "idle_lease_timeout_ms",
        skip_serializing_if = "Option::is_none"
    )]
    idle_lease_timeout: Option<NullableNumber>,
    /// Whether temp objects, prepared statements and PRAGMAs postpone a handoff or move with it
    /// (initially default, which follows `tenure cluster show`)
    #[arg(long, value_name = "POLICY", value_parser = ["pin", "migrate", "default"])]
    #[serde(skip_serializing_if = "Option::is_none")]
    session_state: Option<String>,
    /// Whether the controller resizes the database by its load (initially true)
    #[arg(long, value_name = "BOOLEAN")]
    #[serde(skip_serializing_if = "Option::is_none")]
    autoscale: Option<bool>,
    /// Whether the controller moves the writer to a less busy node or thread of its size (initially
    /// default, which follows --autoscale)
    #[arg(long, value_name = "true|false|default", value_parser = parse_nullable_boolean)]
    #[serde(skip_serializing_if = "Option::is_none")]
    rebalance: Option<NullableBoolean>,
    /// Whether another node keeps a copy of the writer's cache for a failover (initially auto, which
    /// does so while the database is busy)
    #[arg(long, value_name = "POLICY", value_parser = ["auto", "on", "off"])]
    #[serde(skip_serializing_if = "Option::is_none")]
    standby: Option<String>,
    /// The most sessions at one time (initially 1000)
    #[arg(long, value_name = "N")]
    #[serde(skip_serializing_if = "Option::is_none")]
    max_sessions: Option<u32>,
    /// Refuse writes that would grow the database beyond this size, such as 1000000 or 10GiB
    /// (initially none)
    #[arg(long, value_name = "SIZE", value_parser = parse_nullable_size)]
    #[serde(skip_serializing_if = "Option::is_none")]
    max_size_bytes: Option<NullableNumber>,
    /// The longest that a statement may run. A session can only lower it (initially none)
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| parse_nullable_duration(text, "none"))]
    #[serde(
        rename = "statement_timeout_ms",
        skip_serializing_if = "Option::is_none"
    )]
    statement_timeout: Option<NullableNumber>,
    /// Each session's initial idle_in_transaction_session_timeout; 0 turns it off (initially 30s)
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| parse_nullable_duration(text, "default"))]
    #[serde(
        rename = "idle_in_transaction_timeout_ms",
        skip_serializing_if = "Option::is_none"
    )]
    idle_in_transaction_timeout: Option<NullableNumber>,
    /// What a transaction locks once it has written: the database, the rows that it reads, or only its
    /// own rows (initially hybrid)
    #[arg(long, value_name = "MODE", value_parser = ["lock", "hybrid", "optimistic"])]
    #[serde(skip_serializing_if = "Option::is_none")]
    concurrency_control: Option<String>,
    /// The isolation level of a transaction that names none (initially default, which follows
    /// `tenure cluster show`)
    #[arg(long, value_name = "LEVEL", value_parser = create_isolation_parser(Some("default")))]
    #[serde(skip_serializing_if = "Option::is_none")]
    default_isolation: Option<String>,
    /// How long past states stay available to restore, branch and export, such as 10m or 7d (initially 24h)
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(rename = "retention_ms", serialize_with = "serialize_milliseconds")]
    #[serde(skip_serializing_if = "Option::is_none")]
    retention: Option<Duration>,
}

/// Serializes to null for the arguments `none` and `default`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct NullableNumber(Option<u64>);

/// Serializes to null for the argument `default`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct NullableBoolean(Option<bool>);

fn parse_nullable_boolean(text: &str) -> Result<NullableBoolean, &'static str> {
    let value = (text != "default").then(|| text.parse());
    (value.transpose().map(NullableBoolean)).map_err(|_| "expected true, false or default")
}

fn parse_nullable_duration(text: &str, null_keyword: &str) -> Result<NullableNumber, String> {
    let duration = (text != null_keyword).then(|| humantime::parse_duration(text));
    (duration.transpose())
        .map(|duration| NullableNumber(duration.map(convert_to_milliseconds)))
        .map_err(|_| format!("expected a duration, such as 30s, or {null_keyword}"))
}

fn parse_nullable_size(text: &str) -> Result<NullableNumber, &'static str> {
    let size = (text != "none").then(|| text.parse().map(|ByteSize(size)| size));
    (size.transpose().map(NullableNumber)).map_err(|_| "expected a size, such as 10GiB, or none")
}

/// A state of a database within its retention period. The default is the newest.
#[derive(Debug, Serialize, clap::Args)]
#[group(multiple = false)]
pub struct Position {
    /// Use the state at this log position
    #[arg(long, value_name = "N")]
    lsn: Option<u64>,
    /// Use the state at this time, such as 2027-01-07T14:30:00Z, or this long ago, such as 10m
    #[arg(long = "at", value_name = "TIME", value_parser = parse_timestamp_us)]
    timestamp_us: Option<u64>,
}

impl Position {
    pub fn build_query(&self) -> Vec<(&'static str, String)> {
        let fields = [("lsn", self.lsn), ("timestamp_us", self.timestamp_us)];
        let format_field = |(name, value): (_, Option<u64>)| Some((name, value?.to_string()));
        fields.into_iter().filter_map(format_field).collect()
    }
}

/// Accepts each level with hyphens or as the API spells it, and returns the API's spelling.
pub fn create_isolation_parser(
    extra_value: Option<&'static str>,
) -> impl TypedValueParser<Value = String> {
    let levels = [
        PossibleValue::new("serializable"),
        PossibleValue::new("repeatable-read").alias("repeatable_read"),
        PossibleValue::new("read-committed").alias("read_committed"),
    ];
    PossibleValuesParser::new(
        levels
            .into_iter()
            .chain(extra_value.map(PossibleValue::new)),
    )
    .map(|level| level.replace('-', "_"))
}

fn parse_timestamp_us(text: &str) -> Result<u64, &'static str> {
    let timestamp = match humantime::parse_duration(text) {
        Ok(age) => jiff::Timestamp::now().checked_sub(age),
        Err(_) => text.parse(),
    };
    let timestamp_us = timestamp
        .ok()
        .and_then(|time| time.as_microsecond().try_into().ok());
    timestamp_us.ok_or("expected a time with its UTC offset, such as 2027-01-07T14:30:00Z, or a duration, such as 10m")
}

#[derive(Debug, clap::Args)]
pub struct HandoffOptions {
    /// Override the database's policy for this handoff: with `migrate`, session state moves too
    #[arg(long, value_name = "POLICY", value_parser = POLICIES)]
    pub session_state: Option<String>,
    /// Move temp objects, prepared statements and PRAGMAs too. Short for --session-state migrate
    #[arg(long, conflicts_with = "session_state")]
    pub migrate_sessions: bool,
    /// Return once the handoff is requested
    #[arg(long)]
    pub no_wait: bool,
}

fn serialize_milliseconds<S: Serializer>(
    duration: &Option<Duration>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    duration.map(convert_to_milliseconds).serialize(serializer)
}

/// Rounds up, because 0 turns some timeouts off.
pub fn convert_to_milliseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX)
}
