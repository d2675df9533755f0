//! The dispatch on a statement's kind, and conditionals and loops.

use tenure_protocol::SqlState;
use tenure_sql::routines::{Datum, create_unsupported_error};
use tenure_sql::{Type, Value};

use super::variables::Slot;
use super::{Frame, Result, fail};
use crate::Host;
use crate::program::{
    Branches, FetchPosition, JumpTarget, Loop, LoopKind, Sql, Statement, StatementKind, Target,
};

/// The cost of a statement or an iteration without its SQL, in the unit of `Environment::record_work`.
const STATEMENT_COST: usize = 512;

/// Where a program continues after a statement.
pub(super) enum Flow {
    Next,
    Exit(JumpTarget),
    Continue(JumpTarget),
    Return,
}

impl<H: Host> Frame<'_, H> {
    pub(super) fn run_statements(&mut self, statements: &[Statement]) -> Result<Flow> {
        for statement in statements {
            self.location = (statement.line_number, statement.kind.get_name());
            self.environment.record_work(STATEMENT_COST)?;
            // Only these recurse, and the others' large frame would multiply their use of the stack.
            let flow = match &statement.kind {
                StatementKind::Block(block) => self.run_block(block)?,
                StatementKind::If(branches) => self.run_branches(branches)?.unwrap_or(Flow::Next),
                StatementKind::Case(subject, branches) => {
                    self.run_case(subject.as_ref(), branches)?
                }
                StatementKind::Loop(definition) => self.run_loop(definition)?,
                kind => self.run_simple_statement(kind)?,
            };
            if !matches!(flow, Flow::Next) {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    #[inline(never)]
    fn run_simple_statement(&mut self, kind: &StatementKind) -> Result<Flow> {
        match kind {
            StatementKind::Assign(target, value) => {
                let datum = self.evaluate_expression(value)?;
                self.assign_target(target, datum)?;
            }
            StatementKind::Jump {
                condition: Some(condition),
                ..
            } if !self.evaluate_condition(condition)? => {}
            StatementKind::Jump {
                target,
                is_exit: true,
                ..
            } => return Ok(Flow::Exit(*target)),
            StatementKind::Jump { target, .. } => return Ok(Flow::Continue(*target)),
            StatementKind::Return(value) => {
                self.returned = value
                    .as_ref()
                    .map(|it| self.evaluate_expression(it))
                    .transpose()?;
                return Ok(Flow::Return);
            }
            StatementKind::ReturnNext(value) => self.return_next(value.as_ref())?,
            StatementKind::ReturnQuery(query) => self.return_query(query)?,
            StatementKind::ReturnResult(query) => {
                return self.return_final_query(query).map(|()| Flow::Return);
            }
            StatementKind::Raise(raise) => self.run_raise(raise)?,
            StatementKind::Reraise => return Err(self.repeat_error()?),
            StatementKind::Assert { condition, message } => {
                self.run_assert(condition, message.as_ref())?
            }
            StatementKind::Run {
                query,
                targets,
                is_strict,
            } => self.run_into(query, targets, *is_strict)?,
            StatementKind::Perform(query) => self.run_perform(query)?,
            StatementKind::GetDiagnostics(items) => self.get_diagnostics(items)?,
            StatementKind::Open(opening) => self.open_cursor(opening)?,
            StatementKind::Fetch {
                slot,
                position,
                targets,
            } => {
                self.row_count = self.fetch_row(*slot, position, targets)?;
                self.set_found(self.row_count > 0);
            }
            StatementKind::Close(slot) => self.close_cursor(*slot)?,
            StatementKind::EndTransaction => {
                let hint = "End the transaction in the client, between two calls.";
                return Err(create_unsupported_error(
                    "COMMIT or ROLLBACK in a routine",
                    hint,
                ));
            }
            StatementKind::Null
            | StatementKind::Block(_)
            | StatementKind::If(_)
            | StatementKind::Case(..)
            | StatementKind::Loop(_) => {}
        }
        Ok(Flow::Next)
    }

    /// Returns `None` if no branch applies.
    fn run_branches(&mut self, branches: &Branches) -> Result<Option<Flow>> {
        for (condition, statements) in &branches.conditional {
            if self.evaluate_condition(condition)? {
                return self.run_statements(statements).map(Some);
            }
        }
        branches
            .otherwise
            .as_ref()
            .map(|it| self.run_statements(it))
            .transpose()
    }

    fn run_case(&mut self, subject: Option<&(usize, Sql)>, branches: &Branches) -> Result<Flow> {
        if let Some((slot, value)) = subject {
            let datum = self.evaluate_expression(value)?;
            self.declare_slot(*slot, datum.get_type(), datum)?;
        }
        self.run_branches(branches)?
            .map_or_else(|| fail(SqlState::CASE_NOT_FOUND, "case not found"), Ok)
    }

    #[inline(never)]
    fn run_loop(&mut self, definition: &Loop) -> Result<Flow> {
        match &definition.kind {
            LoopKind::Unconditional => self.repeat_body(definition, &mut |_| Ok(true)),
            LoopKind::While(condition) => {
                self.repeat_body(definition, &mut |frame| frame.evaluate_condition(condition))
            }
            LoopKind::Range {
                slot,
                bounds,
                step,
                is_reverse,
            } => {
                let first = self.evaluate_integer(&bounds[0], "lower bound of FOR loop")?;
                let last = self.evaluate_integer(&bounds[1], "upper bound of FOR loop")?;
                let step = step.as_ref().map_or(Ok(1), |it| {
                    self.evaluate_integer(it, "BY value of FOR loop")
                })?;
                if step <= 0 {
                    return fail(
                        SqlState::INVALID_PARAMETER_VALUE,
                        "BY value of FOR loop must be greater than zero",
                    );
                }
                let (range, step) = if *is_reverse {
                    (last..=first, -step)
                } else {
                    (first..=last, step)
                };
                let mut counter = first - step;
                self.repeat_body(definition, &mut |frame| {
                    counter += step;
                    frame.slots[*slot] = Slot::from_value(Type::Int4, Value::Integer(counter));
                    Ok(range.contains(&counter))
                })
            }
            LoopKind::Rows(targets, query) => {
                let (mut result, mut position) = (self.read_rows(query)?, 0);
                self.repeat_body(definition, &mut |frame| {
                    let index = frame.find_loop_row(&mut result, position)?;
                    if index.is_some() || position == 0 {
                        let row = index.and_then(|it| result.take_row(it));
                        frame.assign_row(targets, &result.shape, row)?;
                    }
                    position += 1;
                    Ok(index.is_some())
                })
            }
            LoopKind::Cursor(target, opening) => {
                self.open_cursor(opening)?;
                let targets = std::slice::from_ref(target);
                let flow = self.repeat_body(definition, &mut |frame| {
                    Ok(frame.fetch_row(opening.slot, &FetchPosition::Next, targets)? > 0)
                })?;
                self.close_cursor(opening.slot).map(|()| flow)
            }
            LoopKind::Elements(targets, array) => {
                let (element_type, mut elements) = self
                    .evaluate_expression(array)?
                    .list_elements(self.environment)?;
                let mut values = (0..).map_while(|index| elements.take_row(index)?.pop());
                self.repeat_body(definition, &mut |frame| match values.next() {
                    Some(value) => frame
                        .assign_element(targets, Datum::Value(element_type, value))
                        .map(|()| true),
                    None => Ok(false),
                })
            }
        }
    }

    fn assign_element(&mut self, targets: &[Target], element: Datum) -> Result<()> {
        match (targets, element.expand_row(self.environment)?) {
            ([target], element) => self.assign_target(target, element),
            (_, Datum::Row(shape, row)) => self.assign_row(targets, &shape, row),
            _ => fail(
                SqlState::DATATYPE_MISMATCH,
                "cannot assign non-composite value to a row variable",
            ),
        }
    }

    /// Runs the loop's statements for as long as `advance` returns true.
    fn repeat_body(
        &mut self,
        definition: &Loop,
        advance: &mut dyn FnMut(&mut Self) -> Result<bool>,
    ) -> Result<Flow> {
        let (location, mut has_iterated) = (self.location, false);
        let flow = loop {
            self.location = location;
            self.environment.record_work(STATEMENT_COST)?;
            if !advance(self)? {
                break Flow::Next;
            }
            has_iterated = true;
            match self.run_statements(&definition.statements)? {
                Flow::Next => {}
                Flow::Continue(target) if target == definition.id => {}
                Flow::Exit(target) if target == definition.id => break Flow::Next,
                flow => break flow,
            }
        };
        if !matches!(
            definition.kind,
            LoopKind::Unconditional | LoopKind::While(_)
        ) {
            self.set_found(has_iterated);
        }
        Ok(flow)
    }
}
