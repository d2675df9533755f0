//! Receives the counts of each cursor that closes. `patches/653-tree-counters.patch` has the call.

use tenure_transaction::TreeId;

use crate::task::with_current_task;

#[unsafe(no_mangle)]
extern "C" fn tenure_count_cursor(root: u32, counts: &[i64; 6]) {
    with_current_task(|task| {
        if !task.usage.is_running_trusted_sql.get() {
            (task.context.counters).count_cursor(TreeId(root), counts.map(|it| it.max(0) as u64));
        }
    });
}

/// Another tree may get the root of a dropped one.
#[unsafe(no_mangle)]
extern "C" fn tenure_remove_tree_counts(root: u32) {
    with_current_task(|task| {
        (task.context.counters).visit_totals(|it| _ = it.trees.remove(&TreeId(root)))
    });
}
