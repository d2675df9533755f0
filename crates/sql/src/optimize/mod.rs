//! The passes that analyze and rewrite the typed tree which [`crate::resolve`] builds, before [`crate::generate`]
//! renders it. They give SQLite a plan with PostgreSQL's results and its order of side effects, and
//! those of [`rewrites`] a faster one.

pub(crate) mod call_timing;
pub(crate) mod candidate_rows;
pub(crate) mod claim_order;
pub(crate) mod cte_write_conflicts;
pub(crate) mod deferred_projection;
pub(crate) mod distinct_on;
mod extremes;
pub(crate) mod fetched_calls;
pub(crate) mod filter_pushdown;
mod first_rows;
mod implied_conditions;
mod inlined_functions;
mod key_conditions;
pub(crate) mod lazy_tables;
pub(crate) mod ordered_scans;
mod outer_joins;
mod percentiles;
mod properties;
mod rewrites;
mod semi_joins;
pub(crate) mod set_termination;
mod subquery_keys;
pub(crate) mod unique_search;
pub(crate) mod window_arguments;
pub(crate) mod window_filters;
