//! Adds the enums, composite types and domains to a catalog.

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::errors::is_source_error;
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::types::{
    ARRAY_TYPE_OFFSET, Domain, FIRST_USER_OID, ROW_TYPE_OFFSET, TypeBody, UserType,
    format_bound_qualifier, list_dropped_numbers,
};

use super::{Loader, PARSING_COST};
use crate::catalog::builtins::PUBLIC_SCHEMA_OID;
use crate::catalog::objects::{ColumnEntry, TypeEntry, TypeKind};
use crate::catalog::tables::get_class_oid;
use crate::compile::compile_table_expression;
use crate::schema::Namespace;
use crate::schema::definition::TableDefinition;
use crate::schema::stored_catalog::EntryKey;

impl Loader<'_> {
    pub(super) fn add_declared_types(&mut self) -> Result<(), SqlError> {
        let mut types = self.schema.list_declared_types()?.to_vec();
        for user_type in &mut types {
            if let Some(default_sql) = self.recover_default_sql(user_type)?
                && let TypeBody::Domain(domain) = &mut Arc::make_mut(user_type).body
            {
                domain.default_sql = Some(default_sql);
            }
        }
        self.catalog.declared_types = types.clone();
        for (index, user_type) in types.iter().enumerate() {
            let (oid, relation_oid) = (user_type.oid.0, user_type.oid.0 - ROW_TYPE_OFFSET);
            let schema_oid = user_type
                .schema
                .as_ref()
                .and_then(|it| self.catalog.find_schema(it))
                .unwrap_or(PUBLIC_SCHEMA_OID);
            let mut kind = TypeKind::Declared { index };
            if let TypeBody::Composite(fields) = &user_type.body {
                let index = self.add_relation(relation_oid, schema_oid, &user_type.name, "c");
                self.catalog.relations[index].columns = fields
                    .iter()
                    .map(|it| ColumnEntry::new(&it.name, it.data_type))
                    .collect();
                self.catalog.relations[index].dropped_numbers = list_dropped_numbers(fields);
                kind = TypeKind::Row { relation_oid };
            }
            let (name, array_oid) = (user_type.name.clone(), relation_oid + ARRAY_TYPE_OFFSET);
            self.add_type(TypeEntry {
                oid,
                schema_oid,
                name,
                array_oid,
                kind,
            });
            let member_count = user_type
                .as_domain()
                .map_or(user_type.get_labels().len(), |it| it.checks.len());
            self.catalog
                .type_members
                .extend((0..member_count).map(|member_index| (index, member_index)));
            let comment = self
                .oids
                .entries
                .get(&EntryKey::for_type(user_type))
                .and_then(|it| it.comment.clone());
            self.catalog
                .comments
                .extend(comment.map(|text| ((oid, get_class_oid("pg_type"), 0), text)));

            self.add_dependency(("pg_type", oid), ("pg_namespace", schema_oid), 0, "n");
            self.add_dependency(("pg_type", array_oid), ("pg_type", oid), 0, "i");
            if let Some(domain) = user_type.as_domain() {
                for sql in domain
                    .checks
                    .iter()
                    .map(|it| &it.sql)
                    .chain(&domain.default_sql)
                {
                    self.catalog.add_routine_calls(("pg_type", oid), sql);
                }
            }
            let parts = user_type
                .get_fields()
                .iter()
                .map(|it| it.data_type)
                .chain(user_type.as_domain().map(|it| it.base_type));
            for part_oid in parts
                .map(|it| it.get_oid().0)
                .filter(|it| *it >= FIRST_USER_OID)
            {
                self.add_dependency(("pg_type", oid), ("pg_type", part_oid), 0, "n");
            }
        }
        Ok(())
    }

    /// Returns the translation of a domain's default that an earlier release has stored only in columns. Each session
    /// translated it anew, so a column whose copy differs from the first one is shown with a default of its own.
    fn recover_default_sql(&mut self, user_type: &UserType) -> Result<Option<String>, SqlError> {
        let Some(Domain {
            default: Some(source),
            default_sql: None,
            base_type,
            ..
        }) = user_type.as_domain()
        else {
            return Ok(None);
        };
        let schema = self.schema.with_default_path().without_temp();
        let translation = match compile_table_expression(source, None, Some(*base_type), schema) {
            Err(error) if !is_source_error(&error) => return Err(error),
            result => result.ok().filter(|it| !it.has_local_time_literal),
        };
        let new_sql = translation.map(|it| it.sql);
        if (new_sql.as_ref()).is_some_and(|sql| iter_routine_ids(sql).next().is_none()) {
            return Ok(new_sql);
        }
        let (qualifier, mut first_sql) = (format_bound_qualifier(user_type.oid), None);
        let condition = "type = 'table' AND instr(sql, ?1)";
        for object in schema.list_objects_in(Namespace::Main, condition, &[&qualifier])? {
            (schema.get_source()).record_work(PARSING_COST * object.sql.len())?;
            let key = (Namespace::Main, object.name.to_ascii_lowercase());
            let (Some(table), Some(&index)) = (
                TableDefinition::parse_stored(&object.sql)?,
                self.stored_relations.get(&key),
            ) else {
                continue;
            };
            let entries = &mut self.catalog.relations[index].columns;
            for (column, entry) in table.columns.iter().zip(entries) {
                if let (Some(domain), Some(default)) = (&column.domain, &column.default)
                    && domain.provides_default
                    && domain.qualifier == qualifier
                    && *first_sql.get_or_insert_with(|| default.sql.clone()) != default.sql
                {
                    entry.default = Some(default.clone());
                }
            }
        }
        Ok(first_sql.or(new_sql))
    }
}
