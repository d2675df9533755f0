//! Does the long part of an autocommit `CREATE INDEX` or `DROP INDEX` beside other commits.
//!
//! The statement then runs like any schema change, and SQLite takes what was prepared.
//!
//! - `target` decides whether a statement is worth that.
//! - `build` writes the entries of a new index, which `entries` reads and `sorter` orders.
//! - `exclusion` finds a moment at which no transaction writes the table.

mod build;
mod entries;
mod exclusion;
mod sorter;
mod target;

use std::rc::{Rc, Weak};

use tenure_protocol::SqlError;
use tenure_protocol::statement::Execution;

use self::build::{BuildError, IndexBuild};
use self::exclusion::WriterExclusion;
pub use self::target::IndexTarget;
use tenure_pages::LeafScan;

use self::target::{TargetKind, find_target};
use crate::connection::Plan;
use crate::sqlite::PreparedIndexChange;
use crate::statement::exclusive::{check_writable, start_page_writes};
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::task::{BlockReason, TransferReadiness};

/// If the table is rewritten or redefined during this many builds, the next one excludes other commits.
const MAX_BUILD_COUNT: usize = 4;
/// A build gives the database back this often to catch up with a large commit, so that such commits cannot starve it.
const MAX_POSTPONEMENT_COUNT: usize = 4;
/// A drop reads at most about this many changed leaves while it excludes other commits.
const MAX_FINAL_LEAF_COUNT: usize = 256;

/// The state of one statement.
#[derive(Default)]
pub struct IndexPreparation {
    prepared_change: Option<Rc<dyn PreparedIndexChange>>,
    attempt_count: usize,
}

impl IndexPreparation {
    /// Returns what must be prepared before `plan`, which is DDL, runs.
    pub async fn find_target(
        &self,
        scope: &mut TransactionScope<'_>,
        plan: &Plan,
        execution: &Execution,
    ) -> Result<Option<Box<IndexTarget>>, SqlError> {
        if !scope.transaction.is_autocommit || scope.transaction.page_writes.is_some() {
            return Ok(None);
        }
        scope.context.task.environment.index_change.take();
        match self.attempt_count < MAX_BUILD_COUNT {
            true => find_target(scope, plan, execution).await,
            false => Ok(None),
        }
    }

    /// The transaction writes pages afterwards, unless `target` has become outdated.
    pub async fn prepare_change(
        &mut self,
        scope: &mut TransactionScope<'_>,
        target: &IndexTarget,
    ) -> Result<(), SqlError> {
        let (context, task) = (scope.context, &scope.context.task);
        check_writable(scope)?;
        task.progress.is_writing.set(true);
        task.progress
            .transfer_readiness
            .update(|transfer_readiness| TransferReadiness {
                block_reason: Some(BlockReason::LongStatement),
                ..transfer_readiness
            });
        scope.release_connection();
        context
            .get_locks()
            .release_transaction_locks(context.session);
        (scope.transaction.snapshot, self.prepared_change) = (None, None);
        self.attempt_count += 1;
        let change = match prepare_target(context, target).await {
            Ok(change) => self.prepared_change.insert(change),
            Err(BuildError::Failed(error)) => return Err(error),
            Err(BuildError::Outdated) => {
                context
                    .get_locks()
                    .release_transaction_locks(context.session);
                return Ok(());
            }
        };
        let change: Weak<_> = Rc::downgrade(change);
        task.environment.index_change.replace(Some(change));
        start_page_writes(scope, false).await
    }
}

/// Returns with the exclusive locks on the database and the target's tables.
async fn prepare_target(
    context: &RequestContext<'_>,
    target: &IndexTarget,
) -> Result<Rc<dyn PreparedIndexChange>, BuildError> {
    let mut exclusion = WriterExclusion::new(&target.locked_trees);
    match &target.kind {
        TargetKind::Create(definition) => {
            let mut build = IndexBuild::start(context, definition).await?;
            build.load_entries().await?;
            let mut postponement_count = 0;
            loop {
                build.reduce_lag().await?;
                if !exclusion.try_exclude_writers(context).await? {
                    continue;
                } else if !build.has_large_lag() || postponement_count == MAX_POSTPONEMENT_COUNT {
                    return build.finish().await;
                }
                postponement_count += 1;
                (context.get_locks()).release_transaction_locks(context.session);
            }
        }
        TargetKind::Drop { roots } => {
            let scan = Rc::new(LeafScan::new(&context.shared.store));
            let scan_trees =
                || crate::task::run_coroutine(&context.task, || scan.scan_trees(roots));
            loop {
                let mut previous_count = usize::MAX;
                while let leaf_count = scan_trees().await?
                    && (MAX_FINAL_LEAF_COUNT..previous_count).contains(&leaf_count)
                {
                    previous_count = leaf_count;
                }
                if exclusion.try_exclude_writers(context).await? {
                    return Ok(scan);
                }
            }
        }
    }
}
