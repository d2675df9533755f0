//! The syntax tree of a routine's body. A *slot* is the index of a variable.

use tenure_protocol::SqlState;
use tenure_protocol::statement::NoticeLevel;
use tenure_sql::routines::ConflictPolicy;

/// The slot of `FOUND`. The parameters, or else [`TRIGGER_VARIABLES`], follow it.
pub const FOUND_SLOT: usize = 0;
pub const FIRST_PARAMETER_SLOT: usize = 1;

#[rustfmt::skip]
pub const TRIGGER_VARIABLES: [&str; 12] = [
    "new", "old", "tg_name", "tg_when", "tg_level", "tg_op", "tg_relid", "tg_relname", "tg_table_name",
    "tg_table_schema", "tg_nargs", "tg_argv",
];

#[derive(Default)]
pub struct Program {
    pub statements: Vec<Statement>,
    pub variables: Vec<Variable>,
    pub names: Vec<NameEntry>,
    pub sql_count: usize,
    pub conflict_policy: ConflictPolicy,
    /// The body may name one of the `TG_` variables.
    pub reads_trigger_details: bool,
}

#[derive(Default)]
pub struct Variable {
    pub name: String,
    pub is_constant: bool,
    pub is_not_null: bool,
    pub cursor: Option<CursorDefinition>,
}

#[derive(Default)]
pub struct CursorDefinition {
    pub parameter_slots: Vec<usize>,
    /// `None` for a `refcursor`, which `OPEN` gives its query.
    pub query: Option<Query>,
}

/// The index of the innermost entry of [`Program::names`] that is in scope.
pub type Scope = Option<usize>;

pub struct NameEntry {
    pub name: String,
    /// The label of the block, loop or routine that declares the name.
    pub label: Option<String>,
    pub slot: usize,
    pub outer_scope: Scope,
}

impl Program {
    pub fn find_slot(&self, scope: Scope, label: Option<&str>, name: &str) -> Option<usize> {
        let get_entry = |scope: Scope| scope.map(|index| &self.names[index]);
        std::iter::successors(get_entry(scope), |entry| get_entry(entry.outer_scope))
            .find(|entry| {
                entry.name == name && (label.is_none() || entry.label.as_deref() == label)
            })
            .map(|entry| entry.slot)
    }
}

/// A SQL statement. An expression is a `SELECT` of it.
pub struct Sql {
    pub text: String,
    pub scope: Scope,
    /// Unique in the program.
    pub index: usize,
    /// Present for an expression that is only the name of a variable.
    pub variable_slot: Option<usize>,
}

pub enum Query {
    Static(Sql),
    /// `EXECUTE text USING arguments`.
    Dynamic {
        text: Sql,
        arguments: Vec<Sql>,
    },
}

/// What an assignment changes.
pub struct Target {
    pub slot: usize,
    pub path: Vec<Accessor>,
}

pub enum Accessor {
    Field(String),
    Subscript(Sql),
}

pub struct Statement {
    pub line_number: usize,
    pub kind: StatementKind,
}

/// Identifies a block or a loop by the number of those around it.
pub type JumpTarget = usize;

pub enum StatementKind {
    Block(Block),
    Assign(Target, Sql),
    If(Branches),
    /// The conditions of a simple `CASE` read its subject from a slot.
    Case(Option<(usize, Sql)>, Branches),
    Loop(Loop),
    Jump {
        target: JumpTarget,
        is_exit: bool,
        condition: Option<Sql>,
    },
    Return(Option<Sql>),
    ReturnNext(Option<Sql>),
    ReturnQuery(Query),
    /// The last statement of a SQL function.
    ReturnResult(Query),
    Raise(Raise),
    /// `RAISE` without parameters.
    Reraise,
    Assert {
        condition: Sql,
        message: Option<Sql>,
    },
    Run {
        query: Query,
        targets: Vec<Target>,
        is_strict: bool,
    },
    Perform(Query),
    GetDiagnostics(Vec<(Target, DiagnosticItem)>),
    Open(CursorOpening),
    /// Without targets, this is `MOVE`.
    Fetch {
        slot: usize,
        position: FetchPosition,
        targets: Vec<Target>,
    },
    Close(usize),
    /// `COMMIT` or `ROLLBACK`.
    EndTransaction,
    Null,
}

pub struct Block {
    pub id: JumpTarget,
    pub declarations: Vec<Declaration>,
    pub statements: Vec<Statement>,
    pub handlers: Vec<Handler>,
    /// The slot of the handlers' `SQLSTATE`. The slot of `SQLERRM` follows it.
    pub state_slot: usize,
}

pub struct Declaration {
    pub slot: usize,
    pub line_number: usize,
    pub data_type: DeclaredType,
    pub default: Option<Sql>,
}

pub enum DeclaredType {
    Name(String),
    /// `variable%TYPE`.
    OfVariable(Target),
}

pub struct Handler {
    pub conditions: Vec<SqlState>,
    pub catches_others: bool,
    pub statements: Vec<Statement>,
}

pub struct Branches {
    pub conditional: Vec<(Sql, Vec<Statement>)>,
    pub otherwise: Option<Vec<Statement>>,
}

pub struct Loop {
    pub id: JumpTarget,
    pub kind: LoopKind,
    pub statements: Vec<Statement>,
}

pub enum LoopKind {
    Unconditional,
    While(Sql),
    Range {
        slot: usize,
        bounds: Box<[Sql; 2]>,
        step: Option<Sql>,
        is_reverse: bool,
    },
    Rows(Vec<Target>, Query),
    Cursor(Target, CursorOpening),
    Elements(Vec<Target>, Sql),
}

pub struct CursorOpening {
    pub slot: usize,
    /// For the parameters of a bound cursor, in order.
    pub arguments: Vec<Sql>,
    /// `None` for a bound cursor.
    pub query: Option<Query>,
}

pub enum FetchPosition {
    /// From 1. A negative number counts from the end.
    Absolute(Sql),
    Relative(Sql),
    Next,
    /// `MOVE FORWARD` or `BACKWARD` over `count` rows, or without it over all.
    Rows {
        count: Option<Sql>,
        is_backward: bool,
    },
}

pub struct Raise {
    /// `None` is `EXCEPTION`.
    pub level: Option<NoticeLevel>,
    /// The state, and its name or code.
    pub condition: Option<(SqlState, String)>,
    /// The text before, between and after `arguments`. Empty without a format.
    pub format_parts: Vec<String>,
    pub arguments: Vec<Sql>,
    pub options: Vec<(ErrorField, Sql)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ErrorField {
    State,
    Message,
    Detail,
    Hint,
    Context,
    Column,
    Constraint,
    DataType,
    Table,
    Schema,
}

#[derive(Clone, Copy)]
pub enum DiagnosticItem {
    RowCount,
    Context,
    /// Of the error that the running handler has caught.
    Stacked(ErrorField),
}

impl StatementKind {
    /// Returns the name that PostgreSQL gives the statement in an error's context.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Block(_) | Self::Null => "statement block",
            Self::Assign(..) => "assignment",
            Self::If(_) => "IF",
            Self::Case(..) => "CASE",
            Self::Loop(Loop { kind, .. }) => match kind {
                LoopKind::Unconditional => "LOOP",
                LoopKind::While(_) => "WHILE",
                LoopKind::Range { .. } => "FOR with integer loop variable",
                LoopKind::Rows(_, Query::Static(_)) => "FOR over SELECT rows",
                LoopKind::Rows(..) => "FOR over EXECUTE statement",
                LoopKind::Cursor(..) => "FOR over cursor",
                LoopKind::Elements(..) => "FOREACH over array",
            },
            Self::Jump { is_exit: true, .. } => "EXIT",
            Self::Jump { .. } => "CONTINUE",
            Self::Return(_) => "RETURN",
            Self::ReturnNext(_) => "RETURN NEXT",
            Self::ReturnQuery(_) => "RETURN QUERY",
            Self::Raise(_) | Self::Reraise => "RAISE",
            Self::Assert { .. } => "ASSERT",
            Self::Run {
                query: Query::Dynamic { .. },
                ..
            } => "EXECUTE",
            Self::Run { .. } | Self::ReturnResult(_) => "SQL statement",
            Self::Perform(_) => "PERFORM",
            Self::GetDiagnostics(_) => "GET DIAGNOSTICS",
            Self::Open(_) => "OPEN",
            Self::Fetch { .. } => "FETCH",
            Self::Close(_) => "CLOSE",
            Self::EndTransaction => "COMMIT",
        }
    }
}
