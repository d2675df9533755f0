//! Checks a domain's constraints on a value that a function or codec has produced, such as a field of a row.

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;

use crate::codec::array::visit_elements;
use crate::environment::Environment;
use crate::types::{DOMAIN_VALUE_NAME, split_user_oid};
use crate::value::Value;

/// `value` has the stored form of the domain's base type. If `domain_oid` is a domain's array type, each element has.
pub fn check_domain_value(
    value: &Value<'_>,
    domain_oid: Option<TypeOid>,
    environment: &dyn Environment,
) -> Result<(), SqlError> {
    if let Some((element_oid, true)) = domain_oid.and_then(split_user_oid) {
        if *value == Value::Null {
            return Ok(());
        }
        let element_type = environment.get_user_type(element_oid)?.get_type();
        return visit_elements(value, element_type, environment, |element| {
            check_domain_value(element, Some(element_oid), environment)
        });
    }
    let user_type = domain_oid
        .map(|it| environment.get_user_type(it))
        .transpose()?;
    if let Some(user_type) = user_type
        && let Some(domain) = user_type.as_domain()
    {
        let collation = domain.base_type.get_collation().unwrap_or("BINARY");
        for (check, error) in user_type.list_violations() {
            let is_violated = match check {
                None => *value == Value::Null,
                Some(check) => {
                    let sql = format!(
                        "SELECT 1 FROM (SELECT ?1 COLLATE {collation} AS {DOMAIN_VALUE_NAME}) WHERE NOT {}",
                        check.sql
                    );
                    environment.query_has_row(&sql, value)?
                }
            };
            if is_violated {
                return Err(error);
            }
        }
    }
    Ok(())
}
