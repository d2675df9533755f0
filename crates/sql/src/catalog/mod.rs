//! `pg_catalog` and `information_schema`.
//!
//! The first statement that needs them loads a [`Catalog`]: every object of one version of the schema, with its
//! OID. A catalog table is a list of those objects and a function that computes a column ([`rows`]), which SQLite
//! reads through [`crate::row_source`]. A catalog view is a query in `views.sql`, which replaces its name.

mod bound_text;
mod builtins;
mod definitions;
mod deparse;
mod extension_names;
mod functions;
mod load;
mod load_routines;
mod names;
mod objects;
mod routines;
mod rows;
mod scan;
mod tables;
mod view_text;
mod views;

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::environment::{Environment, SystemCatalog};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

pub(crate) use self::builtins::find_operator_class;
pub(crate) use self::definitions::format_index_keys;
use self::objects::Catalog;
use self::scan::TableCache;
pub(crate) use self::tables::find_system_table;
pub(crate) use self::views::find_system_view;
use crate::routines::{MemoryReservation, measure_retained_size};
use crate::schema::{Schema, SchemaCache, SchemaSource};

struct LoadedCatalog {
    catalog: Catalog,
    tables: TableCache,
    _reservation: MemoryReservation,
}

/// Returns the catalog of the schema that `source` has. Its memory is reserved until it is dropped.
pub fn load_catalog(source: &dyn SchemaSource) -> Result<Arc<dyn SystemCatalog>, SqlError> {
    let environment = source.get_environment();
    let (catalog, size) = measure_retained_size(environment, || {
        load::load_objects(Schema::new(source, &SchemaCache::default()))
    })?;
    Ok(Arc::new(LoadedCatalog {
        catalog,
        tables: TableCache::new(),
        _reservation: environment.reserve_memory(size)?,
    }))
}

impl SystemCatalog for LoadedCatalog {
    fn resolve_name(
        &self,
        data_type: Type,
        name: &str,
        environment: &dyn Environment,
    ) -> Result<u32, SqlError> {
        names::Names::new(&self.catalog, environment).resolve_name(data_type, name)
    }

    fn format_name(
        &self,
        data_type: Type,
        oid: u32,
        environment: &dyn Environment,
    ) -> Result<Option<String>, SqlError> {
        names::Names::new(&self.catalog, environment).format_name(data_type, oid)
    }

    fn call_function(
        &self,
        name: &str,
        arguments: &[Value<'_>],
        environment: &dyn Environment,
    ) -> Result<Value<'static>, SqlError> {
        let names = names::Names::new(&self.catalog, environment);
        Ok(match functions::call_function(&names, name, arguments)? {
            Value::Text(definition) if name.starts_with("pg_get_") => names
                .qualify_extension_names(names.replace_bound_names(&definition))
                .into(),
            value => value,
        })
    }

    fn find_rows(
        &self,
        table_index: usize,
        key: Option<(usize, &Value<'_>)>,
        environment: &dyn Environment,
    ) -> Result<Vec<u32>, SqlError> {
        // Reading a value cannot fail.
        if tables::SYSTEM_TABLES[table_index].name == "pg_proc" {
            let names = names::Names::new(&self.catalog, environment);
            (self.catalog.routines.iter()).try_for_each(|it| names.bind_routine(it))?;
        }
        self.tables
            .find_rows(&self.catalog, table_index, key, environment)
    }

    fn read_value(
        &self,
        table_index: usize,
        row_index: u32,
        column_index: usize,
        environment: &dyn Environment,
    ) -> Value<'_> {
        self.tables.read_value(
            &self.catalog,
            table_index,
            row_index,
            column_index,
            environment,
        )
    }
}
