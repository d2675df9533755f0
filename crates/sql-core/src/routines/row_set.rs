//! Rows and variables that are held outside SQLite, and count against their database's memory.

use std::any::Any;
use std::ops::Deref;

use tenure_protocol::SqlError;

use crate::environment::Environment;
use crate::value::{Row, Value};

const RESERVATION_STEP: usize = 256 << 10;

/// The result of [`Environment::reserve_memory`].
pub type MemoryReservation = Box<dyn Any + Send + Sync>;

/// Returns the result of `build`, and the size of the allocations that it has not freed.
pub fn measure_retained_size<T>(
    environment: &dyn Environment,
    build: impl FnOnce() -> Result<T, SqlError>,
) -> Result<(T, usize), SqlError> {
    let initial_growth = environment.get_heap_growth();
    let output = build()?;
    let size = environment.get_heap_growth() - initial_growth;
    Ok((output, size.try_into().unwrap_or(0)))
}

/// Reserves the largest size that its subject has had, until it is dropped.
#[derive(Default)]
pub struct MemoryMeter {
    size: usize,
    reserved_size: usize,
    reservations: Vec<MemoryReservation>,
}

impl MemoryMeter {
    pub fn get_size(&self) -> usize {
        self.size
    }

    #[inline]
    pub fn add_size(&mut self, size: usize, environment: &dyn Environment) -> Result<(), SqlError> {
        self.replace_size(0, size, environment)
    }

    /// Follows the change of one part from `old_size` to `new_size` bytes.
    #[inline]
    pub fn replace_size(
        &mut self,
        old_size: usize,
        new_size: usize,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        self.size = (self.size + new_size).saturating_sub(old_size);
        if self.size >= self.reserved_size + RESERVATION_STEP {
            self.reservations
                .push(environment.reserve_memory(self.size - self.reserved_size)?);
            self.reserved_size = self.size;
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct RowSet {
    rows: Vec<Row>,
    memory: MemoryMeter,
}

pub fn measure_row(row: &[Value<'_>]) -> usize {
    size_of_val(row) + row.iter().map(Value::get_size).sum::<usize>()
}

impl RowSet {
    pub fn push_row(&mut self, row: Row, environment: &dyn Environment) -> Result<(), SqlError> {
        self.memory
            .add_size(2 * size_of::<Row>() + measure_row(&row), environment)?;
        self.rows.push(row);
        Ok(())
    }

    pub fn get_size(&self) -> usize {
        self.memory.get_size()
    }

    /// Leaves an empty row at `index`.
    pub fn take_row(&mut self, index: usize) -> Option<Row> {
        self.rows.get_mut(index).map(std::mem::take)
    }

    /// Returns the only column of the first row, or NULL.
    pub fn take_first_value(&mut self) -> Value<'static> {
        self.take_row(0).and_then(|mut row| row.pop()).into()
    }
}

impl Deref for RowSet {
    type Target = [Row];

    fn deref(&self) -> &[Row] {
        &self.rows
    }
}
