//! Moves open transactions from a writer to its successor, as data.
//!
//! Whatever can be large is a log or a set of immutable pages, and is sent ahead in bounded batches while
//! the writer serves. The candidate only stages that. The final part, for which every session waits, has
//! the changes since the last batch and everything small.
//!
//! | Module | Job |
//! | --- | --- |
//! | `export`, `import` | The two ends |
//! | `parts` | What they exchange |
//! | `image` | The small state of one transaction |
//! | `delta`, `page_delta` | Its buffer, read set, unsent rows and private pages |
//! | `recent_commits` | The commits since the oldest snapshot |
//! | `other_release` | The cursors that another build may give other rows |
//! | `temp_objects` | The sessions' temp databases |

mod delta;
mod export;
mod image;
mod import;
mod other_release;
mod page_delta;
mod parts;
mod recent_commits;
mod temp_objects;

pub use self::export::TransactionExporter;
pub(crate) use self::import::StagedTransactions;
pub use self::other_release::TransferFormat;
pub use self::temp_objects::{TempExporter, TempImporter, TempPart};

#[cfg(test)]
mod tests {
    use tenure_golden::{Schema, assert_golden};

    use super::*;

    #[test]
    fn parts_have_the_golden_encoding_of_their_version() {
        assert_golden("transfer", |version| {
            let mut schema = Schema::new(version);
            schema.add_type::<parts::Batch>("ahead batch");
            schema.add_type::<parts::FinalPart>("final part");
            schema.add_type::<tenure_transaction::CommitDelta>("recent commits");
            schema.add_type::<parts::LatePart>("late part");
            schema.add_type::<temp_objects::Contents>("temp objects");
            schema.to_string()
        });
    }
}
