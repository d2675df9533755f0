//! The user's types that temp objects use. The session that drops a type cannot read another's temp database.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use tenure_protocol::statement::TypeOid;

/// The OIDs of the types that one connection's temp objects use.
#[derive(Default)]
pub struct TempTypes {
    pub committed: RefCell<BTreeSet<u32>>,
    /// Includes those of every state to which the open transaction can return.
    pub uncommitted: RefCell<BTreeSet<u32>>,
}

/// The [`TempTypes`] of a database's open connections that have had any.
#[derive(Default)]
pub struct TempTypeRegistry(RefCell<Vec<Weak<TempTypes>>>);

impl TempTypeRegistry {
    pub fn register_types(&self, types: &Rc<TempTypes>) {
        let mut entries = self.0.borrow_mut();
        entries.retain(|it| it.strong_count() > 0 && it.as_ptr() != Rc::as_ptr(types));
        entries.push(Rc::downgrade(types));
    }

    pub fn has_other_user(&self, type_oid: TypeOid, own_types: &Rc<TempTypes>) -> bool {
        let uses_type = |types: Rc<TempTypes>| {
            [&types.committed, &types.uncommitted]
                .iter()
                .any(|it| it.borrow().contains(&type_oid.0))
        };
        (self.0.borrow().iter().filter_map(Weak::upgrade))
            .filter(|it| !Rc::ptr_eq(it, own_types))
            .any(uses_type)
    }
}
