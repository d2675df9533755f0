//! Errors as a PostgreSQL client receives them.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

/// A five-character PostgreSQL error code.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

macro_rules! define_sql_states {
    ($($name:ident = $code:literal,)*) => {
        impl SqlState {
            $(pub const $name: Self = Self(*$code);)*

            /// Returns false for a code that only a routine's `RAISE` produces.
            pub fn is_predefined(self) -> bool {
                [$(Self::$name,)*].contains(&self)
            }
        }
    };
}

define_sql_states! {
    SUCCESSFUL_COMPLETION = b"00000",
    WARNING = b"01000",
    PRIVILEGE_NOT_REVOKED = b"01006",
    CONNECTION_FAILURE = b"08006",
    TRANSACTION_RESOLUTION_UNKNOWN = b"08007",
    PROTOCOL_VIOLATION = b"08P01",
    FEATURE_NOT_SUPPORTED = b"0A000",
    NO_ACTIVE_HANDLER = b"0Z002",
    CASE_NOT_FOUND = b"20000",
    CARDINALITY_VIOLATION = b"21000",
    DATA_EXCEPTION = b"22000",
    STRING_DATA_RIGHT_TRUNCATION = b"22001",
    NUMERIC_VALUE_OUT_OF_RANGE = b"22003",
    ZERO_LENGTH_CHARACTER_STRING = b"2200F",
    SEQUENCE_GENERATOR_LIMIT_EXCEEDED = b"2200H",
    NULL_VALUE_NOT_ALLOWED = b"22004",
    ERROR_IN_ASSIGNMENT = b"22005",
    INVALID_DATETIME_FORMAT = b"22007",
    DATETIME_FIELD_OVERFLOW = b"22008",
    INVALID_TIME_ZONE_DISPLACEMENT_VALUE = b"22009",
    SUBSTRING_ERROR = b"22011",
    DIVISION_BY_ZERO = b"22012",
    INVALID_FRAME_OFFSET = b"22013",
    INVALID_ARGUMENT_FOR_NTILE = b"22014",
    INTERVAL_FIELD_OVERFLOW = b"22015",
    INVALID_ARGUMENT_FOR_NTH_VALUE = b"22016",
    INVALID_REGULAR_EXPRESSION = b"2201B",
    INVALID_ARGUMENT_FOR_LOGARITHM = b"2201E",
    INVALID_ARGUMENT_FOR_POWER_FUNCTION = b"2201F",
    INVALID_ROW_COUNT_IN_LIMIT_CLAUSE = b"2201W",
    INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE = b"2201X",
    CHARACTER_NOT_IN_REPERTOIRE = b"22021",
    INVALID_PARAMETER_VALUE = b"22023",
    INVALID_ESCAPE_SEQUENCE = b"22025",
    STRING_DATA_LENGTH_MISMATCH = b"22026",
    ARRAY_SUBSCRIPT_ERROR = b"2202E",
    INVALID_TEXT_REPRESENTATION = b"22P02",
    INVALID_BINARY_REPRESENTATION = b"22P03",
    BAD_COPY_FILE_FORMAT = b"22P04",
    UNTRANSLATABLE_CHARACTER = b"22P05",
    INTEGRITY_CONSTRAINT_VIOLATION = b"23000",
    NOT_NULL_VIOLATION = b"23502",
    FOREIGN_KEY_VIOLATION = b"23503",
    UNIQUE_VIOLATION = b"23505",
    CHECK_VIOLATION = b"23514",
    ACTIVE_SQL_TRANSACTION = b"25001",
    READ_ONLY_SQL_TRANSACTION = b"25006",
    NO_ACTIVE_SQL_TRANSACTION = b"25P01",
    IN_FAILED_SQL_TRANSACTION = b"25P02",
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT = b"25P03",
    TRANSACTION_TIMEOUT = b"25P04",
    INVALID_SQL_STATEMENT_NAME = b"26000",
    TRIGGERED_DATA_CHANGE_VIOLATION = b"27000",
    INVALID_AUTHORIZATION_SPECIFICATION = b"28000",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS_STILL_EXIST = b"2BP01",
    EXTERNAL_ROUTINE_INVOCATION_EXCEPTION = b"39000",
    NO_RETURN_STATEMENT = b"2F005",
    INVALID_CURSOR_NAME = b"34000",
    INVALID_SAVEPOINT_SPECIFICATION = b"3B001",
    INVALID_CATALOG_NAME = b"3D000",
    INVALID_SCHEMA_NAME = b"3F000",
    SERIALIZATION_FAILURE = b"40001",
    DEADLOCK_DETECTED = b"40P01",
    SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION = b"42000",
    INSUFFICIENT_PRIVILEGE = b"42501",
    SYNTAX_ERROR = b"42601",
    INVALID_NAME = b"42602",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    DUPLICATE_ALIAS = b"42712",
    DUPLICATE_FUNCTION = b"42723",
    AMBIGUOUS_FUNCTION = b"42725",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    INVALID_FOREIGN_KEY = b"42830",
    CANNOT_COERCE = b"42846",
    UNDEFINED_FUNCTION = b"42883",
    GENERATED_ALWAYS = b"428C9",
    UNDEFINED_TABLE = b"42P01",
    UNDEFINED_PARAMETER = b"42P02",
    DUPLICATE_CURSOR = b"42P03",
    DUPLICATE_PREPARED_STATEMENT = b"42P05",
    DUPLICATE_SCHEMA = b"42P06",
    DUPLICATE_TABLE = b"42P07",
    AMBIGUOUS_ALIAS = b"42P09",
    INVALID_COLUMN_REFERENCE = b"42P10",
    INVALID_CURSOR_DEFINITION = b"42P11",
    INVALID_FUNCTION_DEFINITION = b"42P13",
    INDETERMINATE_DATATYPE = b"42P18",
    WINDOWING_ERROR = b"42P20",
    INVALID_TABLE_DEFINITION = b"42P16",
    INVALID_OBJECT_DEFINITION = b"42P17",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    PROGRAM_LIMIT_EXCEEDED = b"54000",
    STATEMENT_TOO_COMPLEX = b"54001",
    TOO_MANY_COLUMNS = b"54011",
    TOO_MANY_ARGUMENTS = b"54023",
    OBJECT_NOT_IN_PREREQUISITE_STATE = b"55000",
    OBJECT_IN_USE = b"55006",
    CANNOT_CHANGE_RUNTIME_PARAMETER = b"55P02",
    LOCK_NOT_AVAILABLE = b"55P03",
    QUERY_CANCELED = b"57014",
    ADMIN_SHUTDOWN = b"57P01",
    CRASH_SHUTDOWN = b"57P02",
    CANNOT_CONNECT_NOW = b"57P03",
    IO_ERROR = b"58030",
    RAISE_EXCEPTION = b"P0001",
    NO_DATA_FOUND = b"P0002",
    TOO_MANY_ROWS = b"P0003",
    ASSERT_FAILURE = b"P0004",
    INTERNAL_ERROR = b"XX000",
    DATA_CORRUPTED = b"XX001",
}

impl SqlState {
    pub fn from_code(code: &str) -> Option<Self> {
        let bytes: [u8; 5] = code.as_bytes().try_into().ok()?;
        bytes
            .iter()
            .all(u8::is_ascii_alphanumeric)
            .then_some(Self(bytes))
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// Returns whether the gateway reports this error as `FATAL` and closes the connection.
    pub fn is_fatal(self) -> bool {
        [
            Self::ADMIN_SHUTDOWN,
            Self::CRASH_SHUTDOWN,
            Self::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
            Self::TRANSACTION_TIMEOUT,
        ]
        .contains(&self)
    }

    /// A class counts as Tenure's own unless it is listed here.
    fn get_default_origin(self) -> ErrorOrigin {
        match self {
            Self::SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION => ErrorOrigin::Tenure,
            Self::INSUFFICIENT_PRIVILEGE | Self::OBJECT_IN_USE => ErrorOrigin::Unknown,
            _ => match &self.0[..2] {
                [b'2' | b'3', _] | b"0Z" | b"42" | b"55" | b"P0" => ErrorOrigin::Program,
                // PostgreSQL has most of these limits too, but higher ones.
                b"54" => ErrorOrigin::Unknown,
                _ => ErrorOrigin::Tenure,
            },
        }
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The box keeps each `Result` on the path of a successful statement in registers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{}: {}", .0.state, .0.message)]
#[serde(transparent)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub hint: Option<String>,
    /// PostgreSQL's `W` field, such as the line and column of a `COPY`.
    pub context: Option<Box<str>>,
    /// PostgreSQL's `R` field. Drivers match on it to recognize a stale prepared statement.
    pub routine: Option<String>,
    #[serde(default)]
    pub diagnostics: Diagnostics,
    /// `None` stands for the default of `state`. Only the node that has created the error knows it.
    #[serde(skip)]
    origin: Option<ErrorOrigin>,
}

/// Whether PostgreSQL would raise an error too. That decides which exception handlers catch it, since a routine
/// that goes on after an error of Tenure's own commits other effects than in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ErrorOrigin {
    /// PostgreSQL raises it for the same statement and data, or a routine has raised it.
    Program,
    /// Like `Program` under the `DateStyle` `MDY`. Another order of the fields can make the input valid.
    DateOrder,
    /// The program may be invalid, or may use what Tenure lacks. `WHEN OTHERS` does not catch it.
    Unknown,
    /// A refusal, a fault, or a signal that ends the attempt of a statement. No handler catches it.
    Tenure,
}

impl ErrorOrigin {
    /// For a name or a value that Tenure rejects.
    pub fn for_rejected_input(is_valid_in_postgres: bool) -> Self {
        match is_valid_in_postgres {
            true => Self::Tenure,
            false => Self::Program,
        }
    }
}

/// The fields from which a program learns what an error concerns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Diagnostics {
    pub detail: Option<String>,
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    /// The number of a character in the statement's text, from 1.
    pub position: Option<u32>,
    #[serde(default)]
    pub data_type: Option<String>,
}

impl SqlError {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            state,
            message: message.into(),
            hint: None,
            context: None,
            routine: None,
            diagnostics: Diagnostics::default(),
            origin: None,
        }))
    }

    /// Overrides the default of the error's state.
    #[must_use]
    pub fn with_origin(mut self, origin: ErrorOrigin) -> Self {
        self.origin = Some(origin);
        self
    }

    /// Returns whether it was given the origin `Program`, as by a routine's `RAISE`, and does not only default to that.
    pub fn has_explicit_program_origin(&self) -> bool {
        self.origin == Some(ErrorOrigin::Program)
    }

    pub fn get_origin(&self) -> ErrorOrigin {
        (self.origin).unwrap_or_else(|| self.state.get_default_origin())
    }

    #[must_use]
    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }

    #[must_use]
    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.diagnostics.detail = Some(detail.into());
        self
    }

    #[must_use]
    pub fn with_table(mut self, schema: &str, table: &str) -> Self {
        self.diagnostics.schema = Some(schema.into());
        self.diagnostics.table = Some(table.into());
        self
    }

    #[must_use]
    pub fn with_constraint(mut self, constraint: &str) -> Self {
        self.diagnostics.constraint = Some(constraint.into());
        self
    }

    /// Returns the memory that it holds.
    pub fn get_size(&self) -> usize {
        let Diagnostics {
            detail,
            schema,
            table,
            column,
            constraint,
            data_type,
            ..
        } = &self.diagnostics;
        let texts = [
            &self.hint, detail, schema, table, column, constraint, data_type,
        ]
        .into_iter()
        .flatten();
        size_of::<ErrorFields>() + self.message.len() + texts.map(String::len).sum::<usize>()
    }

    pub fn into_fields(self) -> ErrorFields {
        *self.0
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}
