//! Terms, and the conditions on them that a search evaluates.

use std::ops::Deref;

const MAX_TERM_SIZE: usize = 32;
/// A longer term keeps this many bytes, which its CRC-32 follows.
const MAX_PREFIX_SIZE: usize = MAX_TERM_SIZE - size_of::<u32>();
/// More terms rarely exclude further rows, and each costs a seek.
const MAX_REQUIRED_COUNT: usize = 64;

/// Compares like its bytes. Different values may have the same term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    padded_bytes: [u8; MAX_TERM_SIZE],
    size: u8,
}

impl Term {
    pub fn new(tag: Option<u8>, bytes: &[u8]) -> Self {
        let (mut padded_bytes, offset) = ([0; MAX_TERM_SIZE], usize::from(tag.is_some()));
        let size = MAX_TERM_SIZE.min(offset + bytes.len());
        padded_bytes[0] = tag.unwrap_or(0);
        padded_bytes[offset..size].copy_from_slice(&bytes[..size - offset]);
        if offset + bytes.len() > MAX_TERM_SIZE {
            padded_bytes[MAX_PREFIX_SIZE..].copy_from_slice(&crc32fast::hash(bytes).to_be_bytes());
        }
        Self {
            padded_bytes,
            size: size as u8,
        }
    }

    /// Returns the bytes that start the term of each value which starts with this term's value.
    pub(super) fn to_prefix(self) -> Self {
        Self::new(None, &self[..self.len().min(MAX_PREFIX_SIZE)])
    }
}

impl Deref for Term {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.padded_bytes[..self.size.into()]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TermQuery {
    /// The index excludes no row.
    AllRows,
    Term(Term),
    /// Any term that starts with these bytes.
    Prefix(Term),
    /// Has at least two operands, none of which is `AllRows`.
    And(Vec<TermQuery>),
    /// At least this many of the operands hold, none of which is `AllRows`. The count is positive.
    AtLeast(usize, Vec<TermQuery>),
}

impl TermQuery {
    pub const NO_ROWS: Self = Self::AtLeast(1, Vec::new());

    pub fn require_all(operands: impl IntoIterator<Item = Self>) -> Self {
        let mut required = Vec::new();
        for operand in operands {
            let parts = match operand {
                Self::AllRows => continue,
                Self::And(parts) => parts,
                other => vec![other],
            };
            for part in parts {
                if required.len() < MAX_REQUIRED_COUNT && !required.contains(&part) {
                    required.push(part);
                }
            }
        }
        match required.len() {
            0 | 1 => required.pop().unwrap_or(Self::AllRows),
            _ => Self::And(required),
        }
    }

    pub fn require_any(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::require_count(1, operands)
    }

    pub fn require_count(count: usize, operands: impl IntoIterator<Item = Self>) -> Self {
        let mut operands = Vec::from_iter(operands);
        let true_count = operands.extract_if(.., |it| *it == Self::AllRows).count();
        match (count.saturating_sub(true_count), operands.len()) {
            (0, _) => Self::AllRows,
            (1, 1) => operands.remove(0),
            (count, _) => Self::AtLeast(count, operands),
        }
    }
}
