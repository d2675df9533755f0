//! The queries of views and materialized views, and what they depend on.

use std::collections::BTreeSet;

use tenure_protocol::SqlError;

use super::Loader;
use crate::ddl::Outline;
use crate::schema::definition::ViewDefinition;
use crate::schema::{Namespace, StoredObject};

impl Loader<'_> {
    /// `index` is that of the relation whose query `object` stores.
    pub(super) fn add_view_query(
        &mut self,
        index: usize,
        object: &StoredObject,
        view: ViewDefinition,
    ) {
        self.catalog.relations[index].view = Some(view.into());
        let outline = Outline::parse(object);
        for source in &outline.sources {
            let name = source.name_index.map(|it| outline.get_name(it));
            let namespace = source.namespace.unwrap_or(object.namespace);
            let name = name.filter(|it| outline.is_relation(source, it));
            self.view_sources
                .extend(name.map(|it| (index, namespace, it)));
        }
    }

    /// Turns the entry of a table into that of the materialized view whose query is `object`.
    pub(super) fn add_materialized_query(&mut self, object: &StoredObject) -> Result<(), SqlError> {
        let name = object.find_materialized_name();
        let Some(index) = name.and_then(|it| self.find_stored_relation(object.namespace, it))
        else {
            return Ok(());
        };
        let (relation, mut view) = (
            &mut self.catalog.relations[index],
            ViewDefinition::parse_stored(&object.sql)?,
        );
        relation.kind = "m";
        // Only the table follows the rename of a column.
        for (name, column) in view.column_names.iter_mut().zip(&relation.columns) {
            name.text.clone_from(&column.name);
        }
        let oid = relation.oid;
        self.catalog
            .add_routine_calls(("pg_class", oid), &object.sql);
        self.add_view_query(index, object, view);
        Ok(())
    }

    /// A view depends on its relations itself. `pg_dump` orders the refreshes of materialized views only by the
    /// dependencies of rules, so if there is one, each view also gets a rule with the view's OID.
    pub(super) fn resolve_view_references(&mut self) {
        let mut pairs = BTreeSet::new();
        for (index, namespace, name) in &self.view_sources {
            let mut namespaces = [*namespace, Namespace::Main].into_iter();
            pairs.extend(
                namespaces.find_map(|it| Some([*index, self.find_stored_relation(it, name)?])),
            );
        }
        let has_rules = self.catalog.relations.iter().any(|it| it.kind == "m");
        for indexes in pairs {
            let [dependent, referenced] = indexes.map(|it| self.catalog.relations[it].oid);
            self.add_dependency(("pg_class", dependent), ("pg_class", referenced), 0, "n");
            if has_rules {
                self.add_dependency(("pg_rewrite", dependent), ("pg_class", referenced), 0, "n");
            }
        }
        let views = self
            .catalog
            .relations
            .iter()
            .filter(|it| has_rules && it.view.is_some());
        self.catalog.rule_oids = views.map(|it| it.oid).collect();
    }
}
