//! The SQLite statements that one client statement becomes.
//!
//! SQLite's `ALTER TABLE` can change little. A change that leaves the stored rows valid is made by
//! replacing the table's text in `sqlite_schema`, as SQLite's manual describes.

use std::collections::{BTreeMap, HashSet};

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::render_error;
use tenure_sql_core::functions::{TIMESTAMP_SERIES, VERSION_7_FUNCTIONS};
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{quote_string, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::sequence_calls::render_uncalled_count;
use tenure_sql_core::value::Value;

use super::names::qualify_name;
use super::pending_schema::PendingSchema;
use super::trigger::refresh_inserting_triggers;
use super::verification::EditedTable;
use crate::bound_names::{BOUND_NAME_PREFIX, iter_bound_names};
use crate::row_source::MANY_CALLS_TABLE;
use crate::schema::definition::{
    Constraint, ConstraintKind, Expression, Marker, Placeholder, TableDefinition,
};
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject};
use crate::translate::{DefinitionEffects, Translation};

pub(crate) const SCHEMA_EDIT_PREFIX: &str = "/*schema edit*/ ";
/// A replaced definition has a constraint of this name. Dropping it makes SQLite change the schema
/// version and parse the schema again, with the handling of a rollback that any `ALTER TABLE` gets.
pub(super) const RELOAD_CONSTRAINT_NAME: &str = "tenure_reload";
const CATALOG_UPDATE: &str = "CALL update_stored_catalog()";
const RELOAD_TABLE_NAME: &str = "tenure reload";
/// Each action of an `ALTER TABLE` can repeat the table's whole definition.
const MAX_SCRIPT_SIZE: usize = 64 << 20;

/// Returns whether a statement of a script writes to `sqlite_schema`, and so needs the engine's own
/// privileges. No translated statement starts with a client's text, so a client cannot forge one.
pub fn is_schema_edit(script_statement: &str) -> bool {
    script_statement.starts_with(SCHEMA_EDIT_PREFIX)
}

/// Returns whether such an edit stands for a call of [`update_stored_catalog`](crate::schema::update_stored_catalog).
pub fn is_catalog_update(script_statement: &str) -> bool {
    script_statement.strip_prefix(SCHEMA_EDIT_PREFIX) == Some(CATALOG_UPDATE)
}

/// Returns whether a statement of a script may change the definition or the existing rows of the table `table_name`.
pub fn changes_table(script_statement: &str, table_name: &str) -> bool {
    let tokens = Vec::from_iter(Lexer::for_stored(script_statement));
    let is_match = |token: &Token<'_>| unquote_text(token.text).eq_ignore_ascii_case(table_name);
    match &tokens[..] {
        _ if is_schema_edit(script_statement) => {
            tokens.array_windows().any(|[column, _, value]| {
                column.matches_text("name") && value.is_string() && is_match(value)
            })
        }
        [first, ..] if first.is_any(&["SELECT", "INSERT", "WITH"]) => false,
        [first, kind, ..] if first.matches_text("CREATE") && kind.is_any(&["TABLE", "VIEW"]) => {
            false
        }
        _ => tokens.array_windows().any(|[first, second, third]| {
            first.is_any(&["TABLE", "ON", "FROM", "UPDATE"]) && is_match(second)
                || second.is_any(&["ON", "FROM"]) && is_match(third)
                || first.is_any(&["main", "temp"]) && second.matches_text(".") && is_match(third)
        }),
    }
}

pub(crate) fn render_catalog_update() -> String {
    [SCHEMA_EDIT_PREFIX, CATALOG_UPDATE].concat()
}

/// Returns statements that only make the other connections load the schema again.
pub fn render_schema_version_change() -> [String; 2] {
    let view = qualify_name(Namespace::Main, RELOAD_TABLE_NAME);
    [
        format!("CREATE VIEW {view} AS SELECT 1"),
        format!("DROP VIEW {view}"),
    ]
}

/// Returns whether `translation` can give a type or a relation in `namespace` an OID from a counter.
pub fn assigns_oids(translation: &Translation, namespace: Namespace) -> bool {
    let prefixes = ["TABLE", "VIEW", "VIRTUAL TABLE"]
        .map(|kind| format!("CREATE {kind} {}.", namespace.get_sqlite_name()));
    translation.statements.iter().any(|sql| {
        prefixes.iter().any(|prefix| sql.starts_with(prefix))
            || namespace == Namespace::Main && is_catalog_update(sql)
    })
}

pub(crate) struct Script<'a> {
    /// The schema before the script runs. It resolves stored text, whose names need no schema.
    pub schema: Schema<'a>,
    /// The same with the session's `search_path`, for the statement's own text.
    pub session_schema: Schema<'a>,
    /// The source of every definition that an action edits or stores again.
    pub pending: PendingSchema<'a>,
    statements: Vec<String>,
    size: usize,
    /// By qualified name in lower case.
    edited_tables: BTreeMap<String, EditedTable>,
    /// The database that SQLite must parse again when the script ends. `Main` includes the other.
    stale_namespace: Option<Namespace>,
    /// It alters or drops an object of the main database.
    changes_main_objects: bool,
    /// Every existing object keeps its name and its position in `sqlite_schema`, and so its provisional OID.
    pub keeps_objects: bool,
    /// Statements on the stored catalog, which run after the others.
    catalog_edits: Vec<String>,
    /// In the name of the last counter that the script has created.
    pub last_counter_number: u64,
    /// Includes every counter whose sequence the script drops.
    pub dropped_counters: Vec<String>,
    /// The counters of the sequences that `CASCADE` has dropped, until the defaults that use them are dropped too.
    pub cascaded_counters: Vec<String>,
    /// These run last, on the complete schema.
    pub final_statements: Vec<String>,
    pub dropped_routines: HashSet<u32>,
    pub dropped_types: Vec<TypeOid>,
    /// The routine to which it gives a new text.
    pub replaced_routine: Option<u32>,
    /// It adds, drops and renames nothing that a statement can name, and changes no column's type.
    pub keeps_bindings: bool,
    /// The statement only drops columns and constraints.
    pub is_removal: bool,
    /// The statement is a `CREATE TABLE AS` that fills a column of a domain.
    pub copies_domain_values: bool,
    pub effects: DefinitionEffects,
}

impl<'a> Script<'a> {
    pub fn new(schema: Schema<'a>) -> Self {
        Self {
            schema: schema.with_default_path(),
            session_schema: schema,
            pending: PendingSchema::new(schema.with_default_path()),
            statements: Vec::new(),
            size: 0,
            edited_tables: BTreeMap::new(),
            stale_namespace: None,
            changes_main_objects: false,
            keeps_objects: false,
            catalog_edits: Vec::new(),
            last_counter_number: 0,
            dropped_counters: Vec::new(),
            cascaded_counters: Vec::new(),
            final_statements: Vec::new(),
            dropped_routines: HashSet::new(),
            dropped_types: Vec::new(),
            replaced_routine: None,
            keeps_bindings: false,
            is_removal: false,
            copies_domain_values: false,
            effects: DefinitionEffects::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.statements.is_empty() && self.catalog_edits.is_empty()
    }

    /// Returns whether `sql`, which is SQLite's text, calls a routine that the script drops.
    pub fn has_dropped_call(&self, sql: &str) -> bool {
        iter_routine_ids(sql).any(|oid| self.dropped_routines.contains(&oid))
    }

    pub fn into_statements(mut self) -> Result<Vec<String>, SqlError> {
        refresh_inserting_triggers(&mut self)?;
        if let Some(namespace) = self.stale_namespace {
            let table = qualify_name(namespace, RELOAD_TABLE_NAME);
            self.add_statement(format!(
                "CREATE TABLE {table} (a, CONSTRAINT {RELOAD_CONSTRAINT_NAME} CHECK (1))"
            ))?;
            self.reload_schema(namespace, RELOAD_TABLE_NAME)?;
            self.add_statement(format!("DROP TABLE {table}"))?;
        }
        self.verify_edited_tables()?;
        if !self.dropped_counters.is_empty() {
            self.verify_sequence_uses()?;
        }
        self.add_catalog_updates()?;
        self.verify_bound_names()?;
        self.check_function_versions()?;
        self.statements.append(&mut self.final_statements);
        // The engine would send the client the columns of a validation that is the only statement.
        if matches!(&self.statements[..], [statement] if statement.starts_with("SELECT")) {
            self.statements.push("SELECT 1".to_owned());
        }
        Ok(self.statements)
    }

    /// Fails if a definition would call a function that a node of the cluster may lack.
    fn check_function_versions(&self) -> Result<(), SqlError> {
        if self.schema.get_source().get_cluster_version() >= ClusterVersion(7) {
            return Ok(());
        }
        let names = VERSION_7_FUNCTIONS.iter().map(|it| it.name);
        let calls = names.chain([MANY_CALLS_TABLE]).map(|it| format!("{it}("));
        let mut calls = calls.chain([quote_string(TIMESTAMP_SERIES)]);
        match calls.any(|call| self.statements.iter().any(|it| it.contains(&call))) {
            true => (self.schema).require_version(ClusterVersion(7), "a call in this definition"),
            false => Ok(()),
        }
    }

    /// Fails the statement if it drops or renames a relation that a remaining `regclass` literal names.
    fn verify_bound_names(&mut self) -> Result<(), SqlError> {
        if self.keeps_objects || self.statements.is_empty() {
            return Ok(());
        }
        let prefix = BOUND_NAME_PREFIX;
        for object in self.schema.list_objects("instr(sql, ?1)", &[prefix])? {
            for name in iter_bound_names(&object.sql) {
                // The relation is already missing if it or the definition belongs to a session.
                let lookup = format!("SELECT tenure_catalog('to_regclass', {name})");
                if self.schema.query_rows(&lookup, &[])? == [[Value::Null]] {
                    continue;
                }
                let message = format!(
                    "cannot drop or rename {} because a regclass literal of {} \"{}\" names it",
                    unquote_text(name),
                    object.kind.get_name(),
                    object.name
                );
                self.add_statement(format!(
                    "SELECT {} FROM {} WHERE instr(sql, {}) AND ({lookup}) IS NULL",
                    render_error(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, &message),
                    qualify_name(object.namespace, "sqlite_master"),
                    quote_string(&[prefix, name].concat()),
                ))?;
            }
        }
        Ok(())
    }

    fn add_catalog_updates(&mut self) -> Result<(), SqlError> {
        if self.statements.is_empty() && !self.catalog_edits.is_empty() {
            self.change_schema_version()?;
        }
        if self.changes_main_objects && !self.keeps_objects && !self.statements.is_empty() {
            let format_edit = |sql: &str| [SCHEMA_EDIT_PREFIX, sql].concat();
            self.statements.insert(0, render_catalog_update());
            self.statements
                .extend(self.catalog_edits.iter().map(|sql| format_edit(sql)));
            self.statements.push(render_catalog_update());
        }
        Ok(())
    }

    /// Makes every connection discard what it has cached.
    pub fn change_schema_version(&mut self) -> Result<(), SqlError> {
        (render_schema_version_change().into_iter()).try_for_each(|sql| self.add_statement(sql))
    }

    /// Notes that the script alters or drops an object in `namespace`.
    pub fn record_change(&mut self, namespace: Namespace) {
        self.changes_main_objects |= namespace == Namespace::Main;
    }

    /// Adds a statement on the stored catalog's rows of an object in `namespace`. A temp object has none.
    pub fn edit_catalog(&mut self, namespace: Namespace, statement: String) {
        self.record_change(namespace);
        self.catalog_edits
            .extend((namespace == Namespace::Main).then_some(statement));
    }

    /// Discards the OID and the comment of `key`. If the script adds it again, the final update gives it a new entry.
    pub fn delete_member(&mut self, namespace: Namespace, key: &EntryKey) {
        self.edit_catalog(namespace, key.render_deletion());
        self.edit_catalog(namespace, key.render_checksum_reset());
    }

    /// Keeps the OID and the comment of a member of `table` that the script renames.
    pub fn rename_member(
        &mut self,
        table: &StoredObject,
        kind: EntryKind,
        name: &str,
        new_name: &str,
    ) {
        self.edit_catalog(
            table.namespace,
            EntryKey::new(kind, &table.name, name).render_rename(new_name),
        );
    }

    /// Makes SQLite notice the edits of views and triggers in `namespace` when the script ends.
    pub fn request_reload(&mut self, namespace: Namespace) {
        if self.stale_namespace != Some(Namespace::Main) {
            self.stale_namespace = Some(namespace);
        }
    }

    /// Fails the statement if SQLite reads a table that was edited so far in another way than intended.
    pub fn verify_edited_tables(&mut self) -> Result<(), SqlError> {
        let mut queries = Vec::new();
        for table in self.edited_tables.values_mut() {
            if !std::mem::replace(&mut table.is_verified, true) {
                queries.push(table.render_verification(self.schema, &self.pending)?);
            }
        }
        queries
            .into_iter()
            .try_for_each(|query| self.add_statement(query))
    }

    pub fn record_edit(
        &mut self,
        namespace: Namespace,
        table: &TableDefinition,
    ) -> &mut EditedTable {
        self.pending.set_table(namespace, table);
        let edited = (self.edited_tables)
            .entry(format_table_key(namespace, &table.name))
            .or_insert_with(|| EditedTable::new(namespace, &table.name));
        edited.is_verified = false;
        edited
    }

    /// `table` is the definition after its column or index `name` was dropped.
    pub fn record_dropped_part(
        &mut self,
        namespace: Namespace,
        table: &TableDefinition,
        kind: &'static str,
        name: &str,
    ) {
        if kind == "column" {
            // The statement may add another column with this name.
            self.delete_member(
                namespace,
                &EntryKey::new(EntryKind::Column, &table.name, name),
            );
        }
        let edited = self.record_edit(namespace, table);
        edited.column_count_change -= isize::from(kind == "column");
        edited
            .dropped_parts
            .insert((kind, name.to_ascii_lowercase()));
    }

    pub fn record_dropped_table(&mut self, table: &StoredObject) {
        self.edited_tables
            .remove(&format_table_key(table.namespace, &table.name));
    }

    pub fn add_statement(&mut self, statement: String) -> Result<(), SqlError> {
        self.size += statement.len();
        if self.size > MAX_SCRIPT_SIZE {
            let message = format!("the statement's translation exceeds {MAX_SCRIPT_SIZE} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Split the statement."));
        }
        self.statements.push(statement);
        Ok(())
    }

    /// `assignments` includes the `WHERE` clause. SQLite does not notice the edit by itself.
    pub fn edit_schema(&mut self, namespace: Namespace, assignments: &str) -> Result<(), SqlError> {
        self.record_change(namespace);
        let namespace = namespace.get_sqlite_name();
        self.add_statement(format!(
            "{SCHEMA_EDIT_PREFIX}UPDATE {namespace}.sqlite_master SET {assignments}"
        ))
    }

    /// SQLite does not drop a temp trigger whose table another session has dropped or renamed.
    pub fn delete_temp_trigger(&mut self, name: &str) -> Result<(), SqlError> {
        let name = quote_string(name);
        self.add_statement(format!("{SCHEMA_EDIT_PREFIX}DELETE FROM temp.sqlite_master WHERE type = 'trigger' AND name = {name}"))?;
        self.request_reload(Namespace::Temp);
        Ok(())
    }

    pub fn edit_definition(
        &mut self,
        namespace: Namespace,
        kind: ObjectKind,
        name: &str,
        sql: &str,
    ) -> Result<(), SqlError> {
        let [sql, kind, name] = [sql, kind.get_name(), name].map(quote_string);
        self.edit_schema(
            namespace,
            &format!("sql = {sql} WHERE type = {kind} AND name = {name} COLLATE NOCASE"),
        )
    }

    pub fn reload_schema(
        &mut self,
        namespace: Namespace,
        table_name: &str,
    ) -> Result<(), SqlError> {
        let table = qualify_name(namespace, table_name);
        self.add_statement(format!(
            "ALTER TABLE {table} DROP CONSTRAINT {RELOAD_CONSTRAINT_NAME}"
        ))
    }

    /// Each of `tables` must describe the rows and the indexes that SQLite has stored for it.
    pub fn replace_definitions(
        &mut self,
        namespace: Namespace,
        tables: impl IntoIterator<Item = TableDefinition>,
    ) -> Result<(), SqlError> {
        let mut first_name = None;
        for mut table in tables {
            self.record_edit(namespace, &table);
            if first_name.is_none() {
                let (sql, source) = ("1".to_owned(), None);
                table.constraints.push(Constraint {
                    name: RELOAD_CONSTRAINT_NAME.to_owned(),
                    kind: ConstraintKind::Check {
                        condition: Expression { sql, source },
                        is_validated: true,
                        is_no_inherit: false,
                    },
                });
            }
            let (sql, name) = (table.render_text_expression()?, quote_string(&table.name));
            self.edit_schema(
                namespace,
                &format!("sql = {sql} WHERE type = 'table' AND name = {name} COLLATE NOCASE"),
            )?;
            first_name.get_or_insert(table.name);
        }
        first_name.map_or(Ok(()), |name| self.reload_schema(namespace, &name))
    }

    /// Creates a trigger again after its relation was dropped and created.
    pub fn restore_trigger(&mut self, trigger: &StoredObject) -> Result<(), SqlError> {
        self.pending.set_dropped(trigger, false);
        self.add_statement(match trigger.namespace {
            Namespace::Main => trigger
                .sql
                .replacen("CREATE TRIGGER ", "CREATE TRIGGER main.", 1),
            Namespace::Temp => trigger.sql.replacen("CREATE ", "CREATE TEMP ", 1),
        })
    }

    pub fn create_placeholder(
        &mut self,
        name: &str,
        placeholder: Placeholder,
    ) -> Result<(), SqlError> {
        // A temp table's column may have owned the sequence.
        let namespace = match &placeholder {
            Placeholder::Sequence(it) if it.counter.as_ref().is_some_and(|it| it.is_temp) => {
                Namespace::Temp
            }
            _ => Namespace::Main,
        };
        let value = match placeholder {
            Placeholder::Schema | Placeholder::Routine(_) => "NULL".to_owned(),
            Placeholder::Sequence(_) => render_error(
                SqlState::FEATURE_NOT_SUPPORTED,
                "reading a sequence is not supported",
            ),
        };
        let marker = Marker {
            placeholder: Some(placeholder),
            ..Marker::default()
        };
        let name = qualify_name(namespace, name);
        self.add_statement(format!(
            "CREATE VIEW {name} {marker} AS SELECT NULL WHERE {value}"
        ))
    }

    pub fn restart_sequence(&mut self, table: &StoredObject, next_id: i64) -> Result<(), SqlError> {
        self.restart_counter(
            table.namespace,
            &table.name,
            &format!(
                "SELECT {}",
                render_uncalled_count(&(next_id - 1).to_string())
            ),
        )
    }

    pub fn is_pragma_enabled(&self, name: &str) -> Result<bool, SqlError> {
        let rows = (self.schema).query_rows(&format!("SELECT * FROM pragma_{name}()"), &[])?;
        Ok(rows != [[Value::Integer(0)]])
    }
}

fn format_table_key(namespace: Namespace, name: &str) -> String {
    qualify_name(namespace, &name.to_ascii_lowercase())
}
