//! Determines whether a legacy column can hold a value in another form than the stored form of its type.
//!
//! Translated statements write only stored forms. So if no row has another form, and no default or trigger
//! can write one, the column keeps that property and needs no conversion.

mod assumptions;
mod record;
mod scans;
mod writers;

use std::cell::{OnceCell, RefCell};
use std::collections::{HashMap, HashSet};

use tenure_protocol::SqlError;
use tenure_sql_core::builtins::render_stored_form;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::functions::Forms;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

pub(crate) use self::assumptions::render_assumption;
pub use self::record::{FormRecord, STORED_FORMS_STAMP, ScanResult};
use self::scans::Scan;
use self::writers::Definitions;
use crate::schema::definition::ForeignKey;
use crate::schema::{Namespace, Relation, Schema, StoredObject};

/// Starts a trigger's call for the form that a value has in the parent of a legacy column. The stored names of the
/// table and the column follow, and then the value.
pub(crate) const PARENT_FORM_PREFIX: &str = "tenure_catalog('parent_form', ";

/// A column of a table or view, by its lowercase names in `sqlite_schema`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StoredColumn {
    pub(crate) namespace: Namespace,
    pub(crate) relation_name: String,
    pub(crate) name: String,
    pub(crate) data_type: Type,
}

impl StoredColumn {
    /// Returns `None` if each value of `data_type` has one form.
    pub(crate) fn new(
        namespace: Namespace,
        relation_name: &str,
        name: &str,
        data_type: Type,
    ) -> Option<Self> {
        (data_type.is_temporal() || matches!(data_type, Type::Bytea | Type::Uuid | Type::Bool))
            .then(|| Self {
                namespace,
                relation_name: relation_name.to_ascii_lowercase(),
                name: name.to_ascii_lowercase(),
                data_type: data_type.without_modifier(),
            })
    }
}

/// An item of the depth-first traversal in [`Schema::find_forms`].
enum Step {
    Classify(StoredColumn),
    Scan {
        target: StoredColumn,
        is_permanent: bool,
    },
}

#[derive(Default)]
pub(crate) struct FormCache {
    definitions: OnceCell<Definitions>,
    forms: RefCell<HashMap<StoredColumn, Forms>>,
}

impl Schema<'_> {
    /// Returns the forms that `column` holds or can get. The first call scans it, and each column that it copies.
    pub(crate) fn find_forms(&self, column: &StoredColumn) -> Result<Forms, SqlError> {
        let cache = &self.cache.forms.forms;
        if let Some(forms) = cache.borrow().get(column) {
            return Ok(*forms);
        }
        let forms = self.search_forms(column, true)?;
        cache.borrow_mut().insert(column.clone(), forms);
        Ok(forms)
    }

    /// Unless `includes_computed_forms`, the result covers only the rows of `column` and of its sources.
    fn search_forms(
        &self,
        column: &StoredColumn,
        includes_computed_forms: bool,
    ) -> Result<Forms, SqlError> {
        let definitions = self.get_definitions()?;
        let mut scan = Scan::new(self.source, definitions, column)?;
        let (mut pending, mut visited) = (vec![Step::Classify(column.clone())], HashSet::new());
        let mut forms = Forms::Stored;
        while let Some(step) = pending.pop().filter(|_| forms != Forms::Arbitrary) {
            match step {
                Step::Classify(target) if visited.insert(target.clone()) => {
                    if let Some(recorded_forms) = scan
                        .find_recorded_forms(&target)
                        .filter(|_| includes_computed_forms)
                    {
                        forms = forms.max(recorded_forms);
                        continue;
                    }
                    let mut sources = Vec::new();
                    let written_forms = definitions.classify_writers(&target, &mut sources);
                    sources.retain(|it| *it != target);
                    if includes_computed_forms {
                        forms = forms.max(written_forms);
                    }
                    if definitions.is_table_column(&target) {
                        let is_permanent = written_forms == Forms::Stored && sources.is_empty();
                        pending.push(Step::Scan {
                            target,
                            is_permanent,
                        });
                    }
                    // Scans read different snapshots. With the sources first, a row that moves in between is in the target.
                    pending.extend(sources.into_iter().map(Step::Classify));
                }
                Step::Classify(_) => {}
                Step::Scan {
                    target,
                    is_permanent,
                } => forms = forms.max(scan.scan_column(&target, is_permanent)?),
            }
        }
        scan.finish(if includes_computed_forms {
            forms
        } else {
            Forms::Arbitrary
        })?;
        Ok(forms)
    }

    /// Returns whether a column of any table holds or can get another form.
    pub fn may_store_other_forms(&self) -> Result<bool, SqlError> {
        for object in self
            .list_objects("type = 'table'", &[])?
            .iter()
            .filter(|it| it.is_legacy())
        {
            let table = self.find_sqlite_relation(&object.name)?;
            for origin in table
                .iter()
                .flat_map(|it| &it.columns)
                .filter_map(|it| it.origin.as_ref())
            {
                if self.find_forms(origin)? != Forms::Stored {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether a column called `name`, of a relation that `object` names, can hold another form.
    pub(crate) fn may_read_other_forms(
        &self,
        object: &StoredObject,
        name: &str,
    ) -> Result<bool, SqlError> {
        for (_, column) in self.get_definitions()?.list_named_columns(object, name) {
            if let Some(column) = column
                && self.find_forms(&column)? != Forms::Stored
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the parent column whose form a statement writes into `column`.
    pub(crate) fn find_legacy_parent(
        &self,
        column: &StoredColumn,
    ) -> Result<Option<StoredColumn>, SqlError> {
        let definitions = self.get_definitions()?;
        // A legacy check compares text, in which a shorter form of a time sorts before an equal value.
        let parent = definitions.find_legacy_parent(column);
        Ok(parent
            .filter(|_| !(column.data_type.is_temporal() && definitions.has_legacy_check(column))))
    }

    /// Implements [`PARENT_FORM_PREFIX`]. `value` has the stored form, and keeps it unless only another one has a parent.
    pub(crate) fn find_parent_form(
        &self,
        table_name: &str,
        column_name: &str,
        value: &Value<'_>,
    ) -> Result<Value<'static>, SqlError> {
        let table = self.find_relation(Some(Namespace::Main), table_name)?;
        let column = table
            .as_ref()
            .and_then(|it| it.columns[it.find_column(column_name)?].origin.as_ref());
        if let Some(parent) = column
            .map(|it| self.find_legacy_parent(it))
            .transpose()?
            .flatten()
        {
            let (name, literal) = (quote_name(&parent.name), value.to_sql_literal());
            for operand in [name.clone(), render_stored_form(&name, parent.data_type)] {
                let sql = format!(
                    "SELECT {name} FROM main.{} WHERE {operand} = {literal} LIMIT 1",
                    quote_name(&parent.relation_name)
                );
                if let Some(form) = self.query_rows(&sql, &[])?.concat().pop() {
                    return Ok(form);
                }
            }
        }
        Ok(value.clone().into_owned())
    }

    /// Fails if the new `key` could cascade further forms into `child`, whose views assume its present ones.
    pub(crate) fn check_cascaded_forms(
        &self,
        child: &Relation,
        key: &ForeignKey,
    ) -> Result<(), SqlError> {
        let find_origin =
            |table: &Relation, name| table.columns[table.find_column(name)?].origin.clone();
        for (name, parent_name) in key.columns.iter().zip(&key.parent_columns) {
            if key.on_update == "CASCADE"
                && let Some(target) = find_origin(child, name)
                && self.get_definitions()?.has_legacy_update(&key.parent)
                && let Some(parent) = self.find_sqlite_relation(&key.parent)?
                && let Some(source) = find_origin(&parent, parent_name)
                && self.find_forms(&source)? > self.find_forms(&target)?
            {
                return Err(create_unsupported_error(
                    "ON UPDATE CASCADE from a key that a legacy trigger may write in another form",
                    "Create the trigger again, or omit ON UPDATE CASCADE.",
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn is_legacy_table(&self, name: &str) -> Result<bool, SqlError> {
        let relation = self.get_definitions()?.find_relation(Namespace::Main, name);
        Ok(relation
            .and_then(|(_, table)| table)
            .is_some_and(|it| it.is_legacy))
    }

    pub(crate) fn has_legacy_relation(&self) -> Result<bool, SqlError> {
        Ok(!self.get_definitions()?.is_empty())
    }

    fn get_definitions(&self) -> Result<&Definitions, SqlError> {
        let cell = &self.cache.forms.definitions;
        if let Some(definitions) = cell.get() {
            return Ok(definitions);
        }
        // Another request may load them while this one is suspended.
        let mut definitions = Definitions::new(self.list_objects("type <> 'index'", &[])?);
        for view in self
            .list_objects("type = 'view'", &[])?
            .iter()
            .filter(|it| it.is_legacy())
        {
            match self.load_view(view) {
                // SQLite keeps a view whose table or function is missing.
                Err(error) if error.state.as_str().starts_with("42") => {}
                result => definitions.legacy_views.push(result?),
            }
        }
        Ok(cell.get_or_init(|| definitions))
    }
}
