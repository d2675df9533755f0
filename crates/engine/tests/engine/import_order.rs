//! The order of the engine's modules, which `src/lib.rs` describes.

use tenure_import_order::assert_import_order;

/// From the bottom up.
const LAYERS: &[&str] = &[
    "config",
    "interface",
    "statistics",
    "counters",
    "explain",
    "row_state",
    "task",
    "foreign_keys",
    "sqlite",
    "connection",
    "locks",
    "sequences",
    "transaction",
    "workers",
    "state",
    "commit",
    "statement",
    "cursor",
    "ddl",
    "execution",
    "request",
    "database",
    "handoff",
];

/// Each file with a higher module that it imports. Remove entries, and add none.
const EXCEPTIONS: &[(&str, &str)] = &[
    ("config.rs", "workers"),
    ("connection/nested.rs", "transaction"),
    ("connection/sqlite_transaction.rs", "sequences"),
    ("database/mod.rs", "handoff"),
    ("ddl/migration.rs", "database"),
    ("ddl/migration.rs", "request"),
    ("foreign_keys/postponed_copy.rs", "sqlite"),
    ("request/running.rs", "handoff"),
    ("row_state/changed_rows.rs", "foreign_keys"),
    ("sqlite/functions/sequences.rs", "sequences"),
    ("sqlite/sequence_hook.rs", "sequences"),
    ("sqlite/sequence_table.rs", "sequences"),
    ("statement/attempts.rs", "cursor"),
    ("statement/attempts.rs", "ddl"),
    ("statement/exclusive.rs", "cursor"),
    ("statement/nested/cursors.rs", "cursor"),
    ("statement/nested/definitions.rs", "ddl"),
    ("statement/preparation.rs", "cursor"),
    ("statement/read_locks.rs", "cursor"),
    ("task/context.rs", "locks"),
    ("task/context.rs", "sequences"),
    ("task/context.rs", "sqlite"),
    ("task/environment.rs", "sequences"),
    ("task/environment.rs", "sqlite"),
    ("transaction/portal.rs", "workers"),
];

#[test]
fn modules_import_only_lower_ones() {
    assert_import_order(LAYERS, EXCEPTIONS);
}
