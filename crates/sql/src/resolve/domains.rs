//! Casts to a domain.

use sqlparser::ast::Expr;
use tenure_protocol::statement::TypeOid;

use super::{NODE_WORK, Resolver, Result, refuse};
use crate::parse::{parse_expression, strip_parentheses};
use crate::tree::{Expression, ExpressionKind};
use crate::types::{Type, UserType};

impl Resolver<'_> {
    /// Returns the domain of a table's column or of a cast. `value` is the resolved form of `source`.
    pub(super) fn find_domain_oid(
        &self,
        source: &Expr,
        value: &Expression,
    ) -> Result<Option<TypeOid>> {
        Ok(match strip_parentheses(source) {
            Expr::Cast { data_type, .. } => self
                .find_named_type(data_type)?
                .filter(|it| it.as_domain().is_some())
                .map(|it| it.oid),
            _ => value
                .as_column()
                .and_then(|it| self.find_definition(it)?.domain_oid),
        })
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
            let copy = self.copy_expression(&value)?;
            let test = match check {
                None => Expression::from_syntax(&["(", " IS NULL)"], [copy], Type::Bool),
                Some(check) => {
                    self.charge_work(NODE_WORK * check.source.len())?;
                    let source = parse_expression(&check.source)?;
                    let outer_value = self.domain_value.replace(copy);
                    let condition = self.resolve_condition(&source, "CHECK");
                    self.domain_value = outer_value;
                    condition?.negate_if(true)
                }
            };
            operands.extend([test, Expression::from_error(error.state, &error.message)]);
        }
        if operands.is_empty() {
            return Ok(value);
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
        ))
    }
}
