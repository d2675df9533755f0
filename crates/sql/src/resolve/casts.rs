//! Explicit casts, type names and `COLLATE`.

use std::sync::Arc;

use sqlparser::ast::{self, Expr};
use tenure_protocol::SqlState;

use super::ascii_collation::{ASCII_COLLATION, UNICODE_COLLATION};
use super::names::fold_builtin_name;
use super::{Binding, Resolver, Result, fail, refuse};
use crate::errors::abbreviate_text;
use crate::routines::CastContext;
use crate::tree::Expression;
use crate::types::{Type, TypeBody, UserType, is_ascii_collation};

impl Resolver<'_> {
    pub(super) fn resolve_cast(
        &mut self,
        operand: &Expr,
        data_type: &ast::DataType,
    ) -> Result<Expression> {
        let operand =
            self.resolve_converted(operand, matches!(data_type, ast::DataType::Time(..)))?;
        if matches!(data_type, ast::DataType::Blob(None)) {
            let operand = self.apply_default_type(operand)?;
            let syntax = &["CAST(", " AS BLOB)"];
            return Ok(Expression::from_syntax(syntax, [operand], Type::Bytea));
        }
        let value = self.cast_expression(
            operand,
            self.schema.resolve_type(data_type)?,
            CastContext::Explicit,
        )?;
        match self.find_named_type(data_type)? {
            Some(user_type) => self.check_domain(value, &user_type),
            None => Ok(value.with_domain(None)),
        }
    }

    /// Returns the user's type that `data_type` names, or whose array it names.
    pub(super) fn find_named_type(
        &self,
        data_type: &ast::DataType,
    ) -> Result<Option<Arc<UserType>>> {
        let user_type = self.schema.find_named_type(data_type)?;
        if let Some(user_type) = &user_type {
            self.record_binding(|| Binding::Type(user_type.oid.0));
        }
        if self.stored_in.is_some()
            && user_type
                .as_ref()
                .is_some_and(|it| matches!(it.body, TypeBody::Row(_)))
        {
            return refuse(
                "a cast to a relation's row type in a definition",
                "Use a composite type.",
            );
        }
        Ok(user_type)
    }

    pub(super) fn resolve_collation(
        &mut self,
        operand: &Expr,
        collation: &ast::ObjectName,
    ) -> Result<Expression> {
        let operand = self.resolve_expression(operand)?;
        self.apply_collation(operand, collation)
    }

    pub(super) fn apply_collation(
        &mut self,
        operand: Expression,
        collation: &ast::ObjectName,
    ) -> Result<Expression> {
        let operand = self.apply_default_type(operand)?;
        let data_type = operand.data_type;
        if !data_type.is_string() && data_type != Type::Any {
            let message = format!("collations are not supported by type {data_type}");
            return fail(SqlState::DATATYPE_MISMATCH, message);
        }
        let syntax: &[&str] = match &*fold_builtin_name(collation).to_ascii_lowercase() {
            name if is_ascii_collation(name) => ASCII_COLLATION,
            "default" | "c.utf8" | "c.utf-8" => UNICODE_COLLATION,
            "binary" => &["(", " COLLATE binary)"],
            "nocase" => &["(", " COLLATE nocase)"],
            "rtrim" => &["(", " COLLATE rtrim)"],
            other => {
                let feature = format!("the collation \"{}\"", abbreviate_text(other));
                return refuse(&feature, "Use \"C\", NOCASE or RTRIM.");
            }
        };
        let domain_oid = operand.domain_oid;
        Ok(Expression::from_syntax(syntax, [operand], data_type).with_domain(domain_oid))
    }
}
