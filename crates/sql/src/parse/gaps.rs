//! Respells the few clauses that `sqlparser` lacks as ones that it has.

use sqlparser::ast::Ident;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// Separates a frame's `EXCLUDE` clause from the window name that carries it. No identifier has it.
const EXCLUSION_SEPARATOR: char = '\0';
/// The first name after `OF` in a clause that was `FOR NO KEY UPDATE` or `FOR KEY SHARE`.
pub(crate) const KEY_STRENGTH_MARKER: &str = "\0";
/// The field that stands for the `*` in `(record).*`.
pub(crate) const ALL_FIELDS_MARKER: &str = "\0";
/// The only name in the column list of an `INSERT` that has none.
pub(crate) const IMPLICIT_COLUMNS_MARKER: &str = "\0";
/// The collation of an operand whose operator had the schema `pg_catalog`.
pub(crate) const CATALOG_OPERAND_MARKER: &str = "\0";
/// Bounds the search for the start of a clause.
const MAX_CLAUSE_TOKEN_COUNT: usize = 1000;

/// Respells the clause that ends `tokens`, if it is one of them.
pub(super) fn normalize_suffix(tokens: &mut Vec<TokenWithSpan>) {
    use Keyword::{
        FETCH, FOR, INTO, KEY, NO, OF, OFFSET, ONLY, OR, REPLACE, ROW, ROWS, SELECT, SHARE, UPDATE,
        WINDOW,
    };
    let end = tokens.len();
    match (&tokens[end - 1].token, get_last_keywords(tokens)) {
        (Token::Comma, _) => join_locked_tables(tokens),
        // `sqlparser` discards the precision in `interval(0) '1.6'`, but not in a cast.
        (Token::SingleQuotedString(_), _)
            if end >= 5
                && get_keyword(&tokens[end - 5]) == Keyword::INTERVAL
                && tokens[end - 4].token == Token::LParen
                && tokens[end - 2].token == Token::RParen =>
        {
            tokens[end - 5..].rotate_right(1);
            tokens.insert(
                end - 4,
                TokenWithSpan::new(Token::DoubleColon, tokens[end - 5].span),
            );
        }
        (Token::Mul, _)
            if end >= 3
                && tokens[end - 2].token == Token::Period
                && matches!(tokens[end - 3].token, Token::RParen | Token::RBracket) =>
        {
            tokens[end - 1].token = Token::make_word(ALL_FIELDS_MARKER, Some('"'));
        }
        (_, [_, _, _, Keyword::TABLE]) => add_column_list(tokens),
        (Token::RParen, _) => move_frame_exclusion(tokens),
        (_, [_, _, _, Keyword::ANY | Keyword::SOME | Keyword::ALL]) => {
            remove_operator_schema(tokens)
        }
        (_, [_, _, ROW | ROWS, ONLY]) => replace_fetch_clause(tokens),
        (_, [FOR, NO, KEY, UPDATE]) => mark_key_strength(tokens, end - 3),
        (_, [_, FOR, KEY, SHARE]) => mark_key_strength(tokens, end - 2),
        (_, [UPDATE | SHARE, OF, _, OF])
            if tokens[end - 2].token == create_key_strength_marker() =>
        {
            tokens[end - 1].token = Token::Period;
        }
        // SQLite allows these names, which `sqlparser` takes for the end of an empty select list.
        (Token::Word(word), [.., SELECT, OFFSET | FETCH | WINDOW]) => {
            tokens[end - 1].token = Token::make_word(&word.value.to_ascii_lowercase(), Some('"'));
        }
        (_, [_, first, REPLACE, INTO]) if first != OR => {
            let span = tokens[end - 2].span;
            let words =
                ["INSERT", "OR"].map(|word| TokenWithSpan::new(Token::make_keyword(word), span));
            tokens.splice(end - 2..end - 2, words);
        }
        _ => {}
    }
}

pub(super) fn get_keyword(token: &TokenWithSpan) -> Keyword {
    match &token.token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

fn get_last_keywords<const COUNT: usize>(tokens: &[TokenWithSpan]) -> [Keyword; COUNT] {
    std::array::from_fn(|index| match (tokens.len() + index).checked_sub(COUNT) {
        Some(index) => get_keyword(&tokens[index]),
        None => Keyword::NoKeyword,
    })
}

/// `OPERATOR(public.=) ANY`, as a dump spells an operator of `citext`, becomes `= ANY`. With `pg_catalog`, as in the
/// queries of `pg_dump`, the column before it gets [`CATALOG_OPERAND_MARKER`].
fn remove_operator_schema(tokens: &mut Vec<TokenWithSpan>) {
    let [
        preceding @ ..,
        keyword,
        open,
        schema,
        period,
        symbol,
        close,
        _,
    ] = &tokens[..]
    else {
        return;
    };
    if get_keyword(keyword) != Keyword::OPERATOR
        || [&open.token, &period.token, &close.token]
            != [&Token::LParen, &Token::Period, &Token::RParen]
    {
        return;
    }
    let mut replacement = vec![symbol.clone()];
    match (&schema.token, preceding) {
        _ if get_keyword(schema) == Keyword::PUBLIC => {}
        (Token::Word(name), [.., before, operand])
            if name.value.eq_ignore_ascii_case("pg_catalog")
                && matches!(operand.token, Token::Word(_))
                && before.token != Token::DoubleColon =>
        {
            let marker = [
                Token::make_keyword("COLLATE"),
                Token::make_word(CATALOG_OPERAND_MARKER, Some('"')),
            ];
            replacement.splice(..0, marker.map(|it| TokenWithSpan::new(it, keyword.span)));
        }
        _ => return,
    }
    let end = tokens.len() - 1;
    tokens.splice(end - 6..end, replacement);
}

/// Gives `INSERT INTO name TABLE` a column list, since `sqlparser` takes that `TABLE` for an alias, and `(TABLE` for a column.
fn add_column_list(tokens: &mut Vec<TokenWithSpan>) {
    let preceding = tokens.iter().rev().skip(1).take(MAX_CLAUSE_TOKEN_COUNT);
    let start = tokens.len() - 1 - preceding.take_while(|it| it.token == Token::LParen).count();
    let mut target = &tokens[..start];
    if let [rest @ .., keyword, _] = target
        && get_keyword(keyword) == Keyword::AS
    {
        target = rest;
    }
    if let [.., period, _] = target
        && period.token == Token::Period
    {
        target = &target[..target.len().saturating_sub(2)];
    }
    if let [.., command, keyword, name] = target
        && [command, keyword].map(get_keyword) == [Keyword::INSERT, Keyword::INTO]
        && matches!(name.token, Token::Word(_))
    {
        let (span, marker) = (
            name.span,
            Token::make_word(IMPLICIT_COLUMNS_MARKER, Some('"')),
        );
        let list = [Token::LParen, marker, Token::RParen].map(|it| TokenWithSpan::new(it, span));
        tokens.splice(start..start, list);
    }
}

/// `FETCH FIRST count ROWS ONLY` becomes `LIMIT count`, whose count can be any expression.
fn replace_fetch_clause(tokens: &mut Vec<TokenWithSpan>) {
    let is_start = |end: &usize| {
        matches!(
            get_last_keywords(&tokens[..*end]),
            [Keyword::FETCH, Keyword::FIRST | Keyword::NEXT]
        )
    };
    let count_end = tokens.len() - 2;
    let Some(count_start) = (0..=count_end)
        .rev()
        .take(MAX_CLAUSE_TOKEN_COUNT)
        .find(is_start)
    else {
        return;
    };
    tokens.truncate(count_end);
    tokens[count_start - 2].token = Token::make_keyword("LIMIT");
    match count_start == count_end {
        true => tokens[count_start - 1].token = Token::Number("1".to_owned(), false),
        false => drop(tokens.remove(count_start - 1)),
    }
}

fn create_key_strength_marker() -> Token {
    Token::make_word(KEY_STRENGTH_MARKER, Some('"'))
}

/// Replaces the `NO KEY` or `KEY` at `start` by [`KEY_STRENGTH_MARKER`].
fn mark_key_strength(tokens: &mut Vec<TokenWithSpan>, start: usize) {
    let span = tokens[start].span;
    tokens.drain(start..tokens.len() - 1);
    tokens.extend(
        [Token::make_keyword("OF"), create_key_strength_marker()]
            .map(|token| TokenWithSpan::new(token, span)),
    );
}

/// `FOR UPDATE OF a, b` becomes `FOR UPDATE OF a.b`, which PostgreSQL's grammar leaves unused.
fn join_locked_tables(tokens: &mut [TokenWithSpan]) {
    use Keyword::{FOR, OF, SHARE, UPDATE};
    let [preceding @ .., _, comma] = tokens else {
        return;
    };
    let mut preceding = &*preceding;
    for _ in 0..MAX_CLAUSE_TOKEN_COUNT {
        match preceding {
            [rest @ .., _, period] if period.token == Token::Period => preceding = rest,
            _ => break,
        }
    }
    if matches!(get_last_keywords(preceding), [FOR, UPDATE | SHARE, OF]) {
        comma.token = Token::Period;
    }
}

/// Moves the `EXCLUDE` clause at the end of a window definition into the name of its base window.
fn move_frame_exclusion(tokens: &mut Vec<TokenWithSpan>) {
    use Keyword::{CURRENT, EXCLUDE, FOLLOWING, GROUP, NO, PRECEDING, ROW, TIES};
    let end = tokens.len() - 1;
    let (exclusion, start) = match get_last_keywords(&tokens[..end]) {
        [ROW | PRECEDING | FOLLOWING, EXCLUDE, CURRENT, ROW] => ("CURRENT ROW", end - 3),
        [ROW | PRECEDING | FOLLOWING, EXCLUDE, NO, _] => ("NO OTHERS", end - 3),
        [_, ROW | PRECEDING | FOLLOWING, EXCLUDE, GROUP] => ("GROUP", end - 2),
        [_, ROW | PRECEDING | FOLLOWING, EXCLUDE, TIES] => ("TIES", end - 2),
        _ => return,
    };
    let mut depth = 1;
    let is_opening = |index: &usize| {
        depth += i32::from(tokens[*index].token == Token::RParen);
        depth -= i32::from(tokens[*index].token == Token::LParen);
        depth == 0
    };
    let Some(opening) = (0..start)
        .rev()
        .take(MAX_CLAUSE_TOKEN_COUNT)
        .find(is_opening)
    else {
        return;
    };
    tokens.drain(start..end);
    let first = &tokens[opening + 1];
    if matches!(
        get_keyword(first),
        Keyword::PARTITION | Keyword::ORDER | Keyword::ROWS | Keyword::RANGE | Keyword::GROUPS
    ) {
        let name = TokenWithSpan::new(Token::make_word("", None), first.span);
        tokens.insert(opening + 1, name);
    }
    if let Token::Word(word) = &mut tokens[opening + 1].token {
        word.value = format!("{}{EXCLUSION_SEPARATOR}{exclusion}", word.value);
    }
}

/// Returns the base window and the frame exclusion, such as `TIES`, of a window definition.
pub(crate) fn split_window_name(name: Option<&Ident>) -> (Option<Ident>, Option<&str>) {
    let parts = name.and_then(|name| Some((name, name.value.split_once(EXCLUSION_SEPARATOR)?)));
    let Some((name, (base, exclusion))) = parts else {
        return (name.cloned(), None);
    };
    let base = (!base.is_empty()).then(|| Ident {
        value: base.to_owned(),
        ..*name
    });
    (base, Some(exclusion))
}
