//! Process-wide setup for a node: logging, the descriptor limit, panics and parent death.

use std::io::IsTerminal;

use rustix::process::{Pid, Resource, Rlimit, getppid, getrlimit, setrlimit};
pub use tenure_node::SUPERVISOR_PID_VARIABLE;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn prepare_node_process(log_format: LogFormat) -> anyhow::Result<()> {
    exit_with_supervisor()?;
    start_logging(log_format);
    exit_on_panic();
    raise_descriptor_limit();
    Ok(())
}

fn start_logging(log_format: LogFormat) {
    let filter = EnvFilter::try_from_env("TENURE_LOG")
        .unwrap_or_else(|_| EnvFilter::new("info,openraft=error"));
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // The default reports a failed write on stderr, which panics when the disk is full.
        .log_internal_errors(false);
    match log_format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().init(),
    }
}

/// The cluster recovers from a dead node, but not from one that answers probes without a task
/// that it needs.
fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(101);
    }));
}

/// For a role on the commit path whose memory grows and shrinks under load.
pub fn prevent_memory_stalls() {
    disable_huge_pages();
    // A failure only leaves the stalls.
    let _ = tenure_engine::CachingAllocator::start_purge_thread();
}

/// In a virtual machine, the first access to a 2 MiB page can stall its thread for 6 to 18 ms.
/// `MIMALLOC_ALLOW_THP=2` keeps huge pages, which saves about 6% of the role's CPU and suits
/// hardware on which that access is fast. See `journal/decisions/handoff/handoff-tail.md`.
fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if std::env::var_os("MIMALLOC_ALLOW_THP").is_none() {
        // A refusal only leaves the stalls.
        let _ = nix::sys::prctl::set_thp_disable(true);
    }
}

fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    let raised = Rlimit {
        current: limit.maximum,
        ..limit
    };
    if let Err(error) = setrlimit(Resource::Nofile, raised) {
        tracing::warn!(%error, limit = limit.current, "cannot raise the file descriptor limit");
    }
}

/// Ties this process's life to its supervisor's, if it has one. Otherwise a killed `tenure up`
/// would leave nodes that hold its ports and directories.
pub fn exit_with_supervisor() -> anyhow::Result<()> {
    let parent = std::env::var(SUPERVISOR_PID_VARIABLE).ok();
    let Some(parent) = parent.and_then(|pid| Pid::from_raw(pid.parse().ok()?)) else {
        return Ok(());
    };
    // The kernel's signal also ends a paused process.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    #[cfg(not(target_os = "linux"))]
    std::thread::spawn(move || {
        while getppid() == Some(parent) {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        std::process::exit(1);
    });
    anyhow::ensure!(
        getppid() == Some(parent),
        "the process that {SUPERVISOR_PID_VARIABLE} names is not this one's parent"
    );
    Ok(())
}
