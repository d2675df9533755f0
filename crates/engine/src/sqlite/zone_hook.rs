//! Tells SQLite which time zones an earlier release converted differently. `patches/016-zone-history.patch` has the call.

use std::ffi::{CStr, c_char, c_int};

/// # Safety
///
/// `name` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_has_zone_history(name: *const c_char) -> c_int {
    tenure_sql::has_zone_history(&unsafe { CStr::from_ptr(name) }.to_string_lossy()).into()
}
