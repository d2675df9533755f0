//! Runs a range of seeds, or replays one with its trace.

use std::io::Write;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use tenure_simulator::{Event, run_link_seed, run_seed, run_seeds};

/// Runs Tenure's protocol state machines under seeded faults
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Instead of random faults, impair the links of one node and check the time to recover
    #[arg(long, global = true)]
    link_matrix: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run consecutive seeds, and print the failures and the coverage
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        #[arg(long, default_value = "2")]
        threads: NonZeroUsize,
        /// Stop after this many seeds have failed
        #[arg(long, default_value = "10")]
        max_failures: NonZeroUsize,
    },
    /// Run one seed, and print every message, fault and catalog change
    Replay { seed: u64 },
}

fn main() -> ExitCode {
    let mut lines = Vec::new();
    let arguments = Arguments::parse();
    let run_seed = if arguments.link_matrix {
        run_link_seed
    } else {
        run_seed
    };
    let has_passed = match arguments.command {
        Command::Run {
            first_seed,
            seed_count,
            threads,
            max_failures,
        } => {
            let start_time = Instant::now();
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let summary = run_seeds(run_seed, seeds, threads.get(), max_failures.get());
            for event in Event::ALL {
                let count = summary.coverage.get(event).unwrap_or(&0);
                lines.push(format!("{count:>12} {event:?}"));
            }
            for (seed, violation) in &summary.failures {
                lines.push(format!("seed {seed} failed: {violation}"));
            }
            lines.push(format!(
                "{} of {} seeds failed; simulated {:.1} h in {:.1} s",
                summary.failures.len(),
                summary.seed_count,
                summary.simulated_time.as_secs_f64() / 3600.0,
                start_time.elapsed().as_secs_f64(),
            ));
            summary.failures.is_empty()
        }
        Command::Replay { seed } => {
            let report = run_seed(seed, true);
            lines = report.trace;
            report.violation.is_none()
        }
    };
    // A pager may close the pipe early.
    let _ = writeln!(std::io::stdout(), "{}", lines.join("\n"));
    ExitCode::from(u8::from(!has_passed))
}
