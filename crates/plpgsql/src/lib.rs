//! Runs the bodies of functions, procedures, triggers and `DO` blocks.
//!
//! `parser` turns a body in PL/pgSQL or SQL into a `Program`, in which expressions and statements are still text.
//! `interpreter` runs that. It translates each text at its first use, with the variables as parameters, and passes
//! it to a [`Host`]. Nothing here does I/O or links SQLite.

mod cache;
mod conditions;
mod host;
mod interpreter;
mod parser;
mod program;

pub use cache::RoutineCache;
pub use host::{DividedQuery, FailedStatement, Host, RunOptions, StatementResult};
pub use interpreter::{
    CallingRoutine, TriggerEvent, call_routine, call_trigger, check_routine, run_block,
};
pub use parser::check_block_syntax;
