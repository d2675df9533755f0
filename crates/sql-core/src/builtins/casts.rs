//! Which casts exist, where they apply without being written, and the SQLite text for each.

use std::cell::Cell;
use std::sync::Arc;

use jiff::tz::TimeZone;
use tenure_protocol::statement::{IntervalStyle, TypeOid};
use tenure_protocol::{SqlError, SqlState};

use super::{IDENTITY_TEMPLATE, Routine, Volatility};
use crate::decimal::Decimal;
use crate::environment::{Environment, NoEnvironment, SystemCatalog, check_size_limit};
use crate::errors::create_unsupported_error;
use crate::functions::cast_value;
use crate::types::{RecordType, Type, UserType};
use crate::value::Value;

/// Bounds the memory of a plan's constants. It admits the digits of any `double precision`.
const MAX_CONSTANT_GROWTH: usize = 400;

/// Each context also allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CastContext {
    Implicit,
    Assignment,
    Explicit,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Category {
    Array,
    BitString,
    Boolean,
    Composite,
    Enum,
    Interval,
    Network,
    Number,
    String,
    Temporal,
    Untyped,
    Other,
}

pub(super) fn get_category(data_type: Type) -> Category {
    match data_type {
        Type::Array(_) => Category::Array,
        Type::Bool => Category::Boolean,
        Type::INET | Type::CIDR => Category::Network,
        Type::Record(_) => Category::Composite,
        Type::Enum(_) => Category::Enum,
        Type::Interval => Category::Interval,
        Type::Any | Type::SqliteJson | Type::Unknown => Category::Untyped,
        _ if data_type.is_number() || data_type.is_object_identifier() => Category::Number,
        _ if data_type.is_bit_string() => Category::BitString,
        _ if data_type.is_string() => Category::String,
        _ if data_type.is_temporal() => Category::Temporal,
        _ => Category::Other,
    }
}

pub(super) fn is_preferred(data_type: Type) -> bool {
    use Type::*;
    matches!(data_type, Bool | Float8 | Oid | Text | Timestamptz(_))
        || data_type.without_modifier() == Type::VARBIT
}

/// Within a category, a cast to a higher rank is implicit and one to a lower rank needs an assignment.
fn get_rank(data_type: Type) -> Option<u8> {
    Some(match data_type {
        Type::Int2 | Type::Date => 0,
        Type::Int4 | Type::Timestamp(_) => 1,
        Type::Int8 | Type::Timestamptz(_) => 2,
        Type::Numeric(_) | Type::LegacyNumeric => 3,
        Type::Float4 => 4,
        Type::Float8 => 5,
        _ => return None,
    })
}

fn find_required_context(source: Type, target: Type) -> Option<CastContext> {
    use CastContext::*;
    use Type::*;
    Some(match (source, target) {
        _ if source.without_modifier() == target.without_modifier() => Implicit,
        (Record(RecordType::Anonymous(_)), Record(_))
        | (Record(_), Record(RecordType::Anonymous(_))) => Implicit,
        (Unknown | Any | SqliteJson, _) | (_, Any) | (Time(_), Interval) => Implicit,
        (Int2 | Int4 | Int8 | Oid, _) if target.is_object_identifier() => Implicit,
        (_, Oid) if source.is_object_identifier() => Implicit,
        (_, Int4 | Int8) if source.is_object_identifier() => Assignment,
        (_, Array(target)) if let Some(source) = source.get_element_type() => {
            find_required_context(source, target.get_type())?
        }
        (Text | Varchar(_), Type::REGCLASS) => Implicit,
        _ if [source, target]
            .iter()
            .all(|it| it.is_object_name() && it.get_catalog_name().starts_with("regproc")) =>
        {
            Implicit
        }
        (Type::CIDR, Type::INET) => Implicit,
        _ if source.is_bit_string() && target.is_bit_string() => Implicit,
        (Int4 | Int8, other) | (other, Int4 | Int8) if other.without_modifier() == Type::BIT => {
            Explicit
        }
        (Name, Char(_) | Varchar(_))
        | (Type::INET, Type::CIDR)
        | (_, Type::CITEXT)
        | (Type::CITEXT, Char(_) | Name) => Assignment,
        _ if source.is_string() && target.is_string() => Implicit,
        _ if target.is_string() => Assignment,
        _ if source.is_string() => Explicit,
        (Int2 | Int4 | Int8, Bool)
        | (Timestamp(_) | Timestamptz(_) | Interval, Time(_))
        | (Json, Jsonb)
        | (Jsonb, Json) => Assignment,
        (Bool, Int4) | (Jsonb, Bool) => Explicit,
        (Jsonb, _) if target.is_number() => Explicit,
        _ if get_category(source) != get_category(target) => return None,
        _ if get_rank(source)? <= get_rank(target)? => Implicit,
        _ => Assignment,
    })
}

pub(super) fn is_implicit_cast(source: Type, target: Type) -> bool {
    find_required_context(source, target) == Some(CastContext::Implicit)
}

/// Returns the conversion to `target`, including its modifier, if `context` allows one.
pub fn find_cast(source: Type, target: Type, context: CastContext) -> Option<Routine> {
    find_required_context(source, target).filter(|required| *required <= context)?;
    // Only a literal or a parameter can be an OID in digits.
    if matches!(
        (source, target),
        (Type::Text | Type::Varchar(_), Type::REGCLASS)
    ) {
        let routine = Routine::new(
            vec![source],
            target,
            "tenure_catalog('regclass', {0})".to_owned(),
        );
        return Some(Routine {
            volatility: Volatility::Stable,
            ..routine
        });
    }
    let source = match source {
        Type::Unknown => Type::Text,
        _ if source == target => source,
        known => known.to_operand_type(),
    };
    let is_stable = depends_on_session(source, target);
    let template = find_simple_template(source, target).map_or_else(
        || {
            let function = if is_stable {
                "pg_cast_local"
            } else {
                "pg_cast"
            };
            let (source_code, target_code) = (source.get_code(), target.get_code());
            // Equal casts must have equal text, or SQLite would not match an index's expression.
            let element = target.get_element_type().unwrap_or(target);
            let is_explicit = context == CastContext::Explicit
                && (matches!(
                    element,
                    Type::Varchar(Some(_)) | Type::Char(Some(_)) | Type::Bool | Type::Record(_)
                ) || element.is_bit_string());
            let (modifier, flag) = (target.get_modifier(), u8::from(is_explicit));
            format!("{function}({{0}}, {source_code}, {target_code}, {modifier}, {flag})")
        },
        str::to_owned,
    );
    let mut routine = Routine::new(vec![source], target, template);
    if is_stable {
        routine.volatility = Volatility::Stable;
    }
    Some(routine)
}

/// Returns the template of a cast that does not need the general conversion function.
fn find_simple_template(source: Type, target: Type) -> Option<&'static str> {
    use Type::*;
    Some(match (source, target) {
        _ if source == target || source.without_modifier() == target => IDENTITY_TEMPLATE,
        (Numeric(_) | Enum(_) | Record(_), Any) => return None,
        (_, Type::BIT | Type::VARBIT) if source.is_bit_string() => IDENTITY_TEMPLATE,
        (Array(element), Any) if element.get_type().has_internal_form() => return None,
        (Record(_), Record(RecordType::Anonymous(_))) => IDENTITY_TEMPLATE,
        (Array(source), Array(target)) => {
            find_simple_template(source.get_type(), target.get_type())
                .filter(|it| *it == IDENTITY_TEMPLATE)?
        }
        (Registered(_), Array(element))
            if source.get_element_type() == Some(element.get_type()) =>
        {
            IDENTITY_TEMPLATE
        }
        _ if source.is_object_identifier() && target.is_object_identifier() => IDENTITY_TEMPLATE,
        (_, Any)
        | (Int2, Int4)
        | (Int2 | Int4 | Oid, Int8)
        | (Int2 | Int4 | Int8, LegacyNumeric)
        | (Float4, Float8)
        | (Text | Name | Varchar(_), Text | Varchar(None) | Char(None)) => IDENTITY_TEMPLATE,
        // The result must not keep a column's collation.
        (Type::CITEXT, Text | Varchar(None)) | (Text | Varchar(_), Type::CITEXT) => "({0} || '')",
        (Int4 | Int8, Int2) => "pg_int2({0})",
        (Int8 | Bool, Int4) => "pg_int4({0})",
        (Int2 | Int4 | Int8, Numeric(None) | Text | Varchar(None)) => "CAST({0} AS TEXT)",
        (Int2 | Int4 | Int8, Float8) => "CAST({0} AS REAL)",
        (Char(_), Text | Varchar(None)) => "rtrim({0})",
        _ => return None,
    })
}

/// Returns whether a cast can read the catalog, `TimeZone` or `IntervalStyle`, or the clock for text such as `now`.
fn depends_on_session(source: Type, target: Type) -> bool {
    match (source, target) {
        (Type::Array(element), _) => depends_on_session(element.get_type(), target),
        (_, Type::Array(element)) => depends_on_session(source, element.get_type()),
        (Type::Enum(_) | Type::Record(_), _) | (_, Type::Enum(_) | Type::Record(_)) => {
            find_simple_template(source, target).is_none()
        }
        _ if source.is_object_name() && target.is_string()
            || source.is_string() && target.is_object_name() =>
        {
            true
        }
        // SQLite's date functions work in UTC.
        (Type::Any, _) | (_, Type::Any) | (Type::Timestamptz(_), Type::Timestamptz(_)) => false,
        (Type::Timestamptz(_), _) | (_, Type::Timestamptz(_)) => true,
        (Type::Interval, other) | (other, Type::Interval) => other.is_string(),
        _ => source.is_string() && target.is_temporal(),
    }
}

/// Returns the type of the alternatives of `construct`, such as `CASE` or `UNION`.
pub fn find_common_type(construct: &str, types: &[Type]) -> Result<Type, SqlError> {
    if types.contains(&Type::Any) {
        return Ok(Type::Any);
    }
    let known_types = || types.iter().copied().filter(|next| *next != Type::Unknown);
    let Some(mut common) = known_types().next() else {
        return Ok(Type::Text);
    };
    if types.iter().all(|next| *next == common) {
        return Ok(common);
    }
    if types.contains(&Type::SqliteJson) {
        let mut other_types = known_types().filter(|next| *next != Type::SqliteJson);
        return Ok(match other_types.next() {
            None => Type::SqliteJson,
            Some(json @ (Type::Json | Type::Jsonb)) if other_types.all(|next| next == json) => json,
            Some(_) => Type::Any,
        });
    }
    if known_types().all(|next| matches!(next, Type::Record(_)))
        && known_types().any(|next| next != common)
        && known_types().any(|next| matches!(next, Type::Record(RecordType::Anonymous(_))))
    {
        return Ok(if let Type::Record(RecordType::Named(_)) = common {
            common
        } else {
            Type::RECORD
        });
    }
    common = common.without_modifier();
    for next in known_types().map(Type::without_modifier) {
        if get_category(next) != get_category(common) {
            let message = format!("{construct} types {common} and {next} cannot be matched");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let is_wider = is_implicit_cast(common, next) && !is_implicit_cast(next, common);
        if is_wider && !is_preferred(common) {
            common = next;
        }
    }
    if let Some(other) = known_types().find(|other| !is_implicit_cast(*other, common)) {
        let message = format!("{construct} could not convert type {other} to {common}");
        return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
    }
    Ok(match common {
        Type::LegacyNumeric => Type::NUMERIC,
        _ => common,
    })
}

type UserTypeLookup<'a> = &'a dyn Fn(TypeOid) -> Result<Arc<UserType>, SqlError>;

/// Records whether a conversion at plan time needed a session, or the memory accounting of one.
struct PlanEnvironment<'a> {
    get_user_type: UserTypeLookup<'a>,
    max_value_size: usize,
    is_used: Cell<bool>,
}

impl Environment for PlanEnvironment<'_> {
    fn get_user_type(&self, type_oid: TypeOid) -> Result<Arc<UserType>, SqlError> {
        (self.get_user_type)(type_oid)
    }

    fn get_unix_time_micros(&self) -> i64 {
        self.is_used.set(true);
        0
    }

    fn get_time_zone(&self) -> TimeZone {
        self.is_used.set(true);
        TimeZone::UTC
    }

    fn get_interval_style(&self) -> IntervalStyle {
        self.is_used.set(true);
        IntervalStyle::default()
    }

    fn get_catalog(&self) -> Result<Arc<dyn SystemCatalog>, SqlError> {
        self.is_used.set(true);
        NoEnvironment.get_catalog()
    }

    fn query_has_row(&self, sql: &str, parameter: &Value<'_>) -> Result<bool, SqlError> {
        self.is_used.set(true);
        NoEnvironment.query_has_row(sql, parameter)
    }

    fn fill_random(&self, _: &mut [u8]) {
        self.is_used.set(true);
    }

    fn check_value_size(&self, size: usize) -> Result<(), SqlError> {
        check_size_limit(size, self.max_value_size).inspect_err(|_| self.is_used.set(true))
    }
}

/// Casts a constant. Returns `None` if the result depends on the session, or is much larger than `value`.
pub fn convert_constant(
    value: &Value<'_>,
    source: Type,
    target: Type,
    context: CastContext,
) -> Result<Option<Value<'static>>, SqlError> {
    convert_constant_with(value, source, target, context, &|it| {
        NoEnvironment.get_user_type(it)
    })
}

/// Like [`convert_constant`], also for the types that `get_user_type` finds.
pub fn convert_constant_with(
    value: &Value<'_>,
    source: Type,
    target: Type,
    context: CastContext,
    get_user_type: UserTypeLookup<'_>,
) -> Result<Option<Value<'static>>, SqlError> {
    // In PostgreSQL this depends on `DateStyle`, so a result that is too long fails only for a row.
    if matches!(source, Type::Date | Type::Timestamp(_)) && target.is_string() {
        return Ok(None);
    }
    let environment = PlanEnvironment {
        get_user_type,
        max_value_size: MAX_CONSTANT_GROWTH + 2 * value.get_size(),
        is_used: Cell::new(false),
    };
    let is_explicit = context == CastContext::Explicit;
    let result = cast_value(value, source, target, is_explicit, &environment).and_then(|value| {
        environment
            .check_value_size(value.get_size())
            .map(|()| value)
    });
    (!environment.is_used.get()).then_some(result).transpose()
}

/// Like [`convert_constant`], for a string literal.
pub fn convert_literal(
    text: &str,
    target: Type,
    context: CastContext,
) -> Result<Option<Value<'static>>, SqlError> {
    convert_constant(&text.into(), Type::Text, target, context)
}

pub fn parse_number_literal(text: &str) -> Result<(Type, Value<'static>), SqlError> {
    Ok(match text.parse::<i64>() {
        Ok(integer) if i32::try_from(integer).is_ok() => (Type::Int4, Value::Integer(integer)),
        Ok(integer) => (Type::Int8, Value::Integer(integer)),
        Err(_) => match Decimal::parse(text)?.to_value()? {
            value if value.get_size() <= MAX_CONSTANT_GROWTH + text.len() => (Type::NUMERIC, value),
            _ => {
                let feature =
                    format!("a number literal with an exponent beyond {MAX_CONSTANT_GROWTH}");
                return Err(create_unsupported_error(
                    &feature,
                    "Cast a string to numeric.",
                ));
            }
        },
    })
}

/// Returns whether [`find_cast`] has a result.
pub fn can_cast(source: Type, target: Type, context: CastContext) -> bool {
    find_required_context(source, target).is_some_and(|required| required <= context)
}

/// Converts the value of `sql` to the stored form of `data_type`, which a legacy value may not have.
pub fn render_conversion(sql: &str, data_type: Type) -> String {
    match find_cast(Type::Any, data_type, CastContext::Assignment) {
        Some(cast) if !data_type.has_internal_form() => cast.render(&[format!("({sql})")]),
        _ => sql.to_owned(),
    }
}

/// The previous release and an export can run the result, so a stored definition may contain it.
pub fn render_stored_form(sql: &str, data_type: Type) -> String {
    let conversion = render_conversion(sql, data_type.without_modifier());
    match data_type {
        Type::Bytea => format!("iif(typeof({sql}) = 'text', CAST({sql} AS BLOB), {sql})"),
        Type::Uuid => conversion,
        _ => format!("iif(typeof({sql}) = 'text', {conversion}, {sql})"),
    }
}
