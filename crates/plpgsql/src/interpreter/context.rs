//! Describes the running routines, for an error's context and for `PG_CONTEXT`.

use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql::Environment;
use tenure_sql::routines::{Language, StoredRoutine};

use super::{Frame, Result};
use crate::Host;

/// Unlimited recursion would otherwise add a line to an error for each call.
const MAX_CONTEXT_SIZE: usize = 2048;

/// A routine that is waiting for a statement or an expression.
pub struct CallingRoutine {
    pub(super) routine: Arc<StoredRoutine>,
    pub(super) location: (usize, &'static str),
    /// `None` for an expression.
    pub(super) statement_text: Option<Rc<str>>,
    /// In PostgreSQL, a procedure that the statement calls could commit.
    pub(super) allows_commit: bool,
}

fn describe_location(
    routine: &StoredRoutine,
    location: (usize, &str),
    environment: &dyn Environment,
) -> String {
    let signature = routine.format_signature(environment);
    match (routine.definition.language, location) {
        (Language::Sql, (number, _)) => format!(
            "SQL function \"{}\" statement {number}",
            routine.definition.name
        ),
        (Language::Plpgsql, (0, _)) => format!("PL/pgSQL function {signature}"),
        (Language::Plpgsql, (line_number, name)) => {
            format!("PL/pgSQL function {signature} line {line_number} at {name}")
        }
    }
}

impl<H: Host> Frame<'_, H> {
    /// Returns whether PostgreSQL would run this call in a context that allows `COMMIT`.
    pub(super) fn could_commit(&mut self) -> bool {
        let definition = self.definition;
        (self.compiled.routine.oid == 0 || definition.is_procedure)
            && definition.language == Language::Plpgsql
            && !definition.is_security_definer
            && definition.settings.is_empty()
            && !self.host.is_in_transaction_block()
            && (self.host.get_calling_routines().last()).is_none_or(|it| it.allows_commit)
    }

    pub(super) fn describe_location(&self) -> String {
        describe_location(&self.compiled.routine, self.location, self.environment)
    }

    pub(super) fn add_context(&mut self, mut error: SqlError) -> SqlError {
        if !std::mem::replace(&mut self.has_added_context, true) {
            error.context = Some(match error.context.take() {
                Some(context) if context.len() > MAX_CONTEXT_SIZE => context,
                Some(context) => format!("{context}\n{}", self.describe_location()).into(),
                None => self.describe_location().into(),
            });
        }
        error
    }

    /// Appends the routines that have called this one to `context`, the innermost first.
    pub(super) fn append_callers(&mut self, mut context: String) -> Result<String> {
        for caller in self.host.get_calling_routines().iter().rev() {
            if let (Some(text), Language::Plpgsql) =
                (&caller.statement_text, caller.routine.definition.language)
            {
                self.environment
                    .check_value_size(context.len() + text.len())?;
                context.extend(["\nSQL statement \"", text, "\""]);
            }
            context.push('\n');
            context += &describe_location(&caller.routine, caller.location, self.environment);
        }
        Ok(context)
    }
}
