//! Fills a candidate's connection with plans, and empties one that is about to close.

use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::SqlError;

use super::plan::PLANS_PER_DROP;
use super::translation::translate_batch;
use super::{Connection, HotStatement};
use crate::coroutine::with_current_task;

impl Connection {
    /// Caches the translations of `statements`, the hottest of which is first. Runs on a coroutine.
    pub fn translate_hot_statements(
        &self,
        statements: &Arc<[HotStatement]>,
    ) -> Result<(), SqlError> {
        let translations = translate_batch(statements.clone(), self, &self.relations.schema)?;
        // After a failed page read, a translation may lack the types of its columns.
        if with_current_task(|task| task.failure.has_error()) == Some(false) {
            let mut cache = self.relations.translations.borrow_mut();
            for (statement, translation) in statements.iter().zip(translations).rev() {
                if let Some(translation) = translation {
                    cache.insert(
                        &statement.sql,
                        &statement.parameter_types,
                        &tenure_sql::SearchPath::DEFAULT,
                        translation.into(),
                    );
                }
            }
        }
        Ok(())
    }

    /// Frees a bounded part of what dropping the connection would. Returns false if nothing was left.
    pub fn drop_oldest_plans(&mut self) -> bool {
        self.plans.remove_oldest(PLANS_PER_DROP)
            || self.templates.states.remove_oldest(PLANS_PER_DROP)
            || Rc::strong_count(&self.relations) == 1
                && (self.relations.translations.borrow_mut()).remove_oldest(PLANS_PER_DROP)
    }
}
