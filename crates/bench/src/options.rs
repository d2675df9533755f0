//! The shape of a load. These are also the flags that every measurement shares.

use std::num::{NonZeroU32, NonZeroUsize};
use std::str::FromStr;

use clap::{Args, FromArgMatches, ValueEnum};
use serde::Serialize;
use tenure_checker::Isolation;
use tenure_protocol::Size;

use crate::Error;
use crate::application::READER_SESSION_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Many tables; reads, autocommit writes and transactions, of which a few stay open for seconds
    Application,
    /// Autocommit: half UPDATE by key, half INSERT
    Writes,
    /// BEGIN, UPDATE, SELECT, INSERT, COMMIT, with a round trip for each
    Transactions,
    /// Autocommit SELECT by key
    Reads,
    /// Reads and appends of whole lists, autocommit and in transactions: the strictest check
    ListAppend,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Statements {
    /// Parse each time, in databases with session_state "pin"
    Unnamed,
    /// Prepare once for each session, in databases with session_state "migrate"
    Named,
    /// Like `unnamed`, with the values written into the text
    Literal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rate {
    /// Closed loop: each session sends its next transaction as soon as the last one ends.
    Peak,
    #[serde(untagged)]
    PerSecond(u32),
}

impl FromStr for Rate {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.eq_ignore_ascii_case("peak") {
            return Ok(Self::Peak);
        }
        let rate = text
            .parse::<NonZeroU32>()
            .map_err(|_| "expected a positive integer or `peak`")?;
        Ok(Self::PerSecond(rate.get()))
    }
}

#[derive(Clone, Debug, Serialize, Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// What each transaction does
    #[arg(long, value_enum, default_value = "writes")]
    pub workload: Workload,
    /// Which statements of the extended protocol to use
    #[arg(long, value_enum, default_value = "unnamed")]
    pub statements: Statements,
    /// With `--statements named`, each session prepares all statements before the load starts
    #[arg(long = "prepare-ahead")]
    pub prepares_ahead: bool,
    /// Poisson arrivals per second over all databases, or `peak` for a closed loop; `application` adds as many reads
    #[arg(long, default_value = "3000")]
    pub rate: Rate,
    /// Sessions in all, spread evenly over databases and gateways
    #[arg(long = "sessions", value_name = "N", default_value_t = 300)]
    pub session_count: usize,
    /// Databases to create
    #[arg(long = "databases", value_name = "N", default_value_t = 1)]
    pub database_count: usize,
    /// Rows loaded into each database [default: 100000], or its active lists [default: 100]
    #[arg(long = "keys", value_name = "N")]
    pub key_count: Option<u32>,
    /// Tables of the `application` workload, which share the rows
    #[arg(long = "tables", value_name = "N", default_value = "200")]
    pub table_count: NonZeroU32,
    /// Give the loaded table a secondary index, which every write changes
    #[arg(long = "indexed")]
    pub is_indexed: bool,
    /// Zipf exponent of keys and of databases; 0 is uniform
    #[arg(long = "zipf", value_name = "EXPONENT", default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// Initial size of each database
    #[arg(long, default_value = "small")]
    pub size: Size,
    /// The setting of each database, if not Tenure's default
    #[arg(long, value_name = "MODE")]
    pub concurrency_control: Option<String>,
    /// serializable, repeatable-read or read-committed: the level of each transaction, and of the check
    #[arg(long, value_name = "LEVEL")]
    pub isolation: Option<Isolation>,
    /// Threads that run the sessions
    #[arg(long = "threads", value_name = "N", default_value = "4")]
    pub thread_count: NonZeroUsize,
    /// Seed of the arrival times and the keys
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Default for LoadOptions {
    /// Returns the defaults of the command line.
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("load")).get_matches_from(["load"]);
        Self::from_arg_matches(&matches).expect("every flag has a default")
    }
}

impl LoadOptions {
    pub(crate) fn get_key_count(&self) -> u64 {
        let default = if self.workload == Workload::ListAppend {
            100
        } else {
            100_000
        };
        self.key_count.map_or(default, u64::from)
    }

    /// Includes the sessions that only run long reads, which follow the others.
    pub(crate) fn get_total_session_count(&self) -> usize {
        match self.workload {
            Workload::Application => self.session_count + READER_SESSION_COUNT,
            _ => self.session_count,
        }
    }

    pub(crate) fn validate_values(&self) -> Result<(), Error> {
        let Self {
            session_count,
            database_count,
            zipf_exponent,
            ..
        } = *self;
        let problem = if !(1..=session_count).contains(&database_count) {
            format!(
                "--databases is {database_count}, and must be from 1 to --sessions ({session_count})"
            )
        } else if !(0.0..=10.0).contains(&zipf_exponent) {
            format!("--zipf is {zipf_exponent}, and must be from 0 to 10")
        } else if self.key_count == Some(0) || self.rate == Rate::PerSecond(0) {
            "--keys and --rate must be positive".to_owned()
        } else if self.prepares_ahead && self.statements != Statements::Named {
            "--prepare-ahead needs --statements named".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::InvalidOptions(problem))
    }
}
