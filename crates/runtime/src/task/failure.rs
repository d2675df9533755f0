//! Why a callback failed. SQLite itself passes on only a result code.

use std::cell::{Cell, RefCell};

use tenure_protocol::SqlError;

#[derive(Default)]
pub struct CallbackFailure {
    error: RefCell<Option<SqlError>>,
    /// Set, for as long as `error` is, by a refusal that SQLite may have ignored.
    pub(crate) is_refused_allocation: Cell<bool>,
}

impl CallbackFailure {
    /// Keeps the first error, of which later ones are consequences.
    pub fn report_error(&self, error: SqlError) {
        self.error.borrow_mut().get_or_insert(error);
    }

    pub fn report_refused_allocation(&self, error: SqlError) {
        self.is_refused_allocation.set(true);
        self.report_error(error);
    }

    #[inline]
    pub fn has_error(&self) -> bool {
        self.error.borrow().is_some()
    }

    #[inline]
    pub fn check_error(&self) -> Result<(), SqlError> {
        self.error.borrow().clone().map_or(Ok(()), Err)
    }

    /// Removes the error if it is the violation of a constraint.
    pub fn take_violation(&self) -> Option<SqlError> {
        (self.error.borrow_mut()).take_if(|it| it.state.as_str().starts_with("23"))
    }

    #[inline]
    pub fn take_error(&self) -> Option<SqlError> {
        self.is_refused_allocation.set(false);
        self.error.take()
    }
}
