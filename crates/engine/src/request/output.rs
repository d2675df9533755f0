//! The outputs of a request that have not been sent yet.

use std::hash::Hasher;

use bytes::Bytes;
use siphasher::sip::SipHasher13;
use tenure_protocol::statement::Output;
use tenure_protocol::version::{ClusterVersion, with_message_version};

use crate::trace::DigestKey;

/// Outputs are sent as a partial once they pass this size.
pub const PARTIAL_SIZE: usize = 256 << 10;

#[derive(Default)]
pub struct OutputBuffer {
    outputs: Vec<Output>,
    size: usize,
    hasher: Option<Box<SipHasher13>>,
}

impl OutputBuffer {
    /// Returns an empty buffer that fills as if it had outputs of `size` bytes.
    pub fn with_size(size: usize) -> Self {
        Self {
            size,
            ..Self::default()
        }
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn push(&mut self, output: Output) {
        self.extend_digest(&output);
        self.size += output.get_size();
        self.outputs.push(output);
    }

    pub fn push_rows(&mut self, rows: Bytes) {
        if !rows.is_empty() {
            self.push(Output::Rows(rows));
        }
    }

    pub fn is_full(&self) -> bool {
        self.size > PARTIAL_SIZE
    }

    pub fn get_free_size(&self) -> usize {
        PARTIAL_SIZE.saturating_sub(self.size)
    }

    pub fn start_digest(&mut self, key: DigestKey) {
        self.hasher = Some(Box::new(SipHasher13::new_with_key(&key.0)));
    }

    /// Adds `output` to the digest without sending it.
    pub fn extend_digest(&mut self, output: &Output) {
        if let Some(hasher) = &mut self.hasher {
            hash_output(hasher, output);
        }
    }

    /// Returns the digest of the outputs since [`Self::start_digest`], including those taken.
    pub fn finish_digest(&mut self) -> u64 {
        self.hasher.take().map_or(0, |hasher| hasher.finish())
    }

    pub fn get_position(&self) -> usize {
        self.outputs.len()
    }

    /// The result is meaningless if outputs were taken after `position` was read.
    pub fn get_since(&self, position: usize) -> &[Output] {
        self.outputs.get(position..).unwrap_or_default()
    }

    pub fn truncate(&mut self, position: usize) {
        self.size -= self
            .get_since(position)
            .iter()
            .map(Output::get_size)
            .sum::<usize>();
        self.outputs.truncate(position);
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.size = 0;
        std::mem::take(&mut self.outputs)
    }
}

/// Returns what [`OutputBuffer::finish_digest`] would for `outputs`.
pub fn compute_digest(key: DigestKey, outputs: &[Output]) -> u64 {
    let mut hasher = SipHasher13::new_with_key(&key.0);
    outputs
        .iter()
        .for_each(|output| hash_output(&mut hasher, output));
    hasher.finish()
}

/// Unlike a derived `Hash`, this is the same in every build that a transaction can move to.
fn hash_output(hasher: &mut SipHasher13, output: &Output) {
    match output {
        // The digest does not depend on how the rows are divided among outputs.
        Output::Rows(rows) => hasher.write(rows),
        Output::Done { row_count } => {
            hasher.write_u8(b'C');
            hasher.write(&row_count.to_le_bytes());
        }
        output => {
            // The digest omits the fields of later versions.
            let bytes = with_message_version(ClusterVersion(4), || postcard::to_vec(output));
            hasher.write(&bytes.expect("an output has an encoding"));
        }
    }
}
