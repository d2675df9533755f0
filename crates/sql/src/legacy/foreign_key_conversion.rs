//! Keeps a foreign key satisfied when one of its legacy columns is converted, since SQLite matches values by their form.

use tenure_protocol::SqlError;
use tenure_sql_core::functions::Forms;
use tenure_sql_core::identifier::Identifier;

use crate::ddl::table::TableEditor;
use crate::ddl::table::retype::TypeChange;
use crate::schema::definition::{TableDefinition, TypeName};

/// The lowercase names of a table and of its column.
type ColumnName = (String, String);

impl TableEditor<'_, '_> {
    /// Gives their stored form to the columns that foreign keys link with the one at `index`. They stay legacy.
    pub(crate) fn convert_linked_forms(
        &mut self,
        index: usize,
        changes: &[Identifier],
    ) -> Result<(), SqlError> {
        let (schema, namespace) = (self.script.schema, self.get_namespace());
        let objects = schema.list_objects_in(namespace, "type = 'table'", &[])?;
        let tables =
            Vec::from_iter(
                objects
                    .iter()
                    .filter_map(|it| match it.name == self.object.name {
                        true => Some(self.current.table.clone()),
                        false => self.script.pending.load_table(it).ok()?,
                    }),
            );
        let own_name = create_name(&self.object.name, &self.current.table.columns[index].name);
        let (data_type, mut columns) = (self.current.table.columns[index].data_type, Vec::new());
        for (table_name, name) in list_linked_columns(&tables, own_name.clone()) {
            let relation = schema.without_temp().find_sqlite_relation(&table_name)?;
            let column = relation
                .iter()
                .flat_map(|it| &it.columns)
                .find(|it| it.name.eq_ignore_ascii_case(&name));
            // A column of another type would keep its forms. Nothing else is then converted, and the keys' validation decides.
            let Some(column) = column.filter(|it| it.data_type.without_modifier() == data_type)
            else {
                return Ok(());
            };
            columns.push((table_name, name, column.origin.clone()));
        }
        for (table_name, name, origin) in columns {
            if origin.map_or(Ok(Forms::Stored), |it| schema.find_forms(&it))? == Forms::Stored {
                continue;
            }
            if table_name == own_name.0 {
                if !changes.iter().any(|it| it.eq_ignore_ascii_case(&name)) {
                    self.convert_forms(name)?;
                }
            } else if let Some(object) = objects
                .iter()
                .find(|it| it.name.eq_ignore_ascii_case(&table_name))
            {
                let mut editor = TableEditor::open(self.script, object)?;
                editor.convert_forms(name)?;
                editor.finish()?;
            }
        }
        Ok(())
    }

    /// Fails if a change of the column's type would, as under a legacy check that could tell the forms apart.
    fn convert_forms(&mut self, name: String) -> Result<(), SqlError> {
        let (definitions, relation) = (self.current.clone(), self.build_relation());
        let column = &definitions.table.columns[self.get_column_index(&name)?];
        if self.column_values.contains_key(&column.name) {
            return Ok(());
        }
        let change = TypeChange {
            column_name: column.name.clone().into(),
            type_name: TypeName::from_type(column.data_type)?,
            collation: column.collation.clone(),
            has_ascii_collation: false,
            using: None,
        };
        let result = self
            .change_type(change, &relation)
            .and_then(|index| self.translate_dependents(index, &relation));
        result.map_err(|mut error| {
            error.message = format!(
                "a foreign key requires converting column \"{}\" of {} too: {}",
                column.name, self.object, error.message
            );
            error
        })?;
        self.current = definitions;
        Ok(())
    }
}

fn create_name(table: &str, column: &str) -> ColumnName {
    (table.to_ascii_lowercase(), column.to_ascii_lowercase())
}

/// Returns the other columns that the keys of `tables` connect with `start`, directly or not.
fn list_linked_columns(tables: &[TableDefinition], start: ColumnName) -> Vec<ColumnName> {
    let mut links = Vec::new();
    for child in tables {
        for key in child
            .constraints
            .iter()
            .filter_map(|it| it.get_foreign_key())
        {
            links.extend(key.columns.iter().enumerate().filter_map(|(index, name)| {
                let parent = tables
                    .iter()
                    .find(|it| it.name.eq_ignore_ascii_case(&key.parent))?;
                let find_primary_name = || {
                    parent
                        .get_primary_key()?
                        .columns
                        .get(index)?
                        .get_column_name()
                };
                let parent_name = key.parent_columns.get(index).or_else(find_primary_name)?;
                Some([
                    create_name(&child.name, name),
                    create_name(&parent.name, parent_name),
                ])
            }));
        }
    }
    let (mut columns, mut index) = (vec![start], 0);
    while let Some(column) = columns.get(index).cloned() {
        for linked in links.extract_if(.., |it| it.contains(&column)).flatten() {
            if !columns.contains(&linked) {
                columns.push(linked);
            }
        }
        index += 1;
    }
    columns.split_off(1)
}
