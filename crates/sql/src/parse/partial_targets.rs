//! Respells an assignment to a part of a column, which `sqlparser` lacks, as two assignments.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::gaps::get_keyword;

/// The target of the second assignment. No identifier has this character.
pub(crate) const PART_VALUE_MARKER: &str = "\0";

/// `SET a[1].b = value` becomes `SET a = a[1].b, "\0" = value`.
pub(super) fn split_partial_assignments(tokens: &mut Vec<TokenWithSpan>) {
    // `list_depths` has the depth of each open `SET` list.
    let (mut depth, mut list_depths, mut is_in_target) = (0, Vec::new(), false);
    let mut insertions = Vec::new();
    for (index, [previous, token, next]) in tokens.array_windows().enumerate() {
        let is_in_list = list_depths.last() == Some(&depth);
        match (&token.token, get_keyword(token)) {
            (Token::LParen | Token::LBracket, _) => depth += 1,
            (Token::RParen | Token::RBracket, _) => {
                list_depths.pop_if(|_| is_in_list);
                depth -= 1;
            }
            (_, Keyword::SET)
                if !is_in_list
                    && previous.token != Token::Period
                    && matches!(next.token, Token::Word(_) | Token::LParen) =>
            {
                list_depths.push(depth)
            }
            _ if !is_in_list => {}
            (
                _,
                Keyword::FROM
                | Keyword::WHERE
                | Keyword::RETURNING
                | Keyword::ORDER
                | Keyword::GROUP,
            ) if get_keyword(previous) != Keyword::DISTINCT => _ = list_depths.pop(),
            (Token::Word(_), _)
                if matches!(next.token, Token::LBracket | Token::Period)
                    && (previous.token == Token::Comma
                        || get_keyword(previous) == Keyword::SET) =>
            {
                insertions.push((index + 1, [token.token.clone(), Token::Eq]));
                is_in_target = true;
            }
            (Token::Eq, _) if std::mem::take(&mut is_in_target) => {
                insertions.push((
                    index + 1,
                    [Token::Comma, Token::make_word(PART_VALUE_MARKER, Some('"'))],
                ));
            }
            _ => {}
        }
    }
    if insertions.is_empty() {
        return;
    }
    let mut insertions = insertions.into_iter().peekable();
    for (index, token) in std::mem::take(tokens).into_iter().enumerate() {
        if let Some((_, inserted)) = insertions.next_if(|insertion| insertion.0 == index) {
            tokens.extend(inserted.map(|it| TokenWithSpan::new(it, token.span)));
        }
        tokens.push(token);
    }
}
