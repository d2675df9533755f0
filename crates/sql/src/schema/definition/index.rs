//! The definition of an index.

use std::fmt;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::inverted::TERMS_FUNCTION;
use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::{quote_name, quote_string};

use super::{
    Expression, IndexOptions, Key, KeyKind, KeyOptions, Marker, NullSubstitute, Parser,
    TableDefinition, join_items,
};
use crate::parse::parse_expression;
use crate::schema::{join_table_schema, split_stored_name};

const METHODS: [&str; 6] = ["btree", "hash", "brin", "gin", "gist", "spgist"];
/// Ends the stored condition of an index without entries.
const FALSE_CONDITION: &str = "0 /*no entries*/ = 1";
/// Ends that of an inverted index. SQLite then does not expect an entry for each row.
const TRUE_CONDITION: &str = "1 /*inverted*/ = 1";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexDefinition {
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
    pub options: IndexOptions,
    /// Present if it is an [inverted index](tenure_sql_core::inverted). Any other `gin` index has no entries.
    pub term_kinds: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexKey {
    pub operand: KeyOperand,
    pub collation: Option<String>,
    pub is_descending: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyOperand {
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
        let without_filter = (sql.strip_suffix(FALSE_CONDITION))
            .or(sql.strip_suffix(TRUE_CONDITION))
            .and_then(|it| it.strip_suffix(" AND ").or(it.strip_suffix(" WHERE ")));
        let mut parser = Parser::for_stored(without_filter.unwrap_or(sql));
        parser.expect("CREATE")?;
        let is_unique = parser.accept("UNIQUE");
        parser.expect("INDEX")?;
        let name = split_stored_name(&parser.take_name()?).1.to_owned();
        let marker = parser.peek_marker();
        parser.expect("ON")?;
        let table_name = parser.take_name()?.text;
        // This is how Tenure 0.1.0 stored `ALTER TABLE ... ADD PRIMARY KEY`.
        let legacy_constraint = (is_unique && name.ends_with("_pkey")).then_some(KeyKind::Primary);
        let mut index = Self {
            is_legacy: marker.is_none(),
            ignores_case: marker.as_ref().is_none_or(|marker| marker.ignores_case),
            included_columns: marker
                .iter()
                .flat_map(Marker::list_included_columns)
                .collect(),
            options: marker
                .as_ref()
                .map(|marker| marker.index_options.clone())
                .unwrap_or_default(),
            constraint: marker.map_or(legacy_constraint, |marker| marker.constraint),
            name,
            table_name,
            is_unique,
            ..parser.take_index_body()?
        };
        for (key, substitute) in index.keys.iter_mut().zip(&index.options.null_substitutes) {
            if substitute.is_some() {
                *key = NullSubstitute::restore_key(key)?;
            }
        }
        Ok(index)
    }

    /// Returns the indexes of the key's columns, unless it has an expression or a predicate.
    pub fn find_key_columns(&self, table: &TableDefinition) -> Option<Vec<usize>> {
        let find_column = |key: &IndexKey| table.find_stored_column(key.get_column_name()?);
        self.predicate.is_none().then_some(())?;
        self.keys.iter().map(find_column).collect()
    }

    /// Returns the key of a constraint of `kind` that has the same effect, if all keys are columns.
    pub fn convert_to_key(&self, kind: KeyKind) -> Key {
        Key {
            kind,
            columns: self.keys.clone(),
            included_columns: self.included_columns.clone(),
            is_autoincrement: false,
            conflict_clause: String::new(),
            has_equal_nulls: self.options.has_equal_nulls(),
        }
    }

    pub fn get_stored_name(&self) -> String {
        join_table_schema(&self.table_name, &self.name)
    }

    /// Returns the keys and the predicate.
    pub fn render_target(&self) -> String {
        let keys = join_items(self.keys.iter().enumerate().map(|(position, key)| {
            (self.options.find_null_substitute(position))
                .map_or_else(|| key.to_string(), |it| it.render_key(key))
        }));
        self.render_with_keys(&keys)
    }

    fn render_with_keys(&self, keys: &str) -> String {
        match &self.predicate {
            Some(predicate) => format!("({keys}) WHERE {predicate}"),
            None => format!("({keys})"),
        }
    }

    /// Returns whether it has `USING gin`, but no entries.
    pub fn is_unbuilt_inverted(&self) -> bool {
        self.options.get_method() == "gin" && self.term_kinds.is_none()
    }

    /// `qualifier` is empty, or a schema's name and a dot.
    pub fn render_statement(&self, qualifier: &str) -> String {
        let marker = (!self.is_legacy).then(|| Marker {
            constraint: self.constraint,
            ignores_case: self.ignores_case,
            index_options: self.options.clone(),
            ..Marker::for_included_columns(&self.included_columns)
        });
        let keyword = self.predicate.as_ref().map_or("WHERE", |_| "AND");
        let target = match &self.term_kinds {
            Some(kinds) => {
                let call = format!(
                    "{TERMS_FUNCTION}({}, {})",
                    quote_string(kinds),
                    join_items(&self.keys)
                );
                format!(
                    "{} {keyword} {TRUE_CONDITION}",
                    self.render_with_keys(&call)
                )
            }
            None if self.options.has_entries() => self.render_target(),
            None => format!("{} {keyword} {FALSE_CONDITION}", self.render_target()),
        };
        format!(
            "CREATE {}INDEX {qualifier}{} {}ON {} {target}",
            if self.is_unique { "UNIQUE " } else { "" },
            quote_name(&self.get_stored_name()),
            marker.map_or_else(String::new, |marker| format!("{marker} ")),
            quote_name(&self.table_name),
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
        let method = self.accept("USING").then(|| self.take_name()).transpose()?;
        if let Some(name) = method
            .as_ref()
            .filter(|name| !METHODS.contains(&name.text.as_str()))
        {
            let message = format!("access method \"{}\" does not exist", abbreviate_text(name));
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        self.expect("(")?;
        let mut term_kinds = None;
        if self.is_stored && self.accept(&format!("{TERMS_FUNCTION} (")) {
            term_kinds = Some(self.take_name()?.text);
            self.expect(",")?;
        }
        let (keys, key_options): (Vec<_>, _) =
            self.take_list(Self::take_index_key)?.into_iter().unzip();
        for _ in 0..=usize::from(term_kinds.is_some()) {
            self.expect(")")?;
        }
        let included_columns = self.take_included_columns()?;
        let options = IndexOptions::new(method.as_deref(), key_options)
            .with_equal_nulls(self.accept_equal_nulls(), keys.len());
        self.skip_storage_clause("WITH")?;
        let predicate = self.accept("WHERE").then(|| self.take_expression(&[";"]));
        Ok(IndexDefinition {
            keys,
            included_columns,
            predicate: predicate.transpose()?,
            options,
            term_kinds,
            ..IndexDefinition::default()
        })
    }

    pub fn take_statistics_key(&mut self) -> Result<IndexKey, SqlError> {
        let operand = match self
            .peek_second()
            .is_some_and(|it| it.is_any(&[",", "FROM"]))
        {
            true => KeyOperand::Column(self.take_name()?),
            false => KeyOperand::Expression(self.take_expression(&[",", "FROM"])?),
        };
        Ok(IndexKey {
            operand,
            collation: None,
            is_descending: false,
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

    pub(super) fn take_index_key(&mut self) -> Result<(IndexKey, KeyOptions), SqlError> {
        let is_name =
            (self.peek()).is_some_and(|token| token.is_name() || token.kind == Kind::String);
        let is_column = is_name
            && self.peek_second().is_some_and(|next| {
                next.is_any(&[",", ")", "COLLATE", "ASC", "DESC", "NULLS", "AUTOINCREMENT"])
                    || starts_operator_class(&next)
            });
        let operand = if is_column {
            KeyOperand::Column(self.take_name()?)
        } else if self.is_stored {
            KeyOperand::Expression(self.take_expression(&[",", ")", "ASC", "DESC"])?)
        } else {
            let mut terminators = vec![",", ")", "ASC", "DESC", "NULLS"];
            let rest = Lexer::new(self.clone().take_until(&terminators)?).skip(1);
            terminators.extend(
                rest.filter(starts_operator_class)
                    .take(4)
                    .map(|token| token.text),
            );
            let expression = self.capture_expression(|parser| {
                // A function can have the same schema as the operator class.
                parser.accept_any(&["public .", "pg_catalog ."]);
                parser.take_until(&terminators).map(drop)
            })?;
            self.check_embedded_syntax(parse_expression, &expression.sql)?;
            KeyOperand::Expression(expression)
        };
        let has_collation = self.accept("COLLATE");
        let has_ascii_collation = has_collation && self.is_at_ascii_collation();
        let collation = has_collation
            .then(|| self.take_collation())
            .transpose()?
            .flatten();
        self.accept_any(&["public .", "pg_catalog ."]);
        let operator_class = self
            .peek()
            .filter(starts_operator_class)
            .map(|_| self.take_name())
            .transpose()?;
        // A class's parameters, such as `siglen`, change no result.
        if operator_class.is_some() && self.accept("(") {
            self.take_until(&[")"])?;
            self.expect(")")?;
        }
        let is_descending = !self.accept("ASC") && self.accept("DESC");
        let null_order = self.take_phrase(&["NULLS FIRST", "NULLS LAST"]);
        let options = KeyOptions {
            has_reversed_nulls: null_order
                .is_ok_and(|order| (order == "NULLS FIRST") != is_descending),
            has_ascii_collation,
            operator_class: operator_class.map(|name| name.text),
        };
        Ok((
            IndexKey {
                operand,
                collation,
                is_descending,
            },
            options,
        ))
    }
}

fn starts_operator_class(token: &Token<'_>) -> bool {
    token.is_any(&["public", "pg_catalog"])
        || token.is_name()
            && token
                .text
                .trim_end_matches('"')
                .to_ascii_lowercase()
                .ends_with("_ops")
}
