//! What translation needs to know about a database's tables and views.

use std::sync::Arc;

pub trait Schema {
    /// Returns the table or view that SQLite would resolve `name` to: temp objects first, ignoring
    /// ASCII case.
    fn find_relation(&self, name: &str) -> Option<Arc<Relation>>;

    /// Returns the tables that the foreign keys of `table` name.
    fn list_referenced_tables(&self, _table: &str) -> Vec<String> {
        Vec::new()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Relation {
    pub columns: Vec<RelationColumn>,
    /// The `CREATE VIEW` statement, if this is a view.
    pub view_sql: Option<String>,
}

/// One row of `SELECT name, type, hidden FROM pragma_table_xinfo(?1)`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelationColumn {
    pub name: String,
    pub declared_type: String,
    /// 0 for an ordinary column, 1 for a virtual table's hidden one, 2 or 3 for a generated one.
    pub hidden: i64,
}

impl RelationColumn {
    /// Returns whether `*` includes this column.
    pub(crate) fn is_visible(&self) -> bool {
        self.hidden != 1
    }

    /// Returns whether an INSERT without a column list supplies this column.
    pub(crate) fn is_insertable(&self) -> bool {
        self.hidden == 0
    }
}
