//! A column's type as it is written, and the declaration that gives it the right SQLite affinity.

use std::fmt;

use tenure_protocol::{SqlError, SqlState};

use super::{Parser, join_items};
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::identifier::Identifier;
use crate::lexer::{Kind, Token};
use crate::quoting::unquote_text;
use crate::types::{Type, find_type};

/// The keywords that end a column's type or its default.
pub(super) const COLUMN_CLAUSE_KEYWORDS: [&str; 12] = [
    "AS",
    "CHECK",
    "COLLATE",
    "CONSTRAINT",
    "DEFAULT",
    "DEFERRABLE",
    "GENERATED",
    "NOT",
    "NULL",
    "PRIMARY",
    "REFERENCES",
    "UNIQUE",
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct TypeName {
    /// With their case and quotes. Empty for a column without a type.
    words: Vec<String>,
    modifiers: Vec<String>,
}

impl TypeName {
    pub fn from_word(word: &str) -> Self {
        Self {
            words: vec![word.to_owned()],
            modifiers: Vec::new(),
        }
    }

    pub fn from_type(data_type: Type) -> Result<Self, SqlError> {
        match data_type {
            Type::Any => Ok(Self::default()),
            // `character` means `character(1)`.
            Type::Char(None) => Ok(Self::from_word("bpchar")),
            _ => Parser::for_client(&data_type.to_string()).take_type_name(),
        }
    }

    fn get_folded_name(&self) -> String {
        let words = self.words.iter().map(|word| unquote_text(word));
        Vec::from_iter(words).join(" ").to_ascii_lowercase()
    }

    /// Returns whether a primary key with this declaration is the rowid.
    pub fn is_rowid_type(&self) -> bool {
        self.modifiers.is_empty() && self.get_folded_name() == "integer"
    }

    pub fn find_serial_type(&self) -> Option<Type> {
        match self.get_folded_name().as_str() {
            "smallserial" | "serial2" => Some(Type::Int2),
            "serial" | "serial4" => Some(Type::Int4),
            "bigserial" | "serial8" => Some(Type::Int8),
            _ => None,
        }
    }

    /// Returns the type of a new column. A name that PostgreSQL lacks has SQLite's meaning.
    pub fn resolve_type(&self) -> Result<Type, SqlError> {
        if let Some(data_type) = self.find_serial_type() {
            return Ok(data_type);
        }
        if self.words == ["\"char\""] {
            return Err(create_unsupported_error(
                "the type \"char\"",
                "Use char(1).",
            ));
        }
        let modifiers: Result<Vec<_>, _> = self.modifiers.iter().map(|text| text.parse()).collect();
        let modifiers = modifiers.map_err(|_| {
            let text = self.to_string();
            let message = format!("invalid type modifier in {}", abbreviate_text(&text));
            SqlError::new(SqlState::SYNTAX_ERROR, message)
        })?;
        match Type::from_name(&self.get_folded_name(), &modifiers) {
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => {
                Ok(match self.resolve_legacy_type() {
                    Type::LegacyNumeric => Type::NUMERIC,
                    data_type => data_type,
                })
            }
            // SQLite ignores the display width in `int(11)` and `float(10, 2)`, which PostgreSQL cannot parse.
            Err(error) if error.state == SqlState::SYNTAX_ERROR => {
                Type::from_name(&self.get_folded_name(), &[])
                    .ok()
                    .filter(|data_type| {
                        data_type.is_integer()
                            || data_type.is_float()
                            || matches!(data_type, Type::Text | Type::Bool)
                    })
                    .ok_or(error)
            }
            result => result,
        }
    }

    /// Returns the first word, unless that names one of PostgreSQL's types.
    pub fn find_custom_name(&self) -> Option<Identifier> {
        let name = Parser::for_client(self.words.first()?).take_name().ok()?;
        (find_type(&name).is_none() && !name.contains("serial")).then_some(name)
    }

    /// Returns the `numeric(p, s)` of a legacy declaration. 0.1.0 stored it as `numeric REAL(p, s)`.
    pub fn find_declared_numeric(&self) -> Option<Type> {
        let name = Self {
            modifiers: self.modifiers.clone(),
            ..Self::from_word("numeric")
        };
        (!self.modifiers.is_empty() && self.resolve_legacy_type() == Type::LegacyNumeric)
            .then(|| name.resolve_type().ok())?
    }

    pub fn resolve_legacy_type(&self) -> Type {
        Type::from_legacy_declaration(&self.get_folded_name())
    }

    /// Makes SQLite leave the stored form of `data_type` unchanged.
    pub fn adjust_affinity(&mut self, data_type: Type) {
        let affinity = data_type.get_affinity();
        let is_compatible = |name: &Self| match name.get_affinity() {
            "NUMERIC" => affinity == "INTEGER",
            actual => affinity == actual,
        };
        if data_type != Type::Any && !is_compatible(self) {
            self.words.push(affinity.to_owned());
            if !is_compatible(self) {
                *self = Self::from_word(affinity);
            }
        }
    }

    /// Applies SQLite's rules, in their order.
    pub fn get_affinity(&self) -> &'static str {
        let name = match self.words.first() {
            None => return "BLOB",
            // SQLite keeps only the first word of a name that starts with a quote.
            Some(word) if unquote_text(word) != **word => unquote_text(word).to_ascii_lowercase(),
            Some(_) => self.get_folded_name(),
        };
        let rules = [
            ("int", "INTEGER"),
            ("char", "TEXT"),
            ("clob", "TEXT"),
            ("text", "TEXT"),
            ("blob", "BLOB"),
            ("real", "REAL"),
            ("floa", "REAL"),
            ("doub", "REAL"),
        ];
        let rule = rules.into_iter().find(|(part, _)| name.contains(part));
        rule.map_or("NUMERIC", |(_, affinity)| affinity)
    }
}

/// SQLite allows no word after the modifiers.
impl fmt::Display for TypeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.words.join(" "))?;
        match self.modifiers.is_empty() {
            true => Ok(()),
            false => write!(formatter, "({})", join_items(&self.modifiers)),
        }
    }
}

impl Parser<'_> {
    pub fn take_type_name(&mut self) -> Result<TypeName, SqlError> {
        let mut name = TypeName::default();
        self.accept_any(&["pg_catalog .", "\"pg_catalog\" ."]);
        let is_word = |token: &Token<'_>| {
            (token.is_name() || token.kind == Kind::String)
                && !token.is_any(&COLUMN_CLAUSE_KEYWORDS)
                && !token.matches_text("USING")
        };
        while let Some(token) = self.peek() {
            let is_array = token.text.starts_with('[') || token.is_any(&["ARRAY", "ARRAY["]);
            if is_array && !self.is_stored && !name.words.is_empty() {
                let hint = "Store a JSON array, and read it with json_each.";
                return Err(create_unsupported_error("an array column", hint));
            } else if token.matches_text("(") && !name.words.is_empty() && name.modifiers.is_empty()
            {
                let take_modifier =
                    |parser: &mut Self| Ok(parser.take_until(&[",", ")"])?.to_owned());
                name.modifiers = self.take_parenthesized_list(take_modifier)?;
            } else if is_word(&token) {
                name.words.push(token.text.to_owned());
                self.advance();
            } else {
                break;
            }
        }
        Ok(name)
    }
}

const LEGACY_NUMERIC_NAME: &str = "legacy numeric";

/// Returns the name that a marker stores.
pub(crate) fn encode_type(data_type: Type) -> String {
    match data_type {
        Type::Array(element) => encode_type(element.get_type()) + "[]",
        Type::Char(None) => "bpchar".to_owned(),
        Type::LegacyNumeric => LEGACY_NUMERIC_NAME.to_owned(),
        Type::Unknown => Type::Text.to_string(),
        _ => data_type.to_string(),
    }
}

pub(super) fn decode_type(name: &str) -> Result<Type, SqlError> {
    match name {
        LEGACY_NUMERIC_NAME => Ok(Type::LegacyNumeric),
        _ if name.matches("[]").count() == 1 => Type::from_name(name, &[]),
        _ => Parser::for_client(name).take_type_name()?.resolve_type(),
    }
}
