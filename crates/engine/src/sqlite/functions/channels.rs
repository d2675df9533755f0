//! Implements the functions of [`tenure_sql::channel_calls`].

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use tenure_protocol::notification::Notification;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::channel_calls::{LISTEN_FUNCTION, NOTIFY_FUNCTION, UNLISTEN_FUNCTION};
use tenure_transaction::{ChannelAction, MAX_CHANNEL_ACTIONS_SIZE};

use super::encode_error;
use crate::sqlite::allocator::load_arguments;
use crate::task::with_current_task;

/// PostgreSQL's limits, in bytes.
const MAX_CHANNEL_LENGTH: usize = 63;
const MAX_PAYLOAD_LENGTH: usize = 7999;

pub fn register_channel_functions(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    for (name, argument_count) in [
        (LISTEN_FUNCTION, 1),
        (UNLISTEN_FUNCTION, 1),
        (NOTIFY_FUNCTION, 2),
    ] {
        connection.create_scalar_function(name, argument_count, flags, move |context| {
            load_arguments(context)?;
            let channel: Option<String> = context.get(0)?;
            let action = match name {
                LISTEN_FUNCTION => Ok(ChannelAction::Listen(channel.unwrap_or_default())),
                UNLISTEN_FUNCTION => Ok(ChannelAction::Unlisten(channel)),
                _ => {
                    let payload = context.get_raw(1).as_str_or_null()?.unwrap_or_default();
                    create_notification(&channel.unwrap_or_default(), payload)
                        .map(ChannelAction::Notify)
                }
            };
            // The text form of `void`.
            action
                .and_then(add_action)
                .map(|()| "")
                .map_err(encode_error)
        })?;
    }
    Ok(())
}

fn create_notification(channel: &str, payload: &str) -> Result<Notification, SqlError> {
    with_current_task(|task| task.check_write_access()).transpose()?;
    let message = if channel.is_empty() {
        "channel name cannot be empty"
    } else if channel.len() > MAX_CHANNEL_LENGTH {
        "channel name too long"
    } else if payload.len() > MAX_PAYLOAD_LENGTH {
        "payload string too long"
    } else {
        return Ok(Notification {
            process_id: with_current_task(|task| task.environment.process_id.get()).unwrap_or(0),
            channel: channel.into(),
            payload: payload.into(),
        });
    };
    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
}

fn add_action(action: ChannelAction) -> Result<(), SqlError> {
    let size = with_current_task(|task| {
        let mut actions = task.environment.channel_actions.borrow_mut();
        actions.as_mut()?.push(action);
        Some(actions.as_ref()?.get_size())
    });
    match size.flatten() {
        Some(..=MAX_CHANNEL_ACTIONS_SIZE) => Ok(()),
        Some(_) => {
            let message = format!(
                "the notifications of a transaction exceed {MAX_CHANNEL_ACTIONS_SIZE} bytes"
            );
            Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
        }
        None => Err(SqlError::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "this statement cannot send a notification",
        )),
    }
}
