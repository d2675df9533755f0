//! Bounds the depth of a syntax tree before it is built.
//!
//! The parser's recursion limit does not cover `1 + 1 + ...`, which it parses in a loop, but dropping
//! that tree recurses once for each operator.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::lexer::{Kind, Token};

/// The deepest nesting of parentheses and `CASE` expressions.
pub(super) const MAX_NESTING_DEPTH: usize = 100;
/// Every operator of an expression counts, whatever its precedence. So this is well above the limit
/// on the true depth, which the resolver checks.
const MAX_ESTIMATED_DEPTH: usize = 10_000;

#[derive(Default)]
struct Level {
    is_case: bool,
    /// The words and symbols since the last separator, each of which can be an operator.
    operator_count: usize,
    set_operator_count: usize,
    /// The depth of the deepest group since the last separator.
    operand_depth: usize,
    /// The depth of the deepest item before the last separator.
    item_depth: usize,
}

impl Level {
    fn get_item_depth(&self) -> usize {
        (self.operator_count + self.operand_depth).max(self.item_depth)
    }

    fn get_depth(&self) -> usize {
        self.get_item_depth() + self.set_operator_count
    }
}

#[derive(Default)]
pub(super) struct DepthEstimator {
    current: Level,
    enclosing: Vec<Level>,
}

impl DepthEstimator {
    pub fn add_token(&mut self, token: &Token<'_>) -> Result<(), SqlError> {
        // The lexer takes a subscript or an array's bound for a quoted name.
        let is_bracketed = token.kind == Kind::QuotedName && token.text.starts_with('[');
        if !matches!(token.kind, Kind::Word | Kind::Symbol) && !is_bracketed {
            return Ok(());
        }
        let level = &mut self.current;
        match (token.fold_case(&mut [0; 24]), level.is_case) {
            _ if is_bracketed => level.operator_count += 1,
            (b"[", _) => {
                level.operator_count += 1;
                self.open_group(false)?;
            }
            (b"(" | b"array[", _) => self.open_group(false)?,
            (b"case", _) => self.open_group(true)?,
            (b")" | b"]", _) | (b"end", true) => self.close_group(),
            (b",", _) | (b"when" | b"then", true) => {
                level.item_depth = level.get_item_depth();
                (level.operator_count, level.operand_depth) = (0, 0);
            }
            (b"union" | b"intersect" | b"except", _) => level.set_operator_count += 1,
            (
                b"and" | b"or" | b"is" | b"isnull" | b"notnull" | b"not" | b"in" | b"like"
                | b"ilike" | b"similar" | b"glob" | b"match" | b"regexp" | b"collate" | b"zone"
                | b"overlaps" | b"operator",
                _,
            ) => level.operator_count += 1,
            (b"." | b";", _) => {}
            _ => level.operator_count += usize::from(token.kind == Kind::Symbol),
        }
        if self.current.get_depth() > MAX_ESTIMATED_DEPTH {
            return Err(create_depth_error());
        }
        Ok(())
    }

    fn open_group(&mut self, is_case: bool) -> Result<(), SqlError> {
        if self.enclosing.len() == MAX_NESTING_DEPTH {
            return Err(create_nesting_error());
        }
        self.enclosing.push(std::mem::take(&mut self.current));
        self.current.is_case = is_case;
        Ok(())
    }

    fn close_group(&mut self) {
        if let Some(mut outer) = self.enclosing.pop() {
            outer.operand_depth = outer.operand_depth.max(self.current.get_depth() + 1);
            self.current = outer;
        }
    }
}

pub(super) fn create_nesting_error() -> SqlError {
    let message = format!("the statement nests more than {MAX_NESTING_DEPTH} levels deep");
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}

pub(crate) fn create_depth_error() -> SqlError {
    let message = "the statement exceeds the limit of 1000 on the depth of an expression";
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}
