//! Finds the forms that defaults, triggers, foreign key actions and views can give a column.
//!
//! Whatever is not recognized counts as [`Forms::Arbitrary`], which is slower but never wrong.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};

use tenure_sql_core::functions::{Forms, classify_form};
use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::Type;

use super::StoredColumn;
use crate::schema::definition::{
    ConstraintKind, ForeignKey, TableDefinition, TriggerDefinition, ViewDefinition,
    list_readable_names,
};
use crate::schema::{Namespace, ObjectKind, Relation, StoredObject};

/// The conversions of `strftime` with a fixed width, and a result of each.
const TIME_FIELDS: [(&str, &str); 9] = [
    ("%F", "%Y-%m-%d"),
    ("%T", "%H:%M:%S"),
    ("%Y", "2024"),
    ("%m", "05"),
    ("%d", "06"),
    ("%H", "07"),
    ("%M", "08"),
    ("%S", "09"),
    ("%f", "09.500"),
];

/// A table or view, and the table's definition once it is parsed.
type LazyDefinition = (StoredObject, OnceCell<Option<TableDefinition>>);

/// The tables, views and triggers of a schema. It is empty if no relation is legacy.
#[derive(Default)]
pub(super) struct Definitions {
    /// By lowercase name.
    relations: HashMap<(Namespace, String), LazyDefinition>,
    triggers: Vec<StoredObject>,
    /// Their definitions have no column types.
    pub legacy_views: Vec<Relation>,
    /// Covers the names of the legacy tables in schema order, so it changes when one takes another's name.
    pub table_names_checksum: u32,
    /// See [`super::ScanResult`].
    pub schema_checksum: u32,
    /// In schema order.
    legacy_table_names: Vec<String>,
    column_numbers: OnceCell<HashMap<StoredColumn, usize>>,
}

/// Classifies the expressions of one definition that yield values for `target`.
struct Classifier<'a> {
    definitions: &'a Definitions,
    object: &'a StoredObject,
    target: &'a StoredColumn,
    /// Receives the columns whose values are copied.
    sources: &'a mut Vec<StoredColumn>,
}

impl Definitions {
    pub fn new(objects: Vec<StoredObject>) -> Self {
        let (triggers, relations): (Vec<_>, Vec<_>) = objects
            .into_iter()
            .partition(|it| it.kind == ObjectKind::Trigger);
        if !relations
            .iter()
            .any(|it| it.is_legacy() && !it.name.starts_with("sqlite_"))
        {
            return Self::default();
        }
        let tables = Vec::from_iter(relations.iter().filter(|it| {
            it.kind != ObjectKind::View
                && it.is_legacy()
                && !it.name.starts_with("sqlite_")
                && it.namespace == Namespace::Main
        }));
        let table_names = String::from_iter(tables.iter().map(|it| quote_name(&it.name)));
        let legacy_table_names = tables.iter().map(|it| it.name.clone()).collect();
        let legacy_triggers = triggers
            .iter()
            .filter(|it| TriggerDefinition::parse_stored(&it.sql).is_none());
        // A legacy trigger can copy from any relation that it names, also through views.
        let mut read_names = BTreeSet::from_iter(
            legacy_triggers
                .clone()
                .flat_map(|it| list_readable_names(&it.sql)),
        );
        let mut views = Vec::from_iter(relations.iter().filter(|it| it.kind == ObjectKind::View));
        while let Some(index) = views
            .iter()
            .position(|it| read_names.contains(&it.name.to_ascii_lowercase()))
        {
            read_names.extend(list_readable_names(&views.swap_remove(index).sql));
        }
        let sources = relations.iter().filter(|it| {
            it.namespace == Namespace::Main && read_names.contains(&it.name.to_ascii_lowercase())
        });
        let mut hasher = crc32fast::Hasher::new();
        tables
            .into_iter()
            .chain(legacy_triggers)
            .chain(sources)
            .for_each(|it| hasher.update(it.sql.as_bytes()));
        let entries = relations.into_iter().map(|it| {
            (
                (it.namespace, it.name.to_ascii_lowercase()),
                (it, OnceCell::new()),
            )
        });
        Self {
            relations: entries.collect(),
            triggers,
            legacy_views: Vec::new(),
            table_names_checksum: crc32fast::hash(table_names.as_bytes()),
            schema_checksum: hasher.finalize(),
            legacy_table_names,
            column_numbers: OnceCell::new(),
        }
    }

    /// See [`super::ScanResult`].
    pub fn find_column_number(&self, column: &StoredColumn) -> Option<usize> {
        let numbers = self.column_numbers.get_or_init(|| {
            let tables = (self.legacy_table_names.iter())
                .filter_map(|name| self.find_relation(Namespace::Main, name)?.1);
            let columns = tables.flat_map(|table| {
                (table.columns.iter().filter(|it| it.is_legacy)).filter_map(|it| {
                    StoredColumn::new(Namespace::Main, &table.name, &it.name, it.data_type)
                })
            });
            columns.zip(1..).collect()
        });
        numbers.get(column).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.relations.is_empty()
    }

    pub fn find_relation(
        &self,
        namespace: Namespace,
        name: &str,
    ) -> Option<(&StoredObject, Option<&TableDefinition>)> {
        let (object, table) = self
            .relations
            .get(&(namespace, name.to_ascii_lowercase()))?;
        let table = table.get_or_init(|| TableDefinition::parse_stored(&object.sql).ok().flatten());
        Some((object, table.as_ref()))
    }

    pub fn is_table_column(&self, column: &StoredColumn) -> bool {
        (self.find_relation(column.namespace, &column.relation_name))
            .is_some_and(|(_, table)| table.is_some())
    }

    /// Returns whether a trigger without a source may update the table `name`.
    pub fn has_legacy_update(&self, name: &str) -> bool {
        self.triggers.iter().any(|it| {
            TriggerDefinition::parse_stored(&it.sql).is_none()
                && list_readable_names(&it.sql).contains(&name.to_ascii_lowercase())
                && Lexer::for_stored(&it.sql).any(|token| token.matches_text("SET"))
        })
    }

    pub fn has_legacy_check(&self, column: &StoredColumn) -> bool {
        let table = self
            .find_relation(column.namespace, &column.relation_name)
            .and_then(|(_, table)| table);
        table
            .into_iter()
            .flat_map(|it| &it.constraints)
            .any(|it| match &it.kind {
                ConstraintKind::Check { condition, .. } => {
                    condition.source.is_none()
                        && list_readable_names(&condition.sql).contains(&column.name)
                }
                _ => false,
            })
    }

    /// Returns each foreign key that has `column`, with the table and the column that it references.
    fn list_parents(&self, column: &StoredColumn) -> Vec<(&ForeignKey, &StoredObject, &str)> {
        let table = self
            .find_relation(column.namespace, &column.relation_name)
            .and_then(|(_, table)| table);
        Vec::from_iter(
            table
                .into_iter()
                .flat_map(|it| &it.constraints)
                .filter_map(|constraint| {
                    let ConstraintKind::Foreign(key) = &constraint.kind else {
                        return None;
                    };
                    let index = key
                        .columns
                        .iter()
                        .position(|it| it.eq_ignore_ascii_case(&column.name))?;
                    let (parent, definition) = self.find_relation(column.namespace, &key.parent)?;
                    let name = match key.parent_columns.get(index) {
                        Some(name) => name,
                        None => definition?
                            .get_primary_key()?
                            .columns
                            .get(index)?
                            .get_column_name()?,
                    };
                    Some((key, parent, &**name))
                }),
        )
    }

    /// Returns the legacy column that `column` references through a legacy key.
    pub fn find_legacy_parent(&self, column: &StoredColumn) -> Option<StoredColumn> {
        self.list_parents(column)
            .into_iter()
            .find_map(|(key, parent, name)| {
                let (_, source) = self
                    .list_qualified_columns(parent, Some(&parent.name), name)
                    .pop()?;
                source.filter(|it| !key.has_marker && it.data_type == column.data_type)
            })
    }

    /// Returns the other relations whose names occur in `object`.
    fn list_relations(
        &self,
        object: &StoredObject,
    ) -> Vec<(&StoredObject, Option<&TableDefinition>)> {
        let mut relations = Vec::new();
        for name in list_readable_names(&object.sql) {
            relations.extend(self.find_relation(Namespace::Main, &name));
            if object.namespace == Namespace::Temp {
                relations.extend(self.find_relation(Namespace::Temp, &name));
            }
        }
        relations.retain(|(it, _)| it.kind != ObjectKind::View || *it != object);
        relations
    }

    /// Returns the type of each column that `name` may denote in `object`, and the column if it may have other forms.
    pub fn list_named_columns(
        &self,
        object: &StoredObject,
        name: &str,
    ) -> Vec<(Type, Option<StoredColumn>)> {
        self.list_qualified_columns(object, None, name)
    }

    pub fn list_qualified_columns(
        &self,
        object: &StoredObject,
        qualifier: Option<&str>,
        name: &str,
    ) -> Vec<(Type, Option<StoredColumn>)> {
        let relations = self
            .list_relations(object)
            .into_iter()
            .filter(|(relation, _)| {
                qualifier.is_none_or(|it| may_denote(object, it, &relation.name))
            });
        Vec::from_iter(relations.filter_map(|(relation, table)| {
            let mut legacy_views = self.legacy_views.iter();
            let (data_type, is_legacy) = if let Some(table) = table {
                let column = &table.columns[table.find_stored_column(name)?];
                (column.data_type, column.is_legacy)
            } else if let Some(view) = legacy_views
                .find(|it| it.name == relation.name && it.namespace == relation.namespace)
            {
                (view.columns[view.find_column(name)?].data_type, true)
            } else if let Ok(ViewDefinition {
                column_names,
                column_types: Some(types),
                ..
            }) = ViewDefinition::parse_stored(&relation.sql)
            {
                (
                    *types.get(
                        column_names
                            .iter()
                            .position(|it| it.eq_ignore_ascii_case(name))?,
                    )?,
                    true,
                )
            } else {
                list_readable_names(&relation.sql)
                    .contains(&name.to_ascii_lowercase())
                    .then_some((Type::Any, false))?
            };
            let column = StoredColumn::new(relation.namespace, &relation.name, name, data_type);
            Some((data_type, column.filter(|_| is_legacy)))
        }))
    }

    /// Returns the forms that definitions compute for `target`, and adds the columns that they copy to `sources`.
    pub fn classify_writers(
        &self,
        target: &StoredColumn,
        sources: &mut Vec<StoredColumn>,
    ) -> Forms {
        if self.is_empty() {
            return Forms::Stored;
        }
        let Some((object, table)) = self.find_relation(target.namespace, &target.relation_name)
        else {
            return Forms::Arbitrary;
        };
        let mut classifier = Classifier {
            definitions: self,
            object,
            target,
            sources,
        };
        match table {
            Some(table) => classifier.classify_table(table),
            None => classifier.classify_view(),
        }
        .unwrap_or(Forms::Arbitrary)
    }
}

impl Classifier<'_> {
    fn classify_table(&mut self, table: &TableDefinition) -> Option<Forms> {
        let column = &table.columns[table.find_stored_column(&self.target.name)?];
        let expressions = column.default.iter().chain(&column.generated);
        let mut forms = self.classify_each(
            expressions
                .filter(|it| it.source.is_none())
                .map(|it| &*it.sql),
        )?;
        for (key, parent, name) in self.definitions.list_parents(self.target) {
            if key.on_update == "CASCADE" {
                self.object = parent;
                forms = forms.max(self.classify_reference(Some(&parent.name), name)?);
            }
        }
        self.sources
            .extend(self.definitions.find_legacy_parent(self.target));
        let columns = table.columns.iter().filter(|it| it.generated.is_none());
        let column_names = Vec::from_iter(columns.map(|it| &*it.name));
        Some(forms.max(self.classify_triggers(&column_names)?))
    }

    /// `column_names` are the columns of the target's relation that an `INSERT` without a column list writes.
    fn classify_triggers(&mut self, column_names: &[&str]) -> Option<Forms> {
        let mut forms = Forms::Stored;
        for trigger in &self.definitions.triggers {
            self.object = trigger;
            forms = forms.max(self.classify_trigger(column_names)?);
        }
        Some(forms)
    }

    fn classify_trigger(&mut self, column_names: &[&str]) -> Option<Forms> {
        let (mut cursor, mut forms) = (TokenCursor::for_stored(&self.object.sql), Forms::Stored);
        let mut is_target = false;
        while let Some(token) = cursor.advance() {
            let mut rest = cursor.clone();
            if token.is_any(&["INTO", "UPDATE"]) && !rest.is_at("SET") {
                if rest.accept("OR") {
                    rest.advance();
                }
                is_target = rest
                    .take_name()
                    .ok()?
                    .eq_ignore_ascii_case(&self.target.relation_name);
            }
            if !is_target || !token.is_any(&["INTO", "SET"]) {
                continue;
            }
            if TriggerDefinition::parse_stored(&self.object.sql).is_some() {
                return Some(Forms::Stored);
            }
            let values = match token.matches_text("SET") {
                true => self.list_assigned_values(&mut rest),
                false => self.list_inserted_values(&mut rest, column_names),
            };
            forms = forms.max(
                match values.and_then(|it| self.classify_each(it.iter().map(String::as_str))) {
                    None if self.object.is_generated_trigger() => self.add_copied_columns(),
                    result => result?,
                },
            );
        }
        Some(forms)
    }

    /// The generated text of an earlier release yields another form only by copying a column.
    fn add_copied_columns(&mut self) -> Forms {
        let tokens = Vec::from_iter(Lexer::for_stored(&self.object.sql));
        let references = tokens.array_windows().filter(|[dot, _]| dot.text == ".");
        for name in BTreeSet::from_iter(references.map(|[_, name]| unquote_text(name.text))) {
            let columns = self
                .definitions
                .list_named_columns(self.object, &name)
                .into_iter();
            let columns =
                columns.filter(|(data_type, _)| has_same_form(*data_type, self.target.data_type));
            self.sources
                .extend(columns.filter_map(|(_, column)| column));
        }
        Forms::Stored
    }

    fn list_assigned_values(&self, cursor: &mut TokenCursor<'_>) -> Option<Vec<String>> {
        let mut values = Vec::new();
        loop {
            let names = cursor.take_until(&["=", "=="]).ok()?;
            cursor.advance();
            let value = take_value(cursor)?;
            if list_readable_names(names).contains(&self.target.name) {
                values.push(value.to_owned());
            }
            if !cursor.accept(",") {
                return Some(values);
            }
        }
    }

    fn list_inserted_values(
        &self,
        cursor: &mut TokenCursor<'_>,
        column_names: &[&str],
    ) -> Option<Vec<String>> {
        let listed_names = cursor.take_optional_list(TokenCursor::take_name).ok()?;
        let mut names: Vec<&str> = listed_names.iter().map(|it| &**it).collect();
        if names.is_empty() {
            names.extend(column_names);
        }
        let Some(index) = names
            .iter()
            .position(|it| it.eq_ignore_ascii_case(&self.target.name))
        else {
            return Some(Vec::new());
        };
        let rows = self.take_output_lists(cursor)?;
        rows.into_iter()
            .map(|row| row.into_iter().nth(index))
            .collect()
    }

    /// Consumes a query, and returns the outputs of each of its terms and of each row of `VALUES`.
    fn take_output_lists(&self, cursor: &mut TokenCursor<'_>) -> Option<Vec<Vec<String>>> {
        let mut lists = Vec::new();
        loop {
            if cursor.accept("VALUES") {
                let take_field = |cursor: &mut TokenCursor<'_>| {
                    cursor.take_until(&[",", ")"]).map(str::to_owned)
                };
                lists.extend(
                    cursor
                        .take_list(|it| it.take_optional_list(take_field))
                        .ok()?,
                );
            } else {
                cursor.expect("SELECT").ok()?;
                cursor.accept_any(&["DISTINCT", "ALL"]);
                let mut outputs = Vec::new();
                while outputs.is_empty() || cursor.accept(",") {
                    match take_value(cursor)? {
                        star if star.ends_with('*') => {
                            outputs.extend(self.expand_star(star, cursor.clone())?)
                        }
                        output => outputs.push(output.to_owned()),
                    }
                }
                lists.push(outputs);
            }
            let _ = cursor.take_until(&["UNION", "INTERSECT", "EXCEPT", ";"]);
            if !cursor.accept_any(&["UNION ALL", "UNION", "INTERSECT", "EXCEPT"]) {
                return Some(lists);
            }
        }
    }

    /// Returns the quoted columns of `star`, if it covers only the first table of the next `FROM` clause.
    fn expand_star(&self, star: &str, mut cursor: TokenCursor<'_>) -> Option<Vec<String>> {
        let _ = cursor.take_until(&["FROM"]);
        cursor.advance();
        let name = cursor.take_name().ok()?;
        let table = self.definitions.find_relation(Namespace::Main, &name)?.1?;
        let is_only_table = match TokenCursor::for_stored(star).take_name() {
            Ok(qualifier) => {
                cursor.accept("AS");
                qualifier == name || cursor.take_name().ok()? == qualifier
            }
            Err(_) => {
                let _ = cursor.take_until(&[",", "JOIN", "WHERE", "GROUP", "ORDER", "UNION", ";"]);
                !cursor.accept_any(&[",", "JOIN"])
            }
        };
        is_only_table.then(|| {
            table
                .columns
                .iter()
                .map(|it| quote_name(&it.name))
                .collect()
        })
    }

    fn classify_view(&mut self) -> Option<Forms> {
        let view = ViewDefinition::parse_stored(&self.object.sql).ok()?;
        if view.revision > 0 {
            return Some(Forms::Stored);
        }
        let mut names: Vec<&str> = view.column_names.iter().map(|it| &**it).collect();
        if names.is_empty() {
            let mut views = self.definitions.legacy_views.iter();
            let relation = views
                .find(|it| it.name == self.object.name && it.namespace == self.object.namespace)?;
            names.extend(relation.columns.iter().map(|it| it.get_stored_name()));
        }
        let forms = if view.column_types.is_some() {
            self.add_copied_columns()
        } else {
            let lists = self.take_output_lists(&mut TokenCursor::for_stored(&view.query.sql))?;
            lists
                .iter()
                .all(|it| it.len() == names.len())
                .then_some(())?;
            let index = names
                .iter()
                .position(|it| it.eq_ignore_ascii_case(&self.target.name))?;
            self.classify_each(lists.iter().map(|it| it[index].as_str()))?
        };
        // An `INSTEAD OF` trigger reads the values that other triggers write to the view.
        Some(forms.max(self.classify_triggers(&names)?))
    }

    fn classify_each<'s>(&mut self, values: impl IntoIterator<Item = &'s str>) -> Option<Forms> {
        let (mut pending, mut forms) = (
            Vec::from_iter(values.into_iter().map(str::to_owned)),
            Forms::Stored,
        );
        while let Some(sql) = pending.pop() {
            let (mut cursor, mut branches) = (TokenCursor::for_stored(&sql), Vec::new());
            if cursor.peek()?.is_any(&["SELECT", "VALUES", "WITH"]) {
                pending.extend(self.take_output_lists(&mut cursor)?.concat());
            } else {
                forms = forms.max(self.classify_value(&sql, &mut branches)?);
                pending.extend(branches.into_iter().map(str::to_owned));
            }
        }
        Some(forms)
    }

    /// `sql` is an expression with an optional alias. Adds the operands that it may return to `branches`.
    fn classify_value<'s>(&mut self, sql: &'s str, branches: &mut Vec<&'s str>) -> Option<Forms> {
        if is_condition(sql) {
            return Some(Forms::Stored);
        }
        let mut cursor = TokenCursor::for_stored(sql);
        let mut head = cursor.take_if(|it| it.text != "(").ok();
        let mut qualifier = None;
        while cursor.accept(".") {
            qualifier = head.map(|it| unquote_text(it.text));
            head = cursor.advance();
        }
        if head.is_some_and(|it| it.matches_text("CASE")) {
            (Lexer::for_stored(sql)
                .filter(|it| it.is_any(&["CASE", "END"]))
                .count()
                == 2)
                .then_some(())?;
            while !cursor.accept("END") {
                let _ = cursor.take_until(&["THEN", "ELSE"]);
                cursor.advance()?;
                branches.push(cursor.take_until(&["WHEN", "ELSE", "END"]).ok()?);
            }
            head = None;
        }
        let is_call = cursor.is_at("(");
        // A subquery may have commas. Each field of a row value is a branch.
        let is_subquery = cursor
            .clone()
            .accept_any(&["( SELECT", "( VALUES", "( WITH"]);
        let terminators: &[&str] = if is_subquery { &[")"] } else { &[",", ")"] };
        let arguments = cursor
            .take_optional_list(|it| it.take_until(terminators))
            .ok()?;
        cursor.accept("AS");
        let _ = cursor.take_if(|it| it.is_name());
        cursor.expect_end().ok()?;
        let Some(head) = head else {
            branches.extend(arguments);
            return Some(Forms::Stored);
        };
        let data_type = self.target.data_type;
        let seconds = if sql.to_ascii_lowercase().contains("subsec")
            || arguments.iter().skip(1).any(|it| may_compute_subsec(it))
        {
            "%f"
        } else {
            "%S"
        };
        let format = match (head.kind, &*head.text.to_ascii_lowercase(), is_call) {
            (Kind::Number, ..) | (_, "null" | "true" | "false", false) => {
                return Some(Forms::Stored);
            }
            (Kind::String, ..) => {
                return Some(classify_form(
                    &crate::Value::Text(unquote_text(head.text)),
                    data_type,
                ));
            }
            (_, "lower" | "hex" | "randomblob", true) if data_type == Type::Uuid => {
                let call = String::from_iter(Lexer::for_stored(sql).map(|it| it.text))
                    .to_ascii_lowercase();
                return matches!(
                    &*call,
                    "randomblob(16)" | "hex(randomblob(16))" | "lower(hex(randomblob(16)))"
                )
                .then_some(Forms::Listed);
            }
            (Kind::Blob, ..) | (_, "randomblob" | "zeroblob" | "unhex", true) => {
                return (data_type == Type::Bytea).then_some(Forms::Stored);
            }
            (_, "gen_random_uuid" | "uuid_generate_v4", true) => {
                return (data_type == Type::Uuid).then_some(Forms::Stored);
            }
            // Only an import writes `pg_cast` into a legacy definition.
            (_, "pg_cast" | "unixepoch" | "julianday", true) => return Some(Forms::Stored),
            (_, "tenure_cast", true) => {
                let cast_type = Type::from_legacy_declaration(&unquote_text(arguments.get(1)?));
                return has_same_form(cast_type, data_type).then_some(Forms::Stored);
            }
            (_, name @ ("coalesce" | "ifnull" | "nullif" | "min" | "max" | "iif"), true) => {
                branches.extend(arguments.iter().skip(usize::from(name == "iif")));
                return Some(Forms::Stored);
            }
            (_, "current_date", false) | (_, "date", true) => "%F".to_owned(),
            (_, "current_time", false) | (_, "time", true) => format!("%H:%M:{seconds}"),
            (_, "current_timestamp", false)
            | (_, "datetime" | "now" | "statement_timestamp", true) => {
                format!("%F %H:%M:{seconds}")
            }
            (_, "strftime", true) => {
                let mut cursor = TokenCursor::for_stored(arguments.first()?);
                let format = cursor.take_if(|it| it.kind == Kind::String).ok()?;
                cursor.expect_end().ok()?;
                unquote_text(format.text).into_owned()
            }
            (Kind::Word | Kind::QuotedName, _, false) => {
                return self.classify_reference(qualifier.as_deref(), &unquote_text(head.text));
            }
            _ => return None,
        };
        let sample = TIME_FIELDS
            .iter()
            .fold(format, |text, (field, digits)| text.replace(field, digits));
        (!sample.contains('%')).then(|| classify_form(&sample.into(), data_type))
    }

    /// Covers every column that `name` may denote.
    fn classify_reference(&mut self, qualifier: Option<&str>, name: &str) -> Option<Forms> {
        let tokens = Vec::from_iter(Lexer::for_stored(&self.object.sql));
        // `excluded` has the values that the trigger inserts into the target's table, unless it is also an alias.
        let is_excluded_row = self.object.kind == ObjectKind::Trigger
            && qualifier.is_some_and(|it| it.eq_ignore_ascii_case("excluded"))
            && tokens.array_windows().all(|[name, next]| {
                next.text == "." || !unquote_text(name.text).eq_ignore_ascii_case("excluded")
            });
        let qualifier = match is_excluded_row {
            true => Some(&*self.target.relation_name),
            false => qualifier,
        };
        let columns = self
            .definitions
            .list_qualified_columns(self.object, qualifier, name);
        let is_copy = (is_excluded_row
            || !has_derived_table(&tokens)
            || qualifier.is_some_and(|it| is_trigger_row(self.object, it)))
            && !columns.is_empty()
            && columns
                .iter()
                .all(|(data_type, _)| has_same_form(*data_type, self.target.data_type));
        self.sources
            .extend(columns.into_iter().filter_map(|(_, column)| column));
        is_copy.then_some(Forms::Stored)
    }
}

/// Returns whether `tokens` may have a common table, a subquery in `FROM` or a JSON table function.
fn has_derived_table(tokens: &[Token<'_>]) -> bool {
    let (mut is_in_from, mut outer_states) = (false, Vec::new());
    tokens.array_windows().any(|[first, second, third]| {
        match first.text {
            "(" => outer_states.push(is_in_from),
            ")" => is_in_from = outer_states.pop().unwrap_or(true),
            _ if first.is_any(&["SELECT", "WHERE", ";"]) => is_in_from = false,
            _ => is_in_from |= first.matches_text("FROM"),
        }
        (first.is_any(&["FROM", "JOIN", "AS", "MATERIALIZED"]) || is_in_from && first.text == ",")
            && second.text == "("
            && third.is_any(&["SELECT", "VALUES", "WITH", "("])
            || first.is_any(&["json_each", "json_tree"])
    })
}

/// Returns false if the date function's `modifier` is a literal, or text that is built as an offset.
fn may_compute_subsec(modifier: &str) -> bool {
    let is_offset = |it: &Token<'_>| it.kind == Kind::String && it.text.contains([' ', '+', '-']);
    match &Vec::from_iter(Lexer::for_stored(modifier))[..] {
        [literal] => literal.kind != Kind::String,
        [literal, operator, ..] | [.., operator, literal]
            if operator.text == "||" && is_offset(literal) =>
        {
            false
        }
        [function, _, format, ..] => !(function.is_any(&["printf", "format"]) && is_offset(format)),
        _ => true,
    }
}

/// Returns true only if the outermost operator of `sql` yields 0, 1 or NULL.
fn is_condition(sql: &str) -> bool {
    const TERMINATORS: [&str; 17] = [
        "CASE", "AND", "OR", "NOT", "IS", "IN", "LIKE", "GLOB", "EXISTS", "=", "==", "<>", "!=",
        "<", "<=", ">", ">=",
    ];
    let mut cursor = TokenCursor::for_stored(sql);
    let _ = cursor.take_until(&TERMINATORS);
    cursor.accept_any(&TERMINATORS[1..])
}

/// Returns whether `qualifier` may denote the relation `name` in `object`.
fn may_denote(object: &StoredObject, qualifier: &str, name: &str) -> bool {
    let tokens = Lexer::for_stored(&object.sql).filter(|it| !it.is_any(&["AS", ")"]));
    let names = Vec::from_iter(tokens.map(|it| unquote_text(it.text)));
    qualifier.eq_ignore_ascii_case(name)
        || is_trigger_row(object, qualifier) && object.table_name.eq_ignore_ascii_case(name)
        || names.array_windows().any(|[relation, alias]| {
            relation.eq_ignore_ascii_case(name) && alias.eq_ignore_ascii_case(qualifier)
        })
}

fn is_trigger_row(object: &StoredObject, qualifier: &str) -> bool {
    object.kind == ObjectKind::Trigger && matches!(&*qualifier.to_ascii_lowercase(), "new" | "old")
}

/// Consumes an item of a `SELECT` or `SET` list.
fn take_value<'a>(cursor: &mut TokenCursor<'a>) -> Option<&'a str> {
    let value = cursor
        .take_until(&[
            ",",
            ";",
            "FROM",
            "WHERE",
            "GROUP",
            "HAVING",
            "ORDER",
            "LIMIT",
            "ON",
            "UNION",
            "INTERSECT",
            "EXCEPT",
        ])
        .ok()?;
    // `IS DISTINCT FROM` would end the list too early.
    (!Lexer::for_stored(value).last()?.matches_text("DISTINCT")).then_some(value)
}

fn has_same_form(left: Type, right: Type) -> bool {
    let types = [left, right].map(Type::without_modifier);
    types[0] == types[1]
        || types
            .iter()
            .all(|it| matches!(*it, Type::TIMESTAMP | Type::TIMESTAMPTZ))
}
