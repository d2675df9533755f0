//! A column's type as it is written, and the declaration that gives it the right SQLite affinity.

use std::fmt;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_type_error, create_unsupported_error};
use tenure_sql_core::lexer::{Kind, Token};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::types::{Type, TypeBody, UNBOUNDED_BIT_NAME, find_type, is_extension_type};

use super::{Parser, join_items};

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

/// These can follow a type in a client's statement. SQLite and earlier releases read them as words of its name.
const TRAILING_KEYWORDS: [&str; 4] = ["CASCADE", "COMPRESSION", "RESTRICT", "STORAGE"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TypeName {
    /// With their case and quotes. Empty for a column without a type.
    words: Vec<String>,
    modifiers: Vec<String>,
    /// Present in a client's statement for an array or a user's type, which SQLite's declaration cannot name.
    resolved_type: Option<Type>,
    pub domain_oid: Option<TypeOid>,
}

impl TypeName {
    pub fn from_word(word: &str) -> Self {
        Self {
            words: vec![word.to_owned()],
            ..Self::default()
        }
    }

    pub fn from_type(data_type: Type) -> Result<Self, SqlError> {
        match data_type {
            Type::Any => Ok(Self::default()),
            // `character` means `character(1)`.
            Type::Char(None) => Ok(Self::from_word("bpchar")),
            Type::BIT => Ok(Self::from_word(UNBOUNDED_BIT_NAME)),
            _ if data_type.has_internal_form() => Ok(Self {
                resolved_type: Some(data_type),
                ..Self::from_word(data_type.get_affinity())
            }),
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

    /// Returns the type of a new column. It also accepts the names of [`Type::from_sqlite_name`].
    pub fn resolve_type(&self) -> Result<Type, SqlError> {
        if let Some(data_type) = self.resolved_type.or_else(|| self.find_serial_type()) {
            return Ok(data_type);
        }
        if self.words == [UNBOUNDED_BIT_NAME] && self.modifiers.is_empty() {
            return Ok(Type::BIT);
        } else if self.words == ["\"char\""] {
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
                match Type::from_sqlite_name(&self.get_folded_name()).ok_or(error)? {
                    Type::LegacyNumeric => Ok(Type::NUMERIC),
                    data_type => Ok(data_type),
                }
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
        self.resolved_type = None;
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
    /// Consumes the type of a composite type's attribute, or a domain's base type.
    pub fn take_component_type(&mut self) -> Result<Type, SqlError> {
        let name = self.take_type_name()?;
        if name.domain_oid.is_some() {
            return Err(create_unsupported_error(
                "a domain inside another type",
                "Use its base type.",
            ));
        } else if name.words.is_empty() {
            return Err(self.create_error());
        } else if self.accept("COLLATE")
            && (self.is_at_ascii_collation() || self.take_collation()?.is_some())
        {
            return Err(create_unsupported_error(
                "a collation in a type's definition",
                "Declare it on the columns.",
            ));
        }
        // Unlike a column, these have no types of SQLite's.
        let data_type = name.resolved_type.map_or_else(
            || Type::from_name(&name.get_folded_name(), &[]).and_then(|_| name.resolve_type()),
            Ok,
        )?;
        (self.session_schema).map_or(Ok(data_type), |it| it.check_type_version(data_type))
    }

    fn take_user_type(&mut self) -> Result<Option<TypeName>, SqlError> {
        let mut lookahead = self.clone();
        let is_name = self
            .peek()
            .is_some_and(|token| !token.is_any(&COLUMN_CLAUSE_KEYWORDS));
        let Some(syntax) = lookahead.take_type_syntax().ok().filter(|_| is_name) else {
            return Ok(None);
        };
        if matches!(&syntax.path[..], [schema, name] if schema == PUBLIC_SCHEMA && is_extension_type(name))
        {
            self.advance();
            return self.expect(".").map(|()| None);
        }
        let user_type = self
            .session_schema
            .map(|it| it.find_user_type(&syntax.path))
            .transpose()?
            .flatten();
        let name = match (user_type, &syntax.path[..]) {
            (Some(it), _) if !matches!(it.body, TypeBody::Row(_)) => TypeName {
                domain_oid: it.get_domain_oid(),
                ..TypeName::from_type(it.apply_syntax(&syntax)?)?
            },
            (Some(it), _) if find_type(&it.name).is_none() && !it.name.contains("serial") => {
                let feature = format!("a column with the row type of \"{}\"", it.name);
                return Err(create_unsupported_error(
                    &feature,
                    "Use a foreign key, a composite type or jsonb.",
                ));
            }
            (_, [schema, _]) if schema != "pg_catalog" && self.is_syntax_check => {
                TypeName::from_word("text")
            }
            (_, [schema, _]) if schema != "pg_catalog" => {
                return Err(create_type_error(&syntax.path.join(".")));
            }
            (None, [name])
                if let (Some(schema), Some(element)) =
                    (self.session_schema, name.strip_prefix('_'))
                    && schema.find_user_type(&[element.to_owned()])?.is_some() =>
            {
                return Err(create_unsupported_error(
                    &format!("the type name \"{name}\""),
                    "Append [] to the name of its elements' type.",
                ));
            }
            _ => return Ok(None),
        };
        *self = lookahead;
        Ok(Some(name))
    }

    pub fn take_type_name(&mut self) -> Result<TypeName, SqlError> {
        if (self.session_schema.is_some() || self.is_syntax_check)
            && let Some(name) = self.take_user_type()?
        {
            return Ok(name);
        }
        let mut name = TypeName::default();
        self.accept_any(&["pg_catalog .", "\"pg_catalog\" ."]);
        let is_word = |token: &Token<'_>| {
            (token.is_name() || token.kind == Kind::String)
                && !token.is_any(&COLUMN_CLAUSE_KEYWORDS)
                && !token.matches_text("USING")
        };
        while let Some(token) = self.peek() {
            if !self.is_stored && !name.words.is_empty() && self.accept_array_suffix()? {
                if self.is_syntax_check {
                    break;
                }
                Type::from_name(&name.get_folded_name(), &[])?;
                return TypeName::from_type(
                    name.resolve_type()?
                        .to_array()
                        .ok_or_else(|| self.create_error())?,
                );
            } else if token.matches_text("(") && !name.words.is_empty() && name.modifiers.is_empty()
            {
                let take_modifier =
                    |parser: &mut Self| Ok(parser.take_until(&[",", ")"])?.to_owned());
                name.modifiers = self.take_parenthesized_list(take_modifier)?;
            } else if !self.is_stored && !name.words.is_empty() && token.is_any(&TRAILING_KEYWORDS)
            {
                break;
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
        Type::Char(None) | Type::BIT => data_type.format_cast_target(),
        Type::LegacyNumeric => LEGACY_NUMERIC_NAME.to_owned(),
        Type::Unknown => Type::Text.to_string(),
        _ => data_type
            .format_bound_name()
            .unwrap_or_else(|| data_type.to_string()),
    }
}

pub(super) fn decode_type(name: &str) -> Result<Type, SqlError> {
    match name {
        LEGACY_NUMERIC_NAME => Ok(Type::LegacyNumeric),
        _ if let Some((element, "")) = name.split_once("[]") => decode_type(element)?
            .to_array()
            .ok_or_else(|| create_type_error(name)),
        _ if let Some(data_type) = Type::from_bound_name(name) => Ok(data_type),
        _ => Parser::for_client(name).take_type_name()?.resolve_type(),
    }
}
