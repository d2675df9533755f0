//! The definition of an index.

use std::fmt;

use tenure_protocol::SqlError;

use super::{Expression, KeyKind, Marker, Parser, TableDefinition, join_items};
use crate::errors::create_unsupported_error;
use crate::identifier::Identifier;
use crate::lexer::Kind;
use crate::quoting::quote_name;
use crate::schema::{join_table_schema, split_stored_name};

/// Text compares by byte, so these order it as the default classes do.
const OPERATOR_CLASSES: [&str; 3] = [
    "text_pattern_ops",
    "varchar_pattern_ops",
    "bpchar_pattern_ops",
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct IndexDefinition {
    /// Without the schema, which is the table's.
    pub name: String,
    /// `name` matches in any letter case: it is legacy, or was defined in brackets or backticks.
    pub ignores_case: bool,
    pub table_name: String,
    pub is_legacy: bool,
    pub is_unique: bool,
    /// The constraint that the index implements, which has the same name.
    pub constraint: Option<KeyKind>,
    pub keys: Vec<IndexKey>,
    pub included_columns: Vec<Identifier>,
    pub predicate: Option<Expression>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct IndexKey {
    pub operand: KeyOperand,
    pub collation: Option<String>,
    pub is_descending: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum KeyOperand {
    Column(Identifier),
    Expression(Expression),
}

impl IndexKey {
    pub fn for_column(name: &str) -> Self {
        Self {
            operand: KeyOperand::Column(name.to_owned().into()),
            collation: None,
            is_descending: false,
        }
    }

    pub fn get_column_name(&self) -> Option<&Identifier> {
        match &self.operand {
            KeyOperand::Column(name) => Some(name),
            KeyOperand::Expression(_) => None,
        }
    }
}

impl fmt::Display for IndexKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.operand {
            KeyOperand::Column(name) => formatter.write_str(&quote_name(name))?,
            KeyOperand::Expression(expression) => expression.fmt(formatter)?,
        }
        if let Some(collation) = &self.collation {
            write!(formatter, " COLLATE {}", quote_name(collation))?;
        }
        formatter.write_str(if self.is_descending { " DESC" } else { "" })
    }
}

impl IndexDefinition {
    pub fn parse_stored(sql: &str) -> Result<Self, SqlError> {
        let mut parser = Parser::for_stored(sql);
        parser.expect("CREATE")?;
        let is_unique = parser.accept("UNIQUE");
        parser.expect("INDEX")?;
        let name = split_stored_name(&parser.take_name()?).1.to_owned();
        let marker = parser.peek_marker();
        parser.expect("ON")?;
        let table_name = parser.take_name()?.text;
        // This is how Tenure 0.1.0 stored `ALTER TABLE ... ADD PRIMARY KEY`.
        let legacy_constraint = (is_unique && name.ends_with("_pkey")).then_some(KeyKind::Primary);
        Ok(Self {
            is_legacy: marker.is_none(),
            ignores_case: marker.as_ref().is_none_or(|marker| marker.ignores_case),
            included_columns: marker
                .iter()
                .flat_map(Marker::list_included_columns)
                .collect(),
            constraint: marker.map_or(legacy_constraint, |marker| marker.constraint),
            name,
            table_name,
            is_unique,
            ..parser.take_index_body()?
        })
    }

    /// Returns the indexes of the key's columns, unless it has an expression or a predicate.
    pub fn find_key_columns(&self, table: &TableDefinition) -> Option<Vec<usize>> {
        let find_column = |key: &IndexKey| table.find_stored_column(key.get_column_name()?);
        self.predicate.is_none().then_some(())?;
        self.keys.iter().map(find_column).collect()
    }

    pub fn get_stored_name(&self) -> String {
        join_table_schema(&self.table_name, &self.name)
    }

    /// Returns the keys and the predicate.
    pub fn render_target(&self) -> String {
        match &self.predicate {
            Some(predicate) => format!("({}) WHERE {predicate}", join_items(&self.keys)),
            None => format!("({})", join_items(&self.keys)),
        }
    }

    /// `qualifier` is empty, or a schema's name and a dot.
    pub fn render_statement(&self, qualifier: &str) -> String {
        let marker = (!self.is_legacy).then(|| Marker {
            constraint: self.constraint,
            ignores_case: self.ignores_case,
            ..Marker::for_included_columns(&self.included_columns)
        });
        format!(
            "CREATE {}INDEX {qualifier}{} {}ON {} {}",
            if self.is_unique { "UNIQUE " } else { "" },
            quote_name(&self.get_stored_name()),
            marker.map_or_else(String::new, |marker| format!("{marker} ")),
            quote_name(&self.table_name),
            self.render_target()
        )
    }

    pub fn iter_expressions_mut(&mut self) -> impl Iterator<Item = &mut Expression> {
        let keys = self
            .keys
            .iter_mut()
            .filter_map(|key| match &mut key.operand {
                KeyOperand::Expression(expression) => Some(expression),
                KeyOperand::Column(_) => None,
            });
        keys.chain(&mut self.predicate)
    }
}

impl Parser<'_> {
    /// Consumes what follows the table's name, and returns a definition without names.
    pub fn take_index_body(&mut self) -> Result<IndexDefinition, SqlError> {
        if self.is_at("USING") && !self.accept_any(&["USING btree", "USING hash"]) {
            let hint = "Every index is a B-tree; for text search use FTS5.";
            return Err(create_unsupported_error("this index method", hint));
        }
        let keys = self.take_parenthesized_list(Self::take_index_key)?;
        let included_columns = self.take_included_columns()?;
        self.skip_nulls_distinct()?;
        self.skip_storage_clause("WITH")?;
        let predicate = self.accept("WHERE").then(|| self.take_expression(&[";"]));
        Ok(IndexDefinition {
            keys,
            included_columns,
            predicate: predicate.transpose()?,
            ..IndexDefinition::default()
        })
    }

    pub(super) fn take_included_columns(&mut self) -> Result<Vec<Identifier>, SqlError> {
        match self.accept("INCLUDE") {
            true => self.take_parenthesized_list(Self::take_name),
            false => Ok(self
                .peek_marker()
                .unwrap_or_default()
                .list_included_columns()),
        }
    }

    pub(super) fn take_index_key(&mut self) -> Result<IndexKey, SqlError> {
        let is_name =
            (self.peek()).is_some_and(|token| token.is_name() || token.kind == Kind::String);
        let is_column = is_name
            && self.peek_second().is_some_and(|next| {
                next.is_any(&[",", ")", "COLLATE", "ASC", "DESC", "NULLS", "AUTOINCREMENT"])
                    || next.is_any(&OPERATOR_CLASSES)
            });
        let operand = if is_column {
            KeyOperand::Column(self.take_name()?)
        } else if self.is_stored {
            KeyOperand::Expression(self.take_expression(&[",", ")", "ASC", "DESC"])?)
        } else {
            let terminators = [&[",", ")", "ASC", "DESC", "NULLS"][..], &OPERATOR_CLASSES].concat();
            KeyOperand::Expression(self.take_expression(&terminators)?)
        };
        let collation = self.accept("COLLATE").then(|| self.take_collation());
        let collation = collation.transpose()?.flatten();
        self.accept_any(&OPERATOR_CLASSES);
        let is_descending = !self.accept("ASC") && self.accept("DESC");
        // SQLite reads an index with its NULLs at either end.
        self.accept_any(&["NULLS FIRST", "NULLS LAST"]);
        Ok(IndexKey {
            operand,
            collation,
            is_descending,
        })
    }
}
