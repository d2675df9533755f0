//! Runs the rest of a program approximately, to find the pages that its next rows need.
//!
//! It moves copies of the cursors, and follows keys from columns to seeks. It evaluates no expression and has no
//! effect: a filter counts as true, and a register that it has not written has the program's current value.

use std::cmp::Ordering;
use std::ffi::c_int;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tenure_pages::PageView;
use tenure_runtime::coroutine::record_work;

use super::convert_failure;
use super::ffi::{Instruction, Operation};
use super::program::{Cursor, Program, Value};
use crate::sqlite::trees::stored::CodeResult;

/// In the unit of [`record_work`].
const INSTRUCTION_COST: usize = 32;

type Key = SmallVec<[Value; 2]>;

#[derive(Clone, Copy)]
pub struct Budget {
    /// The limit on steps through the database's trees.
    pub row_count: usize,
    /// The limit on seeks in them, and on steps through others, such as a list of keys.
    pub seek_count: usize,
    /// Multiplies the rest of a `LIMIT`, since not every row passes its filters.
    pub limit_factor: i64,
}

pub struct Interpreter<'a> {
    program: &'a Program,
    view: &'a PageView,
    budget: Budget,
    /// `None` is NULL or unknown.
    registers: FxHashMap<c_int, Option<Value>>,
    cursors: FxHashMap<c_int, Option<Cursor>>,
    seek_count: usize,
    row_count: usize,
    temporary_row_count: usize,
}

impl<'a> Interpreter<'a> {
    pub fn new(program: &'a Program, view: &'a PageView, budget: Budget) -> Self {
        Self {
            program,
            view,
            budget,
            registers: FxHashMap::default(),
            cursors: FxHashMap::default(),
            seek_count: 0,
            row_count: 0,
            temporary_row_count: 0,
        }
    }

    /// Returns the number of seeks in the database's trees.
    pub fn run_from(mut self, mut address: c_int) -> CodeResult<usize> {
        // A loop without a step depends on something that is not interpreted.
        let mut stepless_count = 0;
        while let Some(instruction) = self.program.read_instruction(address)
            && instruction.operation != Operation::Stop
            && stepless_count < self.program.instruction_count
            && self.row_count <= self.budget.row_count
            && self.seek_count.max(self.temporary_row_count) < self.budget.seek_count
        {
            record_work(INSTRUCTION_COST).map_err(convert_failure)?;
            let row_count = self.count_rows();
            address = match instruction.operation {
                Operation::Yield => self.switch_coroutine(instruction.p1, address),
                _ if self.run_instruction(instruction, address)? && instruction.p2 > 0 => {
                    instruction.p2
                }
                _ => address + 1,
            };
            stepless_count = if self.count_rows() == row_count {
                stepless_count + 1
            } else {
                0
            };
        }
        Ok(self.seek_count)
    }

    fn count_rows(&self) -> (usize, usize) {
        (self.row_count, self.temporary_row_count)
    }

    /// Returns the address at which the other side continues, or -1 if that is unknown.
    fn switch_coroutine(&mut self, register: c_int, address: c_int) -> c_int {
        let other_address = self.read_register(register).and_then(|it| it.to_integer());
        self.write_register(register, Some(Value::Integer(address.into())));
        self.temporary_row_count += 1;
        other_address.map_or(-1, |it| (it as c_int).saturating_add(1))
    }

    /// Returns whether it jumps to `p2`.
    fn run_instruction(&mut self, instruction: Instruction, address: c_int) -> CodeResult<bool> {
        let Instruction {
            p1,
            p2,
            p3,
            field_count,
            is_forward,
            is_inclusive,
            ..
        } = instruction;
        let beyond = if is_forward {
            Ordering::Greater
        } else {
            Ordering::Less
        };
        match instruction.operation {
            Operation::Ignore | Operation::Stop | Operation::Yield => {}
            Operation::Goto => return Ok(true),
            Operation::StartCoroutine => {
                self.write_register(p1, Some(Value::Integer(i64::from(p3) - 1)));
                return Ok(true);
            }
            Operation::Constant => self.write_register(p2, self.program.read_constant(address)),
            Operation::Copy => {
                (0..=p3).for_each(|it| self.write_register(p2 + it, self.read_register(p1 + it)))
            }
            Operation::IfPositive => return Ok(self.decrement_register(p1, p3.into()).is_some()),
            Operation::CountDown => {
                // The limit of a correlated subquery is set inside the loop, and stays as it is.
                self.registers.entry(p1).or_insert_with(|| {
                    let limit = self.program.read_register(p1)?.to_integer()?;
                    Some(Value::Integer(
                        limit.saturating_mul(self.budget.limit_factor),
                    ))
                });
                return Ok(self.decrement_register(p1, 1) == Some(0));
            }
            Operation::Column => {
                let value = self.get_cursor(p1).and_then(|it| it.read_column(p2));
                self.write_register(p3, value);
            }
            Operation::Rowid => {
                let value = self.get_cursor(p1).and_then(|it| it.read_rowid());
                self.write_register(p2, value);
            }
            Operation::NullRow => self
                .get_cursor(p1)
                .into_iter()
                .for_each(Cursor::clear_position),
            Operation::Rewind => {
                return self
                    .get_cursor(p1)
                    .map_or(Ok(true), |it| Ok(!it.rewind(is_forward)?));
            }
            Operation::Step => return self.step_cursor(p1, is_forward),
            Operation::SeekRow => {
                let order = self.seek_key(p1, self.read_key(p3, 1), Ordering::Equal)?;
                return Ok(order != Some(Ordering::Equal));
            }
            Operation::SeekIndexedRow => {
                let rowid = self.get_cursor(p1).and_then(|it| it.read_rowid());
                self.seek_key(p3, rowid.map(|it| Key::from_elem(it, 1)), Ordering::Equal)?;
            }
            Operation::SeekRange => {
                let bias = if is_inclusive {
                    beyond
                } else {
                    beyond.reverse()
                };
                return Ok(
                    match self.seek_key(p1, self.read_key(p3, field_count.max(1)), bias)? {
                        Some(order) if order.then(bias) == beyond => false,
                        Some(_) => !self.step_cursor(p1, is_forward)?,
                        None => true,
                    },
                );
            }
            Operation::TestRange => {
                let key = self.read_key(p3, field_count);
                let order = key.and_then(|key| self.get_cursor(p1)?.compare_key(&key));
                return Ok(order.is_some_and(|it| it == beyond || it.is_eq() && !is_inclusive));
            }
            Operation::Find => {
                let order = self.seek_key(p1, self.read_key(p3, field_count), Ordering::Equal)?;
                return Ok(order.is_some_and(|it| it.is_eq() == is_inclusive));
            }
            Operation::ChangeEntry => {
                // The program's own cursor on that index may be the one that scans.
                if let Some(mut cursor) = self.program.copy_cursor(p1).filter(Cursor::is_main)
                    && let Some(key) = self.read_key(p3, field_count)
                {
                    self.seek_count += 1;
                    cursor.seek_key(&key, Ordering::Equal)?;
                }
            }
        }
        Ok(false)
    }

    fn read_register(&self, index: c_int) -> Option<Value> {
        (self.registers.get(&index).cloned()).unwrap_or_else(|| self.program.read_register(index))
    }

    fn write_register(&mut self, index: c_int, value: Option<Value>) {
        self.registers.insert(index, value);
    }

    /// Returns the new value, unless the register was not positive.
    fn decrement_register(&mut self, index: c_int, amount: i64) -> Option<i64> {
        let value = self
            .read_register(index)?
            .to_integer()
            .filter(|it| *it > 0)?
            .saturating_sub(amount);
        self.write_register(index, Some(Value::Integer(value)));
        Some(value)
    }

    fn read_key(&self, first_register: c_int, field_count: c_int) -> Option<Key> {
        (0..field_count)
            .map(|it| self.read_register(first_register + it))
            .collect()
    }

    fn get_cursor(&mut self, index: c_int) -> Option<&mut Cursor> {
        (self.cursors.entry(index))
            .or_insert_with(|| self.program.copy_cursor(index))
            .as_mut()
    }

    fn step_cursor(&mut self, index: c_int, is_forward: bool) -> CodeResult<bool> {
        let (view, has_seeks) = (self.view, self.seek_count > 0);
        let remaining_count = self.budget.row_count.saturating_sub(self.row_count);
        let Some(cursor) = self.get_cursor(index) else {
            return Ok(false);
        };
        // Each probe would otherwise get only one leaf further.
        if let Some((passed_count, count)) = cursor.locate_entry(is_forward)
            && passed_count + 1 == count
            && has_seeks
            && cursor.is_main()
            && let mut leaves = cursor.iter_sibling_pages(is_forward).skip(1)
            && leaves.next().is_some_and(|number| !view.has_page(number))
        {
            view.add_to_probe(leaves.take(remaining_count / count));
        }
        let has_entry = cursor.step(is_forward)?;
        match cursor.is_main() {
            // Each key of a list has its own rows.
            false => (self.temporary_row_count, self.row_count) = (self.temporary_row_count + 1, 0),
            true => self.row_count += 1,
        }
        Ok(has_entry)
    }

    fn seek_key(
        &mut self,
        index: c_int,
        key: Option<Key>,
        bias: Ordering,
    ) -> CodeResult<Option<Ordering>> {
        let Some(cursor) = self.get_cursor(index) else {
            return Ok(None);
        };
        let Some(key) = key.filter(|it| !it.is_empty()) else {
            cursor.clear_position();
            return Ok(None);
        };
        let order = cursor.seek_key(&key, bias)?;
        self.seek_count += usize::from(cursor.is_main());
        Ok(order)
    }
}
