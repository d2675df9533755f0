//! `hashtext`, with which applications derive the keys of advisory locks.

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::value::Value;

const BLOCK_SIZE: usize = 12;
const INITIAL_WORD: u32 = 0x9e37_79b9 + 3_923_095;

pub(super) fn hash_text(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let hash = hash_bytes(format_value(&arguments[0]).as_bytes(), 0) as i32;
    Ok(Value::Integer(hash.into()))
}

/// `hashtextextended`.
pub(super) fn hash_text_with_seed(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    Ok(hash_bytes(
        format_value(&arguments[0]).as_bytes(),
        arguments[1].get_integer()?,
    )
    .into())
}

/// PostgreSQL's variant of Bob Jenkins's lookup3, as a little-endian machine computes it.
fn hash_bytes(bytes: &[u8], seed: i64) -> i64 {
    let mut state = [INITIAL_WORD.wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        state = mix_state([
            state[0].wrapping_add((seed >> 32) as u32),
            state[1].wrapping_add(seed as u32),
            state[2],
        ]);
    }
    let (blocks, tail) = bytes.as_chunks();
    for block in blocks {
        add_block(&mut state, block);
        state = mix_state(state);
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
    i64::from(state[0]) << 32 | i64::from(state[1])
}

fn mix_state(state: [u32; 3]) -> [u32; 3] {
    [4, 6, 8, 16, 19, 4]
        .into_iter()
        .fold(state, |[first, second, third], rotation| {
            [
                second,
                third.wrapping_add(second),
                first.wrapping_sub(third) ^ third.rotate_left(rotation),
            ]
        })
}

fn add_block(state: &mut [u32; 3], block: &[u8; BLOCK_SIZE]) {
    for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
        *word = word.wrapping_add(u32::from_le_bytes(*bytes));
    }
}
