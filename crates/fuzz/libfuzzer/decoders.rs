//! Runs the targets under libFuzzer. An input's first byte selects the target.
//!
//! `TENURE_FUZZ_TARGETS` restricts a run to a comma-separated list of names. Otherwise the targets with the
//! most code get nearly all inputs.

#![no_main]

use std::sync::LazyLock;

use tenure_fuzz::TARGETS;

static TARGET_NAMES: LazyLock<Option<String>> =
    LazyLock::new(|| std::env::var("TENURE_FUZZ_TARGETS").ok());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((index, input)) = input.split_first()
        && let Some(target) = TARGETS.get(usize::from(*index))
        && (TARGET_NAMES.as_ref()).is_none_or(|names| names.split(',').any(|it| it == target.name))
    {
        (target.run)(input);
    }
});
