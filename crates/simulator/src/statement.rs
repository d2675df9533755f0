//! The statements that clients send to the stand-in engine, and their results. Both are JSON, so
//! that a trace shows them.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_checker::{Key, Value};
use tenure_protocol::record::split_record_requests;
use tenure_protocol::statement::{Execution, Step};
use tenure_protocol::{Lsn, SqlError, SqlState, WriterId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Statement {
    Append(Key, Value),
    /// Returns the list's length and at most this many of its last values.
    Read(Key, usize),
    /// Like `Read`, and runs for this long.
    SlowRead(Key, usize, Duration),
    /// Appends to the session's temp list, and returns all of it.
    AppendTemp(Value),
    /// Returns the session's temp list.
    ReadTemp,
    SetPragma,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Row {
    pub writer: WriterId,
    /// The snapshot of a transaction that has only read, or else the head of the log when the statement ended.
    pub observed_lsn: Option<Lsn>,
    pub length: u64,
    pub values: Vec<Value>,
}

impl From<Statement> for Step {
    fn from(statement: Statement) -> Self {
        Self::Execute(Execution::new(encode_value(&statement)))
    }
}

pub fn is_append(step: &Step) -> bool {
    matches!(step, Step::Execute(it) if matches!(decode_value(&it.sql), Statement::Append(..)))
}

pub fn get_run_time(step: &Step) -> Option<Duration> {
    let Step::Execute(execution) = step else {
        return None;
    };
    match decode_value(&execution.sql) {
        Statement::SlowRead(.., run_time) => Some(run_time),
        _ => None,
    }
}

/// The one error that needs no fault.
pub fn create_conflict_error() -> SqlError {
    SqlError::new(
        SqlState::SERIALIZATION_FAILURE,
        "a list has changed since it was read",
    )
}

pub fn encode_value(value: &impl Serialize) -> Bytes {
    let json = serde_json::to_vec(value);
    json.expect("the value has no map with non-string keys")
        .into()
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> T {
    serde_json::from_slice(bytes).expect("the simulator encoded these bytes")
}

/// Returns `record` as its engine appended it.
pub fn remove_record_requests(record: &Bytes) -> Bytes {
    let (_, rest) = split_record_requests(record).expect("a writer encoded the record");
    record.slice_ref(rest)
}
