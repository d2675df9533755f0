//! PostgreSQL's grammar and precedence, extended with the syntax that only SQLite has.

use std::any::TypeId;
use std::cell::Cell;

use sqlparser::ast::{BinaryOperator, DataType, Expr, UnaryOperator};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence, SQLiteDialect};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

const POSTGRESQL: PostgreSqlDialect = PostgreSqlDialect {};
/// `sqlparser` backtracks, and an infix hook must clone its left operand. Together they may visit this
/// many tokens, plus the second constant for each token of the statement.
const BASE_WORK_LIMIT: usize = 1 << 16;
const WORK_LIMIT_PER_TOKEN: usize = 8;

#[derive(Debug)]
pub(super) struct UnionDialect {
    remaining_work: Cell<usize>,
}

impl UnionDialect {
    pub fn new(token_count: usize) -> Self {
        Self {
            remaining_work: Cell::new(BASE_WORK_LIMIT + WORK_LIMIT_PER_TOKEN * token_count),
        }
    }

    /// Fails with the one error after which `sqlparser` does not backtrack.
    fn charge_work(&self, amount: usize) -> Result<(), ParserError> {
        self.remaining_work
            .update(|work| work.saturating_sub(amount));
        match self.remaining_work.get() {
            0 => Err(ParserError::RecursionLimitExceeded),
            _ => Ok(()),
        }
    }

    /// Parses the right operand of `GLOB` or `MATCH`.
    fn parse_match(
        &self,
        parser: &mut Parser<'_>,
        left: &Expr,
        op: BinaryOperator,
    ) -> Result<Expr, ParserError> {
        if !matches!(left, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) {
            // Cloning a token costs much less than parsing it.
            self.charge_work(parser.index() / 16)?;
        }
        Ok(Expr::BinaryOp {
            right: Box::new(parser.parse_subexpr(self.prec_value(Precedence::Like))?),
            left: Box::new(left.clone()),
            op,
        })
    }
}

macro_rules! enable_features {
    ($($method:ident),* $(,)?) => {
        $(fn $method(&self) -> bool {
            true
        })*
    };
}

impl Dialect for UnionDialect {
    // PostgreSQL's.
    enable_features! {
        allow_extract_custom,
        allow_extract_single_quotes,
        supports_array_typedef_with_brackets,
        supports_bitwise_shift_operators,
        supports_cte_materialization,
        supports_empty_projections,
        supports_filter_during_aggregation,
        supports_group_by_expr,
        supports_insert_table_alias,
        supports_interval_options,
        supports_notnull_operator,
        supports_order_by_using_operator,
        supports_table_inheritance_markers,
        supports_comma_separated_trim,
    }
    // SQLite's.
    enable_features! {
        supports_comma_join_constraint,
        supports_cross_join_constraint,
        supports_double_eq_assignment,
        supports_in_empty_list,
        supports_in_table_expression,
        supports_indexed_by,
        supports_is_operator,
        supports_limit_comma,
        supports_parens_around_table_factor,
    }

    /// `sqlparser` enables some syntax by a dialect's type instead of a method.
    fn dialect(&self) -> TypeId {
        TypeId::of::<PostgreSqlDialect>()
    }

    fn is_identifier_start(&self, character: char) -> bool {
        POSTGRESQL.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        POSTGRESQL.is_identifier_part(character)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        matches!(keyword, Keyword::CASE | Keyword::NOT | Keyword::EXISTS)
    }

    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser<'_>) -> bool {
        use Keyword::{END, FETCH, FOR, OFFSET, ON, WINDOW, WITH};
        !matches!(keyword, END | FETCH | FOR | OFFSET | ON | WINDOW | WITH)
            && SQLiteDialect {}.is_column_alias(keyword, parser)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser<'_>) -> bool {
        !matches!(keyword, Keyword::INDEXED | Keyword::NOT)
            && POSTGRESQL.is_table_alias(keyword, parser)
    }

    fn is_custom_type_typed_string(&self, first_keyword: Keyword, is_qualified: bool) -> bool {
        POSTGRESQL.is_custom_type_typed_string(first_keyword, is_qualified)
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        POSTGRESQL.prec_value(precedence)
    }

    fn get_next_precedence(&self, parser: &Parser<'_>) -> Option<Result<u8, ParserError>> {
        // `sqlparser` ranks these with the comparisons, or with `::`.
        let is_generic_operator = match &parser.peek_token_ref().token {
            Token::Word(word) if word.keyword == Keyword::OPERATOR => {
                if parser.peek_nth_token_ref(1).token != Token::LParen {
                    return Some(Ok(self.prec_unknown()));
                }
                true
            }
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk
            | Token::CaretAt => true,
            _ => false,
        };
        match is_generic_operator {
            true => Some(Ok(self.prec_value(Precedence::PgOther))),
            false => POSTGRESQL.get_next_precedence(parser),
        }
    }

    fn parse_prefix(&self, parser: &mut Parser<'_>) -> Option<Result<Expr, ParserError>> {
        if let Err(error) = self.charge_work(1) {
            return Some(Err(error));
        }
        let op = match (
            &parser.peek_token_ref().token,
            &parser.peek_nth_token_ref(1).token,
        ) {
            // The default first tries every operand as a type name, and formats the error.
            (Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_), _) => {
                return Some(parser.parse_value().map(Expr::Value));
            }
            (Token::LParen, _) if starts_set_operation(parser) => {
                return Some(parser.parse_query().map(Expr::Subquery));
            }
            (Token::Word(word), Token::LParen) if word.keyword == Keyword::VALUES => {
                return Some(parser.parse_query().map(Expr::Subquery));
            }
            (_, Token::LParen | Token::SingleQuotedString(_))
                if matches!(parser.peek_token_ref().token, Token::Word(_)) =>
            {
                return None;
            }
            (Token::Word(word), _)
                if matches!(word.keyword, Keyword::NoKeyword | Keyword::INTERVAL) =>
            {
                return Some(parser.parse_identifier().map(Expr::Identifier));
            }
            (Token::Word(word), _) if starts_clause(word.keyword) => {
                return Some(parser.expected_ref("an expression", parser.peek_token_ref()));
            }
            (Token::Minus, _) => UnaryOperator::Minus,
            (Token::Plus, _) => UnaryOperator::Plus,
            (Token::Tilde, _) => UnaryOperator::BitwiseNot,
            (Token::DoubleExclamationMark, _) => UnaryOperator::PGPrefixFactorial,
            (Token::AtSign, _) => UnaryOperator::PGAbs,
            (Token::PGSquareRoot, _) => UnaryOperator::PGSquareRoot,
            _ => return None,
        };
        let precedence = match op {
            // A sign binds more tightly than `^` and `COLLATE`, and less tightly than `::`.
            UnaryOperator::Minus | UnaryOperator::Plus => {
                self.prec_value(Precedence::DoubleColon) - 1
            }
            _ => self.prec_value(Precedence::PgOther),
        };
        parser.advance_token();
        let operand = parser.parse_subexpr(precedence);
        Some(operand.map(|operand| apply_unary_operator(op, operand)))
    }

    fn parse_infix(
        &self,
        parser: &mut Parser<'_>,
        left: &Expr,
        _precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        // `sqlparser` would take these words for the right operand of SQLite's `IS`.
        if is_at_normalization_test(parser) {
            parser.advance_token();
            let result = self.charge_work(parser.index() / 16);
            return Some(result.and_then(|()| parser.parse_unicode_is_normalized(left.clone())));
        }
        for (keyword, op) in [
            (Keyword::GLOB, BinaryOperator::Glob),
            (Keyword::MATCH, BinaryOperator::Match),
        ] {
            if parser.parse_keyword(keyword) {
                return Some(self.parse_match(parser, left, op));
            }
            if parser.parse_keywords(&[Keyword::NOT, keyword]) {
                let test = self.parse_match(parser, left, op);
                return Some(test.map(|test| apply_unary_operator(UnaryOperator::Not, test)));
            }
        }
        None
    }

    /// Parses the type names of several words that SQLite's documentation lists.
    fn parse_data_type(&self, parser: &mut Parser<'_>) -> Option<Result<DataType, ParserError>> {
        let is_at = |words: &[&str]| {
            words.iter().enumerate().all(|(index, expected)| {
                matches!(&parser.peek_nth_token_ref(index).token,
                    Token::Word(word) if word.value.eq_ignore_ascii_case(expected))
            })
        };
        if is_at(&["unsigned", "big", "int"]) {
            (0..3).for_each(|_| parser.advance_token());
            return Some(Ok(DataType::BigInt(None)));
        }
        (is_at(&["varying", "character"]) || is_at(&["native", "character"])).then(|| {
            (0..2).for_each(|_| parser.advance_token());
            Ok(DataType::Varchar(parser.parse_optional_character_length()?))
        })
    }
}

/// Returns whether `parser` is at the second parenthesis of `((query) UNION`, which `sqlparser` takes for an operand.
fn starts_set_operation(parser: &Parser<'_>) -> bool {
    if parser.get_current_token().token != Token::LParen {
        return false;
    }
    let (mut index, mut depth) = (parser.index() + 1, 1);
    while depth > 0 {
        match parser.token_at(index).token {
            Token::LParen => depth += 1,
            Token::RParen => depth -= 1,
            Token::EOF => return false,
            _ => {}
        }
        index += 1;
    }
    matches!(
        super::gaps::get_keyword(parser.token_at(index)),
        Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT
    )
}

fn is_at_normalization_test(parser: &Parser<'_>) -> bool {
    use Keyword::{IS, NFC, NFD, NFKC, NFKD, NORMALIZED, NOT};
    let mut keywords =
        (0..4).map(|index| super::gaps::get_keyword(parser.peek_nth_token_ref(index)));
    keywords.next() == Some(IS)
        && keywords.find(|it| !matches!(it, NOT | NFC | NFD | NFKC | NFKD)) == Some(NORMALIZED)
}

/// Returns whether both dialects reserve `keyword`, which `sqlparser` would accept as a column.
fn starts_clause(keyword: Keyword) -> bool {
    use Keyword::{AND, AS, FROM, GROUP, HAVING, LIMIT, OR, ORDER, SELECT, UNION, WHERE};
    matches!(
        keyword,
        AND | AS | FROM | GROUP | HAVING | LIMIT | OR | ORDER | SELECT | UNION | WHERE
    )
}

fn apply_unary_operator(op: UnaryOperator, operand: Expr) -> Expr {
    Expr::UnaryOp {
        op,
        expr: Box::new(operand),
    }
}
