//! The definition of a column.

use std::fmt;

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{create_argument_error, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::{Kind, Token};
use tenure_sql_core::quoting::{quote_name, quote_string, unquote_text};
use tenure_sql_core::types::{Type, get_type_size};

use super::missing_value::{MISSING_VALUE_NAME, MissingValue};
use super::sequence::get_maximum;
use super::type_name::{COLUMN_CLAUSE_KEYWORDS, decode_type, encode_type};
use super::{ColumnDomain, Constraint, Expression, Marker, Parser, Sequence, TypeName};
use crate::parse::parse_expression;

/// The catalog shows this option for a table's column without a type, which PostgreSQL cannot express.
pub const UNTYPED_COLUMN_OPTION: &str = "sqlite_untyped";
/// Names the `CHECK` that admits only the stored form of a column's type.
const TYPE_CHECK_NAME: &str = "tenure_type";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnDefinition {
    pub name: String,
    /// `name` matches in any letter case: it is legacy, or was defined in brackets or backticks.
    pub ignores_case: bool,
    pub type_name: TypeName,
    pub data_type: Type,
    pub domain: Option<ColumnDomain>,
    pub is_legacy: bool,
    /// SQLite reads `missing_value`, or else `default`, for the rows that were stored before the column was added.
    pub is_added: bool,
    pub missing_value: Option<MissingValue>,
    /// Holds the constraint's `ON CONFLICT` clause, which may be empty.
    pub not_null: Option<String>,
    pub default: Option<Expression>,
    pub identity: Option<Identity>,
    pub sequence: Option<Sequence>,
    pub generated: Option<Expression>,
    /// The value of `generated` is stored in the row.
    pub is_stored: bool,
    /// A declared collation, other than that of `data_type`.
    pub collation: Option<String>,
    /// It has PostgreSQL's `"C"` collation, which sorts like the default one.
    pub has_ascii_collation: bool,
}

/// How the column that gets the next id was declared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Identity {
    /// SQLite's `INTEGER PRIMARY KEY`.
    Rowid,
    Serial,
    ByDefault,
    Always,
}

impl ColumnDefinition {
    pub fn new(name: Identifier, type_name: TypeName, data_type: Type) -> Self {
        Self {
            name: name.text,
            ignores_case: name.ignores_case,
            type_name,
            data_type,
            domain: None,
            is_legacy: false,
            is_added: false,
            missing_value: None,
            not_null: None,
            default: None,
            identity: None,
            sequence: None,
            generated: None,
            is_stored: false,
            collation: None,
            has_ascii_collation: false,
        }
    }

    /// Returns whether this is a serial or identity column.
    pub fn uses_sequence(&self) -> bool {
        self.identity
            .is_some_and(|identity| identity != Identity::Rowid)
    }

    /// Returns whether its default is NULL, and overrides no domain's.
    pub fn has_redundant_default(&self) -> bool {
        let is_null =
            |it: &Expression| it.sql.trim_matches(['(', ')']).eq_ignore_ascii_case("NULL");
        self.domain.is_none() && self.default.as_ref().is_some_and(is_null)
    }

    pub fn get_max_id(&self) -> i64 {
        get_maximum(self.data_type)
    }

    /// Returns the condition that fails unless the column's value has the stored form of its type.
    fn render_type_check(&self) -> Option<String> {
        let is_exempt = self.generated.is_some() || self.is_legacy || self.data_type == Type::Any;
        let (name, data_type) = (quote_name(&self.name), self.data_type);
        (!is_exempt).then(|| {
            format!(
                "pg_check({name}, {}, {})",
                data_type.get_code(),
                data_type.get_modifier()
            )
        })
    }
}

impl fmt::Display for ColumnDefinition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&quote_name(&self.name))?;
        if !self.is_legacy {
            let marker = Marker {
                type_name: Some(encode_type(self.data_type)),
                domain: self.domain.clone(),
                identity: self.identity,
                sequence: self.sequence.clone(),
                is_added: self.is_added,
                has_ascii_collation: self.has_ascii_collation,
                ignores_case: self.ignores_case,
                ..Marker::default()
            };
            write!(formatter, " {marker}")?;
        }
        write!(formatter, " {}", self.type_name)?;
        match (&self.collation, self.data_type.get_collation()) {
            (Some(collation), _) => write!(formatter, " COLLATE {}", quote_name(collation))?,
            (None, Some(collation)) if !self.is_legacy => {
                write!(formatter, " COLLATE {collation}")?
            }
            (None, _) => {}
        }
        if let Some(conflict_clause) = &self.not_null {
            write!(formatter, " NOT NULL{conflict_clause}")?;
        }
        if let Some(default) = &self.default {
            write!(formatter, " DEFAULT {default}")?;
        } else if let Some(default) = self.render_sequence_default() {
            write!(formatter, " DEFAULT {default}")?;
        }
        if let Some(value) = &self.missing_value {
            write!(formatter, " {value}")?;
        }
        if let Some(expression) = &self.generated {
            let storage = if self.is_stored { "STORED" } else { "VIRTUAL" };
            write!(formatter, " GENERATED ALWAYS AS ({expression}) {storage}")?;
        }
        let domain_check = self
            .domain
            .as_ref()
            .and_then(|it| it.render_check(&self.name));
        (self.render_type_check().into_iter().chain(domain_check)).try_for_each(|check| {
            write!(formatter, " CONSTRAINT {TYPE_CHECK_NAME} CHECK ({check})")
        })
    }
}

impl Parser<'_> {
    /// Adds the column's keys and checks to `constraints`.
    pub fn take_column(
        &mut self,
        constraints: &mut Vec<Constraint>,
    ) -> Result<ColumnDefinition, SqlError> {
        let mut column = self.take_column_name_and_type()?;
        while self
            .peek()
            .is_some_and(|token| !token.is_any(&[",", ")", ";"]))
        {
            let name = self.take_constraint_name()?;
            if let Some(kind) = self.take_constraint_kind(Some(&mut column))? {
                if !self.is_stored || column.is_legacy || name != TYPE_CHECK_NAME {
                    constraints.push(Constraint { name, kind });
                }
            } else if self.is_stored && name == MISSING_VALUE_NAME && self.accept("DEFAULT") {
                column.missing_value = Some(MissingValue::Literal(self.take_default()?.sql));
            } else if !self.accept_column_clause(&mut column)?
                && !self.accept_deferral(constraints)?
                && name.is_empty()
            {
                return Err(self.create_error());
            }
        }
        Ok(column)
    }

    fn take_column_name_and_type(&mut self) -> Result<ColumnDefinition, SqlError> {
        let name = self.take_new_name()?;
        let marker = self.peek_marker().unwrap_or_default();
        let mut type_name = self.take_type_name()?;
        let data_type = match &marker.type_name {
            Some(name) => decode_type(name)?,
            None if self.is_stored => type_name.resolve_legacy_type(),
            // An earlier statement of the request may create the type.
            None if self.is_syntax_check => type_name.resolve_type().unwrap_or(Type::Text),
            None => type_name.resolve_type()?,
        };
        let is_serial = !self.is_stored && type_name.find_serial_type().is_some();
        if !self.is_stored {
            self.skip_storage_clauses(data_type)?;
            type_name.adjust_affinity(data_type);
        }
        let is_legacy = self.is_stored && marker.type_name.is_none();
        Ok(ColumnDefinition {
            is_legacy,
            ignores_case: is_legacy || marker.ignores_case || name.ignores_case,
            is_added: marker.is_added,
            has_ascii_collation: marker.has_ascii_collation,
            domain: marker.domain,
            sequence: marker.sequence,
            identity: marker.identity.or(is_serial.then_some(Identity::Serial)),
            ..ColumnDefinition::new(name, type_name, data_type)
        })
    }

    /// Consumes the `STORAGE` and `COMPRESSION` clauses of a column of `data_type`, which change no result.
    fn skip_storage_clauses(&mut self, data_type: Type) -> Result<(), SqlError> {
        if self.accept("STORAGE") {
            self.take_phrase(&["PLAIN", "EXTERNAL", "EXTENDED", "MAIN", "DEFAULT"])?;
        }
        if !self.accept("COMPRESSION") || self.accept("DEFAULT") {
            return Ok(());
        }
        let method = self.take_name()?.text;
        if matches!(data_type, Type::Enum(_)) || get_type_size(data_type.get_oid()) > 0 {
            return Err(create_unsupported_error(
                &format!("compression of type {data_type}"),
                "Omit the COMPRESSION clause.",
            ));
        } else if !["pglz", "lz4"].contains(&&*method) {
            return Err(create_argument_error(format!(
                "invalid compression method \"{method}\""
            )));
        }
        Ok(())
    }

    fn accept_column_clause(&mut self, column: &mut ColumnDefinition) -> Result<bool, SqlError> {
        let has_value =
            column.default.is_some() || column.identity.is_some() || column.generated.is_some();
        let is_value =
            (self.peek()).is_some_and(|token| token.is_any(&["DEFAULT", "GENERATED", "AS"]));
        if has_value && is_value && !self.is_stored {
            let message = format!(
                "multiple default values specified for column \"{}\"",
                column.name
            );
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        if self.accept("NOT NULL") {
            column.not_null = Some(self.take_conflict_clause()?);
        } else if self.accept("NULL") {
            self.take_conflict_clause()?;
        } else if self.accept("DEFAULT") {
            // That of a serial or identity column follows from its sequence.
            column.default = Some(self.take_default()?).filter(|_| !column.uses_sequence());
        } else if self.accept("COLLATE") {
            let implied = column
                .data_type
                .get_collation()
                .filter(|_| !column.is_legacy);
            column.has_ascii_collation |= self.is_at_ascii_collation();
            column.collation = self
                .take_collation()?
                .filter(|name| Some(&**name) != implied);
        } else if let Some((identity, options)) = self.take_identity()? {
            (column.identity, column.sequence) = (
                Some(identity),
                Some(options.create_sequence(column.data_type)?),
            );
        } else if self.accept_any(&["GENERATED ALWAYS AS", "AS"]) {
            column.generated = Some(self.take_parenthesized_expression()?);
            column.is_stored = !self.accept("VIRTUAL") && self.accept("STORED");
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Consumes the expression after `DEFAULT`, which has no delimiter of its own.
    pub fn take_default(&mut self) -> Result<Expression, SqlError> {
        const VALUE_KEYWORDS: [&str; 6] = [
            "NULL",
            "TRUE",
            "FALSE",
            "CURRENT_DATE",
            "CURRENT_TIME",
            "CURRENT_TIMESTAMP",
        ];
        let is_end = |token: Token<'_>| {
            token.is_any(&COLUMN_CLAUSE_KEYWORDS) || token.is_any(&[",", ")", ";"])
        };
        let is_quoted_name = self
            .peek()
            .is_some_and(|token| token.kind == Kind::QuotedName)
            && self.peek_second().is_none_or(is_end);
        // SQLite reads an identifier here as a string, and PostgreSQL refuses it.
        if (self.is_stored || is_quoted_name)
            && let Ok(name) =
                self.take_if(|token| token.is_name() && !token.is_any(&VALUE_KEYWORDS))
        {
            let sql = quote_string(&unquote_text(name.text));
            return Ok(Expression { sql, source: None });
        }

        let default = self.capture_expression(|parser| {
            let mut depth = 0_usize;
            loop {
                let token = parser.take_if(|token| depth > 0 || !token.is_any(&[",", ")"]))?;
                if token.is_any(&["(", "[", "CASE", "ARRAY["]) {
                    depth += 1;
                } else if token.is_any(&[")", "END", "]"]) {
                    depth = depth.saturating_sub(1);
                }
                if depth == 0 && parser.peek().is_none_or(is_end) {
                    return Ok(());
                }
            }
        })?;
        self.check_embedded_syntax(parse_expression, &default.sql)?;
        Ok(default)
    }
}
