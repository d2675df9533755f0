//! PostgreSQL inlines a SQL function before it checks that an index's expression is immutable.

use tenure_sql_core::builtins::{CastContext, Volatility};
use tenure_sql_core::split::split_statements;

use super::{Resolver, Result};
use crate::parse::parse_query;
use crate::routines::bindings::{Inputs, ignore_source_error};
use crate::routines::{Language, RoutineDefinition};
use crate::tree::{ExpressionKind, QueryBody};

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
        let [source] = Vec::from_iter(split_statements(&definition.body))[..] else {
            return Ok(false);
        };
        let (inputs, mut schema) = (Inputs::new(definition, self.schema)?, self.schema);
        // A recursive function would never end otherwise.
        schema.infers_volatility = false;
        let mut resolver = Resolver::new(schema, None, source.len());
        resolver.nested.variables = Some(&inputs);
        let query = resolver.resolve_result_query(&*parse_query(source)?)?;
        let has_row_count = query.limit.is_some() || query.offset.is_some();
        let QueryBody::Select(mut select) = query.body else {
            return Ok(false);
        };
        let Some(output) = select.outputs.pop().filter(|_| select.outputs.is_empty()) else {
            return Ok(false);
        };
        let body = resolver.cast_expression(
            output,
            definition.result.get_type(),
            CastContext::Assignment,
        )?;
        Ok(!has_row_count
            && select.filter.is_none()
            && select.group_keys.is_none()
            && resolver.sources.is_empty()
            && resolver.advisory_call.is_none()
            && resolver.clock_literal.is_none()
            && !resolver.has_local_time_literal
            && !body.contains(|it| {
                matches!(
                    it.kind,
                    ExpressionKind::Subquery(_) | ExpressionKind::Aggregate(_)
                )
            })
            && body.get_volatility() == Volatility::Immutable)
    }
}
