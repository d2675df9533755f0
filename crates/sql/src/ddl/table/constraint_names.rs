//! Chooses, checks and changes the names of constraints and indexes.

use std::collections::HashSet;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::identifier::Identifier;

use super::TableEditor;
use super::constraints::create_missing_constraint_error;
use crate::ddl::dependencies::describe_constraint;
use crate::ddl::names::{NewName, is_name_taken};
use crate::ddl::script::RELOAD_CONSTRAINT_NAME;
use crate::schema::definition::{Expression, IndexKey, KeyOperand, Parser};
use crate::schema::join_table_schema;
use crate::schema::stored_catalog::EntryKind;

impl TableEditor<'_, '_> {
    /// `preferred_kind` decides if both a constraint and a separate index have `name`.
    pub fn rename_constraint_or_index(
        &mut self,
        name: &Identifier,
        new_name: Identifier,
        preferred_kind: EntryKind,
    ) -> Result<(), SqlError> {
        let is_shared = self
            .find_constraint(name)
            .and(self.find_index(name))
            .is_some();
        let old_name = if let Some(index) = self
            .find_constraint(name)
            .filter(|_| !is_shared || preferred_kind == EntryKind::Constraint)
        {
            self.check_new_name(
                &new_name,
                self.current.table.constraints[index].get_key().is_some(),
            )?;
            std::mem::replace(
                &mut self.current.table.constraints[index].name,
                new_name.text.clone(),
            )
        } else {
            let index = self
                .find_index(name)
                .ok_or_else(|| create_missing_constraint_error(name))?;
            self.check_new_name(&new_name, true)?;
            let index = &mut self.current.indexes[index];
            index.ignores_case = new_name.ignores_case;
            std::mem::replace(&mut index.name, new_name.text.clone())
        };
        let kinds = [EntryKind::Constraint, EntryKind::Index].into_iter();
        for kind in kinds.filter(|kind| !is_shared || *kind == preferred_kind) {
            self.script
                .rename_member(&self.object, kind, &old_name, &new_name);
        }
        Ok(())
    }

    pub(super) fn check_new_name(&self, name: &str, is_index: bool) -> Result<(), SqlError> {
        if is_index {
            let new_name = NewName {
                namespace: Some(self.get_namespace()),
                name: join_table_schema(&self.object.name, name).into(),
                is_optional: false,
            };
            if !self.is_name_released(name) {
                new_name.check_available(self.script.schema)?;
            }
        }
        // A check or a foreign key may have the name of an index that is no constraint.
        let has_other_index = self
            .find_index(name)
            .is_some_and(|it| is_index || self.current.indexes[it].constraint.is_some());
        if has_other_index
            || self.find_constraint(name).is_some()
            || name.eq_ignore_ascii_case(RELOAD_CONSTRAINT_NAME)
        {
            let message = format!(
                "{} already exists",
                describe_constraint(name, &self.object.name)
            );
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        Ok(())
    }

    fn has_name(&self, name: &str) -> bool {
        self.find_constraint(name)
            .or(self.find_index(name))
            .is_some()
    }

    /// Returns whether this statement has dropped the key, index or sequence that the schema has under `name`.
    fn is_name_released(&self, name: &str) -> bool {
        self.initial_key_names
            .iter()
            .any(|other| other.eq_ignore_ascii_case(name))
            && !self.has_name(name)
            && self
                .current
                .table
                .iter_sequences()
                .all(|it| it.name != name)
    }

    pub(super) fn choose_name(
        &self,
        candidates: impl Iterator<Item = String>,
    ) -> Result<String, SqlError> {
        let constraint_names = self.current.table.constraints.iter().map(|it| &it.name);
        let names = constraint_names.chain(self.current.indexes.iter().map(|it| &it.name));
        let names: HashSet<_> = names.map(|name| name.to_ascii_lowercase()).collect();
        for name in candidates.filter(|name| !names.contains(&name.to_ascii_lowercase())) {
            if self.is_name_released(&name)
                || !is_name_taken(
                    self.script.schema,
                    self.get_namespace(),
                    &join_table_schema(&self.object.name, &name),
                )?
            {
                return Ok(name);
            }
        }
        unreachable!("the candidates are infinite")
    }
}

/// Returns the part of a default index name that stands for `key`: its column, its function or `expr`.
pub(super) fn get_key_label(key: &IndexKey) -> String {
    let find_label = |expression: &Expression| {
        let mut parser = Parser::for_client(&expression.sql);
        while parser.accept("(") {}
        parser.peek().filter(|token| token.is_name())?;
        let mut name = parser.take_name().ok()?;
        if parser.accept(".") {
            name = parser.take_name().ok()?;
        }
        parser
            .take_optional_list(|cursor| cursor.take_until(&[")"]))
            .ok()?;
        while parser.accept(")") {}
        parser
            .peek()
            .is_none_or(|next| next.is_any(&["::", "COLLATE"]))
            .then_some(name.text)
    };
    match &key.operand {
        KeyOperand::Column(name) => name.text.clone(),
        KeyOperand::Expression(expression) => {
            find_label(expression).unwrap_or_else(|| "expr".to_owned())
        }
    }
}
