//! `current_setting`, for the parameters that a request carries. The gateway holds the others.

use tenure_protocol::SqlError;

use crate::errors::create_unsupported_error;
use crate::schema::get_text;
use crate::{Environment, FunctionResult, Value};

pub(super) fn get_current_setting(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let value = (environment.get_isolation()).get_parameter(get_text(&arguments[0]));
    let create_error =
        || create_unsupported_error("current_setting of this parameter", "Use SHOW.");
    value.map(Value::from).ok_or_else(create_error)
}

pub(super) fn list_blocking_processes(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let process_ids = environment.list_blocking_processes(arguments[0].get_integer()?);
    Ok(serde_json::Value::from(process_ids).to_string().into())
}
