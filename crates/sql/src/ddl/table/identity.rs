//! Decides which column is the rowid, and whether its values are generated.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;

use super::TableEditor;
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
    /// `pg_dump` adds the primary key after the rows. So a table without one gets a provisional key, which
    /// [`Self::replace_provisional_key`] renames without a rebuild.
    pub(super) fn generate_values(
        &mut self,
        index: usize,
        identity: Identity,
        mut sequence: Sequence,
    ) -> Result<(), SqlError> {
        sequence.is_unlogged |= identity != Identity::Serial && self.current.table.is_unlogged;
        let is_autoincrement = self.current.table.is_autoincrement()
            && self.current.table.find_rowid_column() == Some(index);
        let is_not_null = self.build_relation().columns[index].is_not_null;
        // Only the count of SQLite's `AUTOINCREMENT` passes to an identity.
        let has_sqlite_count = is_autoincrement && !self.has_generated_rowids(index);
        let column = &mut self.current.table.columns[index];
        if !is_not_null {
            let message = format!(
                "column \"{}\" must be declared NOT NULL before an identity can be added",
                column.name
            );
            return Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        } else if identity != Identity::Serial && !has_sqlite_count {
            self.next_values
                .insert(column.name.clone(), sequence.get_start());
        } else if identity != Identity::Serial || !is_autoincrement && sequence.counter.is_none() {
            self.next_values
                .extend(sequence.start.map(|it| (column.name.clone(), it)));
        }
        (column.identity, column.sequence, column.default) = (Some(identity), Some(sequence), None);
        // The statement has added the column without a default. Only later rows get generated values.
        let name = column.name.clone();
        if self.column_values.get(&name).is_some_and(|it| it == "NULL") {
            let message = self.describe_null_violation(&name);
            self.validate_rows("true", SqlState::NOT_NULL_VIOLATION, &message);
        }
        if self.build_relation().get_primary_key().is_none() && self.can_generate_rowids(index)? {
            let kind = create_primary_key(vec![IndexKey::for_column(
                &self.current.table.columns[index].name,
            )]);
            self.current.table.constraints.push(Constraint {
                name: PROVISIONAL_KEY_NAME.to_owned(),
                kind,
            });
        }
        Ok(())
    }

    /// Replaces the provisional key with `constraint`, which is a primary key.
    pub(super) fn replace_provisional_key(&mut self, constraint: Constraint) {
        let table = &mut self.current.table;
        let has_same_column = table.list_constraint_columns(&constraint.kind)
            == Vec::from_iter(table.find_rowid_candidate());
        if let Some(key) = table
            .constraints
            .iter_mut()
            .find(|it| it.name == PROVISIONAL_KEY_NAME)
        {
            match has_same_column {
                true => key.name = constraint.name,
                false => *key = constraint,
            }
        }
    }

    fn drop_unused_provisional_key(&mut self) {
        let is_referenced = (self
            .current
            .iter_tables()
            .flat_map(|table| &table.constraints))
        .any(|it| it.get_reference_to(&self.object.name).is_some());
        let table = &mut self.current.table;
        if !is_referenced
            && !table
                .find_key_column()
                .is_some_and(|index| table.columns[index].uses_sequence())
        {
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
        let is_indexed_key = |name: &str| {
            let mut indexes = self
                .current
                .indexes
                .iter()
                .filter(|it| it.constraint == Some(KeyKind::Primary));
            indexes.any(|it| matches!(&it.keys[..], [key] if key.get_column_name().is_some_and(|it| it.eq_ignore_ascii_case(name))))
        };
        if table.columns.iter().any(|column| {
            column.identity.is_some() && (!column.uses_sequence() || is_indexed_key(&column.name))
        }) && table.get_primary_key().is_none()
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
        // The former key must give up the table's counter before the new one takes it.
        for index in (0..table.columns.len()).filter(|it| key_index != Some(*it)) {
            self.assign_counter(index, false)?;
        }
        if let Some(index) = key_index {
            self.assign_counter(index, self.can_generate_rowids(index)?)?;
        }
        let table = &mut self.current.table;
        for (index, column) in table
            .columns
            .iter_mut()
            .enumerate()
            .filter(|(_, column)| !column.is_legacy)
        {
            let is_key = key_index == Some(index);
            if is_key
                && column.data_type.is_integer()
                && column.default.is_none()
                && column.render_sequence_default().is_none()
            {
                if self.stored.is_none() && (column.type_name.is_rowid_type() || is_autoincrement) {
                    column.identity.get_or_insert(Identity::Rowid);
                }
                column.type_name = TypeName::from_word("INTEGER");
                is_autoincrement = column
                    .identity
                    .is_some_and(|it| it != Identity::Rowid || is_autoincrement);
                continue;
            }
            column.identity.take_if(|it| *it == Identity::Rowid);
            if column.uses_sequence() && !column.data_type.is_integer() {
                let feature = format!(
                    "a serial or identity column (\"{}\") of type {}",
                    column.name, column.data_type
                );
                return Err(create_unsupported_error(
                    &feature,
                    "Drop its default or identity first.",
                ));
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
        has_equal_nulls: false,
    })
}
