//! The contents of the catalog's tables.
//!
//! To fill a table, add its reader to [`find_reader`]. A table without one is empty. A column that its reader
//! does not know is NULL if it can be, and otherwise 0, false or empty.

mod constraints;
mod indexes;
mod relations;
mod routines;
mod system;
mod types;
mod user_types;

use tenure_sql_core::codec::array::build_array;
use tenure_sql_core::environment::{Environment, NoEnvironment};
use tenure_sql_core::text_search::Configuration;
use tenure_sql_core::value::Value;

use super::builtins::{
    ACCESS_METHODS, COLLATIONS, FUNCTIONS, LANGUAGES, OPERATOR_CLASSES, TABLESPACES,
};
use super::objects::{Catalog, ColumnEntry};

/// The index of an object in its list, and for a column also its index in that relation.
pub(super) type RowKey = (usize, usize);
type ColumnReader = for<'a> fn(&'a Catalog, RowKey, &str, &dyn Environment) -> Option<Value<'a>>;

pub(super) struct TableReader {
    pub list_rows: fn(&Catalog) -> Vec<RowKey>,
    pub read_column: ColumnReader,
}

fn define_reader(list_rows: fn(&Catalog) -> Vec<RowKey>, read_column: ColumnReader) -> TableReader {
    TableReader {
        list_rows,
        read_column,
    }
}

#[rustfmt::skip]
pub(super) fn find_reader(table_name: &str) -> TableReader {
    match table_name {
        "pg_am" => define_reader(|_| list_all(&ACCESS_METHODS), |_, row, name, _| system::read_access_method(row.0, name)),
        "pg_attrdef" => define_reader(|it| list_columns(it, |column| column.default.is_some()), |it, row, name, _| relations::read_column(&it.relations[row.0], row.1, name)),
        "pg_attribute" => define_reader(|it| list_columns(it, |_| true), |it, row, name, _| relations::read_column(&it.relations[row.0], row.1, name)),
        "pg_authid" => define_reader(|_| list_all(&[()]), |_, _, name, environment| system::read_role(name, environment)),
        "pg_class" => define_reader(|it| list_all(&it.relations), |it, row, name, environment| relations::read_class(it, &it.relations[row.0], name, environment)),
        "pg_collation" => define_reader(|_| list_all(&COLLATIONS), |_, row, name, _| system::read_collation(row.0, name)),
        "pg_constraint" => define_reader(|it| [list_all(&it.constraints), user_types::list_members(it, true)].concat(), |it, row, name, _| match row {
            (index, 0) => constraints::read_constraint(it, &it.constraints[index], name),
            (index, _) => user_types::read_member(it, index, name),
        }),
        "pg_database" => define_reader(|_| list_all(&[()]), |it, _, name, environment| system::read_database(it, name, environment)),
        "pg_depend" => define_reader(|it| list_all(&it.dependencies), |it, row, name, _| constraints::read_dependency(&it.dependencies[row.0], name)),
        "pg_description" => define_reader(|it| system::list_comments(it, false), |it, row, name, _| system::read_comment(&it.comments[row.0], name)),
        "pg_enum" => define_reader(|it| user_types::list_members(it, false), |it, row, name, _| user_types::read_member(it, row.0, name)),
        "pg_extension" => define_reader(|it| list_all(&it.extensions), |it, row, name, _| system::read_extension(&it.extensions[row.0], name)),
        "pg_index" => define_reader(|it| list_all(&it.indexes), |it, row, name, _| indexes::read_index(it, &it.indexes[row.0], name)),
        "pg_language" => define_reader(|_| list_all(&LANGUAGES), |_, row, name, _| system::read_named_object(LANGUAGES[row.0], name)),
        "pg_namespace" => define_reader(|it| list_all(&it.schemas), |it, row, name, environment| system::read_schema(&it.schemas[row.0], name, environment)),
        "pg_opclass" => define_reader(|_| list_all(&OPERATOR_CLASSES), |_, row, name, _| indexes::read_operator_class(&OPERATOR_CLASSES[row.0], name)),
        "pg_proc" => define_reader(|it| list_all(&vec![(); FUNCTIONS.len() + it.routines.len()]), |it, row, name, environment| match row.0.checked_sub(FUNCTIONS.len()) {
            Some(index) => routines::read_routine(&it.routines[index], name, environment),
            None => types::read_function(&FUNCTIONS[row.0], name),
        }),
        "pg_rewrite" => define_reader(|it| list_all(&it.rule_oids), |it, row, name, _| relations::read_rule(it.rule_oids[row.0], name)),
        "pg_sequence" => define_reader(|it| list_all(&it.sequences), |it, row, name, _| relations::read_sequence(&it.sequences[row.0], name)),
        "pg_shdescription" => define_reader(|it| system::list_comments(it, true), |it, row, name, _| system::read_comment(&it.comments[row.0], name)),
        "pg_statistic_ext" => define_reader(|it| list_all(&it.statistics_objects), |it, row, name, _| indexes::read_statistics_object(it, &it.statistics_objects[row.0], name)),
        "pg_tablespace" => define_reader(|_| list_all(&TABLESPACES), |_, row, name, _| system::read_named_object(TABLESPACES[row.0], name)),
        "pg_ts_config" => define_reader(|_| list_all(&Configuration::ALL), |_, row, name, _| system::read_search_configuration(Configuration::ALL[row.0], name)),
        "pg_type" => define_reader(|it| list_all(&it.types), |it, row, name, environment| types::read_type(it, &it.types[row.0], name, environment)),
        "pg_trigger" => define_reader(|it| list_all(&it.triggers), |it, row, name, _| constraints::read_trigger(it, &it.triggers[row.0], name)),
        _ => define_reader(|_| Vec::new(), |_, _, _, _| None),
    }
}

fn list_all<T>(objects: &[T]) -> Vec<RowKey> {
    (0..objects.len()).map(|index| (index, 0)).collect()
}

fn list_columns(catalog: &Catalog, is_listed: fn(&ColumnEntry) -> bool) -> Vec<RowKey> {
    let keys = catalog
        .relations
        .iter()
        .enumerate()
        .flat_map(|(relation_index, relation)| {
            let columns = relation.columns.iter().enumerate();
            columns
                .filter(move |(_, column)| is_listed(column))
                .map(move |(index, _)| (relation_index, index))
        });
    keys.collect()
}

/// A vector has the `lower_bound` 0.
fn create_array<T: Into<Value<'static>>>(
    lower_bound: i64,
    elements: impl IntoIterator<Item = T>,
) -> Value<'static> {
    build_array(lower_bound, elements, &NoEnvironment)
        .expect("an array of a row's columns is within the size limit")
}
