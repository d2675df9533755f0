//! What a prepared statement has told its client about the columns of its result.

use tenure_protocol::statement::{Column, ColumnOrigin, checksum_names};

/// Extends [`checksum_names`] by the type modifiers. A writer accepts a checksum
/// that `includes_expressions` from cluster version 7 on.
pub fn checksum_modifiers(columns: &[Column], includes_expressions: bool) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum_names(columns));
    for column in columns {
        let modifier = match !includes_expressions && column.origin == ColumnOrigin::default() {
            true => -1,
            false => column.type_modifier,
        };
        hasher.update(&modifier.to_le_bytes());
    }
    hasher.finalize()
}
