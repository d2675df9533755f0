//! The calls of `patches/210-generated-ids.patch`.

use std::ffi::{c_char, c_int};

#[unsafe(no_mangle)]
extern "C" fn tenure_generate_id(_: *const c_char, next_id: i64) -> i64 {
    next_id
}

#[unsafe(no_mangle)]
extern "C" fn tenure_record_temp_id(_: *const c_char, _: i64) {}

#[unsafe(no_mangle)]
extern "C" fn tenure_record_reserved_id(_: *const c_char, _: i64, _: i64) -> c_int {
    0
}
