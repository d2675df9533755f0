//! Casts to a domain, and the expressions that keep one.

use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::types::{FIRST_USER_OID, Type, UserType, get_array_domain, split_user_oid};
use tenure_sql_core::value::{Value, get_text};

use super::ascii_collation::UNICODE_COLLATION;
use super::{NODE_WORK, Resolver, Result, refuse};
use crate::ddl::translate_domain_default;
use crate::parse::parse_expression;
use crate::routines::is_routine_function;
use crate::schema::{Column, Relation, RelationKind, definition};
use crate::tree::{Expression, ExpressionKind};

impl Resolver<'_> {
    /// Lets the statement call the stored functions in the check of a domain, or of a row type's domains.
    pub(super) fn allow_domain_calls(&mut self, type_oid: TypeOid) -> Result<()> {
        if type_oid.0 < FIRST_USER_OID {
            return Ok(());
        }
        let user_type = self.schema.get_user_type(type_oid)?;
        for check in user_type.as_domain().iter().flat_map(|it| &it.checks) {
            self.nested.has_call |=
                Lexer::for_stored(&check.sql).any(|it| is_routine_function(it.text));
        }
        (user_type.get_fields().iter().filter_map(|it| it.domain_oid))
            .try_for_each(|it| self.allow_domain_calls(it))
    }

    /// Returns the default of the domain of `column` if `relation` is a view. A table's column has a copy of it.
    pub(super) fn resolve_view_default(
        &mut self,
        relation: &Relation,
        column: &Column,
    ) -> Result<Option<Expression>> {
        let (RelationKind::View { .. }, Some(domain_oid)) = (&relation.kind, column.domain_oid)
        else {
            return Ok(None);
        };
        let user_type = self.schema.get_user_type(domain_oid)?;
        let Some(domain) = user_type.as_domain().filter(|it| it.default.is_some()) else {
            return Ok(None);
        };
        let mut default = definition::Expression {
            sql: domain.default_sql.clone().unwrap_or_default(),
            source: domain.default.clone(),
        };
        translate_domain_default(&mut default, column.data_type, self.schema)?;
        self.charge_work(default.sql.len())?;
        self.nested.has_call |=
            Lexer::for_stored(&default.sql).any(|it| is_routine_function(it.text));
        let kind = ExpressionKind::Stored(default.sql.as_str().into());
        Ok(Some(Expression::new(kind, Vec::new(), column.data_type)))
    }

    /// Returns the domain with constraints that the result of the built-in function `name` must satisfy.
    pub(super) fn find_populated_domain(
        &self,
        name: &str,
        arguments: &[Expression],
    ) -> Result<Option<Arc<UserType>>> {
        let domain_oid = (arguments.first().and_then(|it| it.domain_oid))
            .filter(|_| name.starts_with("json") && name.contains("_populate_record"));
        let user_type = domain_oid
            .map(|it| self.schema.get_user_type(it))
            .transpose()?;
        Ok(user_type.filter(|it| it.as_domain().is_some_and(|it| !it.checks.is_empty())))
    }

    /// Fails if the set-returning function `name` would have to check the domain of its rows.
    pub(super) fn refuse_populated_domain(
        &self,
        name: &str,
        arguments: &[Expression],
    ) -> Result<()> {
        match self.find_populated_domain(name, arguments)? {
            Some(_) => refuse(
                &format!("{name} of a domain with a check"),
                "Pass the base type, and cast each row to the domain.",
            ),
            None => Ok(()),
        }
    }

    /// Makes `value`, which has the base type, fail if it violates a constraint of `user_type`, if that is a domain.
    pub(super) fn check_domain(
        &mut self,
        value: Expression,
        user_type: &UserType,
    ) -> Result<Expression> {
        let mut operands = Vec::new();
        for (check, error) in user_type
            .as_domain()
            .iter()
            .flat_map(|it| it.list_violations(&user_type.name))
        {
            let mut copy = self.copy_expression(&value)?;
            // A check has the collation of its domain.
            if check.is_some() && self.has_ascii_collation(&copy) {
                copy = Expression::from_syntax(UNICODE_COLLATION, [copy], value.data_type);
            }
            let test = match check {
                None => Expression::from_syntax(&["(", " IS NULL)"], [copy], Type::Bool),
                Some(check) => {
                    self.charge_work(NODE_WORK * check.source.len())?;
                    let source = parse_expression(&check.source)?;
                    let outer_value = self.domain_value.replace(copy);
                    let condition = self.run_in_stored_scope(&check.sql, |it| {
                        it.resolve_condition(&source, "CHECK")
                    });
                    self.domain_value = outer_value;
                    condition?.negate_if(true)
                }
            };
            operands.extend([test, Expression::from_error(error.state, &error.message)]);
        }
        let domain_oid = user_type.get_domain_oid();
        if operands.is_empty() {
            return Ok(value.with_domain(domain_oid));
        } else if value.is_volatile() {
            return refuse(
                "a cast of a volatile value to a domain with constraints",
                "Compute the value in a subquery.",
            );
        }
        let data_type = value.data_type;
        operands.push(value);
        Ok(Expression::new(
            ExpressionKind::Case { has_subject: false },
            operands,
            data_type,
        )
        .with_domain(domain_oid))
    }
}

/// The alternatives of a construct such as `CASE` keep a domain only if all of them have it. An array of a domain is a
/// type of its own, which a literal without elements takes.
pub(super) fn find_common_domain(values: &[Expression]) -> Option<TypeOid> {
    let is_array = values.iter().any(|it| get_element_domain(it).is_some());
    let mut values = values
        .iter()
        .filter(|it| !(is_array && is_empty_literal(it)));
    let domain_oid = values.next()?.domain_oid;
    domain_oid.filter(|_| values.all(|it| it.domain_oid == domain_oid))
}

fn is_empty_literal(value: &Expression) -> bool {
    value.data_type == Type::Unknown
        && value
            .as_constant()
            .is_some_and(|it| *it == Value::Null || get_text(it) == "{}")
}

/// The inverse of [`get_array_domain`].
pub(super) fn get_element_domain(array: &Expression) -> Option<TypeOid> {
    let (domain_oid, is_array) = split_user_oid(array.domain_oid?)?;
    is_array.then_some(domain_oid)
}

/// Returns whether a value's domain has an array as its base type.
pub(super) fn is_array_domain(data_type: Type, domain_oid: Option<TypeOid>) -> bool {
    matches!(data_type, Type::Array(_))
        && matches!(domain_oid.and_then(split_user_oid), Some((_, false)))
}

/// `values` are arrays and elements.
fn find_common_array_domain(values: &[Expression]) -> Option<TypeOid> {
    let domain_oid = values.iter().find_map(get_element_domain)?;
    let has_domain = |value: &Expression| match value.data_type {
        Type::Array(_) => get_element_domain(value) == Some(domain_oid),
        _ => value.domain_oid == Some(domain_oid) || is_empty_literal(value),
    };
    get_array_domain(values.iter().all(has_domain).then_some(domain_oid))
}

/// Returns the domain that the built-in function or operator `name` passes from its `arguments` to its result.
pub(super) fn find_result_domain(name: &str, arguments: &[Expression]) -> Option<TypeOid> {
    match (name, arguments) {
        ("coalesce" | "greatest" | "least", _) => find_common_domain(arguments),
        ("unnest", [array]) => get_element_domain(array),
        ("array_agg", [value]) if !is_array_domain(value.data_type, value.domain_oid) => {
            get_array_domain(value.domain_oid)
        }
        ("array_fill", [value, ..]) if !is_array_domain(value.data_type, value.domain_oid) => {
            get_array_domain(value.domain_oid)
        }
        ("trim_array" | "min" | "max", [array, ..]) => get_array_domain(get_element_domain(array)),
        (
            "||" | "array_cat" | "array_append" | "array_prepend" | "array_remove"
            | "array_replace",
            _,
        ) => find_common_array_domain(arguments),
        ("lag" | "lead", [value, _, default])
            if value.domain_oid != default.domain_oid
                && !(default.data_type == Type::Unknown
                    && default.as_constant() == Some(&Value::Null)) =>
        {
            None
        }
        ("lag" | "lead" | "first_value" | "last_value" | "nth_value", [value, ..]) => {
            value.domain_oid
        }
        _ => None,
    }
}
