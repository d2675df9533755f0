//! Gives each dropped column its row of `pg_attribute`, so that no other column gets its number.

use tenure_sql_core::types::Type;

use super::Loader;
use crate::catalog::objects::{ColumnEntry, ConstraintBody, ObjectList, RelationEntry};
use crate::schema::definition::get_column_number;

/// `number` counts the present columns of the relation `oid` from 1. It stays 0 for an expression or the whole relation.
fn skip_dropped_numbers(relations: &ObjectList<RelationEntry>, oid: u32, number: &mut usize) {
    if let (Some(relation), Some(index)) = (relations.find(oid), number.checked_sub(1)) {
        *number = get_column_number(&relation.dropped_numbers, index);
    }
}

impl Loader<'_> {
    /// The last step of a load. Before and after it, a column's number is one more than its index.
    pub(super) fn insert_dropped_columns(&mut self) {
        let catalog = &mut self.catalog;
        let relations = &catalog.relations;
        let renumber = |oid: u32, numbers: &mut [usize]| {
            (numbers.iter_mut()).for_each(|it| skip_dropped_numbers(relations, oid, it))
        };
        for constraint in catalog.constraints.iter_mut() {
            renumber(
                relations[constraint.table_index].oid,
                &mut constraint.column_numbers,
            );
            if let ConstraintBody::Foreign {
                parent_oid,
                parent_numbers,
                ..
            } = &mut constraint.body
            {
                renumber(*parent_oid, parent_numbers);
            }
        }
        for index in catalog.indexes.iter_mut() {
            renumber(relations[index.table_index].oid, &mut index.column_numbers);
        }
        for dependency in &mut catalog.dependencies {
            skip_dropped_numbers(
                relations,
                dependency.referenced.1,
                &mut dependency.column_number,
            );
        }
        for ((oid, _, number), _) in &mut catalog.comments {
            skip_dropped_numbers(relations, *oid, number);
        }
        for relation in catalog.relations.iter_mut() {
            // An imported file can have any numbers.
            relation.dropped_numbers.retain(|&number| {
                let is_valid = (1..=relation.columns.len() + 1).contains(&number);
                if is_valid {
                    let name = format!("........pg.dropped.{number}........");
                    (relation.columns).insert(number - 1, ColumnEntry::new(&name, Type::Int4));
                }
                is_valid
            });
        }
    }
}
