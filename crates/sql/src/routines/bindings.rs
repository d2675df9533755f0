//! What the names denote in a body without quotes and in the defaults of parameters.
//!
//! PostgreSQL binds them when the routine is created. Here they are stored as text and resolved at each call. So that
//! text gets the schemas of its names, and a schema change fails if it would give a name another object.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{format_name, quote_string, unquote_text};
use tenure_sql_core::routines::calls::create_malformed_error;
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath, parse_names};
use tenure_sql_core::split::split_statements;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::{RecordType, Type};
use tenure_sql_core::value::Value;

use super::{ConflictPolicy, Datum, RoutineDefinition, RowShape, Variables};
use crate::bound_source::qualify_statement;
use crate::parse::parse_expression;
use crate::resolve::{Binding, Resolver};
use crate::schema::{Namespace, RelationKind, Schema, split_stored_name};
use crate::translate::{DATA_COMMANDS, Translation, translate_with_resolver};

/// Each needs a translation of its statement, if they cannot all be qualified.
const MAX_PROBED_NAME_COUNT: usize = 256;

/// The input parameters of a routine, with their names.
pub(crate) struct Inputs<'a> {
    routine_name: &'a str,
    parameters: Vec<(&'a str, Datum)>,
}

impl<'a> Inputs<'a> {
    pub fn new(definition: &'a RoutineDefinition, schema: Schema<'_>) -> Result<Self, SqlError> {
        let mut parameters = Vec::new();
        for parameter in definition.iter_inputs() {
            let datum = match parameter.data_type {
                Type::Record(RecordType::Named(type_oid)) => Datum::Row(
                    RowShape::from_user_type(&*schema.get_user_type(type_oid)?).into(),
                    None,
                ),
                data_type => Datum::Value(data_type, Value::Null),
            };
            parameters.push((&*parameter.name, datum));
        }
        Ok(Self {
            routine_name: &definition.name,
            parameters,
        })
    }
}

impl Variables for Inputs<'_> {
    fn find_variable(&self, label: Option<&str>, name: &str) -> Option<(usize, &Datum)> {
        let index = match name.strip_prefix('$') {
            Some(number) => number.parse::<usize>().ok()?.checked_sub(1)?,
            None => self.parameters.iter().position(|it| it.0 == name)?,
        };
        let (_, datum) = self.parameters.get(index)?;
        label
            .is_none_or(|it| it == self.routine_name)
            .then_some((index, datum))
    }

    fn get_conflict_policy(&self) -> ConflictPolicy {
        ConflictPolicy::UseColumn
    }
}

struct Binder<'a> {
    definition: &'a RoutineDefinition,
    inputs: Inputs<'a>,
    schema: Schema<'a>,
}

impl<'a> Binder<'a> {
    fn new(definition: &'a RoutineDefinition, schema: Schema<'a>) -> Result<Self, SqlError> {
        Ok(Self {
            definition,
            inputs: Inputs::new(definition, schema)?,
            schema: schema.without_temp(),
        })
    }

    /// Yields each default with its type, and then each statement.
    fn iter_parts(&self) -> impl Iterator<Item = (&'a str, Option<Type>)> {
        let defaults = (self.definition.parameters.iter())
            .filter_map(|it| Some((it.default.as_deref()?, Some(it.data_type))));
        let statements =
            split_statements(&self.definition.body).filter(|_| self.definition.has_standard_body);
        defaults.chain(statements.map(|text| (text, None)))
    }

    /// `text` is the default of a parameter of `default_type`, or else a statement.
    fn resolve_part(
        &self,
        text: &str,
        default_type: Option<Type>,
        path: &SearchPath,
    ) -> Result<(Translation, BTreeSet<Binding>), SqlError> {
        self.schema.get_source().record_work(text.len())?;
        let mut resolver = Resolver::new(self.schema.with_search_path(path), None, text.len());
        (resolver.binds_object_names, resolver.bindings) = (true, Some(Default::default()));
        let mut translation = Translation::default();
        if default_type.is_some() {
            let value = resolver.resolve_standalone(&parse_expression(text)?, default_type)?;
            (translation.statements)
                .push(resolver.generate_sql(|it| it.render_expression(&value))?);
        } else if TokenCursor::new(text).accept_any(DATA_COMMANDS)
            || TokenCursor::new(text).is_at("CALL")
        {
            resolver.nested.variables = Some(&self.inputs);
            translation = translate_with_resolver(text, &mut resolver)?.0;
        }
        Ok((
            translation,
            resolver.bindings.unwrap_or_default().into_inner(),
        ))
    }

    /// Returns the schema and the name of the object.
    fn find_object_name(&self, binding: &Binding) -> Result<Option<(String, String)>, SqlError> {
        let stored_name = match binding {
            Binding::Relation(name) => name.clone(),
            Binding::Type(oid) => self.schema.get_user_type(TypeOid(*oid))?.get_stored_name(),
            Binding::Routine(oid) => match self.schema.get_routine(*oid)? {
                routine if routine.get_namespace() == Namespace::Temp => return Ok(None),
                routine => routine.definition.get_stored_name(),
            },
            Binding::RelationLiteral(text) => {
                return Ok(parse_names(text, '.')
                    .and_then(|path| <[_; 2]>::try_from(path).ok())
                    .map(Into::into));
            }
            Binding::Column(..) | Binding::Field(..) => return Ok(None),
        };
        let (schema_name, name) = split_stored_name(&stored_name);
        Ok(Some((
            schema_name.unwrap_or(PUBLIC_SCHEMA).to_owned(),
            name.to_owned(),
        )))
    }

    /// Returns a text with the same translation under an empty `search_path`, if it finds one.
    fn qualify_part(
        &self,
        text: &str,
        default_type: Option<Type>,
    ) -> Result<Option<String>, SqlError> {
        let path = &self.definition.creation_path;
        let Some((expected, bindings)) =
            ignore_source_error(self.resolve_part(text, default_type, path))?
        else {
            return Ok(None);
        };
        let is_equivalent = |text: &str, path: &SearchPath| {
            let result = ignore_source_error(self.resolve_part(text, default_type, path))?;
            Ok::<_, SqlError>(result.is_some_and(|(translation, _)| translation == expected))
        };
        let mut names = Vec::new();
        for binding in &bindings {
            names.extend(self.find_object_name(binding)?);
        }
        let candidates = list_qualified_tokens(text, &names);
        let replace_token = |mut text: String, (token, replacement): &(Token<'_>, String)| {
            text.replace_range(token.start..token.get_end_offset(), replacement);
            text
        };
        let mut qualified = candidates
            .iter()
            .rev()
            .filter_map({
                let mut last_start = None;
                move |it| (last_start.replace(it.0.start) != Some(it.0.start)).then_some(it)
            })
            .fold(text.to_owned(), replace_token);
        if is_equivalent(&qualified, &SearchPath::EMPTY)? {
            return Ok(Some(qualified));
        } else if candidates.len() > MAX_PROBED_NAME_COUNT {
            return Ok(None);
        }
        // Some are the names of columns, aliases or common tables.
        text.clone_into(&mut qualified);
        for alternatives in candidates
            .chunk_by(|left, right| left.0.start == right.0.start)
            .rev()
        {
            for candidate in alternatives {
                let probe = replace_token(qualified.clone(), candidate);
                if is_equivalent(&probe, path)? {
                    qualified = probe;
                    break;
                }
            }
        }
        Ok(is_equivalent(&qualified, &SearchPath::EMPTY)?.then_some(qualified))
    }
}

/// Returns each token of `text` that may denote one of `names`, with the text that adds that one's schema.
fn list_qualified_tokens<'t>(
    text: &'t str,
    names: &[(String, String)],
) -> Vec<(Token<'t>, String)> {
    let (tokens, mut candidates) = (Vec::from_iter(Lexer::new(text)), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        let is_dot = |index: Option<usize>| {
            index
                .and_then(|it| tokens.get(it))
                .is_some_and(|it| it.text == ".")
        };
        if !(token.is_name() || token.is_string())
            || is_dot(index.checked_sub(1))
            || is_dot(Some(index + 1))
        {
            continue;
        }
        let content = unquote_text(token.text);
        let own_name = if token.is_string() {
            unquote_text(&content)
        } else {
            content.clone()
        };
        for (schema_name, _) in names
            .iter()
            .filter(|it| it.1.eq_ignore_ascii_case(&own_name))
        {
            let prefix = format_name(schema_name) + ".";
            candidates.push(match token.is_string() {
                true => (*token, quote_string(&(prefix + &content))),
                false => (*token, prefix + token.text),
            });
        }
    }
    candidates
}

pub(crate) fn ignore_source_error<T>(result: Result<T, SqlError>) -> Result<Option<T>, SqlError> {
    match result {
        Err(error) if tenure_sql_core::errors::is_source_error(&error) => Ok(None),
        result => result.map(Some),
    }
}

impl RoutineDefinition {
    pub(crate) fn has_bound_text(&self) -> bool {
        self.has_standard_body || self.parameters.iter().any(|it| it.default.is_some())
    }

    /// Fails if its body, which is resolved without temp objects, would name one in PostgreSQL.
    pub(crate) fn check_temp_relations(&self, schema: Schema<'_>) -> Result<(), SqlError> {
        let binder = Binder::new(self, schema)?;
        let statements = (binder.iter_parts()).filter(|(_, default_type)| default_type.is_none());
        for (text, _) in statements.filter(|it| TokenCursor::new(it.0).accept_any(DATA_COMMANDS)) {
            let mut resolver = Resolver::new(
                schema.with_search_path(&self.creation_path),
                None,
                text.len(),
            );
            resolver.nested.variables = Some(&binder.inputs);
            ignore_source_error(translate_with_resolver(text, &mut resolver))?;
            let mut sources = resolver.sources.iter().filter(|it| !it.is_derived);
            if sources.any(|it| {
                it.relation.namespace == Namespace::Temp
                    && it.relation.kind != RelationKind::Virtual
            }) {
                return Err(create_unsupported_error(
                    "a temp table or view in a body without quotes",
                    "Put the body in quotes, or add the schema of the permanent one.",
                ));
            }
        }
        Ok(())
    }

    /// Adds the schemas that `creation_path` gives its names, and empties that path. It changes nothing if a name is missing.
    pub(crate) fn qualify_names(&mut self, schema: Schema<'_>) -> Result<(), SqlError> {
        let mut texts = Vec::new();
        let binder = Binder::new(self, schema)?;
        for (text, default_type) in binder.iter_parts() {
            match binder.qualify_part(text, default_type)? {
                Some(text) => texts.push(text),
                None => return Ok(()),
            }
        }
        let mut texts = texts.into_iter();
        for default in self
            .parameters
            .iter_mut()
            .filter_map(|it| it.default.as_mut())
        {
            *default = texts.next().unwrap_or_default();
        }
        if self.has_standard_body {
            self.body = Vec::from_iter(texts).join(";\n");
        }
        self.creation_path = SearchPath::EMPTY;
        Ok(())
    }

    /// Like [`Self::qualify_names`], and also makes a body without quotes independent of the columns that its tables gain.
    /// See [`qualify_statement`] for `keeps_unread_stars`.
    pub(crate) fn expand_names(
        &mut self,
        keeps_unread_stars: bool,
        schema: Schema<'_>,
    ) -> Result<(), SqlError> {
        if self.creation_path != SearchPath::EMPTY {
            self.qualify_names(schema)?;
        }
        let Some(binder) =
            ignore_source_error(Binder::new(self, schema))?.filter(|_| self.has_standard_body)
        else {
            return Ok(());
        };
        let schema = binder.schema.with_search_path(&self.creation_path);
        let statements = split_statements(&self.body)
            .map(|text| qualify_statement(text, &binder.inputs, keeps_unread_stars, schema));
        self.body = statements.collect::<Result<Vec<_>, _>>()?.join(";\n");
        Ok(())
    }

    /// Returns the `SET` clauses under which `body`, as a string, has the same names.
    pub(crate) fn list_displayed_settings(&self) -> Vec<(String, String)> {
        let mut settings = self.settings.clone();
        if self.has_standard_body && self.creation_path != SearchPath::EMPTY {
            let own_path = settings
                .extract_if(.., |it| it.0 == crate::SEARCH_PATH_PARAMETER)
                .last();
            let names = self
                .creation_path
                .iter_schemas()
                .map(format_name)
                .chain(own_path.map(|it| it.1));
            settings.push((
                crate::SEARCH_PATH_PARAMETER.to_owned(),
                Vec::from_iter(names).join(", "),
            ));
        }
        settings
    }

    /// Returns a hash of the objects that each default and statement denotes, or the error of its translation.
    pub(crate) fn hash_bindings(
        &self,
        schema: Schema<'_>,
    ) -> Result<Vec<Result<u64, SqlError>>, SqlError> {
        let (binder, mut hashes) = (Binder::new(self, schema)?, Vec::new());
        for (text, default_type) in binder.iter_parts() {
            hashes.push(
                match binder.resolve_part(text, default_type, &self.creation_path) {
                    Ok((_, bindings)) => {
                        let mut hasher = DefaultHasher::new();
                        bindings.hash(&mut hasher);
                        Ok(hasher.finish())
                    }
                    Err(error) if tenure_sql_core::errors::is_source_error(&error) => Err(error),
                    Err(error) => return Err(error),
                },
            );
        }
        Ok(hashes)
    }
}

/// The argument of [`BINDING_FUNCTION`](tenure_sql_core::routines::calls::BINDING_FUNCTION), which ends a schema change.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct BindingCheck {
    /// The statement is a `DROP` without `CASCADE`.
    pub(crate) is_restricted_drop: bool,
    /// The OID of each routine, and its earlier [`RoutineDefinition::hash_bindings`].
    pub(crate) routines: Vec<(u32, Vec<Option<u64>>)>,
}

impl BindingCheck {
    pub fn from_json(json: &str) -> Result<Self, SqlError> {
        serde_json::from_str(json).map_err(|_| create_malformed_error())
    }

    /// `schema` has the change.
    pub fn verify(&self, schema: Schema<'_>) -> Result<(), SqlError> {
        for (oid, old_hashes) in &self.routines {
            let definition = &schema.get_routine(*oid)?.definition;
            let is_changed = |(old, new): (&Option<u64>, Result<u64, SqlError>)| match (old, new) {
                (None, _) => false,
                (Some(old), Ok(new)) => *old != new,
                // A refusal, or a missing index for `ON CONFLICT`, fails each call without changing a name.
                (_, Err(error)) => ![
                    SqlState::FEATURE_NOT_SUPPORTED,
                    SqlState::INVALID_COLUMN_REFERENCE,
                ]
                .contains(&error.state),
            };
            if old_hashes
                .iter()
                .zip(definition.hash_bindings(schema)?)
                .any(is_changed)
            {
                let routine = format!(
                    "{} \"{}\"",
                    definition.get_noun(),
                    definition.get_stored_name()
                );
                let hint = "Drop the routine, and create it again afterwards.";
                return Err(match self.is_restricted_drop {
                    true => SqlError::new(
                        SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                        format!("cannot drop the object because {routine} depends on it"),
                    )
                    .with_hint(hint),
                    false => create_unsupported_error(
                        &format!(
                            "a change of what a name or * denotes in the body or a parameter's default of {routine}"
                        ),
                        hint,
                    ),
                });
            }
        }
        Ok(())
    }
}
