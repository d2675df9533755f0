//! `hashtext`, with which applications derive the keys of advisory locks.

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::value::Value;

const BLOCK_SIZE: usize = 12;
const INITIAL_WORD: u32 = 0x9e37_79b9 + 3_923_095;

pub(super) fn hash_text(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let hash = hash_bytes(format_value(&arguments[0]).as_bytes());
    Ok(Value::Integer(hash.into()))
}

/// PostgreSQL's variant of Bob Jenkins's lookup3, as a little-endian machine computes it.
fn hash_bytes(bytes: &[u8]) -> i32 {
    let mut state = [INITIAL_WORD.wrapping_add(bytes.len() as u32); 3];
    let (blocks, tail) = bytes.as_chunks();
    for block in blocks {
        add_block(&mut state, block);
        for rotation in [4, 6, 8, 16, 19, 4] {
            let [first, second, third] = state;
            let mixed = first.wrapping_sub(third) ^ third.rotate_left(rotation);
            state = [second, third.wrapping_add(second), mixed];
        }
    }
    let mut block = [0; BLOCK_SIZE];
    block[..tail.len()].copy_from_slice(tail);
    // The low byte of the last word stays empty.
    block[8..].rotate_right(1);
    add_block(&mut state, &block);
    for rotation in [14, 11, 25, 16, 4, 14, 24] {
        let [first, second, third] = state;
        let mixed = (third ^ second).wrapping_sub(second.rotate_left(rotation));
        state = [second, mixed, first];
    }
    state[1].cast_signed()
}

fn add_block(state: &mut [u32; 3], block: &[u8; BLOCK_SIZE]) {
    for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
        *word = word.wrapping_add(u32::from_le_bytes(*bytes));
    }
}
