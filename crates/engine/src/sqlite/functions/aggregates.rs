//! Registers the dialect's aggregates, and counts their state against the database's memory.

use std::panic::AssertUnwindSafe;

use rusqlite::functions::{self, Context, FunctionFlags, WindowAggregate};
use rusqlite::types::Value as OwnedValue;
use rusqlite::{Connection, Error, Result};
use tenure_protocol::SqlError;
use tenure_runtime::memory::{MIN_RESERVED_SIZE, Reservation};
use tenure_sql::{AGGREGATES, Accumulator, Aggregate, Value, encode_function_error};

use super::{convert_result, convert_value, encode_error};
use crate::sqlite::allocator::load_arguments;
use crate::sqlite::environment::SystemEnvironment;
use crate::task::with_current_task;

const MAX_ARGUMENT_COUNT: usize = 2;

pub fn register_aggregates(connection: &Connection) -> Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_INNOCUOUS
        | FunctionFlags::SQLITE_DETERMINISTIC;
    AGGREGATES.iter().try_for_each(|aggregate| {
        let Aggregate {
            name,
            argument_count,
            ..
        } = *aggregate;
        assert!(argument_count as usize <= MAX_ARGUMENT_COUNT, "{name}");
        connection.create_window_function(name, argument_count, flags, Adapter(aggregate))
    })
}

struct Adapter(&'static Aggregate);

struct State {
    accumulator: Box<dyn Accumulator>,
    reservation: AssertUnwindSafe<Option<Reservation>>,
}

impl State {
    fn update(
        &mut self,
        context: &Context<'_>,
        update: impl FnOnce(&mut dyn Accumulator, &[Value<'_>]) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        let mut arguments = [const { Value::Null }; MAX_ARGUMENT_COUNT];
        let arguments = &mut arguments[..context.len()];
        for (index, argument) in arguments.iter_mut().enumerate() {
            *argument = convert_value(context.get_raw(index))?;
        }
        update(&mut *self.accumulator, arguments)?;
        let size = self.accumulator.get_size();
        *self.reservation = None;
        if size >= MIN_RESERVED_SIZE {
            let reservation =
                with_current_task(|task| Reservation::try_new(&task.context.memory_account, size));
            *self.reservation = reservation.transpose()?;
        }
        Ok(())
    }
}

impl functions::Aggregate<State, OwnedValue> for Adapter {
    fn init(&self, _: &mut Context<'_>) -> Result<State> {
        Ok(State {
            accumulator: (self.0.create_accumulator)(),
            reservation: AssertUnwindSafe(None),
        })
    }

    fn step(&self, context: &mut Context<'_>, state: &mut State) -> Result<()> {
        load_arguments(context)?;
        let result = state.update(context, |accumulator, row| {
            accumulator.add_row(row, &SystemEnvironment)
        });
        result.map_err(encode_error)
    }

    fn finalize(&self, _: &mut Context<'_>, mut state: Option<State>) -> Result<OwnedValue> {
        self.value(state.as_mut())
    }
}

impl WindowAggregate<State, OwnedValue> for Adapter {
    /// SQLite also finalizes a state whose result it discards, so an error must not fail the task.
    fn value(&self, state: Option<&mut State>) -> Result<OwnedValue> {
        let result = match state {
            Some(state) => state.accumulator.get_result(),
            None => (self.0.create_accumulator)().get_result(),
        };
        let encode = |error| Error::UserFunctionError(encode_function_error(&error).into());
        result.map(convert_result).map_err(encode)
    }

    fn inverse(&self, context: &mut Context<'_>, state: &mut State) -> Result<()> {
        load_arguments(context)?;
        let result = state.update(context, |accumulator, row| {
            accumulator.remove_row(row, &SystemEnvironment)
        });
        result.map_err(encode_error)
    }
}
