//! Finds the order of the schemas in the `search_path` of a definition that uses several objects with one name.

use std::collections::HashSet;

use tenure_protocol::SqlError;
use tenure_sql_core::builtins::has_function;
use tenure_sql_core::errors::is_source_error;
use tenure_sql_core::quoting::{format_name, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::search_path::{SearchPath, parse_names};

use super::stored_names::get_schema_name;
use super::{Form, StoredContext, StoredNames, get_routine_schema};
use crate::bound_names::iter_bound_names;
use crate::resolve::{Placeholders, list_routine_oids};
use crate::schema::Schema;

/// Each needs a translation.
const MAX_PATH_COUNT: usize = 30;

/// Returns the schemas of those of `objects`, each a schema and a name, whose name another schema has too.
fn list_competing_schemas(objects: &[(String, String)]) -> impl Iterator<Item = String> {
    let has_same_name =
        |it: &&(String, String)| (objects.iter()).any(|other| other.0 != it.0 && other.1 == it.1);
    objects.iter().filter(has_same_name).map(|it| it.0.clone())
}

impl StoredContext {
    /// Changes the path so that `source` uses the objects that its translation `sql` does. Returns false if the
    /// order of the schemas matters, and none has that result.
    pub(super) fn resolve_shadowed_names(
        &mut self,
        form: Form<'_>,
        source: &str,
        sql: &str,
        schema: Schema<'_>,
    ) -> Result<bool, SqlError> {
        let mut candidates = Vec::new();
        for path in self.list_possible_paths(sql, schema)? {
            let mut context = self.clone();
            context.names = self.names.with_search_path(&path).into();
            context.search_path = path;
            if let Ok(resolution) =
                context.resolve_text(form, source, schema, Placeholders::None)?
            {
                candidates.push((resolution.sql, context));
            }
        }
        let list_objects = |sql: &str| {
            let mut relations = Vec::new();
            if let Form::Query(namespace) = form {
                let names = StoredNames::for_query("", sql, namespace, schema)?;
                relations.extend(
                    names
                        .iter_relations()
                        .map(|it| (it.namespace, it.name.clone())),
                );
            }
            Ok::<_, SqlError>((
                relations,
                Vec::from_iter(iter_routine_ids(sql)),
                Vec::from_iter(iter_bound_names(sql).map(str::to_owned)),
            ))
        };
        let translation_count = HashSet::<_>::from_iter(candidates.iter().map(|it| &it.0)).len();
        candidates.sort_by_key(|it| it.0 != sql);
        for (translation, context) in candidates {
            if translation_count == 1 || list_objects(&translation)? == list_objects(sql)? {
                *self = context;
                return Ok(true);
            }
        }
        Ok(translation_count == 0)
    }

    /// Returns no path unless a name in `sql` denotes objects in several schemas. Each of those is first in some path.
    fn list_possible_paths(
        &self,
        sql: &str,
        schema: Schema<'_>,
    ) -> Result<Vec<SearchPath>, SqlError> {
        let mut relations = Vec::from_iter((self.names.iter_relations()).map(|it| {
            (
                get_schema_name(it).to_owned(),
                it.get_own_name().to_string(),
            )
        }));
        let literals = iter_bound_names(sql).filter_map(|it| parse_names(&unquote_text(it), '.'));
        relations.extend(literals.filter_map(|it| <[_; 2]>::try_from(it).ok().map(Into::into)));
        let mut routines = Vec::new();
        for oid in list_routine_oids(sql) {
            let routine = match schema.get_routine(oid) {
                Err(error) if is_source_error(&error) => continue,
                result => result?,
            };
            let name = &routine.definition.name;
            routines.push((get_routine_schema(&routine).to_owned(), name.clone()));
            routines.extend(has_function(name).then(|| ("pg_catalog".to_owned(), name.clone())));
        }
        let mut schemas = Vec::from_iter(
            list_competing_schemas(&relations).chain(list_competing_schemas(&routines)),
        );
        schemas.sort();
        schemas.dedup();
        let mut paths = Vec::new();
        for first in &schemas {
            for second in schemas.iter().filter(|it| *it != first) {
                let names = ([first, second]
                    .into_iter()
                    .chain(&schemas)
                    .map(String::as_str))
                .chain(self.search_path.iter_schemas());
                paths.extend(SearchPath::parse(
                    &Vec::from_iter(names.map(format_name)).join(","),
                ));
            }
        }
        paths.truncate(MAX_PATH_COUNT);
        Ok(paths)
    }
}
