//! The definition of a table.

use std::collections::HashSet;

use tenure_protocol::SqlError;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{quote_name, unquote_text};

use super::{
    ColumnDefinition, Constraint, ConstraintKind, Expression, Identity, IndexDefinition,
    IndexOptions, Key, KeyKind, Marker, Parser, generate_names, join_items, join_names,
    list_operand_indexes,
};
use crate::schema::materialized_views::Materialization;

/// Starts the name of a generated copy of a check.
pub const RECHECK_PREFIX: &str = "tenure_recheck ";
/// Starts the name of the check that [`super::ForeignKey::render_padding_guard`] generates.
const PADDING_GUARD_PREFIX: &str = "tenure_padding ";
/// PostgreSQL allows no more columns in a table's lifetime.
const MAX_DROPPED_NUMBER_COUNT: usize = 1600;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableDefinition {
    pub name: String,
    /// `name` matches in any letter case: it is legacy, or was defined in brackets or backticks.
    pub ignores_case: bool,
    pub is_legacy: bool,
    pub columns: Vec<ColumnDefinition>,
    /// In the order of the text, by which SQLite numbers the indexes of the keys.
    pub constraints: Vec<Constraint>,
    pub has_rowid: bool,
    pub is_strict: bool,
    /// Only the catalog shows it.
    pub is_unlogged: bool,
    /// Present if it has the rows of a materialized view.
    pub materialization: Option<Materialization>,
    pub is_dropped_at_commit: bool,
    /// The column that SQLite is about to drop, which no generated check may name.
    pub dropped_column: Option<String>,
    /// The former `attnum` of each dropped column, in ascending order. Drivers cache a column's name by its number.
    pub dropped_numbers: Vec<usize>,
}

/// Returns the `attnum` of the column at `index`, in a table with these [`TableDefinition::dropped_numbers`].
pub fn get_column_number(dropped_numbers: &[usize], index: usize) -> usize {
    (dropped_numbers.iter()).fold(index + 1, |number, it| number + usize::from(*it <= number))
}

impl TableDefinition {
    pub fn new(name: Identifier) -> Self {
        Self {
            name: name.text,
            ignores_case: name.ignores_case,
            is_legacy: false,
            columns: Vec::new(),
            constraints: Vec::new(),
            has_rowid: true,
            is_strict: false,
            is_unlogged: false,
            materialization: None,
            is_dropped_at_commit: false,
            dropped_column: None,
            dropped_numbers: Vec::new(),
        }
    }

    /// Returns `None` for a virtual table.
    pub fn parse_stored(sql: &str) -> Result<Option<Self>, SqlError> {
        let mut parser = Parser::for_stored(sql);
        if parser.accept("CREATE VIRTUAL") {
            return Ok(None);
        }
        parser.expect("CREATE TABLE")?;
        let mut table = Self::new(parser.take_name()?);
        let marker = parser.peek_marker();
        table.is_legacy = marker.is_none();
        table.materialization = marker.as_ref().and_then(|it| it.materialization);
        table.is_unlogged = marker.as_ref().is_some_and(|it| it.is_unlogged);
        table.is_dropped_at_commit = marker.as_ref().is_some_and(|it| it.is_dropped_at_commit);
        table.ignores_case = marker.is_none_or(|marker| marker.ignores_case);
        let mut body = parser.clone();
        if let Some(marker) = body.accept("(").then(|| body.peek_marker()).flatten() {
            let numbers = marker.dropped_numbers.into_iter();
            table.dropped_numbers = numbers.take(MAX_DROPPED_NUMBER_COUNT).collect();
        }
        parser.take_table_body(&mut table)?;
        (table.constraints).retain(|it| {
            !it.name.starts_with(RECHECK_PREFIX) && !it.name.starts_with(PADDING_GUARD_PREFIX)
        });
        if let Some(index) = table.find_rowid_column()
            && table.columns[index].is_legacy
        {
            table.columns[index].identity = Some(Identity::Rowid);
        }
        let mut names: HashSet<_> = table.constraints.iter().map(|it| it.name.clone()).collect();
        for index in 0..table.constraints.len() {
            if table.constraints[index].name.is_empty() {
                let name = (table.generate_constraint_names(&table.constraints[index].kind))
                    .find(|name| names.insert(name.clone()));
                table.constraints[index].name = name.unwrap_or_default();
            }
        }
        Ok(Some(table))
    }

    /// Keeps the number of the column at `index`, which is about to be dropped, from any other column.
    pub fn reserve_column_number(&mut self, index: usize) {
        if self.dropped_numbers.len() < MAX_DROPPED_NUMBER_COUNT {
            let number = get_column_number(&self.dropped_numbers, index);
            self.dropped_numbers.push(number);
            self.dropped_numbers.sort_unstable();
        }
    }

    /// Finds a column as SQLite does, ignoring ASCII case.
    pub fn find_stored_column(&self, name: &str) -> Option<usize> {
        (self.columns.iter()).position(|column| column.name.eq_ignore_ascii_case(name))
    }

    pub fn iter_checks(&self) -> impl Iterator<Item = &Expression> {
        self.constraints.iter().filter_map(|it| match &it.kind {
            ConstraintKind::Check { condition, .. } => Some(condition),
            _ => None,
        })
    }

    pub fn get_primary_key(&self) -> Option<&Key> {
        let mut keys = self.constraints.iter().filter_map(Constraint::get_key);
        keys.find(|key| key.kind == KeyKind::Primary)
    }

    pub fn is_autoincrement(&self) -> bool {
        self.get_primary_key()
            .is_some_and(|key| key.is_autoincrement)
    }

    /// Returns the index of the column that is the whole primary key.
    pub fn find_key_column(&self) -> Option<usize> {
        match &self.get_primary_key()?.columns[..] {
            [key] => self.find_stored_column(key.get_column_name()?),
            _ => None,
        }
    }

    pub fn find_rowid_candidate(&self) -> Option<usize> {
        self.find_key_column().filter(|_| self.has_rowid)
    }

    pub fn find_rowid_column(&self) -> Option<usize> {
        (self.find_rowid_candidate()).filter(|index| self.columns[*index].type_name.is_rowid_type())
    }

    /// Returns the primary key and the unique constraints as indexes.
    pub fn list_constraint_indexes(&self) -> Vec<IndexDefinition> {
        let convert = |constraint| self.convert_to_index(constraint);
        self.constraints.iter().filter_map(convert).collect()
    }

    /// Returns the index that implements `constraint`, if that is a key.
    pub fn convert_to_index(&self, constraint: &Constraint) -> Option<IndexDefinition> {
        constraint.get_key().map(|key| IndexDefinition {
            name: constraint.name.clone(),
            ignores_case: self.ignores_case,
            table_name: self.name.clone(),
            is_unique: true,
            constraint: Some(key.kind),
            keys: key.columns.clone(),
            included_columns: key.included_columns.clone(),
            options: IndexOptions::default()
                .with_equal_nulls(key.has_equal_nulls, key.columns.len()),
            ..IndexDefinition::default()
        })
    }

    /// Returns the indexes of the columns that `sql`, in SQLite's dialect, names.
    pub fn list_referenced_columns(&self, sql: &str) -> Vec<usize> {
        let (mut indexes, tokens) = (Vec::new(), Vec::from_iter(Lexer::for_stored(sql)));
        for token in list_operand_indexes(&tokens)
            .into_iter()
            .map(|it| tokens[it])
        {
            if let Some(index) = self.find_stored_column(&unquote_text(token.text))
                // Generated text quotes every column, so a bare word in it is a keyword.
                && (self.columns[index].is_legacy || token.text.starts_with('"'))
                && !indexes.contains(&index)
            {
                indexes.push(index);
            }
        }
        indexes
    }

    pub fn list_constraint_columns(&self, kind: &ConstraintKind) -> Vec<usize> {
        match kind {
            ConstraintKind::Key(key) => {
                let included_indexes = key
                    .included_columns
                    .iter()
                    .filter_map(|it| self.find_stored_column(it));
                Vec::from_iter(
                    self.list_referenced_columns(&join_items(&key.columns))
                        .into_iter()
                        .chain(included_indexes),
                )
            }
            ConstraintKind::Check { condition, .. } => self.list_referenced_columns(&condition.sql),
            ConstraintKind::Foreign(key) => self.list_referenced_columns(&join_names(&key.columns)),
        }
    }

    pub fn generate_constraint_names(
        &self,
        kind: &ConstraintKind,
    ) -> impl Iterator<Item = String> + use<'_> {
        let indexes = self.list_constraint_columns(kind);
        let (label, indexes) = match kind {
            ConstraintKind::Key(key) if key.kind == KeyKind::Primary => ("pkey", &[][..]),
            ConstraintKind::Key(_) => ("key", &indexes[..]),
            ConstraintKind::Check { .. } if indexes.len() == 1 => ("check", &indexes[..]),
            ConstraintKind::Check { .. } => ("check", &[][..]),
            ConstraintKind::Foreign(_) => ("fkey", &indexes[..]),
        };
        let names = indexes
            .iter()
            .map(|index| self.columns[*index].name.clone());
        generate_names(&self.name, &Vec::from_iter(names), label)
    }

    /// Yields the checks and the expressions of the generated columns.
    pub fn iter_expressions_mut(&mut self) -> impl Iterator<Item = &mut Expression> {
        let checks =
            (self.constraints.iter_mut()).filter_map(|constraint| match &mut constraint.kind {
                ConstraintKind::Check { condition, .. } => Some(condition),
                _ => None,
            });
        checks.chain(
            self.columns
                .iter_mut()
                .flat_map(|column| &mut column.generated),
        )
    }

    pub fn has_recheck(&self) -> bool {
        (self.constraints.iter()).any(|constraint| self.render_recheck(constraint).is_some())
    }

    /// SQLite skips a check when an `UPDATE` changes none of its columns. So one that depends on the
    /// clock or the session gets a copy that names every column. `480-call-counts.patch` evaluates only one of the two.
    fn render_recheck(&self, constraint: &Constraint) -> Option<String> {
        let ConstraintKind::Check { condition, .. } = &constraint.kind else {
            return None;
        };
        let names = self.columns.iter().map(|column| &column.name);
        (condition.source.is_some() && condition.is_volatile()).then(|| {
            format!(
                "CONSTRAINT {} CHECK (CASE WHEN 1 THEN {} ELSE 0 IN ({}) END)",
                quote_name(&format!("{RECHECK_PREFIX}{}", constraint.name)),
                condition.sql,
                super::join_names(names.filter(|name| Some(*name) != self.dropped_column.as_ref())),
            )
        })
    }

    /// `qualifier` is empty, or a schema's name and a dot.
    pub fn render_statement(&self, qualifier: &str) -> String {
        let columns = self.columns.iter().map(ToString::to_string);
        let items = columns.chain(self.constraints.iter().map(ToString::to_string));
        let items = items.chain(
            self.constraints
                .iter()
                .filter_map(|it| self.render_recheck(it)),
        );
        let items = items.chain(self.constraints.iter().filter_map(|constraint| {
            let guard = constraint.get_foreign_key()?.render_padding_guard()?;
            let name = quote_name(&format!("{PADDING_GUARD_PREFIX}{}", constraint.name));
            Some(format!("CONSTRAINT {name} CHECK ({guard})"))
        }));
        let marker = Marker {
            ignores_case: self.ignores_case,
            is_dropped_at_commit: self.is_dropped_at_commit,
            is_unlogged: self.is_unlogged,
            materialization: self.materialization,
            ..Marker::default()
        };
        let marker = (!self.is_legacy).then(|| format!("{marker} "));
        // A legacy table has no marker after its name.
        let body_marker = (!self.dropped_numbers.is_empty()).then(|| Marker {
            dropped_numbers: self.dropped_numbers.clone(),
            ..Marker::default()
        });
        let options = match (self.is_strict, self.has_rowid) {
            (false, true) => "",
            (false, false) => " WITHOUT ROWID",
            (true, true) => " STRICT",
            (true, false) => " STRICT, WITHOUT ROWID",
        };
        format!(
            "CREATE TABLE {qualifier}{} {}({}\n  {}\n){options}",
            quote_name(&self.name),
            marker.unwrap_or_default(),
            body_marker.map(|it| it.to_string()).unwrap_or_default(),
            Vec::from_iter(items).join(",\n  ")
        )
    }
}

impl Parser<'_> {
    /// Consumes the columns, the constraints and SQLite's table options into `table`.
    pub fn take_table_body(&mut self, table: &mut TableDefinition) -> Result<(), SqlError> {
        self.take_parenthesized_list(|parser| {
            if !parser.is_stored && parser.accept("LIKE") {
                return parser.take_like_clause(table.columns.len());
            } else if !parser.is_at_table_constraint() {
                table
                    .columns
                    .push(parser.take_column(&mut table.constraints)?);
            }
            // SQLite needs no comma between table constraints.
            while parser.is_at_table_constraint() {
                parser.take_table_constraint(&mut table.constraints)?;
            }
            Ok(())
        })?;
        self.take_list(|parser| {
            table.is_strict |= parser.accept("STRICT");
            table.has_rowid &= !parser.accept("WITHOUT ROWID");
            Ok(())
        })?;
        Ok(())
    }
}
