//! The sequences that a table's columns own.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::types::Type;

use super::TableEditor;
use super::retype::is_widening;
use crate::schema::definition::{
    Expression, Identity, Parser, Placeholder, Sequence, SequenceOptions, generate_names,
};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{Namespace, join_table_schema};

impl TableEditor<'_, '_> {
    /// Applies `OWNED BY`.
    pub fn attach_sequence(
        mut self,
        column_name: &str,
        sequence: Sequence,
    ) -> Result<(), SqlError> {
        let index = self.get_column_index(column_name)?;
        let column = &mut self.current.table.columns[index];
        if column.is_legacy || column.sequence.replace(sequence).is_some() {
            return Err(create_unsupported_error(
                "a second sequence for a column, or one for a legacy column,",
                "Use OWNED BY NONE.",
            ));
        }
        self.finish()
    }

    /// Removes the sequence from its column, which keeps its default.
    pub fn detach_sequence(mut self, column_name: &str) -> Result<Sequence, SqlError> {
        let index = self.get_column_index(column_name)?;
        let identity = self.current.table.columns[index]
            .identity
            .take_if(|it| *it != Identity::Rowid);
        if identity.is_some_and(|it| it != Identity::Serial) {
            return Err(create_unsupported_error(
                "changing the owner of an identity's sequence",
                "Drop the identity.",
            ));
        }
        self.assign_counter(index, false)?;
        let column = &mut self.current.table.columns[index];
        if let (Some(_), Some(target)) = (identity, column.find_counter_target()) {
            let source = Some(format!(
                "nextval({}::regclass)",
                quote_string(&target.table)
            ));
            column.default = Some(Expression {
                sql: format!("({})", target.render_next_value()),
                source,
            });
        }
        let mut sequence = column.sequence.take().unwrap_or_default();
        sequence.data_type = Some(sequence.get_type(column.data_type));
        self.finish().map(|()| sequence)
    }

    /// Precedes a new identity that starts at `start`. A column stores one sequence, so its present one loses its owner.
    pub(super) fn release_sequence(&mut self, index: usize, start: i64) -> Result<(), SqlError> {
        if self.current.table.columns[index].sequence.is_none() {
            return Ok(());
        }
        self.assign_counter(index, false)?;
        let column = &mut self.current.table.columns[index];
        let mut sequence = column.sequence.take().unwrap_or_default();
        sequence.data_type = Some(sequence.get_type(column.data_type));
        self.initial_sequences.remove(&column.name);
        self.initial_key_names.retain(|name| *name != sequence.name);
        self.next_values.insert(column.name.clone(), start);
        let stored_name = join_table_schema(&self.object.name, &sequence.name);
        (self.script).create_placeholder(&stored_name, Placeholder::Sequence(sequence))
    }

    /// Removes the sequence from its column, with the default of a serial column.
    pub fn drop_sequence(mut self, column_name: &str) -> Result<(), SqlError> {
        let index = self.get_column_index(column_name)?;
        let column = &self.current.table.columns[index];
        if column.identity == Some(Identity::Serial) && column.domain.is_some() {
            self.restore_domain_default(index)?;
        }
        let column = &mut self.current.table.columns[index];
        column.identity.take_if(|it| *it != Identity::Rowid);
        column.sequence = None;
        self.finish()
    }

    /// Makes the column serial if `default` is a call of `nextval` on its own sequence, and returns whether it is.
    pub(super) fn try_set_serial_default(
        &mut self,
        index: usize,
        default: &Expression,
    ) -> Result<bool, SqlError> {
        let mut parser = Parser::for_session(&default.sql, self.script.session_schema);
        let Some(Ok(name)) = parser
            .accept_call("nextval")
            .then(|| parser.take_relation_literal())
        else {
            return Ok(false);
        };
        let Some(stored) = self.script.schema.find_sequence(&name)? else {
            return Ok(false);
        };
        let column = &self.current.table.columns[index];
        let is_serial = (stored.object.namespace, &stored.object.name)
            == (self.get_namespace(), &self.object.name)
            && stored.column.is_some_and(|it| it.name == column.name)
            && column.not_null.is_some()
            && column.data_type.is_integer()
            && column.domain.is_none()
            && parser.accept(")")
            && parser.expect_end().is_ok();
        if is_serial {
            self.generate_values(index, Identity::Serial, stored.sequence)?;
        }
        Ok(is_serial)
    }

    /// Checks the name of a new column's or identity's sequence, or chooses one if `name` is empty.
    pub fn set_sequence_name(&mut self, index: usize, mut name: String) -> Result<(), SqlError> {
        if name.is_empty() {
            let column_name = self.current.table.columns[index].name.clone();
            name = self.choose_name(generate_names(&self.object.name, &[column_name], "seq"))?;
        } else {
            self.check_new_name(&name, true)?;
        }
        let sequence = self.current.table.columns[index]
            .sequence
            .get_or_insert_default();
        self.script
            .rename_member(&self.object, EntryKind::Sequence, &sequence.name, &name);
        sequence.name = name;
        Ok(())
    }

    pub fn change_sequence(
        &mut self,
        index: usize,
        options: &SequenceOptions,
    ) -> Result<(), SqlError> {
        let generated_rowids = self.has_generated_rowids(index);
        let column = &mut self.current.table.columns[index];
        let Some(sequence) = &mut column.sequence else {
            let message = format!("column \"{}\" is not an identity column", column.name);
            return Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        };
        let (mut old_target, mut unused_count) = (sequence.create_target(column.data_type), 0);
        if sequence.counter.is_none() {
            old_target.table.clone_from(&self.object.name);
            old_target.is_temp = self.object.namespace == Namespace::Temp;
            // Earlier releases did not store `is_called`.
            unused_count = sequence.get_start() - 1;
        }
        let next_value = sequence.change_options(options, column.data_type)?;
        let mut target = sequence.create_target(column.data_type);
        if next_value.is_none()
            && !self.next_values.contains_key(&column.name)
            && (sequence.counter.is_some() || generated_rowids)
        {
            if target.increment == old_target.increment {
                self.script
                    .verify_counter_bounds(&old_target, &target, unused_count)?;
            } else {
                target.origin = sequence.choose_origin(column.data_type, sequence.get_start());
                self.script
                    .convert_counter(&old_target, &target, unused_count)?;
            }
        }
        self.next_values
            .extend(next_value.map(|value| (column.name.clone(), value)));
        Ok(())
    }

    /// Precedes the change of the column at `index` to `data_type`. An identity's sequence gets that type.
    /// Any other keeps its own, unless it has had the column's and that becomes a wider one.
    pub(super) fn retype_sequence(
        &mut self,
        index: usize,
        data_type: Type,
    ) -> Result<(), SqlError> {
        let column = &mut self.current.table.columns[index];
        let Some(sequence) = &mut column.sequence else {
            return Ok(());
        };
        let (old_type, has_own_type) = (
            sequence.get_type(column.data_type),
            sequence.data_type.is_some(),
        );
        if matches!(
            column.identity,
            Some(Identity::Always | Identity::ByDefault)
        ) {
            if data_type.is_integer() {
                self.change_sequence(index, &SequenceOptions::for_type(data_type))?;
                if let (Some(sequence), false) = (
                    &mut self.current.table.columns[index].sequence,
                    has_own_type,
                ) {
                    sequence.data_type = None;
                }
            }
        } else if !is_widening(old_type, data_type) {
            sequence.data_type = Some(old_type);
        }
        Ok(())
    }

    /// Returns whether the sequence of the column at `index` can generate rowids, for which no default may use it.
    pub(super) fn can_generate_rowids(&self, index: usize) -> Result<bool, SqlError> {
        let column = &self.current.table.columns[index];
        let Some(sequence) = column
            .sequence
            .as_ref()
            .filter(|it| it.is_plain() && column.uses_sequence() && column.data_type.is_integer())
        else {
            return Ok(false);
        };
        let Some(counter) = &sequence.counter else {
            return Ok(true);
        };
        let usage = quote_string(&counter.name);
        Ok((self
            .script
            .schema
            .list_objects("instr(sql, ?1)", &[&usage])?)
        .is_empty()
            && self.script.list_domains_using(&counter.name)?.is_empty())
    }

    /// Returns whether the stored table takes its rowids from the sequence of the column at `index`.
    pub(super) fn has_generated_rowids(&self, index: usize) -> bool {
        let name = &self.current.table.columns[index].name;
        self.stored.as_ref().is_some_and(|stored| {
            (stored.table.find_rowid_sequence())
                .is_some_and(|(index, _)| stored.table.columns[index].name == *name)
        })
    }

    /// Moves the sequence of the column at `index` to the table's counter if it `generates_rowids`, and else to its own.
    pub(super) fn assign_counter(
        &mut self,
        index: usize,
        generates_rowids: bool,
    ) -> Result<(), SqlError> {
        let (namespace, table) = (self.get_namespace(), self.get_qualified_name());
        let generated_rowids = self.has_generated_rowids(index);
        let column = &mut self.current.table.columns[index];
        let stored_table = self.stored.as_ref().map(|it| &it.table);
        let (uses_sequence, Some(sequence)) = (column.uses_sequence(), &mut column.sequence) else {
            return Ok(());
        };
        if generates_rowids {
            return sequence.counter.take().map_or(Ok(()), |it| {
                self.script
                    .rename_counter(namespace, &it.name, &self.object.name)
            });
        } else if uses_sequence
            && (sequence.counter.is_none() || column.identity != Some(Identity::Serial))
        {
            column.not_null.get_or_insert_default();
        }
        if sequence.counter.is_some() {
            return Ok(());
        }
        let next_value = self
            .next_values
            .remove(&column.name)
            .or((!generated_rowids).then_some(sequence.get_start()));
        // With another increment, `change_sequence` has converted the count of the rowids to this origin.
        let is_converted = sequence.create_target(column.data_type).increment != 1;
        let origin = (next_value.or(is_converted.then_some(sequence.get_start())))
            .map_or(0, |value| sequence.choose_origin(column.data_type, value));
        sequence.counter = Some(self.script.create_counter(namespace, origin)?);
        let target = sequence.create_target(column.data_type);
        let Some(start) = next_value else {
            return self
                .script
                .rename_counter(namespace, &self.object.name, &target.table);
        };
        self.script.restart_target(&target, start)?;
        if uses_sequence
            && stored_table.is_some_and(|it| it.find_stored_column(&column.name).is_none())
        {
            // The engine has no counter for the sequence until the statement ends.
            let value = target.render_later_value(start, "(row_number() OVER () - 1)");
            self.column_values.insert(column.name.clone(), value);
            self.needs_rebuild = true;
            let last_value = target.render_later_value(start, "(count(*) - 1)");
            let (origin, direction) = (target.origin, target.increment.signum());
            let query = format!(
                "SELECT pg_int8(({last_value} - ({origin})) * ({direction})) FROM {table} HAVING count(*)"
            );
            self.script
                .restart_counter(namespace, &target.table, &query)?;
        }
        Ok(())
    }

    /// Returns the value at which the rowids must continue.
    pub(super) fn take_next_id(&mut self) -> Result<Option<i64>, SqlError> {
        let Some((index, _)) = self.current.table.find_rowid_sequence() else {
            return Ok(None);
        };
        let column = &self.current.table.columns[index];
        match (self.next_values.remove(&column.name), column.get_max_id()) {
            (Some(next_id), max_id) if next_id > max_id => {
                let message =
                    format!("the sequence's value ({next_id}) exceeds its maximum ({max_id})");
                Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
            }
            (next_id, _) => Ok(next_id),
        }
    }

    /// Follows the last change of the table's definition.
    pub(super) fn update_counters(&mut self) -> Result<(), SqlError> {
        if let Some(next_id) = self.take_next_id()? {
            self.script.restart_sequence(&self.object, next_id)?;
        }
        for column in &self.current.table.columns {
            let (Some(sequence), Some(target)) = (&column.sequence, column.find_counter_target())
            else {
                continue;
            };
            let next_value = self.next_values.remove(&column.name);
            next_value
                .map(|value| self.script.restart_target(&target, value))
                .transpose()?;
            if let Some(old) = self.initial_sequences.get(&column.name) {
                self.script.update_sequence_uses(
                    old,
                    sequence,
                    column.data_type,
                    Some((self.object.namespace, &self.current.table)),
                )?;
            }
        }
        Ok(())
    }
}
