//! The steps of the next request, and the responses that the client is owed, in order.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use smol_str::SmolStr;
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Format, RowLimit, Step};
use tenure_sql_core::{CommandTag, CopyEncoder};

use super::held_cursors::{HeldRows, LimitedFetch};
use super::portals::Arguments;
use super::prepared::Prepared;
use crate::wire::backend::Signal;

/// A batch is sent without waiting for more once it has this many responses or bytes.
const MAX_RESPONSE_COUNT: usize = 1024;
const MAX_SIZE: usize = 256 << 10;
/// Enough for `Parse`, `Bind`, `Describe` and `Execute` after a `BEGIN`.
const RETAINED_RESPONSE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Batch {
    pub steps: Vec<Step>,
    /// Has one [`Response::Step`] for each step, in the same order.
    pub responses: VecDeque<Response>,
    /// Roughly the memory that the steps and responses hold, or will take as output.
    pub size: usize,
    /// Whether a step commits a write.
    pub may_commit: bool,
    /// Where the output buffer has a `BindComplete` that only its portal's description follows.
    pub bind_offset: Option<usize>,
    /// The rows that triggers have skipped, in all batches of the current `COPY FROM`.
    pub skipped_row_count: u64,
    /// Present while the steps belong to such a statement.
    pub limited_fetch: Option<LimitedFetch>,
}

pub(super) enum Response {
    /// Waits for the writer's output. `is_in_block` says whether a failure of the step leaves a
    /// failed transaction block, which the client has to end.
    Step {
        output: StepOutput,
        is_in_block: bool,
    },
    /// Acknowledges a change to the statement `name`, which is `previous` again if the change is
    /// skipped after an error.
    StatementChanged {
        signal: Signal,
        name: SmolStr,
        previous: Option<Rc<Prepared>>,
    },
    /// Sends nothing, and follows the step that runs this portal. The portal has failed if that step has.
    /// If the step was skipped and was its first, the portal gets these arguments back.
    PortalAdvanced(SmolStr, Option<Box<Arguments>>),
    /// A step opens this portal before a write. If it was skipped, or a wait in it failed, the portal gets these arguments back.
    PortalOpened(SmolStr, Box<Arguments>),
    /// Describes a statement's parameters and columns. An earlier step obtains the description.
    StatementDescription(Rc<Prepared>),
    PortalDescription(Rc<Prepared>, Vec<Format>),
    Signal(Signal),
    Complete(CommandTag),
    Warning(Box<SqlError>),
}

/// What becomes of a step's output.
pub(super) enum StepOutput {
    Discard,
    /// Nothing, but the step is part of a commit: an error replaces the `CommandComplete` of the transaction's last statement.
    ImplicitCommit,
    /// Nothing. This step changes the savepoints or closes a cursor, which a lost block also can.
    Bookkeeping(Box<Step>),
    Description(Rc<Prepared>),
    Rows {
        tag: CommandTag,
        announcement: Announcement,
        row_limit: Option<RowLimit>,
    },
    Copy(Box<CopyOutput>),
    /// Any row of a `COPY FROM` has one `int8`, which adds to [`Batch::skipped_row_count`].
    SkippedRowCount,
    Hold(Rc<RefCell<HeldRows>>),
}

pub(super) struct CopyOutput {
    pub encoder: CopyEncoder,
    pub format: Format,
}

/// How the columns of a result are announced before its rows.
pub(super) enum Announcement {
    /// The client has been told, or did not ask.
    None,
    /// As in a simple query: only if there are columns.
    IfAny,
    /// As the answer to a `Describe` of the portal, which has these result formats.
    Always(Vec<Format>),
    /// As the answer to a `Describe` of the statement, which keeps the description.
    Statement(Rc<Prepared>),
}

impl Batch {
    pub fn push_step(&mut self, step: Step, output: StepOutput, is_in_block: bool) {
        self.size += match &step {
            Step::Execute(execution) => {
                let types_size = size_of_val(&execution.parameter_types[..]);
                execution.sql.len() + types_size + measure_values(&execution.parameters)
            }
            Step::Describe {
                sql,
                parameter_types,
                ..
            } => sql.len() + size_of_val(&parameter_types[..]),
            Step::Savepoint(name)
            | Step::ReleaseSavepoint(name)
            | Step::RollbackToSavepoint(name) => name.len(),
            _ => 0,
        };
        self.steps.push(step);
        self.push_response(Response::Step {
            output,
            is_in_block,
        });
    }

    /// Inserts a step without output before the step at `index`.
    pub fn insert_step(&mut self, index: usize, step: Step) {
        let responses = self.responses.iter().enumerate();
        let mut step_responses = responses.filter(|(_, it)| matches!(it, Response::Step { .. }));
        let (response_index, _) = (step_responses.nth(index)).expect("each step has a response");
        let response = Response::Step {
            output: StepOutput::Discard,
            is_in_block: false,
        };
        self.responses.insert(response_index, response);
        self.steps.insert(index, step);
    }

    pub fn push_response(&mut self, response: Response) {
        self.size += match &response {
            Response::StatementChanged {
                previous: Some(statement),
                ..
            }
            | Response::StatementDescription(statement)
            | Response::PortalDescription(statement, _) => {
                statement.get_size() + statement.get_description_size()
            }
            _ => 0,
        };
        self.responses.push_back(response);
    }

    pub fn is_full(&self) -> bool {
        self.responses.len() >= MAX_RESPONSE_COUNT || self.size >= MAX_SIZE
    }

    /// Returns whether its steps only close cursors and commit an implicit transaction.
    pub fn is_only_implicit_commit(&self) -> bool {
        let mut steps = self.steps.iter().zip(self.iter_step_outputs());
        matches!(self.steps.last(), Some(Step::Commit))
            && steps.all(|it| {
                matches!(
                    it,
                    (Step::CloseCursor(_), _) | (_, StepOutput::ImplicitCommit)
                )
            })
    }

    /// Returns the [`StepOutput::Bookkeeping`] steps that precede every other unanswered step.
    pub fn list_leading_bookkeeping(&self) -> Vec<Step> {
        let steps = self.iter_step_outputs().map_while(|output| match output {
            StepOutput::Bookkeeping(step) => Some(Step::clone(step)),
            _ => None,
        });
        steps.collect()
    }

    fn iter_step_outputs(&self) -> impl Iterator<Item = &StepOutput> {
        self.responses.iter().filter_map(|response| match response {
            Response::Step { output, .. } => Some(output),
            _ => None,
        })
    }

    pub fn can_request_lock(&self) -> bool {
        self.steps.iter().any(|step| {
            matches!(step, Step::Execute(it) if str::from_utf8(&it.sql).is_ok_and(tenure_sql_core::can_request_lock))
        })
    }

    pub fn is_describing(&self, statement: &Rc<Prepared>) -> bool {
        self.responses.iter().rev().any(|response| {
            matches!(response, Response::Step { output: StepOutput::Description(described), .. }
                if Rc::ptr_eq(described, statement))
        })
    }

    /// Prepares for the next batch, once all responses are written or skipped.
    pub fn reset(&mut self) {
        self.size = 0;
        self.bind_offset = None;
        self.responses.shrink_to(RETAINED_RESPONSE_COUNT);
    }
}

/// Returns the memory that parameter values hold. Even a NULL takes some.
pub(super) fn measure_values(values: &[Option<Bytes>]) -> usize {
    size_of_val(values) + values.iter().flatten().map(Bytes::len).sum::<usize>()
}
