//! Converts between names and OIDs under a session's `search_path`, as the `reg*` types do.

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{format_name, quote_string, unquote_text};
use tenure_sql_core::search_path::{SearchPath, parse_names};
use tenure_sql_core::sequence_calls::COUNTER_NAME_PREFIX;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::type_syntax::TypeSyntax;
use tenure_sql_core::types::{BUILTIN_TYPES, Type, oid, parse_bound_qualifier};

use super::builtins::{
    CATALOG_SCHEMA_OID, COLLATIONS, DATABASE_OID, OWNER_OID, TEMP_SCHEMA_NAME, TEMP_SCHEMA_OID,
};
use super::objects::{Catalog, RelationEntry, TypeKind};
use crate::schema::stored_catalog::{ARRAY_TYPE_OFFSET, FIRST_USER_OID, ROW_TYPE_OFFSET};

pub(super) struct Names<'a> {
    pub catalog: &'a Catalog,
    pub environment: &'a dyn Environment,
}

impl<'a> Names<'a> {
    pub fn new(catalog: &'a Catalog, environment: &'a dyn Environment) -> Self {
        Self {
            catalog,
            environment,
        }
    }

    fn find_schema(&self, name: &str) -> Option<u32> {
        self.catalog.find_schema(if name == "pg_temp" {
            TEMP_SCHEMA_NAME
        } else {
            name
        })
    }

    /// Returns the schemas of the `search_path` that exist.
    pub fn list_path_schemas(&self, includes_implicit: bool) -> Vec<u32> {
        let (path, mut oids) = (
            SearchPath::from_settings(&self.environment.get_settings()),
            Vec::new(),
        );
        for oid in path
            .iter_schemas()
            .filter_map(|name| self.find_schema(name))
        {
            if !oids.contains(&oid) {
                oids.push(oid);
            }
        }
        for oid in [CATALOG_SCHEMA_OID, TEMP_SCHEMA_OID] {
            if includes_implicit
                && !oids.contains(&oid)
                && self.catalog.find_schema_name(oid).is_some()
            {
                oids.insert(0, oid);
            }
        }
        oids
    }

    /// Returns what `find` yields for the last name of `path`, in the schema before it or else in the `search_path`.
    fn search_schemas<T>(
        &self,
        path: &[String],
        find: impl Fn(u32, &str) -> Option<T>,
    ) -> Result<Option<T>, SqlError> {
        match path {
            [name] => Ok(self
                .list_path_schemas(true)
                .into_iter()
                .find_map(|schema_oid| find(schema_oid, name))),
            [schema, name] => Ok(find(self.get_schema(schema)?, name)),
            [database, rest @ ..]
                if path.len() == 3 && *database == self.environment.get_database_name() =>
            {
                self.search_schemas(rest, find)
            }
            [_, _, _] => Err(create_unsupported_error(
                "a reference to another database",
                "Connect to that database.",
            )),
            _ => {
                let message = format!(
                    "improper qualified name (too many dotted names): {}",
                    abbreviate_text(&path.join("."))
                );
                Err(SqlError::new(SqlState::SYNTAX_ERROR, message))
            }
        }
    }

    pub fn get_schema(&self, name: &str) -> Result<u32, SqlError> {
        self.find_schema(name)
            .ok_or_else(|| create_missing_error(SqlState::INVALID_SCHEMA_NAME, "schema", name))
    }

    pub fn get_role(&self, name: &str) -> Result<u32, SqlError> {
        let role = (name == self.environment.get_user_name()).then_some(OWNER_OID);
        role.ok_or_else(|| create_missing_error(SqlState::UNDEFINED_OBJECT, "role", name))
    }

    pub fn get_database(&self, name: &str) -> Result<u32, SqlError> {
        let database = (name == self.environment.get_database_name()).then_some(DATABASE_OID);
        database
            .ok_or_else(|| create_missing_error(SqlState::INVALID_CATALOG_NAME, "database", name))
    }

    pub fn resolve_name(&self, data_type: Type, text: &str) -> Result<u32, SqlError> {
        let parse_single_name =
            || <[_; 1]>::try_from(parse_path(text)?).map_err(|_| create_name_error(text));
        match data_type.get_catalog_name() {
            "regclass" if let Some(sequence) = self.find_by_counter(text) => Ok(sequence.oid),
            "regclass" => {
                let path = parse_path(text)?;
                let relation = self.search_schemas(&path, |schema_oid, name| {
                    self.catalog.find_relation(schema_oid, name)
                })?;
                relation.map(|it| it.oid).ok_or_else(|| {
                    create_missing_error(SqlState::UNDEFINED_TABLE, "relation", &path.join("."))
                })
            }
            "regtype" => {
                let mut cursor = TokenCursor::new(text);
                let syntax = cursor.take_type_syntax()?;
                cursor
                    .expect_end()
                    .and_then(|()| self.resolve_type(&syntax))
            }
            "regnamespace" => self.get_schema(&parse_single_name()?[0]),
            "regrole" => self.get_role(&parse_single_name()?[0]),
            "regcollation" => {
                let find = |schema_oid, name: &str| {
                    COLLATIONS
                        .iter()
                        .find(|it| it.1 == name && schema_oid == CATALOG_SCHEMA_OID)
                };
                let collation = self.search_schemas(&parse_path(text)?, find)?;
                collation.map(|it| it.0).ok_or_else(|| {
                    create_missing_error(SqlState::UNDEFINED_OBJECT, "collation", text)
                })
            }
            "regproc" => self.resolve_function(text, text, None),
            "regprocedure" => {
                let create_error = || {
                    SqlError::new(
                        SqlState::INVALID_TEXT_REPRESENTATION,
                        "expected a left parenthesis",
                    )
                };
                let (name, arguments) = text.split_at(text.find('(').ok_or_else(create_error)?);
                let mut cursor = TokenCursor::new(arguments);
                let types = match cursor.accept("( )") {
                    true => Vec::new(),
                    false => cursor.take_optional_list(|cursor| {
                        self.resolve_type(&cursor.take_type_syntax()?)
                    })?,
                };
                cursor
                    .expect_end()
                    .and_then(|()| self.resolve_function(text, name, Some(&types)))
            }
            other => Err(create_unsupported_type_error(other)),
        }
    }

    /// Returns the sequence for which a default's source has the name of its counter.
    fn find_by_counter(&self, name: &str) -> Option<&RelationEntry> {
        let mut sequences = name
            .starts_with(COUNTER_NAME_PREFIX)
            .then(|| self.catalog.sequences.iter())?;
        self.catalog.relations.find(
            sequences
                .find(|it| it.target.as_ref().is_some_and(|it| it.table == name))?
                .oid,
        )
    }

    fn resolve_function(
        &self,
        text: &str,
        name: &str,
        argument_types: Option<&[u32]>,
    ) -> Result<u32, SqlError> {
        let path = parse_path(name)?;
        let schema_oids = match path.len() {
            1 => self.list_path_schemas(true),
            _ => Vec::from_iter(self.search_schemas(&path, |oid, _| Some(oid))?),
        };
        let mut functions = self.list_functions(&schema_oids, &path[path.len() - 1]);
        functions.retain(|it| argument_types.is_none_or(|types| types == it.input_types));
        match &functions[..] {
            [] => Err(create_missing_error(
                SqlState::UNDEFINED_FUNCTION,
                "function",
                text,
            )),
            [function] => Ok(function.oid),
            _ => Err(SqlError::new(
                SqlState::AMBIGUOUS_FUNCTION,
                format!("more than one function named \"{text}\""),
            )),
        }
    }

    fn find_type(&self, schema_oid: u32, name: &str) -> Option<u32> {
        let find = |name: &str, is_array: bool| match schema_oid {
            _ if let Some(entry) = (BUILTIN_TYPES.iter().find(|it| it.name == name))
                .and_then(|it| self.catalog.types.find(it.oid.0))
                .filter(|it| it.schema_oid == schema_oid) =>
            {
                Some(if is_array { entry.array_oid } else { entry.oid })
            }
            _ if let Some(entry) = (self
                .catalog
                .declared_types
                .iter()
                .filter(|it| it.name == name))
            .find_map(|it| {
                self.catalog
                    .types
                    .find(it.oid.0)
                    .filter(|it| it.schema_oid == schema_oid)
            }) =>
            {
                Some(if is_array { entry.array_oid } else { entry.oid })
            }
            _ => (self.catalog.find_relation(schema_oid, name))
                .filter(|it| matches!(it.kind, "r" | "v" | "m") && it.oid >= FIRST_USER_OID)
                .map(|it| {
                    it.oid
                        + if is_array {
                            ARRAY_TYPE_OFFSET
                        } else {
                            ROW_TYPE_OFFSET
                        }
                }),
        };
        find(name, false)
            .or_else(|| find(name.strip_prefix('_')?, true))
            .filter(|oid| *oid != 0)
    }

    fn resolve_type(&self, syntax: &TypeSyntax) -> Result<u32, SqlError> {
        let type_oid = self.search_schemas(&syntax.path, |schema_oid, name| {
            self.find_type(schema_oid, name)
        })?;
        let entry = type_oid.and_then(|oid| self.catalog.types.find(oid));
        if let Some(entry) =
            entry.filter(|it| !syntax.modifiers.is_empty() && it.oid != oid::INTERVAL.0)
            && Type::from_oid(TypeOid(entry.oid)).is_some()
        {
            Type::from_name(&entry.name, &syntax.modifiers)?;
        }
        let type_oid = entry
            .map(|it| {
                if syntax.is_array {
                    it.array_oid
                } else {
                    it.oid
                }
            })
            .filter(|oid| *oid != 0);
        type_oid.ok_or_else(|| {
            create_missing_error(SqlState::UNDEFINED_OBJECT, "type", &syntax.path.join("."))
        })
    }

    /// Returns `None` if no object has `oid`.
    pub fn format_name(&self, data_type: Type, oid: u32) -> Result<Option<String>, SqlError> {
        Ok(match data_type.get_catalog_name() {
            "regclass" => self
                .catalog
                .relations
                .find(oid)
                .map(|relation| self.format_relation(relation)),
            "regtype" => self.format_type(oid, None),
            "regnamespace" => self.catalog.find_schema_name(oid).map(format_name),
            "regrole" => (oid == OWNER_OID).then(|| format_name(&self.environment.get_user_name())),
            "regcollation" => COLLATIONS
                .iter()
                .find(|it| it.0 == oid)
                .map(|it| format_name(it.1)),
            "regproc" => self.format_function(oid),
            "regprocedure" => self.format_function_signature(oid),
            other => return Err(create_unsupported_type_error(other)),
        })
    }

    pub fn is_relation_visible(&self, relation: &RelationEntry) -> bool {
        let first = self
            .list_path_schemas(true)
            .into_iter()
            .find_map(|it| self.catalog.find_relation(it, &relation.name));
        first.is_some_and(|first| first.schema_oid == relation.schema_oid)
    }

    pub fn is_type_visible(&self, oid: u32) -> Option<bool> {
        let name = &self.catalog.types.find(oid)?.name;
        Some(
            self.list_path_schemas(true)
                .into_iter()
                .find_map(|it| self.find_type(it, name))
                == Some(oid),
        )
    }

    pub fn qualify_relation(&self, relation: &RelationEntry) -> String {
        let schema = match relation.schema_oid {
            TEMP_SCHEMA_OID => "pg_temp",
            oid => self.catalog.find_schema_name(oid).unwrap_or_default(),
        };
        format!("{}.{}", format_name(schema), format_name(&relation.name))
    }

    /// Omits the schema if the `search_path` makes it unnecessary.
    pub fn format_relation(&self, relation: &RelationEntry) -> String {
        match self.is_relation_visible(relation) {
            true => format_name(&relation.name),
            false => self.qualify_relation(relation),
        }
    }

    /// Replaces each name of a type or sequence that a stored definition has bound with the present one.
    pub fn replace_bound_names(&self, text: &str) -> String {
        let (mut output, mut copied_end) = (String::new(), 0);
        let tokens = Vec::from_iter(Lexer::new(text));
        for (index, first) in tokens.iter().enumerate() {
            let (replacement, last) = match &tokens[index + 1..] {
                _ if first.start < copied_end => continue,
                [dot, name, ..]
                    if dot.text == "."
                        && let Some(type_name) = parse_bound_qualifier(first.text)
                            .and_then(|it| self.format_type(it.0, None)) =>
                {
                    (type_name, name)
                }
                _ if first.is_string()
                    && let Some(name) = self.format_bound_literal(&unquote_text(first.text)) =>
                {
                    (quote_string(&name), first)
                }
                _ => continue,
            };
            output.extend([&text[copied_end..first.start], &replacement]);
            copied_end = last.get_end_offset();
        }
        output + &text[copied_end..]
    }

    fn format_bound_literal(&self, text: &str) -> Option<String> {
        if let Some(sequence) = self.find_by_counter(text) {
            return Some(self.format_relation(sequence));
        }
        let type_oid = parse_bound_qualifier(text.split_once('.')?.0)?;
        Some(self.format_type(type_oid.0, None)? + if text.ends_with("[]") { "[]" } else { "" })
    }

    pub fn format_types(&self, oids: &[u32], separator: &str) -> String {
        Vec::from_iter(oids.iter().filter_map(|oid| self.format_type(*oid, None))).join(separator)
    }

    /// With a `modifier` of -1, the result denotes the type without a length even where one is the default.
    pub fn format_type(&self, oid: u32, modifier: Option<i32>) -> Option<String> {
        let entry = self.catalog.types.find(oid)?;
        let definition = match entry.kind {
            TypeKind::Builtin(definition) if !definition.belongs_to_extension() => definition,
            TypeKind::Builtin(_) | TypeKind::Declared { .. } if self.is_type_visible(oid)? => {
                return Some(format_name(&entry.name));
            }
            TypeKind::Builtin(_) | TypeKind::Declared { .. } => {
                return Some(
                    [
                        self.catalog.find_schema_name(entry.schema_oid)?,
                        &entry.name,
                    ]
                    .map(format_name)
                    .join("."),
                );
            }
            TypeKind::Array { element_oid } => {
                return Some(self.format_type(element_oid, modifier)? + "[]");
            }
            TypeKind::Row { relation_oid } => {
                return Some(self.format_relation(self.catalog.relations.find(relation_oid)?));
            }
        };
        let name = definition.display_name;
        Some(match (definition.name, modifier) {
            ("bpchar", Some(..0)) => "bpchar".to_owned(),
            ("bit", Some(..0)) => "\"bit\"".to_owned(),
            (_, None | Some(..0))
            | ("bool" | "int2" | "int4" | "int8" | "float4" | "float8", _) => name.to_owned(),
            ("bpchar" | "varchar", Some(..=4)) | ("numeric", Some(..4)) => name.to_owned(),
            ("bpchar" | "varchar" | "numeric", Some(modifier)) => Type::from_oid(definition.oid)?
                .with_modifier(modifier)
                .to_string(),
            ("interval", Some(modifier)) => format_interval_type(modifier),
            (own_name, Some(precision)) if own_name.starts_with("time") => {
                name.replacen(' ', &format!("({precision}) "), 1)
            }
            (_, Some(modifier)) => format!("{name}({modifier})"),
        })
    }
}

/// The high half of `modifier` has a bit for each field, and the low half is the precision.
fn format_interval_type(modifier: i32) -> String {
    const FIELD_BITS: [(&str, i32); 6] = [
        ("year", 2),
        ("month", 1),
        ("day", 3),
        ("hour", 10),
        ("minute", 11),
        ("second", 12),
    ];
    let (mask, precision) = (modifier >> 16, modifier & 0xffff);
    let mut fields = FIELD_BITS
        .iter()
        .filter(|(_, bit)| mask != 0x7fff && mask >> bit & 1 == 1);
    let mut text = "interval".to_owned();
    text.extend(fields.next().map(|(name, _)| format!(" {name}")));
    text.extend(fields.next_back().map(|(name, _)| format!(" to {name}")));
    text.extend((precision != 0xffff).then(|| format!("({precision})")));
    text
}

fn parse_path(text: &str) -> Result<Vec<String>, SqlError> {
    parse_names(text, '.')
        .filter(|names| !names.is_empty())
        .ok_or_else(|| create_name_error(text))
}

fn create_name_error(text: &str) -> SqlError {
    SqlError::new(
        SqlState::INVALID_NAME,
        format!("invalid name syntax: \"{}\"", abbreviate_text(text)),
    )
}

pub(super) fn create_missing_error(state: SqlState, noun: &str, name: &str) -> SqlError {
    SqlError::new(
        state,
        format!("{noun} \"{}\" does not exist", abbreviate_text(name)),
    )
}

fn create_unsupported_type_error(type_name: &str) -> SqlError {
    create_unsupported_error(
        &format!("a name of type {type_name}"),
        "The catalog lists no operators and no text search objects.",
    )
}
