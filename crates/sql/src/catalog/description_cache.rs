//! Remembers the descriptions of stored definitions.
//!
//! Each use of a catalog relation describes every table, and a client's reflection has dozens of uses.
//! A description depends only on the text, so no entry is ever stale.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::BuildHasher;

use crate::codec::format_value;
use crate::environment::Environment;
use crate::functions::{FunctionResult, Implementation};
use crate::value::Value;

/// Enough for about 2,000 tables.
const MAX_SIZE: usize = 4 << 20;
const ENTRY_OVERHEAD_SIZE: usize = 64;

#[derive(Default)]
struct DescriptionCache {
    /// The key is a 128-bit hash with a secret seed, so a client cannot construct a collision.
    descriptions: HashMap<[u64; 2], Value<'static>>,
    size: usize,
}

thread_local! {
    static CACHE: RefCell<DescriptionCache> = RefCell::default();
}

/// Returns the result of `describe`, which `kind` tells from the other functions.
pub(crate) fn describe_once(
    kind: &str,
    describe: Implementation,
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let texts = Vec::from_iter(arguments.iter().map(format_value));
    environment.record_work(texts.iter().map(|text| text.len()).sum())?;
    let (key, cached) = CACHE.with_borrow(|cache| {
        let key = [0, 1].map(|half| cache.descriptions.hasher().hash_one((half, kind, &texts)));
        (key, cache.descriptions.get(&key).cloned())
    });
    if let Some(description) = cached {
        return Ok(description);
    }
    // This can yield to another statement, so the cache is not borrowed.
    let description = describe(arguments, environment)?;
    CACHE.with_borrow_mut(|cache| {
        cache.size += description.get_size() + ENTRY_OVERHEAD_SIZE;
        cache.descriptions.insert(key, description.clone());
        if cache.size > MAX_SIZE {
            cache.descriptions.clear();
            cache.size = 0;
        }
    });
    Ok(description)
}
