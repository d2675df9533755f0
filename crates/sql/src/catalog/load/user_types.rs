//! Adds the enums, composite types and domains to a catalog.

use tenure_protocol::SqlError;

use super::Loader;
use crate::catalog::builtins::PUBLIC_SCHEMA_OID;
use crate::catalog::objects::{ColumnEntry, TypeEntry, TypeKind};
use crate::catalog::tables::get_class_oid;
use crate::types::{ARRAY_TYPE_OFFSET, FIRST_USER_OID, ROW_TYPE_OFFSET, TypeBody};

impl Loader<'_> {
    pub(super) fn add_declared_types(&mut self) -> Result<(), SqlError> {
        let types = self.schema.list_declared_types()?;
        self.catalog.declared_types = types.to_vec();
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
                .get(&user_type.get_entry_key())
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
}
