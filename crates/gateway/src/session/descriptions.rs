//! Shares the descriptions of statements between the sessions of a thread.
//!
//! Each session of a pool prepares the same statements, often while its transaction holds a lock.
//! The transaction's snapshot fixes the schema, so a description under that schema needs no request. One with an
//! inferred parameter type does: a driver converts its values to that type, which a later schema may have replaced.

use std::cell::RefCell;

use bytes::Bytes;
use hashlink::LruCache;
use tenure_protocol::statement::{Description, SchemaId, TypeOid};

use super::Session;
use super::batch::Response;
use super::prepared::Prepared;
use super::transaction::Transaction;

/// A thread keeps about 16 MiB at most, outside the gateway's memory limit.
const MAX_ENTRY_COUNT: usize = 8192;
const MAX_ENTRY_SIZE: usize = 2048;

#[derive(PartialEq, Eq, Hash)]
struct Key {
    schema: SchemaId,
    /// All of the session's, so that none that a description depends on is missing, such as `search_path`.
    settings: Bytes,
    sql: Bytes,
    declared_types: Vec<TypeOid>,
}

thread_local! {
    static DESCRIPTIONS: RefCell<LruCache<Key, Description>> = RefCell::new(LruCache::new(MAX_ENTRY_COUNT));
}

impl Session {
    /// Gives `statement` its description, if that is known.
    pub(super) fn load_shared_description(&self, statement: &Prepared) {
        // A step that is still to be sent may end the transaction, or change its schema.
        if self.transaction == Transaction::Open
            && self.batch.steps.is_empty()
            && statement.description.get().is_none()
            && let Some(key) = self.create_key(statement)
            && let Some(description) = DESCRIPTIONS.with_borrow_mut(|it| it.get(&key).cloned())
        {
            statement.adopt_description(description, self.handle.get_limits());
        }
    }

    /// `statement` has been described by the step that is first in the batch.
    pub(super) fn share_description(&self, statement: &Prepared) {
        let mut later_responses = self.batch.responses.iter().skip(1);
        if !later_responses.any(|response| matches!(response, Response::Step { .. }))
            && let Some(key) = self.create_key(statement)
            && let Some(description) = statement.description.get()
            && description.parameter_types == statement.declared_types
            && !statement.declared_types.contains(&TypeOid::UNSPECIFIED)
            && let types_size = size_of_val(&description.parameter_types[..])
            && statement.get_size()
                + statement.get_description_size()
                + types_size
                + key.settings.len()
                <= MAX_ENTRY_SIZE
        {
            DESCRIPTIONS.with_borrow_mut(|it| it.insert(key, description.clone()));
        }
    }

    fn create_key(&self, statement: &Prepared) -> Option<Key> {
        Some(Key {
            schema: self.state.schema?,
            settings: self.parameters.get_settings().0.clone(),
            sql: statement.sql.clone(),
            declared_types: statement.declared_types.clone(),
        })
    }
}
