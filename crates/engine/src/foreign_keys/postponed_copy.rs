//! The parts of a `COPY` that inserts all rows in its last execution.

use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_pages::File;
use tenure_protocol::{SqlError, SqlState};

use super::memory_charge::MemoryCharge;
use crate::sqlite::TempFile;

/// Parts up to this total size stay in memory, and can move in a handoff.
const MAX_RESIDENT_SIZE: usize = 2 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PostponedParts {
    resident_parts: Vec<Bytes>,
    /// The end offset in `file` of each later part.
    end_offsets: Vec<u64>,
    #[serde(skip)]
    file: Option<Rc<TempFile>>,
    #[serde(skip)]
    charge: MemoryCharge,
}

impl PostponedParts {
    pub fn count_parts(&self) -> usize {
        self.resident_parts.len() + self.end_offsets.len()
    }

    pub fn get_resident_size(&self) -> usize {
        self.resident_parts.iter().map(Bytes::len).sum()
    }

    /// Returns whether it has parts that no handoff transfers.
    pub fn has_file(&self) -> bool {
        !self.end_offsets.is_empty()
    }

    /// Runs on a coroutine.
    pub fn push_part(&mut self, rows: &[u8]) -> Result<(), SqlError> {
        let resident_size = self.get_resident_size() + rows.len();
        if !self.has_file() && resident_size <= MAX_RESIDENT_SIZE {
            self.charge.grow_to(resident_size)?;
            self.resident_parts.push(Bytes::copy_from_slice(rows));
            return Ok(());
        }
        let offset = self.end_offsets.last().copied().unwrap_or(0);
        let file = (self.file).get_or_insert_with(|| TempFile::open(|_| true).into());
        file.write(offset, rows)?;
        self.end_offsets.push(offset + rows.len() as u64);
        Ok(())
    }

    /// Runs on a coroutine.
    pub fn read_part(&self, index: usize) -> Result<Bytes, SqlError> {
        let Some(index) = index.checked_sub(self.resident_parts.len()) else {
            return Ok(self.resident_parts[index].clone());
        };
        let offset = index.checked_sub(1).map_or(0, |it| self.end_offsets[it]);
        let end_offset = self.end_offsets[index];
        let file = self.file.as_ref().ok_or_else(|| {
            let message = "the rows of this COPY are on a previous writer";
            SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        })?;
        let mut rows = vec![0; (end_offset - offset) as usize];
        file.read(offset, &mut rows).map(|()| rows.into())
    }

    pub fn truncate_parts(&mut self, part_count: usize) {
        if part_count == 0 {
            *self = Self::default();
        }
        self.resident_parts.truncate(part_count);
        (self.end_offsets).truncate(part_count - self.resident_parts.len());
    }
}
