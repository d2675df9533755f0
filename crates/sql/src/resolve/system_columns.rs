//! PostgreSQL's system columns `ctid` and `xmax`.

use tenure_sql_core::builtins::{Routine, Volatility};
use tenure_sql_core::types::Type;

use super::scope::Output;
use super::{Resolver, Result, refuse};
use crate::insert::{IS_UPDATED_FUNCTION, MARK_UPDATE_FUNCTION};
use crate::tree::{Action, Expression, ExpressionKind, SourceId};

/// Those that each table has in PostgreSQL.
pub(super) const SYSTEM_COLUMN_NAMES: [&str; 6] =
    ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

/// The `RETURNING` clause of an `INSERT`.
pub(super) struct InsertedRow {
    pub source: SourceId,
    pub reads_xmax: bool,
}

impl Resolver<'_> {
    /// `xmax` exists only for the row that an `INSERT` returns. It is 1 if an upsert has updated that, and otherwise 0.
    pub(super) fn find_system_column(&mut self, source: SourceId, name: &str) -> Option<Output> {
        let value = match name {
            "ctid" if self.stored_in.is_none() => self.create_row_address(source)?,
            "xmax" => {
                let rowid = self.create_rowid_reference(source)?;
                self.inserted_row
                    .as_mut()
                    .filter(|row| row.source == source)?
                    .reads_xmax = true;
                create_mark_call(IS_UPDATED_FUNCTION, rowid, Type::Int8)
            }
            _ => return None,
        };
        Some(self.create_output(name, value))
    }

    /// Follows the `RETURNING` clause of `action`. If that reads `xmax`, each upsert marks the row that it updates.
    pub(super) fn mark_updated_rows(&mut self, action: &mut Action) -> Result<()> {
        let (
            Some(InsertedRow {
                source,
                reads_xmax: true,
            }),
            Action::Insert { upserts, .. },
        ) = (self.inserted_row.take(), action)
        else {
            return Ok(());
        };
        for (upsert, rowid) in upserts
            .iter_mut()
            .filter(|it| !it.assignments.is_empty())
            .zip(self.create_rowid_reference(source).iter().cycle())
        {
            let assignment = upsert.assignments.iter().find(|it| {
                rowid
                    .as_column()
                    .is_some_and(|column| it.column_indexes.contains(&column.index))
            });
            if assignment.is_some_and(|it| it.value.as_column().is_none()) {
                return refuse(
                    "xmax in an upsert that computes the primary key",
                    "Omit the key from SET.",
                );
            }
            let mark = create_mark_call(
                MARK_UPDATE_FUNCTION,
                assignment.map_or(rowid, |it| &it.value).clone(),
                Type::Bool,
            );
            upsert.filter = Some(Expression::from_terms(
                ExpressionKind::And,
                upsert.filter.take().into_iter().chain([mark]).collect(),
            ));
        }
        Ok(())
    }
}

fn create_mark_call(name: &str, rowid: Expression, result_type: Type) -> Expression {
    let mut routine = Routine::new(vec![Type::Int8], result_type, format!("{name}({{0}})"));
    routine.volatility = Volatility::Stable;
    Expression::new(
        ExpressionKind::Call(routine.into()),
        vec![rowid],
        result_type,
    )
}
