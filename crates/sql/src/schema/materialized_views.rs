//! How a materialized view is stored.
//!
//! Its rows are a table with a [`Materialization`] in its marker, so queries and indexes treat it like any other. Its query is a
//! view that no client can name, and which follows renames and prevents drops like any other.

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::identifier::Identifier;

use super::{Namespace, ObjectKind, Relation, Schema, StoredObject, split_stored_name};

/// Follows the table's name in that of the view. It is a stored format, and longer than any name that a client can create.
const QUERY_SUFFIX: &str =
    " (the query from which Tenure refreshes the materialized view of this name)";

/// Its JSON is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Materialization {
    Populated,
    Unpopulated,
}

pub(crate) fn format_query_name(table_name: &str) -> String {
    [table_name, QUERY_SUFFIX].concat()
}

impl StoredObject {
    /// Returns the name of the materialized view whose query this is.
    pub fn find_materialized_name(&self) -> Option<&str> {
        self.name
            .strip_suffix(QUERY_SUFFIX)
            .filter(|_| self.kind == ObjectKind::View)
    }

    /// Returns whether it is the table of a materialized view.
    pub(crate) fn is_materialized(&self) -> bool {
        self.kind == ObjectKind::Table
            && self
                .find_marker()
                .is_some_and(|it| it.materialization.is_some())
    }

    pub(crate) fn check_not_materialized(&self) -> Result<(), SqlError> {
        match self.is_materialized() {
            true => Err(create_use_error(&self.name, "be used as a table in")),
            false => Ok(()),
        }
    }
}

impl Relation {
    /// `action` completes "cannot ... this statement".
    pub(crate) fn check_not_materialized(&self, action: &str) -> Result<(), SqlError> {
        self.materialization
            .map_or(Ok(()), |_| Err(create_use_error(&self.name, action)))
    }
}

fn create_use_error(name: &str, action: &str) -> SqlError {
    let message = format!(
        "materialized view \"{}\" cannot {action} this statement",
        split_stored_name(name).1
    );
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}

impl Schema<'_> {
    /// Returns the query of a materialized view's table, or the table of its query.
    pub(crate) fn find_materialized_part(
        &self,
        object: &StoredObject,
    ) -> Result<Option<StoredObject>, SqlError> {
        let name = match object.find_materialized_name() {
            Some(name) => name.to_owned(),
            None if object.is_materialized() => format_query_name(&object.name),
            None => return Ok(None),
        };
        Ok(self
            .list_objects_in(
                Namespace::Main,
                "name = ?1 AND type IN ('table', 'view')",
                &[&name],
            )?
            .pop())
    }

    /// Fails if the table that a statement reads, directly or through a view, is a materialized view without data.
    pub fn check_populated(&self, stored_name: &str) -> Result<(), SqlError> {
        let name = Identifier {
            text: stored_name.to_owned(),
            ignores_case: true,
        };
        let relation = self.find_relation(Some(Namespace::Main), &name)?;
        if relation.is_none_or(|it| it.materialization != Some(Materialization::Unpopulated)) {
            return Ok(());
        }
        let message = format!(
            "materialized view \"{}\" has not been populated",
            split_stored_name(stored_name).1
        );
        Err(
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Use the REFRESH MATERIALIZED VIEW command."),
        )
    }
}
