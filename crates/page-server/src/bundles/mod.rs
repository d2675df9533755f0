//! Bundles: objects that hold the newest records of many quiet databases.
//!
//! Every record must reach the object store within the upload interval, in case all its acceptors
//! are lost. A layer and an index for each quiet database would take two requests each time. So the
//! [writer] puts all of their records in one bundle, and their layers are written much less often.
//!
//! A bundle is only a further copy. Nothing is trimmed for it, and only a restore reads its records,
//! to [recover](recovery) them as layers. See `journal/decisions/storage/store-requests.md`.

mod cleanup;
mod recovery;
mod writer;

use std::sync::Arc;

pub use cleanup::{HeaderCache, purge_database};
pub use recovery::recover_bundle;
pub use writer::BundleWriter;

use crate::context::Context;

/// Returns once the context shuts down.
pub async fn maintain_bundles(context: Arc<Context>) {
    if !context.config.upload_interval.is_zero() {
        let tasks =
            futures::future::join(writer::run_writes(&context), cleanup::run_sweeps(&context));
        context.shutdown.clone().run_until(tasks).await;
    }
}
