//! Connects the scans of a query that has a [`ClaimOrder`] with the row at which it reaches its limit.

use rusqlite::functions::Context;
use tenure_sql::{ClaimOrder, ClauseTable, WaitPolicy};
use tenure_transaction::{SortBound, TreeId};

use super::hook::TreeHook;
use super::lock_functions::{convert_key_value, with_clause_state};
use crate::row_state::clause_state::{Claim, ClaimId, ClauseState};

fn find_claim_order(state: &ClauseState, clause_index: usize) -> Option<&ClaimOrder> {
    state.clauses.get(clause_index)?.claim_order.as_ref()
}

/// Precedes each run of the query. A negative `limit` is none.
pub(super) fn start_claim(hook: &TreeHook, clause_index: usize, limit: Option<i64>) -> Option<()> {
    let table_name = with_clause_state(|state| {
        let name = &find_claim_order(state, clause_index)?.table_name;
        let is_match = |table: &&ClauseTable| {
            table.name == *name
                && (table.lock).is_some_and(|it| it.wait_policy == WaitPolicy::SkipLocked)
        };
        // A cursor knows only its table, and not its clause.
        let tables = state.clauses.iter().flat_map(|it| &it.tables);
        (tables.filter(is_match).count() == 1).then(|| name.clone())
    })??;
    let table = hook.find_table_tree(&table_name)?;
    let bounded_id = with_clause_state(|state| match state.claims.get_mut(&clause_index) {
        Some(claim) => (claim.remaining_count.take() == Some(0)).then_some(claim.id),
        None => {
            let limit = limit.and_then(|it| it.try_into().ok());
            state.claims.insert(clause_index, Claim::new(table, limit));
            None
        }
    })??;
    hook.with_access(|access| access.remove_scan_bound(bounded_id, table))
}

/// Follows each row that passes the clause. `context` has the arguments of its function.
pub(super) fn count_claimed_row(
    hook: &TreeHook,
    clause_index: usize,
    context: &Context<'_>,
) -> Option<()> {
    let (id, bound) = with_clause_state(|state| {
        let claim = state.claims.get_mut(&clause_index)?;
        claim.remaining_count = claim.remaining_count?.checked_sub(1);
        let (id, table) = (claim.remaining_count == Some(0)).then_some((claim.id, claim.table))?;
        let order = find_claim_order(state, clause_index)?.order.clone();
        let indexes = context.len().checked_sub(order.fields.len())?..context.len();
        let values = Vec::from_iter(indexes.map(|it| convert_key_value(context.get_raw(it))));
        Some((id, SortBound::new(table, order, &values)))
    })??;
    hook.with_access(|access| access.set_scan_bound(id, bound))
}

/// Returns the claim to which a new cursor with `SKIP LOCKED` on `table`, or on one of its indexes, belongs.
pub(super) fn find_claim(table: TreeId) -> Option<ClaimId> {
    with_clause_state(|state| Some(state.claims.values().find(|it| it.table == table)?.id))?
}
