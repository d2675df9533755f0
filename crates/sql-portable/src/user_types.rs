//! The enums and composite types of a file that is being imported.

use std::collections::HashMap;
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;
use tenure_sql::schema::Schema;
use tenure_sql_core::environment::{Environment, NoEnvironment};
use tenure_sql_core::types::{RecordType, Type, UserType};

/// Like [`NoEnvironment`], with the types that are needed to read one column.
#[derive(Clone, Default)]
pub struct FileTypes(HashMap<TypeOid, Arc<UserType>>);

impl FileTypes {
    pub fn load(schema: Schema<'_>, data_type: Type) -> Result<Self, SqlError> {
        let (mut types, mut pending) = (HashMap::new(), vec![data_type]);
        while let Some(data_type) = pending.pop() {
            if let Type::Enum(oid) | Type::Record(RecordType::Named(oid)) =
                data_type.get_element_type().unwrap_or(data_type)
                && !types.contains_key(&oid)
            {
                let user_type = schema.get_user_type(oid)?;
                pending.extend(user_type.get_fields().iter().map(|it| it.data_type));
                types.insert(oid, user_type);
            }
        }
        Ok(Self(types))
    }
}

impl Environment for FileTypes {
    fn get_unix_time_micros(&self) -> i64 {
        NoEnvironment.get_unix_time_micros()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        NoEnvironment.fill_random(bytes)
    }

    fn get_user_type(&self, type_oid: TypeOid) -> Result<Arc<UserType>, SqlError> {
        (self.0.get(&type_oid).cloned()).map_or_else(|| NoEnvironment.get_user_type(type_oid), Ok)
    }
}
