//! Names in a client's statement, and whether their letter case matters.
//!
//! PostgreSQL folds a bare name to lower case, and then compares names exactly. Only SQLite has `[name]`
//! and `` `name` ``, which keep their spelling and match in any letter case.

use std::fmt;
use std::ops::Deref;

use serde::Serialize;

use crate::stored_name::truncate_name;

/// PostgreSQL truncates a longer identifier.
pub const MAX_NAME_LENGTH: usize = 63;

/// What an object is looked up by. A plain string is compared exactly.
pub trait LookupName: AsRef<str> {
    fn ignores_case(&self) -> bool {
        false
    }
}

impl LookupName for str {}
impl LookupName for String {}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Identifier {
    /// Without quotes, and in lower case if it had none.
    pub text: String,
    #[serde(skip)]
    pub ignores_case: bool,
}

impl Identifier {
    /// Returns the name that a definition with this identifier introduces.
    pub fn into_truncated(mut self) -> Self {
        self.text.truncate(truncate_name(&self.text).len());
        self
    }
}

impl LookupName for Identifier {
    fn ignores_case(&self) -> bool {
        self.ignores_case
    }
}

impl From<String> for Identifier {
    fn from(text: String) -> Self {
        Self {
            text,
            ignores_case: false,
        }
    }
}

impl Deref for Identifier {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl AsRef<str> for Identifier {
    fn as_ref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Identifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

/// Joins the parts of a qualified name with dots.
pub fn join_path(path: &[Identifier]) -> Identifier {
    Identifier {
        text: Vec::from_iter(path.iter().map(|part| &*part.text)).join("."),
        ignores_case: path.iter().all(|part| part.ignores_case),
    }
}
