//! The functions that read the catalog. `routines/catalog_functions.rs` has their signatures.

mod privileges;
mod sizes;
mod statistics;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::codec::array::build_array;
use tenure_sql_core::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use tenure_sql_core::functions::FunctionResult;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::sequence_calls::SequenceTarget;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::builtins::{COLLATIONS, OPERATOR_CLASSES, OWNER_OID, TEMP_SCHEMA_OID, find_function};
use super::names::{Names, create_missing_error};
use super::objects::SequenceEntry;
use super::tables::get_class_oid;
use crate::schema::definition::Sequence;
use crate::schema::get_text;
use crate::schema::stored_catalog::FIRST_USER_OID;

/// An argument that a call omits is 0, false or empty.
#[derive(Clone, Copy)]
struct Arguments<'a>(&'a [Value<'a>]);

impl<'a> Arguments<'a> {
    fn get_integer(self, index: usize) -> i64 {
        self.0
            .get(index)
            .and_then(Value::to_exact_integer)
            .unwrap_or(0)
    }

    fn get_text(self, index: usize) -> &'a str {
        self.0.get(index).map_or("", get_text)
    }
}

pub(super) fn call_function(names: &Names<'_>, name: &str, values: &[Value<'_>]) -> FunctionResult {
    let (catalog, arguments) = (names.catalog, Arguments(values));
    let strict_count = if name == "format_type" {
        1
    } else {
        values.len()
    };
    if values
        .iter()
        .take(strict_count)
        .any(|value| *value == Value::Null)
    {
        return Ok(Value::Null);
    }
    let (oid, get_flag) = (arguments.get_integer(0) as u32, |index| {
        arguments.get_integer(index) != 0
    });
    Ok(match name {
        "format_type" if oid == 0 => "-".into(),
        "format_type" => {
            let modifier = values
                .get(1)
                .and_then(Value::to_exact_integer)
                .map(|it| it as i32);
            names
                .format_type(oid, modifier)
                .map_or("???".into(), Value::from)
        }
        "qualify_relation" => {
            let oid = names.resolve_name(Type::REGCLASS, arguments.get_text(0))?;
            let relation = names.catalog.relations.find(oid);
            relation.map(|it| names.qualify_relation(it)).into()
        }
        "regclass" | "bound_relation" => names
            .resolve_name(Type::REGCLASS, arguments.get_text(0))?
            .into(),
        _ if let Some(data_type) = name.strip_prefix("to_").and_then(Type::from_catalog_name) => {
            find_object(names, data_type, arguments.get_text(0))?.into()
        }
        "current_schema" => list_schema_names(names, false).next().into(),
        "current_schemas" => {
            build_array(1, list_schema_names(names, get_flag(0)), names.environment)?
        }
        "pg_my_temp_schema" => catalog
            .find_schema_name(TEMP_SCHEMA_OID)
            .map_or(0, |_| TEMP_SCHEMA_OID)
            .into(),
        "pg_table_is_visible" => catalog
            .relations
            .find(oid)
            .map(|it| names.is_relation_visible(it))
            .into(),
        "pg_type_is_visible" => names.is_type_visible(oid).into(),
        "pg_function_is_visible" => names.is_function_visible(oid).into(),
        "pg_collation_is_visible" => COLLATIONS
            .iter()
            .any(|it| it.0 == oid)
            .then_some(true)
            .into(),
        "pg_opclass_is_visible" => OPERATOR_CLASSES
            .iter()
            .any(|it| it.oid == oid)
            .then_some(true)
            .into(),
        "pg_relation_is_publishable" => catalog
            .relations
            .find(oid)
            .map(|it| it.kind == "r" && oid >= FIRST_USER_OID && it.schema_oid != TEMP_SCHEMA_OID)
            .into(),
        "acldefault" if values.len() == 2 => {
            let owner = match values[1].get_integer()? {
                oid if oid == i64::from(OWNER_OID) => names.environment.get_user_name(),
                oid => oid.to_string(),
            };
            build_array(
                1,
                privileges::list_default_privileges(get_text(&values[0]), &owner)?,
                names.environment,
            )?
        }
        "pg_get_userbyid" if oid == OWNER_OID => names.environment.get_user_name().into(),
        "pg_get_userbyid" => format!("unknown (OID={oid})").into(),
        "obj_description" | "shobj_description" => {
            let class_oid = values.get(1).map(|name| get_class_oid(get_text(name)));
            catalog
                .find_comment(oid, class_oid, 0)
                .map(str::to_owned)
                .into()
        }
        "col_description" => {
            let comment = catalog.find_comment(
                oid,
                Some(get_class_oid("pg_class")),
                arguments.get_integer(1) as usize,
            );
            comment.map(str::to_owned).into()
        }
        "parent_form" if let [table, column, value] = values => names
            .run_with_schema(|it| it.find_parent_form(get_text(table), get_text(column), value))?,
        "tenure_relation_statistic" => {
            statistics::find_statistic(names, oid, arguments.get_text(1))?.into()
        }
        "sequence_target" => find_sequence_target(names, oid)?.into(),
        "pg_sequence_last_value" => read_last_value(names, oid)?.into(),
        "pg_get_serial_sequence" => find_serial_sequence(names, arguments)?.into(),
        _ if name.starts_with("pg_get_") => format_definition(names, name, arguments)?.into(),
        _ if name.ends_with("_size") => sizes::measure_object(names, name, arguments)?.into(),
        _ => privileges::has_privilege(names, name, values)?.into(),
    })
}

fn list_schema_names<'a>(
    names: &'a Names<'_>,
    includes_implicit: bool,
) -> impl Iterator<Item = String> + 'a {
    let oids = names.list_path_schemas(includes_implicit).into_iter();
    oids.filter_map(|oid| names.catalog.find_schema_name(oid).map(str::to_owned))
}

/// Like a cast of `name` to `data_type`, but a missing object is no error.
fn find_object(names: &Names<'_>, data_type: Type, name: &str) -> Result<Option<u32>, SqlError> {
    const MISSING_STATES: [SqlState; 5] = [
        SqlState::AMBIGUOUS_FUNCTION,
        SqlState::INVALID_SCHEMA_NAME,
        SqlState::UNDEFINED_FUNCTION,
        SqlState::UNDEFINED_OBJECT,
        SqlState::UNDEFINED_TABLE,
    ];
    match names.resolve_name(data_type, name) {
        Err(error) if MISSING_STATES.contains(&error.state) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the argument for the functions of [`tenure_sql_core::sequence_calls`].
fn find_sequence_target(names: &Names<'_>, oid: u32) -> Result<String, SqlError> {
    let (state, message) = match (
        names.catalog.sequences.find(oid),
        names.catalog.relations.find(oid),
    ) {
        (Some(sequence), Some(relation))
            if let Some(query) = find_largest_id_query(names, sequence) =>
        {
            let rows = names.environment.query_rows(&query, &[])?;
            let target = SequenceTarget {
                name: relation.name.clone(),
                largest_id: Some(rows[0][0].to_exact_integer().unwrap_or(0).max(0)),
                ..Sequence::default().create_target(Type::Int8)
            };
            return Ok(target.encode_argument());
        }
        (Some(sequence), _) => {
            let argument = sequence.target.as_ref().map(|it| it.encode_argument());
            return argument.ok_or_else(|| {
                create_unsupported_error("using a sequence that was created before cluster version 5 and is no column's default", "From that version, it becomes usable once no transaction is open, or after ALTER SEQUENCE ... RESTART.")
            });
        }
        (None, Some(relation)) => (
            SqlState::WRONG_OBJECT_TYPE,
            format!("\"{}\" is not a sequence", relation.name),
        ),
        (None, None) => (
            SqlState::UNDEFINED_TABLE,
            format!("relation with OID {oid} does not exist"),
        ),
    };
    Err(SqlError::new(state, message))
}

/// Returns `None` unless `sequence` is that of a legacy key without a counter, whose column has the same OID.
fn find_largest_id_query(names: &Names<'_>, sequence: &SequenceEntry) -> Option<String> {
    sequence.target.is_none().then_some(())?;
    names.catalog.relations.iter().find_map(|table| {
        let key = table.columns.iter().find(|it| it.oid == sequence.oid)?;
        let (namespace, name) = table.storage.as_ref()?;
        let [key, name] = [&key.name, name].map(|it| quote_name(it));
        Some(format!(
            "SELECT max({key}) FROM {}.{name}",
            namespace.get_sqlite_name()
        ))
    })
}

fn read_last_value(names: &Names<'_>, oid: u32) -> Result<Option<i64>, SqlError> {
    if names.catalog.sequences.find(oid).is_none() {
        find_sequence_target(names, oid)?;
    }
    let Some((start, target)) = names
        .catalog
        .sequences
        .find(oid)
        .and_then(|it| Some((it.start, it.target.as_ref()?)))
    else {
        return Ok(None);
    };
    let sql = format!(
        "SELECT CAST(seq AS INTEGER) FROM {}.sqlite_sequence WHERE name = ?1",
        if target.is_temp { "temp" } else { "main" }
    );
    let stored_count = names
        .environment
        .query_rows(&sql, &[&target.table])?
        .first()
        .and_then(|row| row[0].to_exact_integer());
    let count = (names.environment).find_sequence_count(target.is_temp, &target.table);
    let count = count
        .or(stored_count)
        .filter(|count| *count > 0 && target.convert_to_count(start, false) != Ok(*count));
    Ok(count.map(|count| target.convert_to_value(count.min(target.get_max_count()))))
}

fn find_serial_sequence(
    names: &Names<'_>,
    arguments: Arguments<'_>,
) -> Result<Option<String>, SqlError> {
    let (relations, name) = (&names.catalog.relations, arguments.get_text(1));
    let table = relations.find(names.resolve_name(Type::REGCLASS, arguments.get_text(0))?);
    let column = table.and_then(|table| {
        table
            .columns
            .iter()
            .find(|it| it.name == name || table.ignores_case && it.name.eq_ignore_ascii_case(name))
    });
    let column =
        column.ok_or_else(|| create_missing_error(SqlState::UNDEFINED_COLUMN, "column", name))?;
    Ok(column
        .sequence_oid
        .and_then(|oid| relations.find(oid))
        .map(|sequence| names.qualify_relation(sequence)))
}

fn format_definition(
    names: &Names<'_>,
    name: &str,
    arguments: Arguments<'_>,
) -> Result<Option<String>, SqlError> {
    let (catalog, get_flag) = (names.catalog, |index| arguments.get_integer(index) != 0);
    let oid = match arguments.0.first() {
        Some(Value::Text(view)) if name == "pg_get_viewdef" => {
            names.resolve_name(Type::REGCLASS, view)?
        }
        _ => arguments.get_integer(0) as u32,
    };
    Ok(match name {
        _ if name.starts_with("pg_get_function")
            && let Some(entry) = catalog.routines.find(oid) =>
        {
            names.bind_routine(entry)?;
            names.describe_routine(name, entry)
        }
        "pg_get_functiondef" => None,
        "pg_get_expr" => names.format_node_tree(
            arguments.get_text(0),
            arguments.get_integer(1) as u32,
            get_flag(2),
        )?,
        "pg_get_constraintdef" => match catalog.constraints.find(oid) {
            Some(constraint) => Some(names.format_constraint(constraint, get_flag(1))?),
            None => names.format_domain_check(oid, get_flag(1))?,
        },
        "pg_get_indexdef" => match (catalog.indexes.find(oid), arguments.get_integer(1)) {
            (Some(index), 0) => Some(names.format_index(index, get_flag(2))?),
            (Some(index), number @ 1..) => {
                names.format_index_column(index, number as usize - 1, get_flag(2))?
            }
            _ => None,
        },
        "pg_get_statisticsobjdef" => (catalog.statistics_objects.find(oid))
            .map(|it| names.format_statistics_object(it))
            .transpose()?,
        "pg_get_statisticsobjdef_columns" => (catalog.statistics_objects.find(oid))
            .map(|it| names.format_statistics_keys(it))
            .transpose()?,
        "pg_get_triggerdef" => (catalog.triggers.find(oid))
            .map_or(Ok(None), |it| names.format_trigger(it, get_flag(1)))?,
        "pg_get_viewdef" => {
            (catalog.relations.find(oid)).map_or(Ok(None), |it| names.format_view(it))?
        }
        "pg_get_function_arguments" | "pg_get_function_identity_arguments" => {
            find_function(oid).map(|function| names.format_types(&function.argument_types, ", "))
        }
        "pg_get_function_result" => find_function(oid).map(|it| {
            format!(
                "{}{}",
                if it.returns_set { "SETOF " } else { "" },
                names.format_types(&[it.result_type], "")
            )
        }),
        _ => return Err(create_unknown_function_error(name)),
    })
}

fn create_unknown_function_error(name: &str) -> SqlError {
    create_argument_error(format!(
        "unknown catalog function \"{}\"",
        abbreviate_text(name)
    ))
}
