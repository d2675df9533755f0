//! Cursor declarations, `OPEN`, `FETCH` and `MOVE`.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::routines::create_unsupported_error;

use super::{Parser, Result, fail};
use crate::program::{
    CursorDefinition, CursorOpening, Declaration, FetchPosition, Sql, StatementKind,
};

impl Parser<'_> {
    /// Follows `CURSOR`, and returns the declarations of the cursor's parameters.
    pub(super) fn parse_bound_cursor(&mut self, name: &str) -> Result<Vec<Declaration>> {
        let outer_scope = self.scope;
        let parameters = self.take_parenthesized_list(|parser| {
            let (line_number, name) = (parser.get_line_number(), parser.take_name()?);
            let data_type = parser.take_type(&[",", ")"])?;
            Ok(Declaration {
                slot: parser.declare_variable(&name)?,
                line_number,
                data_type,
                default: None,
            })
        })?;
        self.take_choice(&[("FOR", ()), ("IS", ())])?;
        let query = Some(self.take_query(";")?);
        self.scope = outer_scope;
        let slot = self.declare_variable(name)?;
        let parameter_slots = parameters.iter().map(|it| it.slot).collect();
        self.program.variables[slot].cursor = Some(CursorDefinition {
            parameter_slots,
            query,
        });
        Ok(parameters)
    }

    /// The list is empty unless a parenthesis comes next.
    fn take_parenthesized_list<T>(
        &mut self,
        take_item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        if !self.accept("(") {
            return Ok(Vec::new());
        }
        let items = self.take_list(take_item)?;
        self.expect(")").map(|()| items)
    }

    pub(super) fn take_cursor(&mut self) -> Result<usize> {
        let slot = self.take_variable()?;
        let variable = &self.program.variables[slot];
        variable.cursor.as_ref().map(|_| slot).ok_or_else(|| {
            let message = format!(
                "variable \"{}\" must be of type cursor or refcursor",
                variable.name
            );
            SqlError::new(SqlState::DATATYPE_MISMATCH, message)
        })
    }

    fn take_cursor_argument(&mut self) -> Result<Sql> {
        let start = self.position;
        if self.take_name().is_ok() && self.is_at(":=") {
            return Err(create_unsupported_error(
                "a named argument of a cursor",
                "Pass the arguments in the order of the parameters.",
            ));
        }
        self.position = start;
        self.take_expression(&[",", ")"])
    }

    /// Consumes the arguments of the bound cursor at `slot`.
    pub(super) fn parse_bound_opening(&mut self, slot: usize) -> Result<CursorOpening> {
        let arguments = self.take_parenthesized_list(Self::take_cursor_argument)?;
        let variable = &self.program.variables[slot];
        match variable
            .cursor
            .as_ref()
            .filter(|it| it.query.is_some())
            .map(|it| it.parameter_slots.len())
        {
            Some(count) if count == arguments.len() => Ok(CursorOpening {
                slot,
                arguments,
                query: None,
            }),
            Some(count) => fail(format!(
                "cursor \"{}\" takes {count} arguments, but got {}",
                variable.name,
                arguments.len()
            )),
            None => fail(format!(
                "cursor \"{}\" is not bound to a query",
                variable.name
            )),
        }
    }

    pub(super) fn parse_open(&mut self) -> Result<StatementKind> {
        let slot = self.take_cursor()?;
        Ok(StatementKind::Open(
            match ["FOR", "SCROLL FOR", "NO SCROLL FOR"]
                .iter()
                .any(|it| self.accept(it))
            {
                true => CursorOpening {
                    slot,
                    arguments: Vec::new(),
                    query: Some(self.take_query(";")?),
                },
                false => self.parse_bound_opening(slot)?,
            },
        ))
    }

    /// Consumes `[FORWARD | BACKWARD] [count | ALL]`.
    fn parse_counted_direction(&mut self) -> Result<FetchPosition> {
        let is_backward = !self.accept("FORWARD") && self.accept("BACKWARD");
        let start = self.position;
        let has_count =
            self.take_text_until(&["FROM", "IN", "INTO"]).is_ok() && !self.is_at("INTO");
        self.position = start;
        let count = if self.accept("ALL") {
            None
        } else if has_count {
            Some(self.take_expression(&["FROM", "IN"])?)
        } else if is_backward {
            return self
                .create_sql("SELECT -1".to_owned())
                .map(FetchPosition::Relative);
        } else {
            return Ok(FetchPosition::Next);
        };
        Ok(FetchPosition::Rows { count, is_backward })
    }

    pub(super) fn parse_fetch(&mut self, has_targets: bool) -> Result<StatementKind> {
        let position = if let Ok(number) = self.take_choice(&[("FIRST", 1), ("LAST", -1)]) {
            FetchPosition::Absolute(self.create_sql(format!("SELECT {number}"))?)
        } else if self.accept("PRIOR") {
            FetchPosition::Relative(self.create_sql("SELECT -1".to_owned())?)
        } else if let Some(number) = self.take_clause("ABSOLUTE", &["FROM", "IN"])? {
            FetchPosition::Absolute(number)
        } else if let Some(distance) = self.take_clause("RELATIVE", &["FROM", "IN"])? {
            FetchPosition::Relative(distance)
        } else if self.accept("NEXT") {
            FetchPosition::Next
        } else {
            self.parse_counted_direction()?
        };
        if has_targets && matches!(position, FetchPosition::Rows { .. }) {
            let message = "FETCH statement cannot return multiple rows";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let _ = self.accept("FROM") || self.accept("IN");
        let (slot, mut targets) = (self.take_cursor()?, Vec::new());
        if has_targets {
            self.expect("INTO")?;
            targets = self.take_list(Self::take_target)?;
        }
        Ok(StatementKind::Fetch {
            slot,
            position,
            targets,
        })
    }
}
