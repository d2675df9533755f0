//! Numbers a statement's parameters.

use tenure_protocol::{SqlError, SqlState};

use crate::errors::abbreviate_text;

/// SQLite's default limit, which is below the protocol's 65,535.
const MAX_PARAMETER_COUNT: usize = 32_766;

#[derive(Default)]
pub struct ParameterNumbering {
    highest_number: usize,
}

impl ParameterNumbering {
    /// Returns the one-based number of `$n` or `?n`. A bare `?` follows the highest number so far.
    pub fn assign_number(&mut self, text: &str) -> Result<usize, SqlError> {
        let number = if text == "?" {
            Some(self.highest_number + 1)
        } else {
            text[1..].parse().ok()
        };
        let number = number
            .filter(|number| (1..=MAX_PARAMETER_COUNT).contains(number))
            .ok_or_else(|| {
                let message = format!(
                    "parameter {} is outside $1 to ${MAX_PARAMETER_COUNT}",
                    abbreviate_text(text)
                );
                SqlError::new(SqlState::UNDEFINED_PARAMETER, message)
            })?;
        self.highest_number = self.highest_number.max(number);
        Ok(number)
    }

    pub fn get_count(&self) -> usize {
        self.highest_number
    }
}
