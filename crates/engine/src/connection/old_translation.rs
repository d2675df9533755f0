//! Translates long statements on a background thread, because translation cannot yield.
//!
//! The schema belongs to the connection's thread, so the statement's coroutine answers the lookups.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{Relation, Schema, Translation, count_tokens, translate};
use tokio::sync::{mpsc, oneshot};

use crate::coroutine::{suspend_until, with_current_task};
use crate::memory::{MIN_RESERVED_SIZE, MemoryAccount, Reservation};

const MIN_BACKGROUND_SQL_SIZE: usize = 16 << 10;
const MAX_TOKEN_COUNT: usize = 1_000_000;
/// A parse tree, and the copies of the text, take at most about this much.
const TRANSLATION_BYTES_PER_TOKEN: usize = 160;
const TRANSLATION_BYTES_PER_BYTE: usize = 4;

type Lookup = Box<dyn FnOnce(&dyn Schema) + Send>;

struct RemoteSchema {
    lookups: mpsc::Sender<Lookup>,
    relations: RefCell<HashMap<String, Option<Arc<Relation>>>>,
}

impl RemoteSchema {
    /// Returns the default once the statement is interrupted, which discards the translation.
    fn look_up<T: Default + Send + 'static>(
        &self,
        name: &str,
        function: fn(&dyn Schema, &str) -> T,
    ) -> T {
        let (name, (sender, answer)) = (name.to_owned(), oneshot::channel());
        let lookup = move |schema: &dyn Schema| drop(sender.send(function(schema, &name)));
        let _ = self.lookups.blocking_send(Box::new(lookup));
        answer.blocking_recv().unwrap_or_default()
    }
}

impl Schema for RemoteSchema {
    fn find_relation(&self, name: &str) -> Option<Arc<Relation>> {
        (self.relations.borrow_mut().entry(name.to_owned()))
            .or_insert_with(|| self.look_up(name, |schema, name| schema.find_relation(name)))
            .clone()
    }

    fn list_referenced_tables(&self, table: &str) -> Vec<String> {
        self.look_up(table, |schema, table| schema.list_referenced_tables(table))
    }
}

/// Runs on a coroutine. The reservation covers the copies of a long statement's text.
pub(super) fn translate_statement(
    sql: &str,
    parameter_types: &[TypeOid],
    schema: &dyn Schema,
) -> Result<(Translation, Option<Reservation>), SqlError> {
    let context = (sql.len() >= MIN_BACKGROUND_SQL_SIZE)
        .then(|| with_current_task(|task| task.context.clone()));
    let Some(context) = context.flatten() else {
        return Ok((translate(sql, parameter_types, schema)?, None));
    };
    let permit = suspend_until(context.translation_queue.clone().acquire_owned())?;
    let (sql, parameter_types) = (sql.to_owned(), parameter_types.to_vec());
    let account = context.memory_account.clone();
    let (lookups, mut receiver) = mpsc::channel::<Lookup>(1);
    let job = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let reservation = reserve_translation(&sql, &account)?;
        let schema = RemoteSchema {
            lookups,
            relations: RefCell::default(),
        };
        Ok((translate(&sql, &parameter_types, &schema)?, reservation))
    });
    while let Some((lookup, returned_receiver)) =
        suspend_until(async move { Some((receiver.recv().await?, receiver)) })?
    {
        lookup(schema);
        receiver = returned_receiver;
    }
    suspend_until(job)?.unwrap_or_else(|error| {
        let message = format!("the statement's translation failed: {error}");
        Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
    })
}

/// Accounts for the memory that translating `sql` takes, which SQLite does not allocate.
fn reserve_translation(
    sql: &str,
    account: &Arc<MemoryAccount>,
) -> Result<Option<Reservation>, SqlError> {
    if sql.len() < MIN_RESERVED_SIZE {
        return Ok(None);
    }
    let token_count = count_tokens(sql, MAX_TOKEN_COUNT + 1);
    if token_count > MAX_TOKEN_COUNT {
        let message = format!("the statement exceeds the limit of {MAX_TOKEN_COUNT} tokens");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Split the statement, or load the rows with COPY."));
    }
    let size = token_count * TRANSLATION_BYTES_PER_TOKEN + sql.len() * TRANSLATION_BYTES_PER_BYTE;
    Reservation::try_new(account, size).map(Some)
}

/// Only the typed pipeline knows which rows a statement reads.
pub(super) fn add_typed_row_access(
    mut translation: Translation,
    typed: Option<Translation>,
) -> Translation {
    let skips_rows = |typed: &&Translation| {
        typed
            .statements
            .iter()
            .any(|sql| sql.contains(tenure_sql::CAN_LOCK_ROW_FUNCTION))
    };
    if let Some(typed) = typed.as_ref().filter(skips_rows) {
        return typed.clone();
    }
    translation.row_access = typed.map(|typed| typed.row_access).unwrap_or_default();
    translation
}
