//! The objects that the generated text of a definition uses.

use std::collections::HashMap;
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{format_name, unquote_text};
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath, parse_names};
use tenure_sql_core::token_stream::TokenCursor;

use crate::bound_names::iter_bound_names;
use crate::ddl::Outline;
use crate::schema::{
    Namespace, ObjectKind, Relation, RelationKind, Schema, StoredObject, matches_name,
    split_stored_name,
};

#[derive(Clone)]
pub(crate) struct StoredNames {
    relations: Vec<UsedRelation>,
    /// The qualified name in each `regclass` literal.
    literals: Vec<String>,
    /// The position of the last field that the text reads from the whole row of each lowercase alias.
    field_counts: HashMap<String, usize>,
}

#[derive(Clone)]
struct UsedRelation {
    relation: Arc<Relation>,
    /// Of the relations with one name, the highest has it. It starts as the number of uses without a schema in the source.
    precedence: isize,
    /// Whether the text reads each column. A `*` has read all columns of its time. So any other column did not exist
    /// when the definition was created, or did not matter, and may have got its name later.
    are_columns_read: Vec<bool>,
}

/// Returns the name of the schema of `relation`.
pub(super) fn get_schema_name(relation: &Relation) -> &str {
    match relation.namespace {
        Namespace::Temp => "pg_temp",
        Namespace::Main => split_stored_name(&relation.name).0.unwrap_or(PUBLIC_SCHEMA),
    }
}

fn has_own_name(relation: &Relation, name: &Identifier) -> bool {
    matches_name(&relation.get_own_name(), relation.ignores_case, name)
}

fn count_read_fields(sql: &str) -> HashMap<String, usize> {
    let (mut cursor, mut counts) = (TokenCursor::for_stored(sql), HashMap::<_, usize>::new());
    while let Some(token) = cursor.advance() {
        if token.text == "pg_array_element"
            && let mut call = cursor.clone()
            && let Ok(arguments) = call.take_optional_list(|it| it.take_until(&[",", ")"]))
            && let [row, position, _] = arguments[..]
            && let Ok(position) = position.parse::<usize>()
            && (row.starts_with(WHOLE_ROW_FUNCTION) || row.starts_with("(CASE WHEN"))
            && let Some(alias) = Lexer::for_stored(row)
                .skip_while(|it| it.text != WHOLE_ROW_FUNCTION)
                .nth(4)
        {
            let count = counts
                .entry(unquote_text(alias.text).to_ascii_lowercase())
                .or_default();
            *count = position.max(*count);
        }
    }
    counts
}

impl StoredNames {
    pub fn for_expression(sql: &str) -> Self {
        Self {
            relations: Vec::new(),
            literals: Vec::from_iter(iter_bound_names(sql).map(|it| unquote_text(it).into_owned())),
            field_counts: count_read_fields(sql),
        }
    }

    /// `sql` is the translation of `source`, which is the query of a view in `namespace`.
    pub fn for_query(
        source: &str,
        sql: &str,
        namespace: Namespace,
        schema: Schema<'_>,
    ) -> Result<Self, SqlError> {
        let object = StoredObject {
            namespace,
            kind: ObjectKind::View,
            name: String::new(),
            table_name: String::new(),
            sql: format!("AS {sql}"),
        };
        let (outline, mut names) = (Outline::parse(&object), Self::for_expression(sql));
        let mut indexes_by_alias = HashMap::new();
        for item in &outline.sources {
            let Some(name_index) = item.name_index else {
                continue;
            };
            let name = unquote_text(outline.tokens[name_index].text);
            let item_namespace =
                (item.namespace).or(Some(namespace).filter(|it| *it == Namespace::Main));
            if outline.is_relation(item, &name)
                && let Some(relation) = schema.find_relation(item_namespace, &*name)?
            {
                let index = names.add_relation(relation);
                indexes_by_alias.insert(
                    outline.get_name(item.alias_index.unwrap_or(name_index)),
                    index,
                );
            }
        }
        let mut cursor = TokenCursor::for_stored(sql);
        while let Some(token) = cursor.advance() {
            // A whole row gains the columns of its relation.
            if token.text == WHOLE_ROW_FUNCTION && cursor.accept("(") {
                cursor.take_until(&[")"])?;
            } else if token.is_name()
                && cursor.accept(".")
                && let Some(index) =
                    indexes_by_alias.get(&unquote_text(token.text).to_ascii_lowercase())
                && let Ok(name) = cursor.take_name()
            {
                let used = &mut names.relations[*index];
                for (column, is_read) in
                    used.relation.columns.iter().zip(&mut used.are_columns_read)
                {
                    *is_read |= column.name.eq_ignore_ascii_case(&name);
                }
            }
        }
        names.subtract_qualified_uses(source);
        Ok(names)
    }

    /// Returns its index in `relations`.
    fn add_relation(&mut self, relation: Arc<Relation>) -> usize {
        let index = (self.relations.iter())
            .position(|it| Arc::ptr_eq(&it.relation, &relation))
            .unwrap_or(self.relations.len());
        if index == self.relations.len() {
            self.relations.push(UsedRelation {
                are_columns_read: vec![false; relation.columns.len()],
                relation,
                precedence: 0,
            });
        }
        self.relations[index].precedence += 1;
        index
    }

    fn subtract_qualified_uses(&mut self, source: &str) {
        let tokens = Vec::from_iter(Lexer::new(source));
        for (index, [schema, dot, name]) in tokens.array_windows().enumerate() {
            if dot.text == "."
                && !tokens
                    .get(index + 3)
                    .is_some_and(|it| it.is_any(&[".", "("]))
                && let Ok(schema) = TokenCursor::new(schema.text).take_identifier()
                && let Ok(name) = TokenCursor::new(name.text).take_identifier()
            {
                for used in &mut self.relations {
                    used.precedence -= isize::from(
                        get_schema_name(&used.relation) == schema.text
                            && has_own_name(&used.relation, &name),
                    );
                }
            }
        }
    }

    pub fn iter_relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.iter().map(|it| &*it.relation)
    }

    /// Returns the relation that `path` denoted, unless it has a schema.
    pub fn find_relation(&self, path: &[Identifier]) -> Option<Arc<Relation>> {
        let [name] = path else { return None };
        let candidates = (self.relations.iter()).filter(|it| has_own_name(&it.relation, name));
        let used = candidates.max_by_key(|it| it.precedence)?;
        Some(used.relation.clone())
    }

    /// Returns how many fields `ROW(alias.*)` had, where `alias` is that of the generated text.
    pub fn find_field_count(&self, alias: &str) -> Option<usize> {
        self.field_counts.get(&alias.to_ascii_lowercase()).copied()
    }

    /// Returns whether the definition reads each column of `relation`.
    pub fn find_read_columns(&self, relation: &Relation) -> Option<&[bool]> {
        let used = (self.relations.iter()).find(|it| {
            (it.relation.namespace, &it.relation.name) == (relation.namespace, &relation.name)
        })?;
        (relation.kind != RelationKind::Virtual).then_some(&used.are_columns_read)
    }

    /// Returns whether a `*`, a `TABLE` or a `NATURAL` join in `source` may cover a column that the definition does not read.
    pub fn may_cover_unread_column(&self, source: &str) -> bool {
        let tokens = Vec::from_iter(Lexer::new(source));
        let has_star = (tokens.array_windows()).any(|[previous, token]| {
            token.text == "*" && previous.is_any(&["SELECT", "DISTINCT", "ALL", ",", "."])
        });
        (has_star || tokens.iter().any(|it| it.is_any(&["TABLE", "NATURAL"])))
            && (self.relations.iter()).any(|it| it.are_columns_read.contains(&false))
    }

    /// Returns the same names, except that they hide no column.
    pub fn with_all_columns(&self) -> Self {
        let mut names = self.clone();
        (names.relations.iter_mut()).for_each(|it| it.are_columns_read.fill(true));
        names
    }

    /// Returns the same names, except that `path` decides between relations with one name.
    pub fn with_search_path(&self, path: &SearchPath) -> Self {
        let mut names = self.clone();
        for used in &mut names.relations {
            let index = (path.iter_schemas()).position(|it| it == get_schema_name(&used.relation));
            used.precedence = index.map_or(isize::MIN, |it| -(it as isize));
        }
        names
    }

    /// Returns the qualified name that the `regclass` literal `text` denoted, unless it has a schema or that is unclear.
    pub fn find_literal(&self, text: &str) -> Option<&str> {
        let [name] = <[_; 1]>::try_from(parse_names(text, '.')?).ok()?;
        let has_name =
            |it: &&String| parse_names(it, '.').is_some_and(|path| path.last() == Some(&name));
        let mut candidates = self.literals.iter().filter(has_name);
        let first = candidates.next()?;
        candidates.all(|it| it == first).then_some(first)
    }

    /// Returns a path for the names of which the generated text has no trace, such as that of a type.
    pub fn guess_search_path(&self, own_schema: Option<&str>) -> SearchPath {
        let schemas = (own_schema.into_iter().chain([PUBLIC_SCHEMA])).chain(
            self.relations
                .iter()
                .map(|it| get_schema_name(&it.relation)),
        );
        SearchPath::parse(&Vec::from_iter(schemas.map(format_name)).join(",")).unwrap_or_default()
    }
}
