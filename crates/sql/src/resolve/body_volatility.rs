//! PostgreSQL inlines a SQL function before it checks that an index's expression is immutable.

use tenure_sql_core::builtins::{CastContext, Volatility};
use tenure_sql_core::split::split_statements;

use super::{Resolver, Result};
use crate::parse::parse_query;
use crate::routines::bindings::{Inputs, ignore_source_error};
use crate::routines::{Language, RoutineDefinition};
use crate::tree::{Expression, ExpressionKind, QueryBody, Select};

impl Resolver<'_> {
    /// Returns the volatility of a call of `definition`. See [`Schema::infers_volatility`](crate::schema::Schema::infers_volatility).
    pub(super) fn infer_volatility(&self, definition: &RoutineDefinition) -> Result<Volatility> {
        let can_inline = self.schema.infers_volatility
            && definition.language == Language::Sql
            && definition.settings.is_empty()
            && !definition.returns_set
            && !definition.is_security_definer;
        Ok(
            match can_inline
                && ignore_source_error(self.has_immutable_body(definition))? == Some(true)
            {
                true => Volatility::Immutable,
                false => definition.volatility,
            },
        )
    }

    /// Returns whether the body is one immutable expression.
    fn has_immutable_body(&self, definition: &RoutineDefinition) -> Result<bool> {
        let (inputs, mut schema) = (Inputs::new(definition, self.schema)?, self.schema);
        // A recursive function would never end otherwise.
        schema.infers_volatility = false;
        let mut resolver = Resolver::new(schema, None, definition.body.len());
        resolver.nested.variables = Some(&inputs);
        let body = resolver.resolve_sole_expression(definition)?;
        Ok(body.is_some_and(|it| it.get_volatility() == Volatility::Immutable))
    }

    /// Returns the result of `definition`, if its body is one expression that reads no table and has no literal that
    /// depends on the session. This resolver is new, and has the parameters as its variables.
    pub(crate) fn resolve_sole_expression(
        &mut self,
        definition: &RoutineDefinition,
    ) -> Result<Option<Expression>> {
        let [source] = Vec::from_iter(split_statements(&definition.body))[..] else {
            return Ok(None);
        };
        let query = self.resolve_result_query(&*parse_query(source)?)?;
        let has_clause = !query.common_tables.is_empty()
            || !query.order.is_empty()
            || query.limit.is_some()
            || query.offset.is_some();
        let QueryBody::Select(select) = query.body else {
            return Ok(None);
        };
        let Select {
            mut outputs,
            from: None,
            filter: None,
            group_keys: None,
            ..
        } = *select
        else {
            return Ok(None);
        };
        if has_clause || outputs.len() != 1 {
            return Ok(None);
        }
        let body = self.cast_expression(
            outputs.remove(0),
            definition.result.get_type(),
            CastContext::Assignment,
        )?;
        let is_self_contained = self.sources.is_empty()
            && self.advisory_call.is_none()
            && self.clock_literal.is_none()
            && !self.has_local_time_literal
            && !body.contains(|it| {
                matches!(
                    it.kind,
                    ExpressionKind::Subquery(_) | ExpressionKind::Aggregate(_)
                )
            });
        Ok(is_self_contained.then_some(body))
    }
}
