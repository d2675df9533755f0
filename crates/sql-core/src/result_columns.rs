//! What a prepared statement has told its client about the columns of its result.

use tenure_protocol::statement::{Column, ColumnOrigin, checksum_names};

/// Extends [`checksum_names`] by the type modifiers. A writer accepts either checksum from cluster version 6 on.
///
/// It omits the modifier of an expression, which can depend on whether the types of the parameters are declared.
pub fn checksum_modifiers(columns: &[Column]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum_names(columns));
    for column in columns {
        let modifier = match column.origin == ColumnOrigin::default() {
            true => -1,
            false => column.type_modifier,
        };
        hasher.update(&modifier.to_le_bytes());
    }
    hasher.finalize()
}
