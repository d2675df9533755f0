//! Sequences in a column's default, and in a `FROM` clause.

use sqlparser::ast::{self, Expr};
use tenure_sql_core::builtins::{CastContext, Routine, Volatility};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::sequence_calls::{DEFAULT_VALUE_FUNCTION, TARGET_LOOKUP};
use tenure_sql_core::types::Type;

use super::expressions::find_cast_string;
use super::{Resolver, Result, refuse};
use crate::parse::strip_parentheses;
use crate::schema::definition::{Identity, Parser};
use crate::schema::{Namespace, split_stored_name};
use crate::tree::{Expression, Query};

fn has_text_cast(source: &Expr) -> bool {
    matches!(strip_parentheses(source), Expr::Cast { expr, data_type, .. }
        if matches!(data_type, ast::DataType::Text | ast::DataType::Varchar(_) | ast::DataType::CharacterVarying(_))
            || has_text_cast(expr))
}

impl Resolver<'_> {
    /// The call has the sequence's options, so that it needs no catalog. `ALTER SEQUENCE` replaces them.
    pub(super) fn resolve_default_next_value(&mut self, argument: &Expr) -> Result<Expression> {
        let Some(name) = find_cast_string(argument) else {
            return self.look_up_next_value(argument);
        };
        let name = Parser::for_session(name, self.schema).take_qualified_name()?;
        // PostgreSQL does not bind such a name at all.
        if has_text_cast(argument)
            && (self.schema.find_sequence(&name)?).is_none_or(|it| it.sequence.counter.is_none())
        {
            return self.look_up_next_value(argument);
        }
        let stored = self.schema.get_sequence(&name)?;
        let Some(target) = stored
            .find_target()
            .filter(|_| stored.sequence.counter.is_some())
        else {
            return refuse(
                "a default that shares the sequence of a serial primary key",
                "Run ALTER SEQUENCE ... OWNED BY NONE first.",
            );
        };
        let target = Expression::from_text(target.encode_argument());
        self.call_default_function("{0}", target)
    }

    /// Returns a call that finds the sequence `argument` for each row.
    fn look_up_next_value(&mut self, argument: &Expr) -> Result<Expression> {
        let name = self.resolve_expression(argument)?;
        let name = self.cast_expression(name, Type::REGCLASS, CastContext::Implicit)?;
        self.call_default_function(&format!("{TARGET_LOOKUP}, {{0}})"), name)
    }

    fn call_default_function(
        &mut self,
        target_template: &str,
        operand: Expression,
    ) -> Result<Expression> {
        let template = format!("{DEFAULT_VALUE_FUNCTION}({target_template})");
        let mut routine = Routine::new(vec![operand.data_type], Type::Int8, template);
        routine.volatility = Volatility::Volatile;
        self.create_call(routine, vec![operand])
    }

    /// Returns the query for the one row of a sequence.
    pub(super) fn find_sequence_relation(&mut self, path: &[Identifier]) -> Result<Option<Query>> {
        let text = Vec::from_iter(path.iter().map(|part| quote_name(part))).join(".");
        let Ok(name) = Parser::for_session(&text, self.schema).take_qualified_name() else {
            return Ok(None);
        };
        let stored = match self.schema.find_sequence(&name)? {
            None => self.schema.find_implicit_sequence(&name)?,
            stored => stored,
        };
        let Some(stored) = stored else {
            return Ok(None);
        };
        if self.stored_in.is_some() || stored.object.namespace != Namespace::Main {
            return refuse("reading this sequence here", "Select the largest id.");
        }
        // SQLite continues such a key above its largest id.
        if let Some(key) = &stored.column
            && key.identity == Some(Identity::Rowid)
            && key.sequence.is_none()
        {
            let (schema, table) = split_stored_name(&stored.object.name);
            let [schema, table, key] =
                [schema.unwrap_or(PUBLIC_SCHEMA), table, &key.name].map(quote_name);
            let sql = format!(
                "SELECT greatest(id, 1)::bigint AS last_value, 0::bigint AS log_cnt, coalesce(id > 0, false) AS is_called \
                 FROM (SELECT max({key}) AS id FROM {schema}.{table}) AS largest"
            );
            return self.resolve_view_query(&sql, self.schema).map(Some);
        }
        let Some(target) = stored.find_target() else {
            // It is from before cluster version 5, and has no counter because nothing has used it.
            let start = stored.sequence.get_start();
            let sql = format!(
                "SELECT {start}::bigint AS last_value, 0::bigint AS log_cnt, false AS is_called"
            );
            return self.resolve_view_query(&sql, self.schema).map(Some);
        };
        let (name, start) = (quote_string(&target.table), stored.sequence.get_start());
        let (initial_count, direction) = (
            target.convert_to_count(start, false).unwrap_or(0),
            target.increment.signum(),
        );
        let value = format!(
            "least(greatest(({}) + ({direction}) * count::numeric, {}), {})",
            target.origin, target.min_value, target.max_value
        );
        let sql = format!(
            "SELECT (CASE count WHEN {initial_count} THEN {start} ELSE {value} END)::bigint AS last_value, 0::bigint AS log_cnt, \
             count NOT IN (0, {initial_count}) AS is_called \
             FROM (SELECT greatest(0, coalesce(tenure_sequence_count({name}), max(seq::bigint))) AS count FROM main.sqlite_sequence WHERE name = {name}) AS counter"
        );
        self.resolve_view_query(&sql, self.schema).map(Some)
    }
}
