//! Keys, checks and foreign keys. One that is written inside a column becomes a table constraint.

use std::fmt;

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_sql_core::errors::{create_unsupported_error, render_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;

use super::{
    ColumnDefinition, Expression, IndexKey, Marker, Parser, TypeName, join_items, join_names,
};
use crate::schema::{MAX_NAME_LENGTH, Namespace, split_stored_name};

/// Names the primary key that a table gets together with an identity, until the client adds its own.
pub const PROVISIONAL_KEY_NAME: &str = "tenure_provisional_key";
const NO_ACTION: &str = "NO ACTION";
const ACTIONS: [&str; 5] = [NO_ACTION, "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"];

/// The catalog shows this storage option for a key with a collation of SQLite's, which PostgreSQL's syntax cannot express.
pub const KEY_COLLATION_OPTION: &str = "sqlite_collation";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Constraint {
    /// Empty until an unnamed constraint is given its default name.
    pub name: String,
    pub kind: ConstraintKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConstraintKind {
    Key(Key),
    Check {
        condition: Expression,
        /// False after `NOT VALID`, although the rows were checked.
        is_validated: bool,
        /// Only the catalog shows it.
        is_no_inherit: bool,
    },
    Foreign(ForeignKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyKind {
    Primary,
    Unique,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    pub kind: KeyKind,
    pub columns: Vec<IndexKey>,
    pub included_columns: Vec<Identifier>,
    pub is_autoincrement: bool,
    pub conflict_clause: String,
    /// It has `NULLS NOT DISTINCT`, and is stored as a separate index.
    pub has_equal_nulls: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForeignKey {
    pub columns: Vec<Identifier>,
    /// The schema that the client named. It is not stored.
    pub parent_namespace: Option<Namespace>,
    pub parent: Identifier,
    /// Empty for the parent's primary key.
    pub parent_columns: Vec<Identifier>,
    /// Only a key of one column can have `MATCH FULL`, which changes no result there.
    pub is_match_full: bool,
    pub on_update: &'static str,
    pub on_delete: &'static str,
    pub is_deferrable: bool,
    pub is_deferred: bool,
    /// False after `NOT VALID`. An imported key, or one of an earlier release, may have `None`.
    pub is_validated: Option<bool>,
    /// The stored text has a marker. It keeps one without `is_validated`, so the key never becomes legacy.
    pub has_marker: bool,
    /// It is larger for a newer key of any table. An imported key, or one of an earlier release, may have none.
    /// The engine reads it from the stored text, directly after `CONSTRAINT name FOREIGN KEY`.
    pub creation_number: Option<u32>,
    /// The positions in `columns` that pair a `char(n)` with another string type, where SQLite would compare or copy its padding.
    pub padded_positions: Vec<usize>,
}

#[derive(Clone, Copy)]
pub struct Deferral {
    pub is_deferrable: bool,
    pub is_deferred: bool,
}

impl Constraint {
    pub fn get_key(&self) -> Option<&Key> {
        match &self.kind {
            ConstraintKind::Key(key) => Some(key),
            _ => None,
        }
    }

    pub fn get_foreign_key(&self) -> Option<&ForeignKey> {
        match &self.kind {
            ConstraintKind::Foreign(key) => Some(key),
            _ => None,
        }
    }

    /// Returns the foreign key, if this is one that references the table `parent_name`.
    pub fn get_reference_to(&self, parent_name: &str) -> Option<&ForeignKey> {
        self.get_foreign_key()
            .filter(|key| key.parent.eq_ignore_ascii_case(parent_name))
    }
}

impl Key {
    /// Returns whether a unique index has the same effect.
    pub fn is_plain(&self) -> bool {
        !self.is_autoincrement && self.conflict_clause.is_empty()
    }
}

impl KeyKind {
    pub fn get_keywords(self) -> &'static str {
        match self {
            Self::Primary => "PRIMARY KEY",
            Self::Unique => "UNIQUE",
        }
    }
}

impl ForeignKey {
    /// Returns an expression that fails if a column of `padded_positions` has padding, and is otherwise true.
    pub fn render_padding_guard(&self) -> Option<String> {
        let names = self
            .padded_positions
            .iter()
            .filter_map(|it| self.columns.get(*it));
        let tests = Vec::from_iter(names.map(|it| format!("substr({}, -1) = ' '", quote_name(it))));
        (!tests.is_empty()).then(|| {
            let error = render_unsupported_error(
                "a value with a trailing space in a foreign key between char(n) and another string type",
                "Give both columns the same type.",
            );
            format!("CASE WHEN {} THEN {error} ELSE 1 END", tests.join(" OR "))
        })
    }

    /// Returns the clauses that follow the parent's columns, each after a space.
    pub fn render_clauses(&self) -> String {
        let mut text = String::from_iter(self.is_match_full.then_some(" MATCH FULL"));
        for (event, action) in [("UPDATE", self.on_update), ("DELETE", self.on_delete)] {
            if action != NO_ACTION {
                text.extend([" ON ", event, " ", action]);
            }
        }
        text.extend(self.is_deferrable.then_some(" DEFERRABLE"));
        text.extend(self.is_deferred.then_some(" INITIALLY DEFERRED"));
        text
    }
}

impl fmt::Display for Constraint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CONSTRAINT {} ", quote_name(&self.name))?;
        match &self.kind {
            ConstraintKind::Key(key) => write!(
                formatter,
                "{} ({}{}){}{}",
                key.kind.get_keywords(),
                join_items(&key.columns),
                if key.is_autoincrement {
                    " AUTOINCREMENT"
                } else {
                    ""
                },
                match key.included_columns.is_empty() {
                    true => String::new(),
                    false => format!(" {}", Marker::for_included_columns(&key.included_columns)),
                },
                key.conflict_clause
            ),
            ConstraintKind::Check {
                condition,
                is_validated,
                is_no_inherit,
            } => {
                if !is_validated || *is_no_inherit {
                    let marker = Marker {
                        is_no_inherit: *is_no_inherit,
                        ..Marker::for_constraint(*is_validated)
                    };
                    write!(formatter, "{marker} ")?;
                }
                write!(formatter, "CHECK ({condition})")
            }
            ConstraintKind::Foreign(key) => {
                let (columns, parent) = (join_names(&key.columns), quote_name(&key.parent));
                formatter.write_str("FOREIGN KEY ")?;
                if key.creation_number.is_some() || !key.padded_positions.is_empty() {
                    let marker = Marker {
                        creation_number: key.creation_number,
                        padded_positions: key.padded_positions.clone(),
                        ..Marker::default()
                    };
                    write!(formatter, "{marker} ")?;
                }
                write!(formatter, "({columns}) ")?;
                if let Some(is_validated) = key.is_validated {
                    write!(formatter, "{} ", Marker::for_constraint(is_validated))?;
                } else if key.has_marker {
                    write!(formatter, "{} ", Marker::default())?;
                }
                write!(formatter, "REFERENCES {parent}")?;
                if !key.parent_columns.is_empty() {
                    write!(formatter, " ({})", join_names(&key.parent_columns))?;
                }
                formatter.write_str(&key.render_clauses())
            }
        }
    }
}

/// Yields the names that PostgreSQL tries for an unnamed constraint or index, in its order.
pub fn generate_names<'a>(
    table_name: &'a str,
    column_names: &[String],
    label: &'a str,
) -> impl Iterator<Item = String> + use<'a> {
    let (table_name, columns) = (split_stored_name(table_name).1, column_names.join("_"));
    (0_usize..).map(move |number| {
        let label = match number {
            0 => label.to_owned(),
            _ => format!("{label}{number}"),
        };
        let separator = if columns.is_empty() { "" } else { "_" };
        let available = MAX_NAME_LENGTH - label.len() - separator.len() - 1;
        // The longer part is shortened first.
        let columns_length =
            (columns.len()).min((available / 2).max(available.saturating_sub(table_name.len())));
        let table = &table_name[..table_name.floor_char_boundary(available - columns_length)];
        let columns = &columns[..columns.floor_char_boundary(columns_length)];
        format!("{table}{separator}{columns}_{label}")
    })
}

impl Parser<'_> {
    pub fn is_at_table_constraint(&self) -> bool {
        let keywords = ["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"];
        self.peek().is_some_and(|token| token.is_any(&keywords))
            || self.is_at_phrase("EXCLUDE USING")
            || self.is_at_phrase("EXCLUDE (")
    }

    /// Adds the constraint to `constraints`.
    pub fn take_table_constraint(
        &mut self,
        constraints: &mut Vec<Constraint>,
    ) -> Result<(), SqlError> {
        let name = self.take_constraint_name()?;
        match self.take_constraint_kind(None)? {
            Some(kind) => constraints.push(Constraint { name, kind }),
            // SQLite accepts a name that nothing follows.
            None if self.is_stored && !name.is_empty() => {}
            None => return Err(self.create_error()),
        }
        self.accept_deferral(constraints).map(drop)
    }

    /// Returns an empty name unless `CONSTRAINT` comes next.
    pub fn take_constraint_name(&mut self) -> Result<String, SqlError> {
        match self.accept("CONSTRAINT") {
            true => self.take_new_name().map(|name| name.text),
            false => Ok(String::new()),
        }
    }

    /// `column` is the column whose definition contains the constraint, if one does.
    pub(super) fn take_constraint_kind(
        &mut self,
        column: Option<&mut ColumnDefinition>,
    ) -> Result<Option<ConstraintKind>, SqlError> {
        let marker = self.peek_marker().unwrap_or_default();
        Ok(Some(if self.accept("PRIMARY KEY") {
            ConstraintKind::Key(self.take_key(KeyKind::Primary, column)?)
        } else if self.accept("UNIQUE") {
            ConstraintKind::Key(self.take_key(KeyKind::Unique, column)?)
        } else if self.accept("CHECK") {
            let condition = self.take_parenthesized_expression()?;
            self.take_conflict_clause()?;
            ConstraintKind::Check {
                condition,
                is_validated: marker.is_validated != Some(false),
                is_no_inherit: self.accept("NO INHERIT") || marker.is_no_inherit,
            }
        } else if column.is_none() && self.accept("FOREIGN KEY") {
            let marker = self.peek_marker().unwrap_or_default();
            let columns = self.take_parenthesized_list(Self::take_name)?;
            ConstraintKind::Foreign(ForeignKey {
                creation_number: marker.creation_number,
                padded_positions: marker.padded_positions,
                ..self.take_reference(columns)?
            })
        } else if let Some(column) = column.filter(|_| self.is_at("REFERENCES")) {
            ConstraintKind::Foreign(self.take_reference(vec![column.name.clone().into()])?)
        } else if self.is_at("EXCLUDE") {
            let hint = "Use a unique index or a trigger.";
            return Err(create_unsupported_error("an exclusion constraint", hint));
        } else {
            return Ok(None);
        }))
    }

    fn take_key(
        &mut self,
        kind: KeyKind,
        column: Option<&mut ColumnDefinition>,
    ) -> Result<Key, SqlError> {
        let has_equal_nulls = kind == KeyKind::Unique && self.accept_equal_nulls();
        let (columns, mut is_autoincrement);
        if let Some(column) = column {
            let is_descending = !self.accept("ASC") && self.accept("DESC");
            // Unlike the equivalent table constraint, this form does not make the column the rowid.
            if is_descending && column.type_name.is_rowid_type() {
                column.type_name = TypeName::from_word("INT");
            }
            let key = IndexKey {
                is_descending,
                ..IndexKey::for_column(&column.name)
            };
            (columns, is_autoincrement) = (vec![key], false);
        } else {
            self.expect("(")?;
            columns = self.take_list(|parser| Ok(parser.take_index_key()?.0))?;
            is_autoincrement = self.accept("AUTOINCREMENT");
            self.expect(")")?;
        }
        let included_columns = self.take_included_columns()?;
        if self.is_at_phrase(&format!("WITH ( {KEY_COLLATION_OPTION}")) {
            return Err(create_unsupported_error(
                "restoring a key that has its own collation",
                "Add the COLLATE clause to the key's columns.",
            ));
        }
        self.skip_storage_clause("WITH")?;
        let conflict_clause = self.take_conflict_clause()?;
        is_autoincrement |= self.accept("AUTOINCREMENT");
        if has_equal_nulls && (is_autoincrement || !conflict_clause.is_empty()) {
            return Err(self.create_error());
        }
        Ok(Key {
            kind,
            columns,
            included_columns,
            is_autoincrement,
            conflict_clause,
            has_equal_nulls,
        })
    }

    /// Consumes `NULLS [NOT] DISTINCT` if it comes next, and returns whether it has `NOT`.
    pub(super) fn accept_equal_nulls(&mut self) -> bool {
        !self.accept("NULLS DISTINCT") && self.accept("NULLS NOT DISTINCT")
    }

    fn take_reference(&mut self, columns: Vec<Identifier>) -> Result<ForeignKey, SqlError> {
        let marker = self.peek_marker();
        self.expect("REFERENCES")?;
        let parent = self.take_qualified_name()?;
        let mut key = ForeignKey {
            columns,
            parent_namespace: parent.namespace,
            parent: parent.name,
            parent_columns: self.take_optional_names()?,
            is_match_full: false,
            on_update: NO_ACTION,
            on_delete: NO_ACTION,
            is_deferrable: false,
            is_deferred: false,
            has_marker: marker.is_some(),
            creation_number: None,
            padded_positions: Vec::new(),
            is_validated: marker.and_then(|marker| marker.is_validated),
        };
        loop {
            if self.accept("ON UPDATE") {
                key.on_update = self.take_phrase(&ACTIONS)?;
            } else if self.accept("ON DELETE") {
                key.on_delete = self.take_phrase(&ACTIONS)?;
            } else if self.is_stored && self.accept("ON INSERT") {
                self.take_phrase(&ACTIONS)?;
            } else if self.accept("MATCH") {
                key.is_match_full = self.is_at("FULL") && key.columns.len() == 1;
                if self.take_name()?.text != "simple" && key.columns.len() > 1 && !self.is_stored {
                    let hint = "Add a CHECK that all of the columns or none of them are NULL.";
                    return Err(create_unsupported_error("MATCH other than SIMPLE", hint));
                }
            } else {
                return Ok(key);
            }
        }
    }

    /// Consumes `DEFERRABLE` and `INITIALLY`, if either comes next.
    pub fn take_deferral(&mut self) -> Option<Deferral> {
        const TIMINGS: [&str; 2] = ["INITIALLY DEFERRED", "INITIALLY IMMEDIATE"];
        let mut timing = self.take_phrase(&TIMINGS).ok();
        let ability = self.take_phrase(&["DEFERRABLE", "NOT DEFERRABLE"]).ok();
        timing = timing.or_else(|| self.take_phrase(&TIMINGS).ok());
        let is_deferred = timing == Some(TIMINGS[0]) && ability != Some("NOT DEFERRABLE");
        timing.or(ability).map(|_| Deferral {
            is_deferrable: is_deferred || ability == Some("DEFERRABLE"),
            is_deferred,
        })
    }

    /// Applies `DEFERRABLE` and `INITIALLY`, if they come next, to the last of `constraints`.
    pub(super) fn accept_deferral(
        &mut self,
        constraints: &mut [Constraint],
    ) -> Result<bool, SqlError> {
        let Some(Deferral {
            is_deferrable,
            is_deferred,
        }) = self.take_deferral()
        else {
            return Ok(false);
        };
        // SQLite applies them to the last foreign key.
        let is_target = |constraint: &&mut Constraint| {
            !self.is_stored || constraint.get_foreign_key().is_some()
        };
        match constraints
            .iter_mut()
            .rfind(is_target)
            .map(|last| &mut last.kind)
        {
            Some(ConstraintKind::Foreign(key)) => {
                key.is_deferrable = is_deferrable;
                key.is_deferred = is_deferred;
            }
            _ if is_deferrable && !self.is_stored => {
                let feature = "a deferrable constraint other than a foreign key";
                return Err(create_unsupported_error(feature, "Remove DEFERRABLE."));
            }
            _ => {}
        }
        Ok(true)
    }
}
