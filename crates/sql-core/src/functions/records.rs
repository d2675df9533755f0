//! Functions on composite values and enums.

use tenure_protocol::statement::TypeOid;

use super::{FunctionResult, get_type_argument};
use crate::codec::Record;
use crate::codec::array::build_array;
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::value::Value;

/// `pg_test_fields(record, whether each field must be NULL or none may be)`.
pub(super) fn test_fields(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let expects_null = arguments[1] == Value::Integer(1);
    if arguments[0] == Value::Null {
        return Ok(expects_null.into());
    }
    let fields = Record::decode(&arguments[0], environment)?.fields;
    Ok(fields
        .iter()
        .all(|(value, _)| (*value == Value::Null) == expects_null)
        .into())
}

/// `pg_set_field(record, index from 0, value)`.
pub(super) fn set_field(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let mut record = Record::decode(&arguments[0], environment)?;
    let field = record.fields.get_mut(arguments[1].get_integer()? as usize);
    field
        .ok_or_else(|| create_argument_error("the field index is out of range"))?
        .0 = arguments[2].clone().into_owned();
    record.encode(environment)
}

/// `pg_enum_range(first label, last label, type code)`. NULL is no limit.
pub(super) fn list_labels(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let user_type = environment.get_user_type(get_type_argument(&arguments[2])?.get_oid())?;
    let range =
        arguments[0].get_real().unwrap_or(f64::MIN)..=arguments[1].get_real().unwrap_or(f64::MAX);
    let keys = user_type.get_labels().iter().map(|label| label.key);
    build_array(
        1,
        keys.filter(|key| range.contains(key)).map(Value::Real),
        environment,
    )
}

/// The argument is the type's OID.
pub(super) fn is_type_used_by_other_session(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let type_oid = TypeOid(arguments[0].get_integer()? as u32);
    Ok(environment.is_type_used_by_other_session(type_oid).into())
}
