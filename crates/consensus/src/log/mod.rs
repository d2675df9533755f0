//! The replicated log of one database: a [`Proposer`] in its writer and an [`AcceptorLog`] on each
//! acceptor.
//!
//! The controller grants a term to one proposer. The proposer collects a quorum of votes, each a
//! promise to refuse older terms, and continues the most advanced voter's log. A record is
//! committed once a majority of acceptors has synced it *and* reached the start of the term.
//!
//! An acceptor cannot tell whether it restarted on a current disk, so every log begins as
//! *recovering* and counts toward no majority until it provably holds all that it may have
//! acknowledged before.
//!
//! Neither state machine does I/O or reads a clock. `journal/decisions/log/term-fencing.md` and
//! `journal/decisions/log/acceptor-recovery.md` give the reason for each rule.

mod acceptor;
mod journal;
mod proposer;
mod recovery;
mod validation;

pub use acceptor::{AcceptorLog, Output, Reply};
pub use journal::{JournalEntry, LogMetadata};
pub use proposer::{Backlog, ElectionMode, Proposer, ProposerEvent, ProposerLimits};
pub use tenure_protocol::messages::append::Round;
pub use validation::MessageError;
