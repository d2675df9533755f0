//! The two servers give a user's type different OIDs, so such types are matched by their names.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::client::{Answer, Client, Row};

/// In Tenure, the types of extensions start here.
const FIRST_USER_OID: u32 = 16000;

pub fn is_user_type(type_oid: u32) -> bool {
    type_oid >= FIRST_USER_OID
}

/// The OID of each user's type, by its name.
pub struct UserTypes(BTreeMap<String, u32>);

impl UserTypes {
    pub fn load(client: &mut Client) -> Self {
        let sql = format!(
            "SELECT format_type(oid, NULL), oid FROM pg_type WHERE oid >= {FIRST_USER_OID}"
        );
        let rows = client.run_query(&sql).unwrap().rows;
        let parse_row = |row: &Row| {
            let [name, oid] = [0, 1]
                .map(|index| String::from_utf8(row[index].as_ref().unwrap().to_vec()).unwrap());
            (name, oid.parse().unwrap())
        };
        Self(rows.iter().map(parse_row).collect())
    }

    /// Returns the OID that the type `type_oid` has in `other`.
    pub fn convert_oid(&self, type_oid: u32, other: &Self) -> u32 {
        let entry = self.0.iter().find(|(_, oid)| **oid == type_oid);
        entry
            .and_then(|(name, _)| other.0.get(name))
            .copied()
            .unwrap_or(type_oid)
    }

    /// Applies [`Self::convert_oid`] inside the binary format of an array or a record.
    pub fn convert_value(&self, value: &[u8], other: &Self) -> Vec<u8> {
        let (mut converted, mut offset) = (value.to_vec(), 0);
        while let Some(word) = converted[offset..].first_chunk_mut::<4>() {
            let replacement = self
                .convert_oid(u32::from_be_bytes(*word), other)
                .to_be_bytes();
            offset += if replacement == *word { 1 } else { 4 };
            *word = replacement;
        }
        converted
    }
}

/// Replaces the OID of each user's type in `answer` with a checksum of its name.
pub fn replace_user_oids(answer: &mut Answer, client: &mut Client) {
    let column_types = answer.columns.iter_mut().map(|column| &mut column.1);
    let type_oids = Vec::from_iter(
        column_types
            .chain(&mut answer.parameter_types)
            .filter(|it| is_user_type(**it)),
    );
    if type_oids.is_empty() {
        return;
    }
    let own = UserTypes::load(client);
    let checksums = UserTypes(
        own.0
            .keys()
            .map(|name| {
                (
                    name.clone(),
                    BuildHasherDefault::<DefaultHasher>::default().hash_one(name) as u32
                        | FIRST_USER_OID,
                )
            })
            .collect(),
    );
    type_oids
        .into_iter()
        .for_each(|it| *it = own.convert_oid(*it, &checksums));
    for (value, column) in answer
        .rows
        .iter_mut()
        .flat_map(|row| row.iter_mut().zip(&answer.columns))
    {
        if let Some(value) = value.as_mut().filter(|_| is_user_type(column.1)) {
            *value = own.convert_value(value, &checksums).into();
        }
    }
}
