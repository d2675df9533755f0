//! Names, attaches and restarts the sequence of a table's serial or identity column.

use tenure_protocol::{SqlError, SqlState};

use super::TableEditor;
use crate::ddl::create_sequence_error;
use crate::schema::definition::{
    Expression, Identity, Parser, Sequence, SequenceOptions, generate_names,
};
use crate::schema::stored_catalog::EntryKind;

impl TableEditor<'_, '_> {
    /// Applies `OWNED BY`.
    pub fn attach_sequence(
        mut self,
        column_name: &str,
        sequence: Sequence,
    ) -> Result<(), SqlError> {
        let index = self.get_column_index(column_name)?;
        let table = &mut self.current.table;
        if table.find_sequence().is_some() || table.columns[index].is_legacy {
            return Err(create_sequence_error(
                "a second sequence for a table, or one for a legacy column,",
            ));
        }
        table.columns[index].sequence = Some(sequence);
        self.finish()
    }

    /// Makes the column serial if `default` is a call of `nextval`, and returns whether it is.
    pub(super) fn try_set_serial_default(
        &mut self,
        index: usize,
        default: &Expression,
    ) -> Result<bool, SqlError> {
        let mut parser = Parser::for_session(&default.sql, self.script.session_schema);
        if !parser.accept_call("nextval") {
            return Ok(false);
        }
        let stored = self
            .script
            .schema
            .get_sequence(&parser.take_relation_literal()?)?;
        let column = &self.current.table.columns[index];
        let is_owned = (stored.object.namespace, &stored.object.name)
            == (self.get_namespace(), &self.object.name)
            && stored.column.is_some_and(|it| it.name == column.name);
        if !(is_owned
            && column.not_null.is_some()
            && parser.accept(")")
            && parser.expect_end().is_ok())
        {
            return Err(create_sequence_error("this use of nextval"));
        }
        self.generate_values(index, Identity::Serial, stored.sequence);
        Ok(true)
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
        options: SequenceOptions,
    ) -> Result<(), SqlError> {
        let column = &mut self.current.table.columns[index];
        let (true, Some(sequence)) = (column.uses_sequence(), &mut column.sequence) else {
            let message = format!("column \"{}\" is not an identity column", column.name);
            return Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        };
        sequence.start = options.sequence.start.or(sequence.start);
        if let Some(value) = options.restart {
            self.next_id = Some(value.unwrap_or(sequence.get_start()));
        }
        Ok(())
    }

    pub(super) fn take_next_id(&mut self) -> Result<Option<i64>, SqlError> {
        let (Some(next_id), Some((index, _))) =
            (self.next_id.take(), self.current.table.find_sequence())
        else {
            return Ok(None);
        };
        let max_id = self.current.table.columns[index].get_max_id();
        if next_id > max_id {
            let message =
                format!("the sequence's value ({next_id}) exceeds its maximum ({max_id})");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(Some(next_id))
    }
}
