//! Explicit casts, type names and `COLLATE`.

use std::sync::Arc;

use sqlparser::ast::{self, Expr};
use tenure_protocol::SqlState;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::types::{Type, TypeBody, UserType, is_ascii_collation, split_user_oid};

use super::ascii_collation::{ASCII_COLLATION, UNICODE_COLLATION};
use super::names::fold_builtin_name;
use super::operators::check_catalog_operands;
use super::{Binding, Resolver, Result, fail, refuse};
use crate::parse::CATALOG_OPERAND_MARKER;
use crate::tree::{Expression, ExpressionKind};

/// The name and the syntax of each collation that only SQLite has.
const SQLITE_COLLATIONS: [(&str, &[&str]); 2] = [
    ("nocase", &["(", " COLLATE nocase)"]),
    ("rtrim", &["(", " COLLATE rtrim)"]),
];

pub(super) fn find_collation_syntax(name: &str) -> Option<&'static [&'static str]> {
    let mut collations = SQLITE_COLLATIONS.iter();
    collations
        .find(|it| it.0.eq_ignore_ascii_case(name))
        .map(|it| it.1)
}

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
        let target = self.schema.resolve_type(data_type)?;
        let user_type = self.find_named_type(data_type)?;
        let context = match user_type.as_deref().and_then(find_length_domain) {
            Some(domain_oid) if self.infer_domain(&operand, domain_oid) => CastContext::Assignment,
            _ => CastContext::Explicit,
        };
        let value = self.cast_expression(operand, target, context)?;
        match user_type {
            Some(user_type) => self.check_domain(value, &user_type),
            None => Ok(value.with_domain(None)),
        }
    }

    /// Returns whether `operand` is a parameter that has the type `domain_oid`, or gets it now. Its value is then
    /// the domain's input, which must not be truncated.
    fn infer_domain(&mut self, operand: &Expression, domain_oid: TypeOid) -> bool {
        let ExpressionKind::Parameter(index) = operand.kind else {
            return operand.kind == ExpressionKind::Argument;
        };
        if self.parameter_types[index] == Type::Unknown {
            self.parameter_domains.push((index, domain_oid));
        }
        self.parameter_domains.contains(&(index, domain_oid))
    }

    /// Adds the next parameter, whose type the client has declared.
    pub fn declare_parameter(&mut self, type_oid: TypeOid) -> Result<()> {
        let Some(mut data_type) = self.schema.find_type_by_oid(type_oid)? else {
            let feature = format!("a parameter of the type with OID {}", type_oid.0);
            return refuse(&feature, "Send the value as text.");
        };
        if let Some((_, false)) = split_user_oid(type_oid) {
            let domain_oid = find_length_domain(&*self.schema.get_user_type(type_oid)?);
            let index = self.parameter_types.len();
            (self.parameter_domains).extend(domain_oid.map(|it| (index, it)));
            data_type = data_type.without_modifier();
        }
        self.parameter_types.push(data_type);
        Ok(())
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
        if fold_builtin_name(collation) == CATALOG_OPERAND_MARKER {
            return check_catalog_operands(std::slice::from_ref(&operand)).map(|()| operand);
        }
        self.apply_collation(operand, collation)
    }

    /// Returns the one of [`SQLITE_COLLATIONS`] that a query's column has if `value` is its output.
    pub(super) fn find_sqlite_collation(&self, value: &Expression) -> Option<String> {
        match &value.kind {
            ExpressionKind::Column(column) => self.find_definition(*column)?.collation.clone(),
            ExpressionKind::Syntax(syntax) => (SQLITE_COLLATIONS.iter())
                .find(|it| it.1 == *syntax)
                .map(|it| it.0.to_owned()),
            _ => None,
        }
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
            name if let Some(syntax) = find_collation_syntax(name) => syntax,
            other => {
                let feature = format!("the collation \"{}\"", abbreviate_text(other));
                return refuse(&feature, "Use \"C\", NOCASE or RTRIM.");
            }
        };
        let domain_oid = operand.domain_oid;
        Ok(Expression::from_syntax(syntax, [operand], data_type).with_domain(domain_oid))
    }
}

/// Returns the OID of `user_type` if it is a domain to whose length an explicit cast would truncate a text.
fn find_length_domain(user_type: &UserType) -> Option<TypeOid> {
    let base_type = user_type.get_type();
    let element_type = base_type.get_element_type().unwrap_or(base_type);
    let has_length = matches!(element_type, Type::Varchar(Some(_)) | Type::Char(Some(_)));
    user_type.get_domain_oid().filter(|_| has_length)
}
