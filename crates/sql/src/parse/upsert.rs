//! Parses `ON CONFLICT`. `sqlparser` accepts only one such clause, and no expression in its target.

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::gaps::get_keyword;

pub(crate) struct Upsert {
    pub target: ConflictTarget,
    /// Empty for `DO NOTHING`.
    pub assignments: Vec<ast::Assignment>,
    pub filter: Option<ast::Expr>,
}

pub(crate) enum ConflictTarget {
    AnyKey,
    Index {
        keys: Vec<ast::OrderByExpr>,
        predicate: Option<Box<ast::Expr>>,
    },
    Constraint(ast::Ident),
}

/// Replaces the `ON` of each `ON CONFLICT` with a semicolon, at which `sqlparser` ends the `INSERT`.
pub(super) fn detach_upserts(tokens: &mut [TokenWithSpan]) {
    let mut is_insert = false;
    for index in 2..tokens.len() {
        let [first, second, third] = [2, 1, 0].map(|back| get_keyword(&tokens[index - back]));
        is_insert |= first == Keyword::INSERT;
        if is_insert
            && (first, second) == (Keyword::ON, Keyword::CONFLICT)
            && (matches!(third, Keyword::DO | Keyword::ON) || tokens[index].token == Token::LParen)
        {
            tokens[index - 2].token = Token::SemiColon;
        }
    }
}

pub(super) fn parse_upserts(parser: &mut Parser<'_>) -> Result<Vec<Upsert>, ParserError> {
    let mut upserts = Vec::new();
    while parser.consume_token(&Token::SemiColon) && parser.parse_keyword(Keyword::CONFLICT) {
        let mut upsert = Upsert {
            target: parse_target(parser)?,
            assignments: Vec::new(),
            filter: None,
        };
        parser.expect_keyword_is(Keyword::DO)?;
        if !parser.parse_keyword(Keyword::NOTHING) {
            parser.expect_keywords(&[Keyword::UPDATE, Keyword::SET])?;
            upsert.assignments = parser.parse_comma_separated(Parser::parse_assignment)?;
            upsert.filter = parse_filter(parser)?;
        }
        upserts.push(upsert);
    }
    Ok(upserts)
}

fn parse_target(parser: &mut Parser<'_>) -> Result<ConflictTarget, ParserError> {
    if parser.parse_keywords(&[Keyword::ON, Keyword::CONSTRAINT]) {
        return parser.parse_identifier().map(ConflictTarget::Constraint);
    }
    if !parser.consume_token(&Token::LParen) {
        return Ok(ConflictTarget::AnyKey);
    }
    let keys = parser.parse_comma_separated(Parser::parse_order_by_expr)?;
    parser.expect_token(&Token::RParen)?;
    let predicate = parse_filter(parser)?.map(Box::new);
    Ok(ConflictTarget::Index { keys, predicate })
}

fn parse_filter(parser: &mut Parser<'_>) -> Result<Option<ast::Expr>, ParserError> {
    let has_filter = parser.parse_keyword(Keyword::WHERE);
    has_filter.then(|| parser.parse_expr()).transpose()
}
