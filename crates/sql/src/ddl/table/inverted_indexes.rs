//! Decides which `gin` indexes get entries, and builds those that an earlier release has left empty.

use tenure_protocol::{ClusterVersion, SqlError};
use tenure_sql_core::inverted::{TermKind, format_kinds};

use super::TableEditor;
use crate::ddl::expressions::SourceKind;
use crate::ddl::script::Script;
use crate::schema::definition::{IndexDefinition, IndexKey, QualifiedName};
use crate::schema::{Migration, Namespace};

/// PostgreSQL's limit. A term has one byte for the position of its key.
const MAX_KEY_COUNT: usize = 32;

impl TableEditor<'_, '_> {
    /// Returns [`IndexDefinition::term_kinds`] for a `gin` index whose `keys` have `kinds`.
    pub(super) fn format_term_kinds(
        &self,
        keys: &[IndexKey],
        mut kinds: Vec<TermKind>,
    ) -> Option<String> {
        let table = &self.current.table;
        let version = self.script.schema.get_source().get_cluster_version();
        let can_build = version >= Migration::INVERTED_INDEX_VERSION
            && table.has_rowid
            && keys.len() <= MAX_KEY_COUNT
            && keys.iter().all(|it| !it.is_descending);
        // A legacy column can have values of any type.
        for (key, kind) in keys.iter().zip(&mut kinds) {
            let index = key
                .get_column_name()
                .and_then(|it| table.find_stored_column(it));
            if index.is_some_and(|it| table.columns[it].is_legacy) {
                *kind = TermKind::Unused;
            }
        }
        format_kinds(&kinds).filter(|_| can_build)
    }
}

impl Migration {
    /// An earlier writer would leave such an index stale.
    pub(crate) const INVERTED_INDEX_VERSION: ClusterVersion = ClusterVersion(7);
}

/// Replaces the index `stored_name` of the main database, if it is empty and can have entries.
pub(crate) fn build_inverted_index(
    script: &mut Script<'_>,
    stored_name: &str,
) -> Result<(), SqlError> {
    let objects = (script.schema).list_objects_in(
        Namespace::Main,
        "type = 'index' AND name = ?1",
        &[stored_name],
    )?;
    let Some(mut index) = objects
        .first()
        .map(|it| IndexDefinition::parse_stored(&it.sql))
        .transpose()?
    else {
        return Ok(());
    };
    if !index.is_unbuilt_inverted() {
        return Ok(());
    }
    let table_name = QualifiedName {
        namespace: Some(Namespace::Main),
        name: index.table_name.clone().into(),
    };
    let mut editor = TableEditor::open_by_name(script, &table_name)?;
    index.term_kinds = Some(String::new());
    editor.resolve_index(&mut index, SourceKind::Stored)?;
    if let Some(position) = editor
        .find_index(&index.name)
        .filter(|_| index.term_kinds.is_some())
    {
        editor.current.indexes[position] = index;
        editor.finish()?;
    }
    Ok(())
}
