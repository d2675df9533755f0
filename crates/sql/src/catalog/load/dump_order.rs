//! Adds the dependencies that only order a dump. A parallel `pg_restore` follows no other order.

use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::search_path::parse_names;
use tenure_sql_core::types::iter_used_types;

use super::Loader;
use crate::bound_names::iter_bound_names;
use crate::catalog::builtins::PUBLIC_SCHEMA_OID;
use crate::catalog::objects::{Catalog, ConstraintBody};

type ObjectId = (&'static str, u32);

impl Catalog {
    /// `literal` is a string, with its quotes.
    fn find_named_relation(&self, literal: &str) -> Option<ObjectId> {
        let relation = match &parse_names(&unquote_text(literal), '.')?[..] {
            [name] => self.find_relation(PUBLIC_SCHEMA_OID, name),
            [schema, name] => self.find_relation(self.find_schema(schema)?, name),
            _ => None,
        };
        relation.map(|it| ("pg_class", it.oid))
    }

    /// Returns the objects that the default of a parameter may name.
    fn list_default_references(&self, source: &str) -> Vec<ObjectId> {
        let (tokens, mut objects) = (Vec::from_iter(Lexer::new(source)), Vec::new());
        for (index, token) in tokens.iter().enumerate() {
            let is_at = |index: usize, text: &str| {
                tokens.get(index).is_some_and(|it| it.matches_text(text))
            };
            if token.is_string()
                && (is_at(index + 2, "regclass") || is_at(index.wrapping_sub(2), "nextval"))
            {
                objects.extend(self.find_named_relation(token.text));
            } else if is_at(index + 1, "(")
                && let Some([name]) = parse_names(token.text, '.').as_deref()
            {
                let oids = self.routines_by_name.get(name).into_iter().flatten();
                objects.extend(oids.map(|oid| ("pg_proc", *oid)));
            }
        }
        objects
    }
}

impl Loader<'_> {
    pub(super) fn add_literal_dependencies(&mut self) {
        let (catalog, mut texts) = (&self.catalog, Vec::new());
        for relation in catalog.relations.iter() {
            texts.extend(
                (relation.view.iter()).map(|it| (("pg_class", relation.oid), &it.query.sql)),
            );
            for column in &relation.columns {
                texts.extend(
                    (column.default.iter()).map(|it| (("pg_attrdef", column.oid), &it.sql)),
                );
            }
        }
        for constraint in catalog.constraints.iter() {
            if let ConstraintBody::Check(condition) = &constraint.body {
                texts.push((("pg_constraint", constraint.oid), &condition.sql));
            }
        }
        let mut pairs = Vec::new();
        for (dependent, sql) in texts {
            let relations = iter_bound_names(sql).filter_map(|it| catalog.find_named_relation(it));
            pairs.extend(relations.map(|it| (dependent, it)));
        }
        for routine in catalog.routines.iter().map(|it| &it.routine) {
            let defaults =
                (routine.definition.parameters.iter()).filter_map(|it| it.default.as_deref());
            let objects = defaults.flat_map(|it| catalog.list_default_references(it));
            pairs.extend(objects.map(|it| (("pg_proc", routine.oid), it)));
        }
        for sequence in catalog.relations.iter().filter(|it| it.kind == "S") {
            pairs.push((
                ("pg_class", sequence.oid),
                ("pg_namespace", sequence.schema_oid),
            ));
        }
        for user_type in &catalog.declared_types {
            let texts = user_type.as_domain().into_iter().flat_map(|domain| {
                let checks = domain.checks.iter().flat_map(|it| [&it.source, &it.sql]);
                checks.chain(&domain.default).chain(&domain.default_sql)
            });
            let oids = (texts.flat_map(|it| iter_used_types(it)))
                .filter(|oid| catalog.declared_types.iter().any(|it| it.oid == *oid));
            pairs.extend(oids.map(|oid| (("pg_type", user_type.oid.0), ("pg_type", oid.0))));
        }
        for (dependent, referenced) in pairs.into_iter().filter(|it| it.0 != it.1) {
            self.add_dependency(dependent, referenced, 0, "n");
        }
    }

    /// Makes each trigger and constraint follow its table, and each foreign key its parent and that one's index.
    pub(super) fn add_table_dependencies(&mut self) {
        let (catalog, mut dependencies) = (&self.catalog, Vec::new());
        for trigger in catalog.triggers.iter() {
            dependencies.push((("pg_trigger", trigger.oid), trigger.table_oid, 0, "a"));
        }
        for constraint in catalog.constraints.iter() {
            let dependent = ("pg_constraint", constraint.oid);
            if constraint.column_numbers.is_empty() {
                dependencies.push((
                    dependent,
                    catalog.relations[constraint.table_index].oid,
                    0,
                    "a",
                ));
            }
            if let ConstraintBody::Foreign {
                parent_oid,
                parent_numbers,
                ..
            } = &constraint.body
            {
                dependencies
                    .extend((parent_numbers.iter()).map(|it| (dependent, *parent_oid, *it, "n")));
                dependencies.push((dependent, constraint.index_oid, 0, "n"));
            }
        }
        // The parent of a legacy key, or its index, can be missing.
        for (dependent, oid, number, kind) in dependencies.into_iter().filter(|it| it.1 != 0) {
            self.add_dependency(dependent, ("pg_class", oid), number, kind);
        }
    }
}
