//! Assignments to an element, a slice or a field of a value.

use sqlparser::ast::{AccessExpr, Expr};
use tenure_protocol::SqlState;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::arrays::{list_leading_subscripts, read_part};
use super::assignments::is_default;
use super::records::{create_named_record, create_native_call};
use super::{Resolver, Result, fail, refuse};
use crate::parse::fold_identifier;
use crate::tree::Expression;

impl Resolver<'_> {
    /// Returns `container` with `value` at `target`, which is a name followed by subscripts and fields.
    pub(super) fn replace_target(
        &mut self,
        container: Expression,
        target: &Expr,
        value: &Expr,
    ) -> Result<Expression> {
        let accesses = match target {
            _ if is_default(value) => {
                return refuse(
                    "setting a part of a column to DEFAULT",
                    "Set the whole column.",
                );
            }
            Expr::CompoundFieldAccess { access_chain, .. } => access_chain.clone(),
            Expr::CompoundIdentifier(path) => path[1..]
                .iter()
                .map(|name| AccessExpr::Dot(Expr::Identifier(name.clone())))
                .collect(),
            _ => {
                return fail(
                    SqlState::SYNTAX_ERROR,
                    "the target of an assignment must be a column or a part of one",
                );
            }
        };
        self.replace_part(container, &accesses, value)
    }

    fn replace_part(
        &mut self,
        container: Expression,
        accesses: &[AccessExpr],
        value: &Expr,
    ) -> Result<Expression> {
        let (data_type, subscripts) = (container.data_type, list_leading_subscripts(accesses));
        match (accesses, data_type) {
            ([], _) => {
                let value = self.resolve_expression(value)?;
                self.convert_for_assignment(value, data_type, "the element or field")
            }
            ([AccessExpr::Dot(Expr::Identifier(name)), rest @ ..], _) => {
                let name = fold_identifier(name);
                let ((index, _), field) = (
                    self.find_field(data_type, &name)?,
                    self.select_field(&container, &name)?,
                );
                let field = self.descend(|resolver| resolver.replace_part(field, rest, value))?;
                let user_type = self.schema.get_user_type(data_type.get_oid())?;
                let nulls = user_type
                    .get_fields()
                    .iter()
                    .map(|it| Expression::from_constant(Value::Null, it.data_type));
                let record = create_native_call(
                    "ifnull",
                    vec![container, create_named_record(&user_type, nulls.collect())?],
                    data_type,
                );
                let index = Expression::from_constant(index.into(), Type::Int8);
                Ok(create_native_call(
                    "pg_set_field",
                    vec![record, index, field],
                    data_type,
                ))
            }
            (_, Type::Array(element)) if !subscripts.is_empty() => {
                let (bounds, is_slice) = self.resolve_bounds(&subscripts)?;
                let (array, copied_bounds) =
                    (self.copy_expression(&container)?, self.copy_row(&bounds)?);
                let part = read_part(array, element.get_type(), copied_bounds, is_slice);
                let part = self.descend(|resolver| {
                    resolver.replace_part(part, &accesses[subscripts.len()..], value)
                })?;
                let name = if is_slice {
                    "pg_array_set_slice"
                } else {
                    "pg_array_set_element"
                };
                Ok(create_native_call(
                    name,
                    [vec![container, part], bounds].concat(),
                    data_type,
                ))
            }
            (_, Type::Jsonb) => refuse("an assignment to a subscript of jsonb", "Use jsonb_set."),
            _ => fail(
                SqlState::DATATYPE_MISMATCH,
                format!(
                    "cannot subscript type {data_type} because it does not support subscripting"
                ),
            ),
        }
    }
}
