//! Converts the lexer's tokens into `sqlparser`'s.
//!
//! Every kind of string arrives decoded, as a `SingleQuotedString`, and every parameter as `$n`.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{create_syntax_error, create_unsupported_error};
use tenure_sql_core::lexer;
use tenure_sql_core::lexer::{Kind, Lexer};
use tenure_sql_core::parameters::ParameterNumbering;
use tenure_sql_core::quoting::{decode_string, unquote_text};

use super::depth::DepthEstimator;
use super::gaps::normalize_suffix;

/// `sqlparser` knows the keywords of many other dialects, some of which it parses in every one. Here
/// they are ordinary names, so the syntax tree cannot hold those clauses.
#[rustfmt::skip]
const FOREIGN_KEYWORDS: &[Keyword] = {
    use Keyword::*;
    &[
        ANTI, APPLY, ASOF, CEIL, CLUSTER, CONNECT, CONNECT_BY_ROOT, CONVERT, DIRECTORY, DISTRIBUTE, DIV,
        FLOOR, FORMAT, LOCAL, MATCH_RECOGNIZE, MEMBER, MINUS, OUTPUT, OVERWRITE, PIVOT, PREWHERE, QUALIFY,
        RLIKE, SAFE_CAST, SAMPLE, SEMI, SETTINGS, SORT, STRAIGHT_JOIN, STRUCT, TOP, TRY_CAST, UNNEST,
        UNPIVOT, XOR,
    ]
};

/// The name of an argument that follows `VARIADIC`. No client can write it.
pub(crate) const VARIADIC_MARKER: &str = "\0variadic";

pub(super) fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>, SqlError> {
    if sql.contains('\0') {
        let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
        return Err(SqlError::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            message,
        ));
    }
    let mut tokenizer = Tokenizer {
        sql,
        tokens: Vec::with_capacity((sql.len() / 3).min(1024)),
        numbering: ParameterNumbering::default(),
        previous: None,
    };
    let mut depth = DepthEstimator::default();
    let (mut lexer, mut bracket_depth) = (Lexer::new(sql), 0);
    while let Some(mut token) = lexer.next() {
        if token.kind == Kind::QuotedName
            && (tokenizer.is_subscript(&token)
                || bracket_depth > 0 && token.text.starts_with('[') && tokenizer.is_at_subarray())
        {
            token = lexer.enter_brackets(&token);
        } else if token.kind == Kind::NamedParameter
            && token.text.starts_with(':')
            && bracket_depth > 0
        {
            token = lexer.split_colon(&token);
        }
        if token.kind == Kind::Symbol {
            bracket_depth += i32::from(token.text.ends_with('[')) - i32::from(token.text == "]");
        }
        if !tokenizer.is_after_period() {
            depth.add_token(&token)?;
        }
        tokenizer.convert_token(&token)?;
        normalize_suffix(&mut tokenizer.tokens);
        tokenizer.previous = Some(token);
    }
    Ok(tokenizer.tokens)
}

struct Tokenizer<'a> {
    sql: &'a str,
    tokens: Vec<TokenWithSpan>,
    numbering: ParameterNumbering,
    previous: Option<lexer::Token<'a>>,
}

impl Tokenizer<'_> {
    fn is_after_period(&self) -> bool {
        self.previous.is_some_and(|previous| previous.text == ".")
    }

    fn is_before_operand(&self, source: &lexer::Token<'_>) -> bool {
        let next = Lexer::new(&self.sql[source.get_end_offset()..]).next();
        next.is_some_and(|it| {
            it.is_any(&["ARRAY[", "("]) || it.kind != Kind::Symbol && !it.is_any(&["FROM", "AS"])
        })
    }

    fn push_token(&mut self, token: Token, source: &lexer::Token<'_>) {
        let locate = |offset: usize| Location::new(1, offset as u64 + 1);
        let span = Span::new(locate(source.start), locate(source.get_end_offset()));
        self.tokens.push(TokenWithSpan { token, span });
    }

    fn convert_token(&mut self, source: &lexer::Token<'_>) -> Result<(), SqlError> {
        let text = source.text;
        let token = match source.kind {
            Kind::Word if source.matches_text("ISNULL") => {
                self.push_token(Token::make_keyword("IS"), source);
                Token::make_keyword("NULL")
            }
            Kind::Word
                if source.matches_text("VARIADIC")
                    && self.previous.is_some_and(|it| it.is_any(&["(", ","]))
                    && self.is_before_operand(source) =>
            {
                self.push_token(Token::make_word(VARIADIC_MARKER, Some('"')), source);
                Token::RArrow
            }
            // `name := value` is the older form of `name => value`.
            Kind::Symbol
                if text == "="
                    && self
                        .find_adjacent_token(source)
                        .is_some_and(|it| it.text == ":") =>
            {
                self.tokens.pop();
                Token::RArrow
            }
            // `sqlparser` cannot cast `name.*`, which then has the value of `name`.
            Kind::Symbol
                if text == "::"
                    && matches!(&self.tokens[..], [.., period, star] if period.token == Token::Period && star.token == Token::Mul) =>
            {
                self.tokens.truncate(self.tokens.len() - 2);
                Token::DoubleColon
            }
            Kind::Word => convert_word(text, self.is_after_period()),
            Kind::QuotedName if text.starts_with('[') => self.convert_brackets(source),
            Kind::QuotedName => Token::make_word(&unquote_text(text), text.chars().next()),
            Kind::String | Kind::EscapeString | Kind::DollarString => {
                self.convert_string(source)?
            }
            Kind::Blob => Token::HexStringLiteral(text[2..text.len() - 1].to_owned()),
            Kind::Number => Token::Number(text.to_owned(), false),
            Kind::Parameter => {
                Token::Placeholder(format!("${}", self.numbering.assign_number(text)?))
            }
            Kind::NamedParameter => {
                let hint = "Number the parameters: $1, $2 and so on.";
                return Err(create_unsupported_error("a named parameter", hint));
            }
            Kind::Symbol if source.matches_text("ARRAY[") => {
                self.push_token(Token::make_keyword("ARRAY"), source);
                Token::LBracket
            }
            Kind::Symbol => self.convert_symbol(source)?,
            Kind::Unterminated => return Err(create_syntax_error(Some(text))),
        };
        self.push_token(token, source);
        Ok(())
    }

    /// Returns the previous token, if nothing separates it from `source`.
    fn find_adjacent_token(&self, source: &lexer::Token<'_>) -> Option<lexer::Token<'_>> {
        (self.previous).filter(|previous| previous.get_end_offset() == source.start)
    }

    /// Brackets quote a name in SQLite, and are a subscript or part of an array type in PostgreSQL.
    fn is_subscript(&self, source: &lexer::Token<'_>) -> bool {
        let Some(content) = source
            .text
            .strip_prefix('[')
            .filter(|content| *content != "]")
        else {
            return false;
        };
        let is_value =
            content.starts_with(|first: char| first.is_ascii_digit() || "'$-+(".contains(first));
        self.previous.is_some_and(is_operand)
            && (is_value || self.find_adjacent_token(source).is_some())
    }

    /// Returns whether a bracket would start a row of `ARRAY[[1], [2]]`.
    fn is_at_subarray(&self) -> bool {
        match &self.tokens[..] {
            [.., first, last] if last.token == Token::Comma => first.token == Token::RBracket,
            tokens => tokens
                .last()
                .is_some_and(|last| last.token == Token::LBracket),
        }
    }

    fn convert_brackets(&mut self, source: &lexer::Token<'_>) -> Token {
        let name = unquote_text(source.text);
        if name.is_empty() {
            self.push_token(Token::LBracket, source);
            return Token::RBracket;
        }
        // The resolver tells an alias from a subscript by the type of the operand.
        let may_be_subscript = self.previous.is_some_and(is_operand);
        Token::make_word(&name, Some(if may_be_subscript { '[' } else { '`' }))
    }

    fn convert_string(&mut self, source: &lexer::Token<'_>) -> Result<Token, SqlError> {
        let value = decode_string(source)?.into_owned();
        let Some(previous) = self.previous.filter(|_| source.kind == Kind::String) else {
            return Ok(Token::SingleQuotedString(value));
        };
        let gap = &self.sql[previous.get_end_offset()..source.start];
        if gap.is_empty() && previous.matches_text("N") {
            self.tokens.pop();
            return Ok(Token::NationalStringLiteral(value));
        }
        if gap.is_empty() && previous.matches_text("B") {
            self.tokens.pop();
            return Ok(Token::SingleQuotedByteStringLiteral(value));
        }
        // A line break joins two strings into one.
        if previous.is_string()
            && gap.contains(['\n', '\r'])
            && let Some(Token::SingleQuotedString(prefix)) = self.tokens.pop().map(|it| it.token)
        {
            // The escapes of a leading E'...' string apply to the later parts.
            if value.contains('\\') {
                let feature = "a backslash in the continuation of a string";
                return Err(create_unsupported_error(feature, "Join the parts with ||."));
            }
            return Ok(Token::SingleQuotedString(prefix + &value));
        }
        Ok(Token::SingleQuotedString(value))
    }

    fn convert_symbol(&self, source: &lexer::Token<'_>) -> Result<Token, SqlError> {
        Ok(match source.text {
            "," => Token::Comma,
            "(" => Token::LParen,
            ")" => Token::RParen,
            "." => Token::Period,
            ";" => Token::SemiColon,
            "[" => Token::LBracket,
            "]" => Token::RBracket,
            ":" => Token::Colon,
            "::" => Token::DoubleColon,
            "=" => Token::Eq,
            "==" => Token::DoubleEq,
            "<>" | "!=" => Token::Neq,
            "<" => Token::Lt,
            ">" => Token::Gt,
            "<=" => Token::LtEq,
            ">=" => Token::GtEq,
            "=>" => Token::RArrow,
            "+" => Token::Plus,
            "-" => Token::Minus,
            "*" => Token::Mul,
            "/" => Token::Div,
            "%" => Token::Mod,
            "^" => Token::Caret,
            "||" => Token::StringConcat,
            "|" => Token::Pipe,
            "&" if (self.find_adjacent_token(source)).is_some_and(|it| it.matches_text("U"))
                && self.sql[source.get_end_offset()..].starts_with(['\'', '"']) =>
            {
                let hint = r"Use E'\uXXXX'.";
                return Err(create_unsupported_error("the prefix U&", hint));
            }
            "&" => Token::Ampersand,
            "<<" => Token::ShiftLeft,
            ">>" => Token::ShiftRight,
            "->" => Token::Arrow,
            "->>" => Token::LongArrow,
            "~" => Token::Tilde,
            "~*" => Token::TildeAsterisk,
            "!~" => Token::ExclamationMarkTilde,
            "!~*" => Token::ExclamationMarkTildeAsterisk,
            "~~" => Token::DoubleTilde,
            "~~*" => Token::DoubleTildeAsterisk,
            "!~~" => Token::ExclamationMarkDoubleTilde,
            "!~~*" => Token::ExclamationMarkDoubleTildeAsterisk,
            "^@" => Token::CaretAt,
            "@" => Token::AtSign,
            "|/" => Token::PGSquareRoot,
            "!!" => Token::DoubleExclamationMark,
            "@@@" | "<->" | "<<->" | "<->>" | "<<<->" | "<->>>" | "<%" | "%>" | "<<%" | "%>>" => {
                Token::CustomBinaryOperator(source.text.to_owned())
            }
            "#" | "#>" | "#>>" | "#-" | "@>" | "<@" | "&&" | "@@" | "?" | "?|" | "?&" | "<<="
            | ">>=" => Token::CustomBinaryOperator(source.text.to_owned()),
            other => return Err(create_syntax_error(Some(other))),
        })
    }
}

fn convert_word(text: &str, is_qualified: bool) -> Token {
    let mut token = Token::make_word(text, None);
    if let Token::Word(word) = &mut token
        && (is_qualified || FOREIGN_KEYWORDS.contains(&word.keyword))
    {
        word.keyword = Keyword::NoKeyword;
    }
    token
}

fn is_operand(token: lexer::Token<'_>) -> bool {
    (token.is_name() || token.is_any(&[")", "]"]) || token.kind == Kind::Parameter)
        && !token.is_any(&["AS", "SELECT", "FROM", "WHERE", "BY", "TABLE"])
}
