//! `word_similarity` and `strict_word_similarity`: the best similarity of a text to an extent of another's trigrams.

use std::collections::HashMap;

use tenure_protocol::SqlError;

use super::{Trigram, compute_ratio, list_distinct_trigrams, visit_trigrams};
use crate::environment::Environment;

/// The cost of moving an extent's start by one trigram, in the units of [`Environment::record_work`].
const STEP_COST: usize = 8;

struct Entry {
    /// The searched text has its trigram.
    is_common: bool,
    starts_word: bool,
    /// Its trigram occurs again later in the extent.
    is_repeated: bool,
}

/// An extent that ends at the last entry so far.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: usize,
    distinct_count: usize,
    common_count: usize,
}

/// With `is_strict`, an extent consists of whole words. As in PostgreSQL, a start that was once worse than a later
/// one is not tried again, so the result can be below the true maximum.
pub(crate) fn measure_word_similarity(
    searched_text: &str,
    text: &str,
    is_strict: bool,
    environment: &dyn Environment,
) -> Result<f32, SqlError> {
    let searched = list_distinct_trigrams(searched_text, environment)?;
    let rate = |it: Extent| compute_ratio(it.common_count, [searched.len(), it.distinct_count]);
    let (mut entries, mut last_indexes) = (Vec::<Entry>::new(), HashMap::<Trigram, usize>::new());
    let (mut extent, mut best_ratio) = (Extent::default(), 0_f32);
    visit_trigrams(text.chars().map(Some), environment, |occurrence| {
        let is_common = searched.contains(&occurrence.trigram);
        if entries.is_empty() && !is_common && !is_strict {
            return Ok(());
        }
        match last_indexes.insert(occurrence.trigram, entries.len()) {
            Some(index) if index >= extent.start => entries[index].is_repeated = true,
            _ => {
                extent.distinct_count += 1;
                extent.common_count += usize::from(is_common);
            }
        }
        entries.push(Entry {
            is_common,
            starts_word: occurrence.starts_word,
            is_repeated: false,
        });
        if if is_strict {
            occurrence.ends_word
        } else {
            is_common
        } {
            let mut shorter = extent;
            environment.record_work(STEP_COST * (entries.len() - extent.start))?;
            for entry in &entries[extent.start..] {
                if (entry.starts_word || !is_strict) && rate(shorter) > rate(extent) {
                    extent = shorter;
                }
                shorter.start += 1;
                shorter.distinct_count -= usize::from(!entry.is_repeated);
                shorter.common_count -= usize::from(!entry.is_repeated && entry.is_common);
            }
            best_ratio = best_ratio.max(rate(extent));
        }
        Ok(())
    })?;
    Ok(best_ratio)
}
