//! Keeps the parsing of long statements and scripts from stalling the other sessions of a shard.

use super::Session;

/// The bytes of SQL that a session parses in one turn, unless one statement has more: about 1 ms.
const TURN_SIZE: usize = 64 << 10;
/// What any statement costs, in those bytes.
const STATEMENT_SIZE: usize = 128;

impl Session {
    /// Must precede a pass over `size` bytes of SQL.
    pub(super) async fn wait_to_parse(&mut self, size: usize) {
        self.parsed_size += STATEMENT_SIZE + size;
        if self.parsed_size > TURN_SIZE {
            self.parsed_size = 0;
            Box::pin(self.handle.get_limits().wait_for_turn()).await;
        }
    }
}
