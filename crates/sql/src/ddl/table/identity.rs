//! Decides which column is the rowid, and whether its values are generated.

use tenure_protocol::{SqlError, SqlState};

use super::TableEditor;
use crate::errors::create_unsupported_error;
use crate::schema::definition::{
    Constraint, ConstraintKind, Identity, IndexKey, Key, KeyKind, PROVISIONAL_KEY_NAME, Sequence,
    TypeName,
};

impl TableEditor<'_, '_> {
    /// `has_identity` is whether the action requires an identity column, or another column.
    pub(super) fn set_identity(
        &mut self,
        index: usize,
        has_identity: bool,
        identity: Option<Identity>,
    ) -> Result<(), SqlError> {
        let column = &mut self.current.table.columns[index];
        let problem = match (has_identity, column.identity) {
            (true, Some(Identity::Always | Identity::ByDefault)) => None,
            (true, _) => Some("is not an identity column"),
            (false, None | Some(Identity::Rowid)) if column.default.is_none() => None,
            (false, _) => Some("already has a default value"),
        };
        if column.is_legacy {
            let feature =
                "changing the identity of a column of Tenure 0.1.0 or of an imported file";
            return Err(create_unsupported_error(
                feature,
                "Set the column's type with ALTER COLUMN first.",
            ));
        } else if let Some(problem) = problem {
            let message = format!("column \"{}\" {problem}", column.name);
            return Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        }
        column.identity = identity;
        column.sequence.take_if(|_| identity.is_none());
        Ok(())
    }

    /// Makes an existing column a serial or identity column.
    ///
    /// Only the rowid can be one, but `pg_dump` adds the primary key after the rows. So a table without
    /// one gets a provisional key, which [`Self::replace_provisional_key`] renames without a rebuild.
    pub(super) fn generate_values(&mut self, index: usize, identity: Identity, sequence: Sequence) {
        let has_primary_key = self.build_relation().get_primary_key().is_some();
        let table = &mut self.current.table;
        if !table.is_autoincrement() {
            self.next_id = sequence.start;
        }
        let column = &mut table.columns[index];
        (column.identity, column.sequence, column.default) = (Some(identity), Some(sequence), None);
        if !has_primary_key && column.not_null.is_some() {
            table.constraints.push(Constraint {
                name: PROVISIONAL_KEY_NAME.to_owned(),
                kind: create_primary_key(vec![IndexKey::for_column(&column.name)]),
            });
        }
    }

    /// Gives the provisional key the name of `constraint`, which is a primary key.
    pub(super) fn replace_provisional_key(
        &mut self,
        constraint: Constraint,
    ) -> Result<(), SqlError> {
        let table = &mut self.current.table;
        let index = table.find_rowid_candidate().unwrap_or_default();
        if table.list_constraint_columns(&constraint.kind) != [index] {
            return Err(create_identity_error(&table.columns[index].name));
        }
        let keys = table
            .constraints
            .iter_mut()
            .filter(|it| it.name == PROVISIONAL_KEY_NAME);
        keys.for_each(|key| key.name.clone_from(&constraint.name));
        Ok(())
    }

    fn drop_unused_provisional_key(&mut self) {
        let is_referenced = (self
            .current
            .iter_tables()
            .flat_map(|table| &table.constraints))
        .any(|it| it.get_reference_to(&self.object.name).is_some());
        let table = &mut self.current.table;
        if !is_referenced && !table.columns.iter().any(|column| column.uses_sequence()) {
            table
                .constraints
                .retain(|it| it.name != PROVISIONAL_KEY_NAME);
        }
    }

    /// Makes an integer primary key of any width the rowid, which needs no index of its own and is the
    /// only column for which SQLite generates values. The rowid ignores a default, so such a key is not.
    pub(super) fn assign_rowid(&mut self) -> Result<(), SqlError> {
        self.drop_unused_provisional_key();
        let table = &mut self.current.table;
        if table.columns.iter().any(|column| column.identity.is_some())
            && table.get_primary_key().is_none()
        {
            let primary_indexes = self
                .current
                .indexes
                .extract_if(.., |it| it.constraint == Some(KeyKind::Primary));
            table
                .constraints
                .extend(primary_indexes.map(|index| Constraint {
                    name: index.name,
                    kind: create_primary_key(index.keys),
                }));
        }
        let (key_index, mut is_autoincrement) =
            (table.find_rowid_candidate(), table.is_autoincrement());
        for (index, column) in table
            .columns
            .iter_mut()
            .enumerate()
            .filter(|(_, column)| !column.is_legacy)
        {
            let is_key = key_index == Some(index);
            if is_key && column.data_type.is_integer() && column.default.is_none() {
                if self.stored.is_none() && (column.type_name.is_rowid_type() || is_autoincrement) {
                    column.identity.get_or_insert(Identity::Rowid);
                }
                column.type_name = TypeName::from_word("INTEGER");
                is_autoincrement = column
                    .identity
                    .is_some_and(|it| it != Identity::Rowid || is_autoincrement);
            } else if column
                .identity
                .take()
                .is_some_and(|identity| identity != Identity::Rowid)
            {
                return Err(create_identity_error(&column.name));
            } else if is_key {
                // In a new table, SQLite reports a misplaced `AUTOINCREMENT`.
                is_autoincrement &= self.stored.is_none();
                if column.type_name.is_rowid_type() {
                    column.type_name = TypeName::from_word("INT");
                }
            }
        }
        for constraint in &mut table.constraints {
            if let ConstraintKind::Key(
                key @ Key {
                    kind: KeyKind::Primary,
                    ..
                },
            ) = &mut constraint.kind
            {
                key.is_autoincrement = is_autoincrement;
            }
        }
        Ok(())
    }
}

fn create_primary_key(columns: Vec<IndexKey>) -> ConstraintKind {
    ConstraintKind::Key(Key {
        kind: KeyKind::Primary,
        columns,
        included_columns: Vec::new(),
        is_autoincrement: false,
        conflict_clause: String::new(),
    })
}

fn create_identity_error(column_name: &str) -> SqlError {
    let feature = format!(
        "a serial or identity column (\"{column_name}\") that is not the table's whole integer primary key"
    );
    create_unsupported_error(
        &feature,
        "Declare it as serial PRIMARY KEY, or supply its values.",
    )
}
