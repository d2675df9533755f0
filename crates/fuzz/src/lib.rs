//! Fuzz targets for the parsers and decoders that this project wrote.
//!
//! A node exits on any panic, so no input from a client, a peer or a disk may cause one. `cargo test`
//! runs each target on mutations of its seeds. For a long run with other mutations:
//!
//! ```sh
//! while TENURE_FUZZ_SEED=$SRANDOM cargo test --test mutations; do :; done
//! ```
//!
//! For a coverage-guided run:
//!
//! ```sh
//! cargo run -p tenure-fuzz --example write_corpus crates/fuzz/libfuzzer/corpus/decoders
//! cargo fuzz run --fuzz-dir crates/fuzz/libfuzzer --sanitizer none decoders
//! ```

mod catalog;
mod client;
mod engine;
mod proposer;
mod replication;
mod routines;
mod search;
mod sql;
mod storage;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the input was valid.
    pub run: fn(&[u8]) -> bool,
    /// Returns valid inputs.
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    client::STARTUP,
    client::MESSAGES,
    sql::STATEMENTS,
    sql::PARAMETERS,
    sql::FUNCTION_CALLS,
    sql::COPY_DATA,
    search::TEXT_SEARCH,
    storage::NODE_MESSAGES,
    storage::ACCEPTOR_MESSAGES,
    storage::JOURNAL_ENTRIES,
    storage::LOG_RECORDS,
    storage::RECORD_REQUESTS,
    storage::LAYER_INDEXES,
    proposer::ACCEPTOR_REPLIES,
    routines::ROUTINE_BODIES,
    client::HTTP_REQUESTS,
    catalog::CATALOG_VALUES,
    engine::SCRIPTS,
    engine::TRANSFER_PARTS,
    engine::FOLLOWED_RECORDS,
    replication::REPLICATION_MESSAGES,
];

fn block_on<T>(future: impl Future<Output = T>) -> T {
    thread_local! {
        static RUNTIME: tokio::runtime::Runtime = {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_time().build().expect("a runtime without I/O needs no resource")
        };
    }
    RUNTIME.with(|runtime| runtime.block_on(future))
}
