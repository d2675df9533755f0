//! Finds the types that a database defines, by name or by OID.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use sqlparser::ast;
use tenure_protocol::ClusterVersion;
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::{Kind, Token};
use tenure_sql_core::quoting::{decode_string, format_name, quote_name, quote_string};
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::{
    BUILTIN_TYPES, Field, Type, TypeBody, UNNAMED_TYPE_PREFIX, UserType, create_missing_oid_error,
    format_bound_qualifier, parse_bound_qualifier,
};

use super::definition::Parser;
use super::stored_catalog::{Entry, EntryKey, EntryKind, ROW_TYPE_OFFSET};
use super::{
    CatalogCache, Relation, Schema, SchemaCache, SchemaSource, format_stored_name,
    join_stored_name, split_stored_name, truncate_name,
};
use crate::parse::{parse_custom_type, resolve_builtin_type};

/// The type of a literal such as `mood 'happy'`, and the range of its string.
type TypedLiteral = (Arc<UserType>, Range<usize>);

#[derive(Default)]
pub(super) struct UserTypeCache {
    declared: OnceLock<DeclaredTypes>,
    row_types: Mutex<HashMap<TypeOid, Arc<UserType>>>,
}

/// The results of `CREATE TYPE` and `CREATE DOMAIN`.
struct DeclaredTypes {
    /// Sorted by OID.
    types: Vec<Arc<UserType>>,
    /// The indexes in `types`, by stored name.
    indexes: HashMap<String, usize>,
}

impl UserTypeCache {
    fn find_type(&self, type_oid: TypeOid) -> Option<Arc<UserType>> {
        let types = &self.declared.get()?.types;
        match types.binary_search_by_key(&type_oid.0, |it| it.oid.0) {
            Ok(index) => Some(types[index].clone()),
            Err(_) => self
                .row_types
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .get(&type_oid)
                .cloned(),
        }
    }
}

/// Returns a type of the schema that `source` has and that `cache` belongs to.
pub fn load_user_type(
    source: &dyn SchemaSource,
    cache: &CatalogCache,
    type_oid: TypeOid,
) -> Result<Arc<UserType>, SqlError> {
    if let Some(user_type) = cache.user_types.find_type(type_oid) {
        return Ok(user_type);
    }
    let cache = SchemaCache {
        catalog: cache.clone(),
        ..SchemaCache::default()
    };
    Schema::new(source, &cache).get_user_type(type_oid)
}

fn parse_type_entry(entry: &Entry) -> Result<UserType, SqlError> {
    let (schema, name) = split_stored_name(&entry.key.name);
    let body =
        serde_json::from_str(entry.definition.as_deref().unwrap_or_default()).map_err(|error| {
            SqlError::new(
                SqlState::DATA_CORRUPTED,
                format!("invalid definition of type \"{name}\": {error}"),
            )
        })?;
    Ok(UserType {
        oid: TypeOid(entry.oid + ROW_TYPE_OFFSET),
        schema: schema.map(str::to_owned),
        name: name.to_owned(),
        body,
    })
}

impl EntryKey {
    pub(crate) fn for_type(user_type: &UserType) -> Self {
        Self::new(EntryKind::Type, "", &user_type.get_stored_name())
    }
}

fn is_at_regtype_cast(mut cursor: TokenCursor<'_>) -> bool {
    let casts = [
        ":: regtype",
        ":: pg_catalog . regtype",
        "AS regtype )",
        "AS pg_catalog . regtype )",
    ];
    cursor.accept_any(&casts)
}

impl<'a> Schema<'a> {
    fn get_declared_types(&self) -> Result<&'a DeclaredTypes, SqlError> {
        let declared = &self.cache.catalog.user_types.declared;
        if let Some(types) = declared.get() {
            return Ok(types);
        }
        let entries = self.list_entries("kind = ?1 ORDER BY oid", &[EntryKind::Type.get_name()])?;
        let types: Vec<_> = entries
            .iter()
            .map(|it| parse_type_entry(it).map(Arc::new))
            .collect::<Result<_, _>>()?;
        let indexes = entries
            .into_iter()
            .map(|entry| entry.key.name)
            .zip(0..)
            .collect();
        // Another request may have loaded them while this one was suspended.
        Ok(declared.get_or_init(|| DeclaredTypes { types, indexes }))
    }

    /// Returns the enums, composite types and domains.
    pub fn list_declared_types(&self) -> Result<&'a [Arc<UserType>], SqlError> {
        Ok(&self.get_declared_types()?.types)
    }

    pub(crate) fn find_declared_type(
        &self,
        stored_name: &str,
    ) -> Result<Option<Arc<UserType>>, SqlError> {
        let declared = self.get_declared_types()?;
        Ok(declared
            .indexes
            .get(truncate_name(stored_name))
            .map(|index| declared.types[*index].clone()))
    }

    pub fn get_user_type(&self, type_oid: TypeOid) -> Result<Arc<UserType>, SqlError> {
        self.get_declared_types()?;
        if let Some(user_type) = self.cache.catalog.user_types.find_type(type_oid) {
            return Ok(user_type);
        }
        if let Some((namespace, name)) =
            self.find_relation_name(type_oid.0.wrapping_sub(ROW_TYPE_OFFSET))?
            && let Some(relation) = self.find_relation(Some(namespace), name)?
            && let Some(row_type) = self.find_row_type(&relation)?
        {
            return Ok(row_type);
        }
        Err(create_missing_oid_error(type_oid))
    }

    /// Returns `None` unless `relation` is stored in the schema.
    pub fn find_row_type(&self, relation: &Relation) -> Result<Option<Arc<UserType>>, SqlError> {
        let Some(relation_oid) = self.find_relation_oid(relation.namespace, &relation.name)? else {
            return Ok(None);
        };
        let (oid, (schema, name)) = (
            TypeOid(relation_oid + ROW_TYPE_OFFSET),
            split_stored_name(&relation.name),
        );
        let create_type = || {
            let columns = relation.columns.iter().filter(|column| !column.is_hidden);
            let fields = columns.map(|it| Field {
                dropped_counts: None,
                name: it.name.clone(),
                data_type: it.data_type,
                domain_oid: it.domain_oid,
                ignores_case: it.ignores_case,
            });
            Arc::new(UserType {
                oid,
                schema: schema.map(str::to_owned),
                name: name.to_owned(),
                body: TypeBody::Row(fields.collect()),
            })
        };
        let mut row_types = self
            .cache
            .catalog
            .user_types
            .row_types
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        Ok(Some(
            row_types.entry(oid).or_insert_with(create_type).clone(),
        ))
    }

    /// `path` is `name` or `schema.name`. A built-in type hides any other without a schema.
    pub(crate) fn find_user_type(
        &self,
        path: &[String],
    ) -> Result<Option<Arc<UserType>>, SqlError> {
        let (schemas, name) = match path {
            [qualifier, _] if let Some(type_oid) = parse_bound_qualifier(qualifier) => {
                return self.get_user_type(type_oid).map(Some);
            }
            [name] if BUILTIN_TYPES.iter().all(|it| it.name != name) => {
                (self.list_path_schemas()?, name)
            }
            [schema, name] if schema != "pg_catalog" => (vec![schema.as_str()], name),
            _ => return Ok(None),
        };
        let relation = self
            .find_relation_by_path(&Vec::from_iter(path.iter().cloned().map(Identifier::from)))?;
        for schema in schemas
            .into_iter()
            .map(|it| Some(it).filter(|it| *it != PUBLIC_SCHEMA))
        {
            if let Some(user_type) = self.find_declared_type(&join_stored_name(schema, name))? {
                return Ok(Some(user_type));
            } else if relation
                .as_ref()
                .is_some_and(|it| split_stored_name(&it.name).0 == schema)
            {
                break;
            }
        }
        relation.map_or(Ok(None), |relation| self.find_row_type(&relation))
    }

    /// Returns the user's type that `data_type` names, or whose array it names.
    pub(crate) fn find_named_type(
        &self,
        data_type: &ast::DataType,
    ) -> Result<Option<Arc<UserType>>, SqlError> {
        parse_custom_type(data_type).map_or(Ok(None), |it| self.find_user_type(&it.path))
    }

    /// Returns the user's type in the `regtype` literal `text`, and whether `text` names its array.
    pub(crate) fn find_literal_type(
        &self,
        text: &str,
    ) -> Result<Option<(Arc<UserType>, bool)>, SqlError> {
        let mut cursor = TokenCursor::new(text);
        let (Ok(mut syntax), None) = (cursor.take_type_syntax(), cursor.peek()) else {
            return Ok(None);
        };
        if let Some(user_type) = self.find_user_type(&syntax.path)? {
            return Ok(Some((user_type, syntax.is_array)));
        }
        let Some(name) = syntax.path.last_mut().filter(|it| it.starts_with('_')) else {
            return Ok(None);
        };
        name.remove(0);
        Ok(self.find_user_type(&syntax.path)?.map(|it| (it, true)))
    }

    /// A domain resolves to its base type.
    pub(crate) fn resolve_type(&self, data_type: &ast::DataType) -> Result<Type, SqlError> {
        match parse_custom_type(data_type) {
            Some(syntax) if let Some(user_type) = self.find_user_type(&syntax.path)? => {
                user_type.apply_syntax(&syntax)
            }
            _ => self.check_type_version(resolve_builtin_type(data_type)?),
        }
    }

    /// Returns `data_type`, unless a node of the cluster may lack it.
    pub(crate) fn check_type_version(&self, data_type: Type) -> Result<Type, SqlError> {
        let element = data_type.get_element_type().unwrap_or(data_type);
        if element.is_bit_string() || element == Type::CID {
            self.require_version(ClusterVersion(7), &format!("the type {element}"))?;
        }
        Ok(data_type)
    }

    /// Like [`Type::from_oid`], but also finds the database's own types.
    pub fn find_type_by_oid(&self, type_oid: TypeOid) -> Result<Option<Type>, SqlError> {
        Type::from_any_oid(type_oid, |it| self.get_user_type(it))
    }

    /// Returns the literal of a declared type that starts at `token`.
    fn find_literal_prefix(
        &self,
        source: &str,
        token: Token<'_>,
    ) -> Result<Option<TypedLiteral>, SqlError> {
        let mut cursor = TokenCursor::new(&source[token.start..]);
        let names = token
            .is_name()
            .then(|| cursor.take_type_syntax().ok())
            .flatten();
        let literal = cursor
            .advance()
            .filter(|it| it.is_string() && !cursor.peek().is_some_and(|it| it.is_string()));
        let Some((syntax, literal)) = names.zip(literal) else {
            return Ok(None);
        };
        let is_keyword = token.kind == Kind::Word
            && (token.matches_text("ESCAPE") || format_name(&syntax.path[0]) != syntax.path[0]);
        if is_keyword || syntax.is_array || !syntax.modifiers.is_empty() {
            return Ok(None);
        }
        let user_type =
            (self.find_user_type(&syntax.path)?).filter(|it| !matches!(it.body, TypeBody::Row(_)));
        Ok(user_type.map(|it| {
            (
                it,
                token.start + literal.start..token.start + literal.get_end_offset(),
            )
        }))
    }

    /// Gives each declared type in a cast, before a string or in a `regtype` literal of `source`, and the sequence in each `nextval`,
    /// the spelling that a stored definition needs.
    pub(crate) fn bind_names(&self, source: &str) -> Result<String, SqlError> {
        let (mut cursor, mut output, mut copied_end) =
            (TokenCursor::for_single_statement(source), String::new(), 0);
        // Whether each open parenthesis follows `CAST`.
        let (mut are_casts, mut follows_cast, mut follows_next_value) = (Vec::new(), false, false);
        let (mut follows_regtype, mut follows_qualifier) = (false, false);
        while let Some(token) = cursor.advance() {
            if token.is_string()
                && (follows_regtype || is_at_regtype_cast(cursor.clone()))
                && let Some((user_type, is_array)) =
                    self.find_literal_type(&decode_string(&token)?)?
                && !matches!(user_type.body, TypeBody::Row(_))
            {
                let name = format_bound_qualifier(user_type.oid) + &quote_name(&user_type.name);
                let literal = quote_string(&(name + if is_array { "[]" } else { "" }));
                output.extend([&source[copied_end..token.start], &literal]);
                copied_end = token.get_end_offset();
            }
            follows_regtype = token.matches_text("regtype");
            if token.start >= copied_end
                && !std::mem::replace(&mut follows_qualifier, token.is_any(&[".", "TIME"]))
                && let Some((user_type, literal)) = self.find_literal_prefix(source, token)?
            {
                let name = format_bound_qualifier(user_type.oid) + &quote_name(&user_type.name);
                output.extend([
                    &source[copied_end..token.start],
                    &source[literal.clone()],
                    "::",
                    &name,
                ]);
                copied_end = literal.end;
            }
            match token.text {
                "(" => are_casts.push(follows_cast),
                ")" => _ = are_casts.pop(),
                _ => {}
            }
            follows_cast = token.matches_text("CAST");
            if follows_next_value
                && token.is_string()
                && let Ok(name) = Parser::for_session(token.text, *self).take_relation_literal()
                && let Some(counter) = self
                    .find_sequence(&name)?
                    .and_then(|it| it.sequence.counter)
            {
                output.extend([
                    &source[copied_end..token.start],
                    &quote_string(&counter.name),
                ]);
                copied_end = token.get_end_offset();
            }
            follows_next_value =
                token.matches_text("nextval") || follows_next_value && token.text == "(";
            if (token.text == "::" || token.matches_text("AS") && are_casts.last() == Some(&true))
                && let (Some(first), Ok(syntax)) =
                    (cursor.peek(), cursor.clone().take_type_syntax())
                && let Some(user_type) = self
                    .find_user_type(&syntax.path)?
                    .filter(|it| !matches!(it.body, TypeBody::Row(_)))
            {
                cursor.take_qualified_name()?;
                output.extend([
                    &source[copied_end..first.start],
                    &format_bound_qualifier(user_type.oid),
                    &quote_name(&user_type.name),
                ]);
                copied_end = cursor.get_consumed_end();
            }
        }
        Ok(output + &source[copied_end..])
    }

    /// A [`Type`] has only the OID of a user's type. This replaces each in the message with its name.
    pub fn insert_type_names(&self, mut error: SqlError) -> SqlError {
        let mut parts = error.message.split(UNNAMED_TYPE_PREFIX);
        let mut message = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|it: char| it.is_ascii_digit());
            let type_oid = part[..part.len() - rest.len()].parse().map(TypeOid);
            match type_oid.map(|it| self.get_user_type(it)) {
                Ok(Ok(user_type)) => {
                    message.extend([&format_stored_name(&user_type.get_stored_name()), rest])
                }
                _ => message.extend([UNNAMED_TYPE_PREFIX, part]),
            }
        }
        error.message = message;
        error
    }
}
