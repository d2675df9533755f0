//! The names and columns of the catalog's tables, which are those of PostgreSQL 15.

use std::sync::LazyLock;

use tenure_protocol::statement::TypeOid;
use tenure_sql_core::tsv::parse_rows;
use tenure_sql_core::types::Type;

use crate::schema::Column;

pub(crate) struct SystemTable {
    /// In [`SYSTEM_TABLES`].
    pub index: usize,
    pub oid: u32,
    pub name: &'static str,
    /// The last is the hidden `tableoid`.
    pub columns: Vec<Column>,
    /// For SQLite's planner. Only the proportions matter.
    pub estimated_row_count: usize,
}

/// In the order of their names. `scripts/update-builtin-catalog` writes the file.
pub(super) static SYSTEM_TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    let rows = parse_rows(include_str!("system_tables.tsv"), |row| {
        (row.take_number(), row.take_text(), row.take_text())
    });
    let table_oid = Column {
        is_hidden: true,
        ..Column::new("tableoid", Type::Oid)
    };
    let tables = rows
        .into_iter()
        .enumerate()
        .map(|(index, (oid, name, columns))| SystemTable {
            index,
            oid,
            name,
            columns: columns
                .split(',')
                .map(parse_column)
                .chain([table_oid.clone()])
                .collect(),
            estimated_row_count: match name {
                "pg_attribute" => 20_000,
                "pg_class" | "pg_constraint" | "pg_depend" | "pg_type" => 4000,
                "pg_attrdef" | "pg_description" | "pg_index" | "pg_proc" | "pg_sequence" => 2000,
                "pg_opclass" | "pg_rewrite" | "pg_trigger" => 200,
                // Their values depend on the session, so they can have no index.
                "pg_authid" | "pg_database" => 1,
                _ => 8,
            },
        });
    tables.collect()
});

/// `text` is a name, a space and a type's OID, with a question mark if the column can be NULL.
fn parse_column(text: &str) -> Column {
    let (name, type_oid) = text
        .trim_end_matches('?')
        .split_once(' ')
        .expect("a column has a type");
    let data_type = type_oid
        .parse()
        .ok()
        .and_then(|oid| Type::from_oid(TypeOid(oid)));
    Column {
        is_not_null: !text.ends_with('?'),
        ..Column::new(name, data_type.expect("the type is registered"))
    }
}

pub(crate) fn find_system_table(name: &str) -> Option<&'static SystemTable> {
    name.starts_with("pg_").then_some(())?;
    Some(
        &SYSTEM_TABLES[SYSTEM_TABLES
            .binary_search_by_key(&name, |table| table.name)
            .ok()?],
    )
}

/// Returns the OID of the catalog table `name`.
pub(super) fn get_class_oid(name: &str) -> u32 {
    find_system_table(name).map_or(0, |table| table.oid)
}

impl SystemTable {
    /// Returns about how many rows have one value in a column, or `None` if a scan is as good as a lookup.
    pub fn estimate_lookup(&self, column_index: usize) -> Option<usize> {
        let name = &*self
            .columns
            .get(column_index)
            .filter(|_| self.estimated_row_count > 1)?
            .name;
        Some(match name {
            "oid" | "indexrelid" | "seqrelid" => 1,
            "attrelid" => 10,
            "attname" => 200,
            _ if ["name", "relid", "objid", "objoid", "indid", "ev_class"]
                .iter()
                .any(|it| name.ends_with(it)) =>
            {
                2
            }
            _ => self.estimated_row_count / 2,
        })
    }
}
