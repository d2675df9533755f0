//! The `tenure` command: a local cluster, the node roles, and the admin client.

mod admin;
mod cluster_directory;
mod demo;
mod process;
mod up;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tenure_engine::{CachingAllocator, CountingAllocator};

use crate::process::LogFormat;

#[global_allocator]
static ALLOCATOR: CountingAllocator<CachingAllocator> = CountingAllocator(CachingAllocator);

const EXAMPLES: &str = "\
Examples:
  tenure up                       Start a cluster on this machine
  tenure db create shop           Create a database and print its URL
  tenure db shell shop            Connect to it with psql
  tenure db resize shop large     Move its writer to a large node, keeping its sessions
  tenure node list                Show the nodes and their states";

#[derive(Debug, Parser)]
#[command(version = tenure_protocol::Build::NAME, about, after_help = EXAMPLES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, one process for each node
    Up(up::Options),
    /// Resize and kill a writer under load on a temporary cluster, and check the result
    Demo(demo::Options),
    /// Create, inspect, resize and delete databases
    Db(admin::Invocation<admin::DatabaseCommand>),
    /// List, drain, replace and remove nodes
    Node(admin::Invocation<admin::NodeCommand>),
    /// Show and change the settings and the version of the whole cluster
    Cluster(admin::Invocation<admin::ClusterCommand>),
    /// Back up and restore the catalog
    Catalog(admin::Invocation<admin::CatalogCommand>),
    /// Print the state of all nodes and databases as JSON, without secrets or SQL, for a bug report
    #[command(after_help = "Example:\n  tenure diagnostics > diagnostics.json")]
    Diagnostics(admin::CommonOptions),
    /// Run a gateway, which accepts PostgreSQL connections
    Gateway(RoleOptions<tenure_gateway::Options>),
    /// Run a controller, which holds the catalog and serves the admin API
    Controller(RoleOptions<tenure_controller::Options>),
    /// Run a compute node, which executes SQL
    Compute(RoleOptions<tenure_compute::Options>),
    /// Run an acceptor, which stores the logs
    Acceptor(RoleOptions<tenure_acceptor::Options>),
    /// Run a page server, which turns the logs into pages
    PageServer(RoleOptions<tenure_page_server::Options>),
    /// Print a completion script for a shell
    #[command(after_help = "Example:\n  source <(tenure completions bash)")]
    Completions { shell: clap_complete::Shell },
}

#[derive(Debug, clap::Args)]
#[group(skip)]
struct RoleOptions<T: clap::Args> {
    #[command(flatten)]
    options: T,
    /// The format of the log on stderr. TENURE_LOG sets its filter, such as `debug`
    #[arg(
        long,
        value_name = "FORMAT",
        env = "TENURE_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
}

impl<T: clap::Args> RoleOptions<T> {
    fn run_role<E: std::error::Error>(self, run: fn(T) -> Result<(), E>) -> anyhow::Result<()> {
        process::prepare_node_process(self.log_format)?;
        // A role's error message already includes its causes.
        run(self.options).map_err(|error| anyhow::anyhow!("{error}"))
    }
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(options) => block_on(up::run_cluster(options)),
        Command::Demo(options) => block_on(demo::run_demo(options)),
        Command::Db(invocation) => block_on(admin::run_database_command(invocation)),
        Command::Node(invocation) => block_on(admin::run_node_command(invocation)),
        Command::Cluster(invocation) => block_on(admin::run_cluster_command(invocation)),
        Command::Catalog(invocation) => block_on(admin::run_catalog_command(invocation)),
        Command::Diagnostics(options) => block_on(admin::print_diagnostics(options)),
        Command::Gateway(role) => role.run_role(tenure_gateway::run),
        Command::Controller(role) => role.run_role(tenure_controller::run),
        Command::Compute(role) => {
            process::prevent_memory_stalls();
            role.run_role(tenure_compute::run)
        }
        Command::Acceptor(role) => {
            process::prevent_memory_stalls();
            role.run_role(tenure_acceptor::run)
        }
        Command::PageServer(role) => role.run_role(tenure_page_server::run),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "tenure", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
    }
}

fn block_on(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build()?.block_on(future)
}

fn main() -> ExitCode {
    let is_closed_pipe = |error: &anyhow::Error| {
        error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe)
    };
    match run_command(Arguments::parse().command) {
        Err(error) if !is_closed_pipe(&error) => {
            let _ = writeln!(io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
        _ => ExitCode::SUCCESS,
    }
}
