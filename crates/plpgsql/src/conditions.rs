//! The names of SQLSTATEs, from the appendix "PostgreSQL Error Codes" of PostgreSQL's manual.

use tenure_protocol::{SqlError, SqlState};

/// A few names have two states. Fails if `name` has none.
pub fn list_states(name: &str) -> Result<Vec<SqlState>, SqlError> {
    let rows = include_str!("conditions.tsv")
        .lines()
        .filter_map(|line| line.split_once('\t'));
    let states = Vec::from_iter(
        rows.filter(|row| row.0 == name)
            .filter_map(|row| SqlState::from_code(row.1)),
    );
    if states.is_empty() {
        let message = format!("unrecognized exception condition \"{name:.63}\"");
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
    }
    Ok(states)
}

pub fn parse_code(code: &str) -> Option<SqlState> {
    SqlState::from_code(code).filter(|_| !code.contains(char::is_lowercase))
}

/// A `condition` that ends in three zeros stands for its whole class.
pub fn matches_condition(condition: SqlState, state: SqlState) -> bool {
    let code = condition.as_str();
    state
        .as_str()
        .starts_with(code.strip_suffix("000").unwrap_or(code))
}
