//! Fills a candidate's connection with plans, and empties one that is about to close.

use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql::{SearchPath, Translation};
use tokio::sync::mpsc::UnboundedSender;

use super::plan::PLANS_PER_DROP;
use super::translation::translate_batch;
use super::{Connection, HotStatement};

impl Connection {
    /// See [`translate_batch`].
    pub fn translate_hot_statements(
        &self,
        statements: Arc<[HotStatement]>,
        translations: UnboundedSender<Option<Translation>>,
    ) -> Result<(), SqlError> {
        translate_batch(statements, translations, self, &self.relations.schema)
    }

    /// `translation` must be for this connection's schema.
    pub fn cache_translation(&self, statement: &HotStatement, translation: Translation) {
        self.relations.translations.borrow_mut().insert(
            &statement.sql,
            &statement.parameter_types,
            &SearchPath::DEFAULT,
            translation.into(),
        );
    }

    /// Frees a bounded part of what dropping the connection would. Returns false if nothing was left.
    pub fn drop_oldest_plans(&mut self) -> bool {
        self.plans.remove_oldest(PLANS_PER_DROP)
            || self.templates.states.remove_oldest(PLANS_PER_DROP)
            || Rc::strong_count(&self.relations) == 1
                && (self.relations.translations.borrow_mut()).remove_oldest(PLANS_PER_DROP)
    }
}
