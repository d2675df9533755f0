//! The interface of the foreign key queue, which SQLite's own checks stand in for.

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;

use crate::sqlite::Handle;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeferredChecks {}
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeferredPosition {}

impl DeferredChecks {
    pub fn is_empty(&self) -> bool {
        true
    }
    pub fn get_position(&self) -> DeferredPosition {
        DeferredPosition {}
    }
    pub fn roll_back_to(&mut self, _: &DeferredPosition) {}
    pub fn check_all(&mut self, _: &Handle) -> Result<(), SqlError> {
        Ok(())
    }
    pub fn check_schema_change(&mut self, _: &Handle) -> Result<(), SqlError> {
        Ok(())
    }
    pub fn set_defers_all(&mut self, _: &Handle, _: bool) -> Result<(), SqlError> {
        Ok(())
    }
    pub fn set_mode(
        &mut self,
        _: &Handle,
        _: &tenure_sql::schema::ConstraintMode,
    ) -> Result<(), SqlError> {
        Ok(())
    }
}

impl Handle {
    pub fn collect_deferred_checks<T>(
        &self,
        _: &mut DeferredChecks,
        write: impl FnOnce() -> T,
    ) -> T {
        write()
    }
}
