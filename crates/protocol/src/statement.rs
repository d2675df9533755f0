//! What a gateway asks a writer's engine to run, and what comes back.
//!
//! The gateway keeps everything about a session that can outlive a writer and sends it with each
//! [`Request`], so any writer can serve the session's next one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::SqlState;
use crate::{SessionIsolation, SqlError, WriterId};

/// A PostgreSQL type OID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TypeOid(pub u32);

impl TypeOid {
    /// The client leaves the type to the server.
    pub const UNSPECIFIED: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Text,
    Binary,
}

impl Format {
    /// Returns the format of the value at `index`, from a list as PostgreSQL's `Bind` gives it: an
    /// empty list means text, and a single format applies to every value.
    pub fn select(formats: &[Self], index: usize) -> Self {
        match formats {
            [format] => *format,
            _ => formats.get(index).copied().unwrap_or(Self::Text),
        }
    }
}

/// Names something that exists only in a writer's memory. Unique across the cluster. `writer` created
/// it, and a handoff may have moved it since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateId {
    pub writer: WriterId,
    pub sequence: u64,
}

/// Names one version of a database's schema. Unique across the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SchemaId {
    pub writer: WriterId,
    pub lsn: crate::Lsn,
}

/// Names the state that one transaction reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotId {
    pub transaction: StateId,
    pub lsn: crate::Lsn,
}

/// One bit for each connection PRAGMA that a session has changed from its default. The engine
/// assigns the bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PragmaSet(pub u32);

impl PragmaSet {
    /// The bit of `PRAGMA import_mode`, which the sessions of `tenure db import` set.
    pub const IMPORT_MODE_INDEX: usize = 7;

    pub fn is_import_mode(self) -> bool {
        self.0 >> Self::IMPORT_MODE_INDEX & 1 == 1
    }

    /// Returns whether these PRAGMAs postpone a handoff under the policy `pin`.
    pub fn is_pinning(self) -> bool {
        self != Self::default() && !self.is_import_mode()
    }
}

/// A value of the `TimeZone` parameter, in a form that is cheap to send with every request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeZoneId {
    /// East of UTC.
    OffsetSeconds(i32),
    /// The CRC-32 of an IANA name.
    NameChecksum(u32),
}

impl Default for TimeZoneId {
    fn default() -> Self {
        Self::OffsetSeconds(0)
    }
}

/// A value of the `IntervalStyle` parameter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IntervalStyle {
    #[default]
    Postgres,
    Iso8601,
}

/// The run-time parameters that a session has set, such as `search_path`, by their canonical names.
///
/// Each name and each value ends with a zero byte, so that a copy for every statement is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings(pub Bytes);

impl Settings {
    pub fn compute_checksum(&self) -> u32 {
        crc32fast::hash(&self.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut texts = str::from_utf8(&self.0).unwrap_or_default().split('\0');
        std::iter::from_fn(move || texts.next().zip(texts.next()))
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter()
            .find_map(|(other, value)| (other == name).then_some(value))
    }
}

impl<'a> FromIterator<(&'a str, &'a str)> for Settings {
    fn from_iter<T: IntoIterator<Item = (&'a str, &'a str)>>(entries: T) -> Self {
        let texts = entries
            .into_iter()
            .flat_map(|(name, value)| [name, "\0", value, "\0"]);
        Self(String::from_iter(texts).into())
    }
}

/// A session's state between two requests. The gateway returns the last value it received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionState {
    /// The open transaction. A writer that does not have it refuses the request with `40001`.
    pub transaction: Option<StateId>,
    /// The number of steps that `transaction` has run. A writer whose copy of it has run another
    /// number refuses the request with `40001`.
    pub step_count: u32,
    /// The schema of `transaction`'s snapshot, unless the session may see another one than others there do.
    pub schema: Option<SchemaId>,
    /// The session's temp objects. A writer that does not have them refuses with `57P02`.
    pub temp_objects: Option<StateId>,
    /// The session-level advisory locks. A writer that does not have them refuses likewise.
    pub advisory_locks: Option<StateId>,
    pub pragmas: PragmaSet,
    /// The gateway sets it for each request.
    pub time_zone: TimeZoneId,
    /// The gateway sets it for each request.
    pub interval_style: IntervalStyle,
    /// The Unix time at which the open transaction began.
    pub transaction_time_us: Option<u64>,
    pub last_insert_rowid: i64,
    pub change_count: u64,
    pub total_change_count: u64,
    #[serde(default)]
    pub isolation: SessionIsolation,
    /// How many statements have changed a `currval`. A writer that has counted another number discards those values.
    #[serde(default)]
    pub sequence_use_count: u32,
    /// The channels that the session listens to.
    #[serde(default)]
    pub listener: Option<StateId>,
    /// The session's login may change nothing. The gateway sets it for each request.
    #[serde(default)]
    pub is_login_read_only: bool,
    /// A failed autocommit statement keeps no write, in spite of `OR FAIL` or `RAISE(FAIL)`.
    #[serde(default)]
    pub is_autocommit_atomic: bool,
    /// [`Settings::compute_checksum`], since a fetch has no settings. The gateway sets it for each request.
    #[serde(default)]
    pub settings_checksum: u32,
}

/// The session parameters that the writer enforces. Zero disables a timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeouts {
    pub statement_ms: u32,
    /// For each wait for a lock.
    pub lock_ms: u32,
    pub idle_in_transaction_ms: u32,
}

/// Steps that run in order, in one round trip.
///
/// The first error skips the remaining steps and rolls back the open transaction, unless that has
/// a savepoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub state: SessionState,
    pub timeouts: Timeouts,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Begin(TransactionMode),
    Commit,
    Rollback,
    Savepoint(String),
    ReleaseSavepoint(String),
    RollbackToSavepoint(String),
    /// Checks a statement without running it, and outputs its [`Description`].
    Describe {
        sql: Bytes,
        parameter_types: Vec<TypeOid>,
        #[serde(default)]
        settings: Settings,
    },
    /// Runs a statement. Outside a transaction it commits by itself.
    Execute(Execution),
    /// Continues a suspended [`Execution`] of the open transaction.
    Fetch(RowLimit),
    /// The cursor need not exist. Like a first read, this fixes the transaction's snapshot.
    CloseCursor(CursorId),
    /// Drops the session's temp objects.
    DiscardTempObjects,
}

impl Step {
    /// Returns a [`Self::Describe`] with the default settings.
    pub fn describe(sql: Bytes, parameter_types: Vec<TypeOid>) -> Self {
        Self::Describe {
            sql,
            parameter_types,
            settings: Settings::default(),
        }
    }

    /// Returns whether it executes a statement that contains `text`, in any letter case.
    pub fn contains_sql(&self, text: &str) -> bool {
        matches!(self, Self::Execute(execution)
            if (execution.sql.windows(text.len())).any(|it| it.eq_ignore_ascii_case(text.as_bytes())))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionMode {
    /// Takes locks as its statements need them.
    Deferred,
    /// Takes the write lock at once.
    Immediate,
    ReadOnly,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Execution {
    /// One statement as the client wrote it, in UTF-8.
    pub sql: Bytes,
    /// The types that the client declared or was told. The writer infers any others.
    pub parameter_types: Vec<TypeOid>,
    pub parameter_formats: Vec<Format>,
    /// The values as the client encoded them. `None` is NULL. `COPY FROM` has one value instead,
    /// with any number of rows.
    pub parameters: Vec<Option<Bytes>>,
    pub result_formats: Vec<Format>,
    /// The column types that the client was told. If they have changed, the step fails with
    /// `0A000`. If `None`, the writer outputs a [`Description`] before any row.
    pub result_types: Option<Vec<TypeOid>>,
    /// The [`checksum_names`] of those columns, with which a change of their names fails likewise.
    pub result_name_checksum: Option<u32>,
    /// `sql` was prepared in another time zone. If a literal depends on that, the step fails likewise.
    pub has_time_zone_changed: bool,
    /// The Unix time at which `sql` was prepared, if that was in an earlier transaction. If a literal
    /// such as `'today'` had another value then, the step fails likewise.
    pub prepare_time_s: Option<u32>,
    pub row_limit: Option<RowLimit>,
    #[serde(default)]
    pub settings: Settings,
}

pub fn checksum_names(columns: &[Column]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for column in columns {
        hasher.update(column.name.as_bytes());
        hasher.update(&[0]);
    }
    hasher.finalize()
}

impl Execution {
    /// Returns the size of the text and the values.
    pub fn get_size(&self) -> usize {
        self.sql.len()
            + self
                .parameters
                .iter()
                .flatten()
                .map(Bytes::len)
                .sum::<usize>()
    }

    /// Without parameters or a row limit, and with described results in text format.
    pub fn new(sql: Bytes) -> Self {
        Self {
            sql,
            parameter_types: Vec::new(),
            parameter_formats: Vec::new(),
            parameters: Vec::new(),
            result_formats: Vec::new(),
            result_types: None,
            result_name_checksum: None,
            has_time_zone_changed: false,
            prepare_time_s: None,
            row_limit: None,
            settings: Settings::default(),
        }
    }
}

/// Names a suspended statement within a session. The gateway assigns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CursorId(pub u32);

impl CursorId {
    /// No portal has this cursor.
    pub const UNUSED: Self = Self(u32::MAX);
}

/// Suspends a statement after `row_count` rows, which may be zero. Inside a transaction it stays
/// open as `cursor`; outside one, the remaining rows are discarded and the statement commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowLimit {
    pub cursor: CursorId,
    pub row_count: u32,
}

impl RowLimit {
    /// The `row_count` that fetches all remaining rows.
    pub const UNLIMITED: u32 = u32::MAX;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub type_oid: TypeOid,
    /// PostgreSQL's `atttypmod`, which is -1 for a type without a length or precision.
    pub type_modifier: i32,
    #[serde(default)]
    pub origin: ColumnOrigin,
}

/// The column of a table or view that a result column is. Both fields are 0 for an expression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnOrigin {
    pub table_oid: u32,
    pub column_number: u16,
}

impl Column {
    pub fn new(name: impl Into<String>, type_oid: TypeOid) -> Self {
        Self {
            name: name.into(),
            type_oid,
            type_modifier: -1,
            origin: ColumnOrigin::default(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Description {
    pub parameter_types: Vec<TypeOid>,
    /// Empty for a statement that returns no rows.
    pub columns: Vec<Column>,
}

/// A part of one step's result. Each step that succeeds ends with one `Done` or `Suspended`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Output {
    Description(Description),
    /// Whole PostgreSQL `DataRow` messages, ready for the client's socket.
    Rows(Bytes),
    /// `row_count` is the number of rows changed by a write, or else the number returned.
    Done {
        row_count: u64,
    },
    Suspended,
    /// A `NoticeResponse`, which has the fields of an error.
    Notice((NoticeLevel, SqlError)),
}

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NoticeLevel {
    Debug,
    Log,
    Notice,
    Warning,
    /// A client gets it whatever its `client_min_messages`.
    Info,
}

impl NoticeLevel {
    pub const ALL: [Self; 5] = [
        Self::Debug,
        Self::Log,
        Self::Notice,
        Self::Warning,
        Self::Info,
    ];

    pub fn get_name(self) -> &'static str {
        ["DEBUG", "LOG", "NOTICE", "WARNING", "INFO"][self as usize]
    }

    pub fn get_default_state(self) -> SqlState {
        match self {
            Self::Warning => SqlState::WARNING,
            _ => SqlState::SUCCESSFUL_COMPLETION,
        }
    }
}

impl Output {
    /// Returns the memory that it holds.
    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Rows(rows) => rows.len(),
                Self::Description(Description {
                    columns,
                    parameter_types,
                }) => {
                    let names_size: usize = columns.iter().map(|column| column.name.len()).sum();
                    names_size + size_of_val(&**columns) + size_of_val(&**parameter_types)
                }
                Self::Notice((_, notice)) => notice.get_size(),
                Self::Done { .. } | Self::Suspended => 0,
            }
    }
}

/// The last part of the answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub outputs: Vec<Output>,
    /// The failure of the step after the last one that `outputs` completes.
    pub error: Option<SqlError>,
    pub state: SessionState,
}
