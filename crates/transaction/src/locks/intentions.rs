//! Keeps the locks that every writer takes on the database and its tables out of the lock table.
//!
//! These *intentions* never conflict with each other, so each session only lists its own. A request for any other
//! lock on such a target first moves them to the table. While a target has such a holder or any waiter, new ones go there too.

use smallvec::SmallVec;
use tenure_protocol::SessionId;

use super::lock::Lock;
use super::mode::ModeSet;
use super::owner::Acquisition;
use super::{LockKind, LockMode, LockRequest, LockTable, LockTarget, TableMode};
use crate::TreeId;

/// A session's further intentions go to the table, which bounds the linear searches.
const MAX_INTENTION_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Intention {
    /// `None` is the database.
    table: Option<TreeId>,
    mode: LockMode,
}

pub(super) type Intentions = SmallVec<[Intention; 4]>;

fn list_intention_modes(target: &LockTarget) -> ModeSet {
    let convert = |mode| ModeSet::from(LockMode::Table(mode));
    match target {
        LockTarget::Database => LockMode::Share.into(),
        LockTarget::Table(_) => {
            convert(TableMode::AccessShare)
                | convert(TableMode::RowShare)
                | convert(TableMode::RowExclusive)
        }
        _ => ModeSet::default(),
    }
}

/// Returns the `table` of the intentions on `target`, unless it can have none.
fn find_scope(target: &LockTarget) -> Option<Option<TreeId>> {
    match target {
        LockTarget::Database => Some(None),
        LockTarget::Table(table) => Some(Some(*table)),
        _ => None,
    }
}

impl Intention {
    pub fn from_lock(target: &LockTarget, mode: LockMode, kind: LockKind) -> Option<Self> {
        let table = find_scope(target)?;
        (kind == LockKind::Transaction && list_intention_modes(target).contains(mode))
            .then_some(Self { table, mode })
    }
}

impl Lock {
    /// Returns whether sessions may have intentions on it that it does not list.
    pub(super) fn has_only_intentions(&self, target: &LockTarget) -> bool {
        let intention_modes = list_intention_modes(target);
        self.waiters.is_empty()
            && self.holders.iter().all(|holder| {
                let modes = holder.get_modes(LockKind::Transaction);
                modes == holder.get_all_modes() && modes | intention_modes == intention_modes
            })
    }
}

impl LockTable {
    /// Returns whether `session` has both parents of `request` as intentions, and so has not been overtaken.
    pub(super) fn has_parent_intentions(&self, session: SessionId, request: &LockRequest) -> bool {
        let parents = [
            (None, LockMode::Share),
            (request.table, request.mode.get_table_mode()),
        ];
        (request.table.and(self.owners.get(&session))).is_some_and(|owner| {
            (parents.into_iter())
                .all(|(table, mode)| owner.intentions.contains(&Intention { table, mode }))
        })
    }

    /// Returns true if `session` has `request` as an intention now. Otherwise the table has all holders that can conflict with it.
    pub(super) fn try_add_intention(&mut self, session: SessionId, request: &LockRequest) -> bool {
        let LockRequest {
            target, mode, kind, ..
        } = request;
        let Some(scope) = find_scope(target) else {
            return false;
        };
        let lock = self.locks.get(target);
        if lock.is_some_and(|it| !it.has_only_intentions(target)) {
            return false;
        }
        let Some(intention) = Intention::from_lock(target, *mode, *kind) else {
            self.move_intentions(target, scope);
            return false;
        };
        let holder = lock.and_then(|it| it.find_holder(session));
        let owner = self.owners.entry(session).or_default();
        if owner.intentions.contains(&intention) {
            return true;
        } else if holder.is_some() || owner.intentions.len() == MAX_INTENTION_COUNT {
            return false;
        }
        owner.intentions.push(intention);
        self.size += owner.record_acquisition(Acquisition::Lock(target.clone(), *mode, *kind));
        true
    }

    fn move_intentions(&mut self, target: &LockTarget, scope: Option<TreeId>) {
        for (session, owner) in &mut self.owners {
            owner.intentions.retain(|it| {
                if it.table == scope {
                    let lock = self.locks.entry(target.clone()).or_default();
                    lock.add_mode(*session, it.mode, LockKind::Transaction);
                }
                it.table != scope
            });
        }
    }

    pub(super) fn get_intention_modes(&self, session: SessionId, target: &LockTarget) -> ModeSet {
        let Some(scope) = find_scope(target) else {
            return ModeSet::default();
        };
        let intentions = (self.owners.get(&session).into_iter()).flat_map(|it| &it.intentions);
        (intentions.filter(|it| it.table == scope))
            .fold(ModeSet::default(), |modes, it| modes | it.mode.into())
    }

    /// Iterates over the sessions that have an intention on `target`, with their modes.
    pub(super) fn iter_intention_holders(
        &self,
        target: &LockTarget,
    ) -> impl Iterator<Item = (SessionId, ModeSet)> {
        let may_have_any = find_scope(target).is_some()
            && (self.locks.get(target)).is_none_or(|it| it.has_only_intentions(target));
        let sessions = may_have_any
            .then(|| self.owners.keys())
            .into_iter()
            .flatten();
        (sessions.map(|session| (*session, self.get_intention_modes(*session, target))))
            .filter(|(_, modes)| !modes.is_empty())
    }

    /// Iterates over the other sessions whose intentions conflict with `request` itself.
    pub(super) fn iter_conflicting_intentions(
        &self,
        session: SessionId,
        request: &LockRequest,
    ) -> impl Iterator<Item = SessionId> {
        let holders = (!list_intention_modes(&request.target).contains(request.mode))
            .then(|| self.iter_intention_holders(&request.target));
        (holders.into_iter().flatten())
            .filter(move |(holder, modes)| *holder != session && modes.conflicts_with(request.mode))
            .map(|(holder, _)| holder)
    }
}
