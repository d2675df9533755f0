//! The parameters that exist, and the values that each accepts.
//!
//! A value that would change what a client receives, and that Tenure does not implement, is refused.
//! One that only asks for weaker guarantees is accepted and has no effect.

use smol_str::{SmolStr, format_smolstr};
use tenure_protocol::{ErrorOrigin, IsolationName, SessionIsolation, SqlError, SqlState};

pub use crate::environment::SESSION_AUTHORIZATION;
use crate::errors::create_unsupported_error;
use crate::search_path::{SEARCH_PATH_PARAMETER, SearchPath};

pub const APPLICATION_NAME: &str = "application_name";
pub const IDLE_IN_TRANSACTION_TIMEOUT: &str = "idle_in_transaction_session_timeout";
pub const INTERVAL_STYLE: &str = "IntervalStyle";
pub const LOCK_TIMEOUT: &str = "lock_timeout";
pub const STATEMENT_TIMEOUT: &str = "statement_timeout";
pub const TRANSACTION_TIMEOUT: &str = "transaction_timeout";
pub const TIME_ZONE: &str = "TimeZone";
pub const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
pub const DEFAULT_ISOLATION: &str = SessionIsolation::DEFAULT_PARAMETER;
// These are properties of the transaction, which the session answers itself.
pub const ISOLATION: &str = SessionIsolation::TRANSACTION_PARAMETER;
/// The microseconds since the client's `BEGIN`, in the statement that follows its step. No parameter can have this name.
pub const TRANSACTION_AGE_ENTRY: &str = "Transaction age";
pub const DATE_STYLE: &str = "DateStyle";
pub const READ_ONLY: &str = "transaction_read_only";

/// The PostgreSQL version whose protocol and catalog queries Tenure answers.
pub const SERVER_VERSION: &str = "15.0";

const MAX_NAME_SIZE: usize = 255;
const MAX_VALUE_SIZE: usize = 4096;
/// Units of time in milliseconds, largest first.
const TIME_UNITS: [(&str, u32); 5] = [
    ("d", 86_400_000),
    ("h", 3_600_000),
    ("min", 60_000),
    ("s", 1000),
    ("ms", 1),
];
/// The value of [`DEFAULT_ISOLATION`] in a session that follows its database's setting.
const DATABASE_ISOLATION: &str = "default";
const LOCALES: &[&str] = &["C", "C.UTF-8", "POSIX", "en_US.UTF-8", "en_US.utf8"];
const TRUE_SPELLINGS: &[&str] = &["on", "true", "yes", "1"];
const FALSE_SPELLINGS: &[&str] = &["off", "false", "no", "0"];

pub struct Definition {
    pub name: &'static str,
    pub default: &'static str,
    /// Whether a change is announced with `ParameterStatus`.
    pub is_reported: bool,
    kind: Kind,
}

#[derive(Clone, Copy)]
enum Kind {
    Constant,
    Text,
    Boolean,
    Duration,
    Isolation,
    /// Accepts these spellings, all of which leave the default in effect.
    Fixed(&'static [&'static str]),
    Encoding,
    DateStyle,
    TimeZone,
    SearchPath,
    SearchConfiguration,
    /// A number from 0 to 1.
    Fraction,
    /// Accepts these values, in any letter case.
    Choice(&'static [&'static str]),
}

impl Definition {
    pub(crate) fn is_constant(&self) -> bool {
        matches!(self.kind, Kind::Constant)
    }

    /// Returns whether every session has the default.
    pub(crate) fn is_fixed(&self) -> bool {
        matches!(self.kind, Kind::Constant | Kind::Fixed(_)) && self.name != SESSION_AUTHORIZATION
    }

    /// Returns `pg_settings.vartype`.
    pub(crate) fn get_type_name(&self) -> &'static str {
        match self.kind {
            Kind::Duration => "integer",
            Kind::Fraction => "real",
            _ if self.default.parse::<i64>().is_ok() => "integer",
            _ if matches!(self.default, "on" | "off") => "bool",
            Kind::Choice(_) | Kind::Isolation => "enum",
            _ => "string",
        }
    }

    /// Returns `value` as `pg_settings` has it, and its unit.
    pub(crate) fn split_unit(&self, value: String) -> (String, Option<&'static str>) {
        match (self.kind, parse_milliseconds(&value)) {
            (Kind::Duration, Some(milliseconds)) => (milliseconds.to_string(), Some("ms")),
            _ => (value, None),
        }
    }
}

const fn define_parameter(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition {
        name,
        default,
        is_reported: false,
        kind,
    }
}

const fn define_reported(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition {
        is_reported: true,
        ..define_parameter(name, default, kind)
    }
}

#[rustfmt::skip]
pub const DEFINITIONS: &[Definition] = &[
    define_reported(APPLICATION_NAME, "", Kind::Text),
    define_parameter("bytea_output", "hex", Kind::Fixed(&["hex"])),
    define_parameter("check_function_bodies", "on", Kind::Boolean),
    define_reported("client_encoding", "UTF8", Kind::Encoding),
    define_parameter("client_min_messages", "notice", Kind::Text),
    define_reported(DATE_STYLE, "ISO, MDY", Kind::DateStyle),
    define_parameter("default_table_access_method", "heap", Kind::Fixed(&["heap"])),
    define_parameter("default_tablespace", "", Kind::Fixed(&[""])),
    define_parameter("default_text_search_config", "pg_catalog.english", Kind::SearchConfiguration),
    define_parameter("default_transaction_deferrable", "off", Kind::Boolean),
    define_parameter(DEFAULT_ISOLATION, DATABASE_ISOLATION, Kind::Isolation),
    define_reported(DEFAULT_READ_ONLY, "off", Kind::Boolean),
    define_parameter("enable_bitmapscan", "on", Kind::Boolean),
    define_parameter("enable_hashagg", "on", Kind::Boolean),
    define_parameter("enable_hashjoin", "on", Kind::Boolean),
    define_parameter("enable_indexonlyscan", "on", Kind::Boolean),
    define_parameter("enable_indexscan", "on", Kind::Boolean),
    define_parameter("enable_mergejoin", "on", Kind::Boolean),
    define_parameter("enable_nestloop", "on", Kind::Boolean),
    define_parameter("enable_seqscan", "on", Kind::Boolean),
    define_parameter("enable_sort", "on", Kind::Boolean),
    define_parameter("escape_string_warning", "on", Kind::Boolean),
    define_parameter("extra_float_digits", "1", Kind::Choice(&["1", "2", "3"])),
    define_parameter("gin_fuzzy_search_limit", "0", Kind::Text),
    define_parameter(IDLE_IN_TRANSACTION_TIMEOUT, "30s", Kind::Duration),
    define_reported("in_hot_standby", "off", Kind::Constant),
    define_reported("integer_datetimes", "on", Kind::Constant),
    define_reported(INTERVAL_STYLE, "postgres", Kind::Choice(&["postgres", "iso_8601"])),
    define_reported("is_superuser", "off", Kind::Constant),
    define_parameter("jit", "off", Kind::Fixed(&["on", "off", "true", "false", "yes", "no", "1", "0"])),
    define_parameter("lc_collate", "C.UTF-8", Kind::Constant),
    define_parameter("lc_ctype", "C.UTF-8", Kind::Constant),
    define_parameter("lc_messages", "C.UTF-8", Kind::Fixed(LOCALES)),
    define_parameter("lc_monetary", "C.UTF-8", Kind::Fixed(LOCALES)),
    define_parameter("lc_numeric", "C.UTF-8", Kind::Fixed(LOCALES)),
    define_parameter("lc_time", "C.UTF-8", Kind::Fixed(LOCALES)),
    define_parameter(LOCK_TIMEOUT, "0", Kind::Duration),
    define_parameter("maintenance_work_mem", "64MB", Kind::Text),
    define_parameter("max_identifier_length", "63", Kind::Constant),
    define_parameter("max_index_keys", "32", Kind::Constant),
    define_parameter("max_parallel_workers_per_gather", "0", Kind::Text),
    define_parameter("pg_trgm.similarity_threshold", "0.3", Kind::Fraction),
    define_parameter("pg_trgm.strict_word_similarity_threshold", "0.5", Kind::Fraction),
    define_parameter("pg_trgm.word_similarity_threshold", "0.6", Kind::Fraction),
    define_parameter("plan_cache_mode", "auto", Kind::Choice(&["auto", "force_generic_plan", "force_custom_plan"])),
    define_parameter("random_page_cost", "4", Kind::Text),
    define_parameter("row_security", "on", Kind::Boolean),
    define_parameter(SEARCH_PATH_PARAMETER, "public", Kind::SearchPath),
    define_reported("server_encoding", "UTF8", Kind::Constant),
    define_reported("server_version", SERVER_VERSION, Kind::Constant),
    define_parameter("server_version_num", "150000", Kind::Constant),
    define_reported(SESSION_AUTHORIZATION, "", Kind::Constant),
    define_reported("standard_conforming_strings", "on", Kind::Fixed(TRUE_SPELLINGS)),
    define_parameter(STATEMENT_TIMEOUT, "0", Kind::Duration),
    define_parameter("synchronize_seqscans", "on", Kind::Boolean),
    define_parameter("synchronous_commit", "on", Kind::Fixed(&["on", "off", "local", "remote_write", "remote_apply"])),
    define_reported(TIME_ZONE, "UTC", Kind::TimeZone),
    define_parameter("track_counts", "off", Kind::Constant),
    define_parameter(ISOLATION, DATABASE_ISOLATION, Kind::Isolation),
    define_parameter(READ_ONLY, "off", Kind::Constant),
    define_parameter(TRANSACTION_TIMEOUT, "0", Kind::Duration),
    define_parameter("work_mem", "4MB", Kind::Text),
    define_parameter("xmloption", "content", Kind::Text),
];

pub fn find_definition(name: &str) -> Option<&'static Definition> {
    DEFINITIONS
        .iter()
        .find(|it| it.name.eq_ignore_ascii_case(name))
}

pub fn get_canonical_name(name: &str) -> &str {
    find_definition(name).map_or(name, |definition| definition.name)
}

pub fn iter_names<'a>() -> impl Iterator<Item = &'a str> {
    DEFINITIONS.iter().map(|definition| definition.name)
}

/// Checks `value` and returns it as `SHOW` prints it. A name with a dot is the application's own.
pub fn normalize_value(name: &str, value: &str) -> Result<SmolStr, SqlError> {
    if name.len() > MAX_NAME_SIZE || value.len() > MAX_VALUE_SIZE {
        let message = format!(
            "a parameter's name is limited to {MAX_NAME_SIZE} bytes, and its value to {MAX_VALUE_SIZE}"
        );
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    if name.eq_ignore_ascii_case("plpgsql.extra_errors") && !is_any_of(value, &["none", ""]) {
        return Err(create_unsupported_error(
            "plpgsql.extra_errors",
            "Use INTO STRICT, or set plpgsql.extra_warnings, which has no effect.",
        ));
    }
    let Some(definition) = find_definition(name) else {
        let is_custom = name.contains('.');
        return is_custom
            .then(|| value.into())
            .ok_or_else(|| create_unknown_error(name));
    };
    let refuse_value = |expected: &str| create_value_error(name, value, expected);
    match definition.kind {
        Kind::Constant => Err(SqlError::new(
            SqlState::CANNOT_CHANGE_RUNTIME_PARAMETER,
            format!("parameter \"{name}\" cannot be changed"),
        )),
        Kind::Text => Ok(value.into()),
        Kind::SearchConfiguration => match crate::text_search::Configuration::from_name(value) {
            Ok(configuration) => Ok(format_smolstr!("pg_catalog.{}", configuration.get_name())),
            Err(_) => Err(refuse_value("simple or english")),
        },
        Kind::Fraction => (value
            .trim()
            .parse::<f64>()
            .ok()
            .filter(|it| (0.0..=1.0).contains(it)))
        .map(|it| format_smolstr!("{it}"))
        .ok_or_else(|| refuse_value("a number from 0 to 1")),
        Kind::Boolean => Ok(format_boolean(parse_boolean(name, value)?).into()),
        Kind::Duration => (parse_milliseconds(value).map(format_milliseconds))
            .ok_or_else(|| refuse_value("a duration such as 500ms, 30s or 5min")),
        Kind::Isolation if value == DATABASE_ISOLATION => Ok(value.into()),
        Kind::Isolation => Ok(parse_isolation(name, value)?.as_str().into()),
        Kind::Fixed(spellings) if is_any_of(value, spellings) => Ok(definition.default.into()),
        Kind::Choice(spellings) if is_any_of(value, spellings) => {
            Ok(value.to_ascii_lowercase().into())
        }
        Kind::Fixed(spellings) | Kind::Choice(spellings) => {
            Err(refuse_value(&spellings.join(" or ")))
        }
        Kind::Encoding => {
            let letters: String = value.chars().filter(char::is_ascii_alphanumeric).collect();
            match letters.to_ascii_uppercase().as_str() {
                "UTF8" | "UNICODE" => Ok("UTF8".into()),
                // libpq chooses it in the C locale. It means no conversion.
                "SQLASCII" => Ok("SQL_ASCII".into()),
                _ => Err(refuse_value("UTF8")),
            }
        }
        Kind::TimeZone => Ok(crate::datetime::parse_time_zone(value)?.1.into()),
        Kind::SearchPath => SearchPath::parse(value)
            .map(|_| value.into())
            .ok_or_else(|| refuse_value("a list of schemas")),
        Kind::DateStyle => {
            let is_supported = |part: &str| is_any_of(part.trim(), &["iso", "mdy", "dmy", "ymd"]);
            let is_iso = value.split(',').all(is_supported);
            // The order changes no result, since a date whose fields are ambiguous is refused.
            let order = value
                .rsplit(',')
                .map(str::trim)
                .find(|it| !it.eq_ignore_ascii_case("iso"));
            let style = format!("ISO, {}", order.unwrap_or("MDY").to_ascii_uppercase());
            (is_iso.then(|| style.into())).ok_or_else(|| refuse_value("ISO"))
        }
    }
}

pub fn parse_boolean(name: &str, value: &str) -> Result<bool, SqlError> {
    let is_true = is_any_of(value, TRUE_SPELLINGS);
    let is_valid = is_true || is_any_of(value, FALSE_SPELLINGS);
    (is_valid.then_some(is_true)).ok_or_else(|| create_value_error(name, value, "on or off"))
}

pub fn parse_isolation(name: &str, value: &str) -> Result<IsolationName, SqlError> {
    let list_names = || IsolationName::ALL.map(IsolationName::as_str).join(" or ");
    IsolationName::parse(value).ok_or_else(|| create_value_error(name, value, &list_names()))
}

pub fn format_boolean(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

/// Parses a number with an optional unit, rounding up so that a short timeout is not disabled.
pub fn parse_milliseconds(text: &str) -> Option<u32> {
    let text = text.trim();
    let number = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let factor = match &text[number.len()..] {
        "" => 1,
        unit => TIME_UNITS.iter().find(|(name, _)| *name == unit)?.1,
    };
    let milliseconds = (number.trim().parse::<f64>().ok()? * f64::from(factor)).ceil();
    ((0.0..=f64::from(i32::MAX)).contains(&milliseconds)).then_some(milliseconds as u32)
}

pub fn format_milliseconds(milliseconds: u32) -> SmolStr {
    let is_exact =
        |(_, factor): &&(_, u32)| milliseconds > 0 && milliseconds.is_multiple_of(*factor);
    let (unit, factor) = TIME_UNITS.iter().find(is_exact).unwrap_or(&("", 1));
    format_smolstr!("{}{unit}", milliseconds / factor)
}

fn is_any_of(value: &str, spellings: &[&str]) -> bool {
    spellings.iter().any(|it| it.eq_ignore_ascii_case(value))
}

pub fn create_unknown_error(name: &str) -> SqlError {
    let message = format!("unrecognized configuration parameter \"{name}\"");
    SqlError::new(SqlState::UNDEFINED_OBJECT, message).with_origin(match name.contains('.') {
        true => ErrorOrigin::Program,
        false => ErrorOrigin::Unknown,
    })
}

fn create_value_error(name: &str, value: &str, expected: &str) -> SqlError {
    let message = format!("invalid value for parameter \"{name}\": \"{value}\"");
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(format!("Use {expected}."))
}
