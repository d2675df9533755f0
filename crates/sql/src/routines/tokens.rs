//! The tokens of PL/pgSQL: those of [`tenure_sql_core::lexer`] without SQLite's forms, plus `:=` and `..`.

use std::borrow::Cow;

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_syntax_error;
use tenure_sql_core::lexer::{Kind, Lexer};
use tenure_sql_core::quoting::{decode_string, unquote_text};

use crate::schema::truncate_name;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TokenKind {
    /// Also a keyword.
    Name,
    /// `$1`.
    Parameter,
    String,
    Other,
}

pub struct BodyToken<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    /// What a name or a string denotes, and otherwise `text`.
    pub value: Cow<'a, str>,
    pub offset: usize,
    pub line_number: usize,
}

pub fn tokenize_body(body: &str) -> Result<Vec<BodyToken<'_>>, SqlError> {
    super::nested::check_text_size(body)?;
    let (mut tokens, mut end, mut line_number) = (Vec::<BodyToken<'_>>::new(), 0, 1);
    while let Some(token) = Lexer::new(&body[end..]).next() {
        let offset = end + token.start;
        let length = match token.kind {
            _ if [":=", ".."].iter().any(|it| body[offset..].starts_with(it)) => 2,
            _ if token.text.starts_with(['[', '?']) => 1,
            Kind::NamedParameter => 1,
            Kind::Symbol => token.text.find('[').unwrap_or(token.text.len()),
            Kind::Number => token.text.find("..").unwrap_or(token.text.len()),
            Kind::Unterminated => return Err(create_syntax_error(Some(token.text))),
            _ => token.text.len(),
        };
        end = offset + length;
        let text = &body[offset..end];
        let (kind, value) = match token.kind {
            _ if text != token.text => (TokenKind::Other, text.into()),
            Kind::Word => (
                TokenKind::Name,
                truncate_name(text).to_ascii_lowercase().into(),
            ),
            Kind::QuotedName => (
                TokenKind::Name,
                truncate_name(&unquote_text(text)).to_owned().into(),
            ),
            Kind::Parameter => (TokenKind::Parameter, text.into()),
            _ if token.is_string() => (TokenKind::String, decode_string(&token)?),
            _ => (TokenKind::Other, text.into()),
        };
        line_number += body[tokens.last().map_or(0, |it| it.offset)..offset]
            .matches('\n')
            .count();
        tokens.push(BodyToken {
            kind,
            text,
            value,
            offset,
            line_number,
        });
    }
    Ok(tokens)
}
