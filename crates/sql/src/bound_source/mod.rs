//! Rewrites the source of a stored definition, so that it means now what its generated text does.
//!
//! A source is stored as the client wrote it. Its meaning depended on the `search_path`, the time zone, the clock, and
//! the columns, labels and overloads of that time. The generated text has the results, and follows renames. So the source is
//! resolved with the [`StoredNames`] and the constants of that text, and then edited until it has the same translation
//! without them. Both translations come from this build, so it does not matter which release stored the definition.

mod conditions;
pub(crate) mod dumps;
pub(crate) mod edits;
mod literals;
mod renames;
mod routine_bodies;
mod shadowed_names;
mod stored_names;

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::has_function;
use tenure_sql_core::codec::{format_text, format_value};
use tenure_sql_core::datetime::mark_zone_calls;
use tenure_sql_core::environment::NoEnvironment;
use tenure_sql_core::errors::is_source_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{format_name, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath};
use tenure_sql_core::types::{FIRST_USER_OID, Type};
use tenure_sql_core::value::Value;

pub(crate) use self::conditions::find_current_condition;
use self::edits::{Edit, SourceTokens, apply_edits};
use self::literals::{ConstantFilter, has_time_pattern, list_constants, match_placeholders};
pub(crate) use self::renames::RelationRename;
pub(crate) use self::routine_bodies::qualify_statement;
pub(crate) use self::stored_names::StoredNames;
use self::stored_names::get_schema_name;
use crate::bound_names::BOUND_NAME_PREFIX;
use crate::generate::Naming;
pub(crate) use crate::legacy::definition_text::{adapt_legacy_text, fold_ambiguous_names};
use crate::parse::{parse_expression, parse_query};
use crate::resolve::{LiteralKey, NameLog, NameUse, Placeholders, Resolver, RoutineScope};
use crate::routines::{StoredRoutine, Variables};
use crate::schema::definition::ViewDefinition;
use crate::schema::{Column, Namespace, Relation, Schema, StoredObject, split_stored_name};
use crate::translate::translate_with_resolver;

/// Each needs a translation, if they do not all keep the meaning.
const MAX_PROBED_EDIT_COUNT: usize = 512;
/// Each level of nested comparisons of `citext` needs a translation.
const MAX_EQUALITY_DEPTH: usize = 16;

/// What a source is.
#[derive(Clone, Copy)]
pub(crate) enum Form<'a> {
    /// The query of a view in this database.
    Query(Namespace),
    /// A default, a check, a generated column or a part of an index.
    Expression {
        table: Option<&'a Relation>,
        target: Option<Type>,
    },
    /// The condition of a trigger on this relation.
    Condition(&'a Relation),
    /// A statement of a routine with these parameters.
    Statement(&'a dyn Variables),
}

/// How much a text spells out. Each includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Detail {
    /// The values of literals, and the schemas that the `search_path` lacks.
    Objects,
    /// The schemas in `regclass` literals, and the types of the arguments of overloaded routines.
    Overloads,
    /// The columns of each `*` and `NATURAL` join, and the qualifier of each column.
    Columns,
    /// `ON` instead of `USING`.
    Joins,
}

pub(crate) struct Resolution {
    pub(crate) sql: String,
    pub(crate) columns: Vec<Column>,
    pub(crate) log: NameLog,
}

impl Resolution {
    /// Returns whether it reads the fields of functions' results that `stored_sql` does. A rename changes no position.
    fn reads_stored_fields(&self, stored_sql: &str) -> bool {
        let list_fields = |sql| {
            let tokens = Vec::from_iter(Lexer::for_stored(sql));
            let fields = tokens.array_windows().filter(|[alias, dot, _]| {
                dot.text == "."
                    && (self.log.record_aliases.iter()).any(|it| *it == unquote_text(alias.text))
            });
            Vec::from_iter(fields.map(|[alias, _, name]| (alias.text, name.text)))
        };
        let mut fields = list_fields(&self.sql).into_iter();
        list_fields(stored_sql)
            .into_iter()
            .all(|stored| fields.any(|it| it == stored))
    }
}

/// A source with the meaning that it had when its definition was created.
pub(crate) struct BoundSource<'a> {
    form: Form<'a>,
    schema: Schema<'a>,
    source: String,
    context: StoredContext,
    resolution: Resolution,
}

#[derive(Clone)]
struct StoredContext {
    names: Rc<StoredNames>,
    search_path: SearchPath,
    routine_scope: RoutineScope,
    literal_values: HashMap<LiteralKey, Value<'static>>,
}

/// Why a source has no [`BoundSource`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BindingFailure {
    /// This build refuses it, but it has no literal or `*` whose meaning may have changed.
    Unsupported,
    Outdated,
}

/// Returns whether the meaning of an expression's source, whose translation is `sql`, can depend on its session.
pub(crate) fn may_depend_on_session(sql: &str) -> bool {
    sql.contains(BOUND_NAME_PREFIX)
        || iter_routine_ids(sql).next().is_some()
        || list_constants(sql).iter().any(has_time_pattern)
}

/// Returns the name of `routine` with its schema.
pub(crate) fn qualify_routine(routine: &StoredRoutine) -> String {
    [get_routine_schema(routine), &routine.definition.name]
        .map(format_name)
        .join(".")
}

fn get_routine_schema(routine: &StoredRoutine) -> &str {
    match routine.get_namespace() {
        Namespace::Temp => "pg_temp",
        Namespace::Main => (routine.definition.schema.as_deref()).unwrap_or(PUBLIC_SCHEMA),
    }
}

/// The inner error is one of `text`, and the outer one a failure of the running statement.
pub(crate) fn resolve_source(
    form: Form<'_>,
    text: &str,
    schema: Schema<'_>,
    routine_scope: RoutineScope,
    log: NameLog,
) -> Result<Result<Resolution, SqlError>, SqlError> {
    schema.get_source().record_work(64 * text.len())?;
    let stored_in = match form {
        Form::Query(namespace) => Some(namespace),
        Form::Expression { .. } => Some(Namespace::Main),
        Form::Condition(table) => Some(table.namespace),
        Form::Statement(_) => None,
    };
    let mut resolver = Resolver::new(schema, stored_in, text.len());
    (resolver.routine_scope, resolver.name_log) = (routine_scope, Some(log.into()));
    match translate_form(form, text, &mut resolver) {
        Ok((sql, columns)) => Ok(Ok(Resolution {
            sql,
            columns,
            log: *resolver.name_log.unwrap_or_default(),
        })),
        Err(error) if is_source_error(&error) || error.state == SqlState::STATEMENT_TOO_COMPLEX => {
            Ok(Err(error))
        }
        Err(error) => Err(error),
    }
}

/// Resolves `text` as a new definition in `schema`.
pub(crate) fn resolve_plainly(
    form: Form<'_>,
    text: &str,
    schema: Schema<'_>,
) -> Result<Option<Resolution>, SqlError> {
    resolve_source(
        form,
        text,
        schema,
        RoutineScope::SearchPath,
        NameLog::new(text),
    )
    .map(Result::ok)
}

fn translate_form<'a>(
    form: Form<'a>,
    text: &str,
    resolver: &mut Resolver<'a>,
) -> Result<(String, Vec<Column>), SqlError> {
    let target = match form {
        Form::Query(_) => {
            let query = resolver.resolve_result_query(&*parse_query(text)?)?;
            let sql =
                resolver.generate_sql(|it| it.render_table_query(&query, Naming::Declared))?;
            return Ok((sql, query.columns));
        }
        Form::Statement(variables) => {
            (resolver.nested.variables, resolver.binds_object_names) = (Some(variables), true);
            let (translation, columns) = translate_with_resolver(text, resolver)?;
            let steps = translation.nested_use.iter().flat_map(|it| &it.steps);
            let translations = steps.map(|it| &it.translation).chain([&translation]);
            let slots = (resolver.nested.variable_uses.iter())
                .map(|it| format!("{:?}", (it.slot, it.field_index)));
            let parts = translations
                .flat_map(|it| it.statements.clone())
                .chain(slots);
            return Ok((Vec::from_iter(parts).join(";"), columns));
        }
        Form::Expression { table, target } => {
            resolver.is_default = table.is_none();
            table
                .map(|it| resolver.enter_table(it.clone().into()))
                .transpose()?;
            target
        }
        Form::Condition(table) => {
            resolver.enter_trigger(&table.clone().into());
            Some(Type::Bool)
        }
    };
    let value = resolver.resolve_standalone(&parse_expression(text)?, target)?;
    Ok((
        resolver.generate_sql(|it| it.render_expression(&value))?,
        Vec::new(),
    ))
}

impl StoredContext {
    fn resolve_text(
        &self,
        form: Form<'_>,
        text: &str,
        schema: Schema<'_>,
        placeholders: Placeholders,
    ) -> Result<Result<Resolution, SqlError>, SqlError> {
        let mut log = NameLog::new(text);
        (log.stored_names, log.placeholders) = (Some(self.names.clone()), placeholders);
        log.literal_values.clone_from(&self.literal_values);
        let schema = schema.with_search_path(&self.search_path);
        resolve_source(form, text, schema, self.routine_scope.clone(), log)
    }
}

impl<'a> BoundSource<'a> {
    /// `sql` is the stored translation of `source`, for an object in `own_schema`.
    pub fn new(
        form: Form<'a>,
        source: &str,
        sql: &str,
        own_schema: Option<&str>,
        schema: Schema<'a>,
    ) -> Result<Result<Self, BindingFailure>, SqlError> {
        let names = match form {
            Form::Query(namespace) => StoredNames::for_query(source, sql, namespace, schema)?,
            _ => StoredNames::for_expression(sql),
        };
        let mut context = StoredContext {
            search_path: names.guess_search_path(own_schema),
            names: names.into(),
            routine_scope: RoutineScope::from_stored(sql),
            literal_values: HashMap::new(),
        };
        let creation_schema = match form {
            Form::Query(Namespace::Main) => schema.without_temp(),
            _ => schema,
        };
        let source = match creation_schema
            .with_search_path(&context.search_path)
            .bind_names(source)
        {
            Err(error) if is_source_error(&error) => source.to_owned(),
            result => result?,
        };
        if !context.resolve_shadowed_names(form, &source, sql, creation_schema)? {
            return Ok(Err(BindingFailure::Outdated));
        }
        let resolve = |context: &StoredContext, placeholders| {
            context.resolve_text(form, &source, creation_schema, placeholders)
        };
        let mut resolution = resolve(&context, Placeholders::None)?;
        let is_current = |it: &Resolution| {
            [sql, &format!("({sql})")].iter().any(|sql| {
                [&it.sql, &format!("({})", it.sql)]
                    .iter()
                    .any(|it| it == sql || mark_zone_calls(it) == *sql)
            })
        };
        if resolution.is_err() && matches!(form, Form::Query(_)) {
            // The translation may have omitted the only use of a column.
            let all_names = context.names.with_all_columns().into();
            let names = std::mem::replace(&mut context.names, all_names);
            match resolve(&context, Placeholders::None)? {
                Ok(other) if is_current(&other) => resolution = Ok(other),
                _ => context.names = names,
            }
        }
        if !resolution.as_ref().is_ok_and(is_current) {
            let attempts: [(_, ConstantFilter); 2] = [
                (Placeholders::TimesAndLabels, |_| true),
                (Placeholders::Times, has_time_pattern),
            ];
            for (placeholders, is_compared) in attempts {
                if let Ok(marked) = resolve(&context, placeholders)?
                    && let keys = Vec::from_iter(marked.log.literals.into_iter().map(|it| it.0))
                    && let Some(values) = match_placeholders(&keys, &marked.sql, sql, is_compared)
                {
                    context.literal_values = values;
                    resolution = resolve(&context, Placeholders::None)?;
                    break;
                }
            }
        }
        let constants = list_constants(sql);
        Ok(match resolution {
            Ok(resolution)
                if resolution
                    .log
                    .literals
                    .iter()
                    .all(|it| constants.contains(&it.1))
                    && resolution.reads_stored_fields(sql)
                    || is_current(&resolution) =>
            {
                context.literal_values.extend(
                    resolution
                        .log
                        .literals
                        .iter()
                        .filter(|it| it.0.1 != Type::REGCLASS)
                        .cloned(),
                );
                Ok(Self {
                    form,
                    schema: creation_schema,
                    source,
                    context,
                    resolution,
                })
            }
            Err(error)
                if error.state == SqlState::FEATURE_NOT_SUPPORTED
                    && !constants.iter().any(has_time_pattern)
                    && !context.names.may_cover_unread_column(&source) =>
            {
                Err(BindingFailure::Unsupported)
            }
            _ => Err(BindingFailure::Outdated),
        })
    }

    /// `source` and `sql` are the two texts of the query of `view`.
    pub fn for_view(
        view: &StoredObject,
        source: &str,
        sql: &str,
        schema: Schema<'a>,
    ) -> Result<Result<Self, BindingFailure>, SqlError> {
        Self::new(
            Form::Query(view.namespace),
            source,
            sql,
            split_stored_name(&view.name).0,
            schema,
        )
    }

    /// Returns the text that this build generates for the source.
    pub fn get_translation(&self) -> &str {
        &self.resolution.sql
    }

    /// Returns the result columns of a query.
    pub fn get_columns(&self) -> &[Column] {
        &self.resolution.columns
    }

    /// Returns whether this query has the result of `view`. A rename by an earlier release has removed the source of a
    /// view. Its generated text, which often is valid in PostgreSQL too, stands for that only if it is its own translation.
    pub fn defines_view(&self, view: &ViewDefinition) -> bool {
        let list_tokens = |sql| {
            let tokens = Lexer::for_stored(sql).map(|it| it.text);
            // Each translation adds a prefix to the name of a common table.
            Vec::from_iter(tokens.map(|it| if it.starts_with("\"tenure_") { "" } else { it }))
        };
        let types = self.get_columns().iter().map(|it| it.data_type);
        (self.get_columns().len() == view.column_names.len() || self.has_appended_columns(view))
            && (view.query.source.is_some()
                || list_tokens(&self.resolution.sql) == list_tokens(&view.query.sql)
                    && types.eq(view.column_types.iter().flatten().copied()))
    }

    /// Returns whether the query is that of `view` with further columns at its end, which do not affect its rows. The
    /// fields of a whole row, or of a function's result, follow the columns of their table.
    fn has_appended_columns(&self, view: &ViewDefinition) -> bool {
        let names = Vec::from_iter(self.get_columns().iter().map(|it| &*it.name));
        names.starts_with(&Vec::from_iter(
            view.column_names.iter().map(|it| &*it.text),
        )) && HashSet::<_>::from_iter(&names).len() == names.len()
            && !Lexer::new(&self.source)
                .any(|it| it.is_any(&["DISTINCT", "UNION", "INTERSECT", "EXCEPT", "NATURAL"]))
    }

    /// Returns a text that has the same meaning as a new definition in `schema`, if it finds one.
    pub fn format_text(&self, schema: Schema<'_>) -> Result<Option<String>, SqlError> {
        for detail in [
            Detail::Objects,
            Detail::Overloads,
            Detail::Columns,
            Detail::Joins,
        ] {
            if let Some((text, resolution)) = self.find_equivalent_text(detail, schema)? {
                if (schema.search_path.iter_schemas()).any(|it| it == PUBLIC_SCHEMA) {
                    return Ok(Some(text));
                } else if detail == Detail::Joins
                    || !dumps::has_implicit_caseless_columns(&resolution.log.uses)
                {
                    return self.format_dumped_text(text, resolution, schema);
                }
            }
        }
        Ok(None)
    }

    /// Like [`Self::format_text`], for a text that is not stored. `ROW(table.*)` means the list of its fields, although
    /// a comparison has another translation with that.
    pub fn format_shown_text(&self, schema: Schema<'_>) -> Result<Option<String>, SqlError> {
        if let Some(text) = self.format_text(schema)? {
            return Ok(Some(text));
        }
        let tokens = SourceTokens::new(&self.source);
        let rows =
            (self.resolution.log.uses.iter()).filter(|it| matches!(it, NameUse::RowFields { .. }));
        let source = apply_edits(
            &self.source,
            &Vec::from_iter(rows.filter_map(|it| tokens.expand_columns(it))),
        );
        if source == self.source {
            return Ok(None);
        }
        let Ok(resolution) =
            (self.context).resolve_text(self.form, &source, self.schema, Placeholders::None)?
        else {
            return Ok(None);
        };
        let context = self.context.clone();
        Self {
            source,
            context,
            resolution,
            ..*self
        }
        .format_text(schema)
    }

    /// `resolution` is that of `text`. Each round edits one level of nested comparisons.
    fn format_dumped_text(
        &self,
        mut text: String,
        mut resolution: Resolution,
        schema: Schema<'_>,
    ) -> Result<Option<String>, SqlError> {
        for _ in 0..MAX_EQUALITY_DEPTH {
            let Some(edits) = dumps::list_equality_edits(&text, &resolution.log.uses) else {
                break;
            };
            if edits.is_empty() {
                return Ok(match dumps::adapt_for_dump(&text, &resolution.log.uses) {
                    Some(new_text) if new_text != text => {
                        resolve_plainly(self.form, &new_text, schema)?.map(|_| new_text)
                    }
                    result => result,
                });
            }
            text = apply_edits(&text, &edits);
            match resolve_plainly(self.form, &text, schema)? {
                Some(next) => resolution = next,
                None => break,
            }
        }
        Ok(None)
    }

    fn has_same_translation(&self, other: &Resolution) -> bool {
        let [types, other_types] =
            [&self.resolution, other].map(|it| it.columns.iter().map(|column| column.data_type));
        self.resolution.sql == other.sql && types.eq(other_types)
    }

    fn find_equivalent_text(
        &self,
        detail: Detail,
        schema: Schema<'_>,
    ) -> Result<Option<(String, Resolution)>, SqlError> {
        let verify = |edits: &[Edit]| {
            let text = apply_edits(&self.source, edits);
            let resolution = resolve_plainly(self.form, &text, schema)?
                .filter(|it| self.has_same_translation(it));
            Ok::<_, SqlError>(resolution.map(|it| (text, it)))
        };
        let keeps_meaning = |edits: &[Edit]| {
            let text = apply_edits(&self.source, edits);
            let resolution =
                (self.context).resolve_text(self.form, &text, self.schema, Placeholders::None)?;
            Ok(resolution.is_ok_and(|it| self.has_same_translation(&it)))
        };
        let edits = self.list_edits(detail, schema)?;
        match verify(&edits)? {
            None if !keeps_meaning(&edits)? => verify(&select_edits(edits, keeps_meaning)?),
            result => Ok(result),
        }
    }

    /// `schema` is that of the text's reader.
    fn list_edits(&self, detail: Detail, schema: Schema<'_>) -> Result<Vec<Edit>, SqlError> {
        let (tokens, log, mut edits) = (
            SourceTokens::new(&self.source),
            &self.resolution.log,
            Vec::new(),
        );
        for ((text, data_type), value) in &log.literals {
            let new_text = match *data_type {
                Type::REGCLASS if detail < Detail::Overloads => continue,
                Type::REGCLASS => format_value(value).into_owned(),
                _ if data_type.get_element_oid().0 >= FIRST_USER_OID => {
                    format_text(value, *data_type, schema.get_source().get_environment())?
                }
                _ => format_text(value, *data_type, &NoEnvironment)?,
            };
            edits.extend(tokens.replace_literals(text, &new_text));
        }
        for name_use in &log.uses {
            match name_use {
                NameUse::Relation {
                    range,
                    relation,
                    path,
                    ..
                } => {
                    let (own_name, found) =
                        (relation.get_own_name(), schema.find_relation_by_path(path)?);
                    let is_found = found.is_some_and(|it| {
                        (it.namespace, &it.name) == (relation.namespace, &relation.name)
                    });
                    // Generated text has SQLite's names of schemas and of the relations in them.
                    let is_portable = path[path.len() - 1].len() <= own_name.len()
                        && !(path.len() == 2 && matches!(&*path[0], "main" | "temp"));
                    if !is_found || !is_portable {
                        let text = [get_schema_name(relation), &own_name]
                            .map(format_name)
                            .join(".");
                        edits.push(Edit::replace_range(range.clone(), text));
                    }
                }
                NameUse::Call {
                    range,
                    routine,
                    argument_types,
                } => {
                    let name = &routine.definition.name;
                    let visible = schema.list_visible_routines(&[name.clone().into()])?;
                    if detail >= Detail::Overloads
                        || has_function(name)
                        || visible.iter().all(|it| it.oid != routine.oid)
                    {
                        edits.push(Edit::replace_range(range.clone(), qualify_routine(routine)));
                    }
                    let schema_name = routine
                        .definition
                        .schema
                        .as_deref()
                        .unwrap_or(PUBLIC_SCHEMA);
                    if detail >= Detail::Overloads
                        && schema.list_overloads(schema_name, name)?.len() > 1
                    {
                        edits.extend(tokens.cast_arguments(range.end, argument_types));
                    }
                }
                NameUse::Join { .. } if detail == Detail::Joins => {}
                _ if detail >= Detail::Columns => edits.extend(tokens.expand_columns(name_use)),
                _ => {}
            }
        }
        // A merged column needs its qualifier first.
        if detail == Detail::Joins {
            edits.extend(log.uses.iter().filter_map(|it| tokens.expand_join(it)));
        }
        Ok(edits)
    }
}

/// Returns the subset of `edits` after which `keeps_meaning` holds, in their order.
fn select_edits(
    edits: Vec<Edit>,
    keeps_meaning: impl Fn(&[Edit]) -> Result<bool, SqlError>,
) -> Result<Vec<Edit>, SqlError> {
    let mut selected = Vec::new();
    for edit in edits.into_iter().take(MAX_PROBED_EDIT_COUNT) {
        selected.push(edit);
        if !keeps_meaning(&selected)? {
            selected.pop();
        }
    }
    Ok(selected)
}
