//! The typed tree: a statement in which every name is bound and every conversion is explicit.
//!
//! [`crate::resolve`] builds it from a syntax tree and reports all errors. [`crate::generate`] then
//! writes SQLite's text, in which no name is left for SQLite to search for.

mod rewriting;
mod traversal;

use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::SqlState;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::Routine;
use tenure_sql_core::errors::{HINT_SEPARATOR, create_unsupported_error};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::schema::{Column, Relation};

/// The column index of a rowid that has no `INTEGER PRIMARY KEY` as its alias.
pub(crate) const ROWID_INDEX: usize = usize::MAX;
pub(crate) const ROWID_NAMES: [&str; 3] = ["rowid", "_rowid_", "oid"];

/// An index into a statement's list of [`Source`]s.
pub(crate) type SourceId = usize;

/// One use of a table, view, subquery or function as a source of rows.
#[derive(Clone, Debug)]
pub(crate) struct Source {
    pub relation: Arc<Relation>,
    /// Its name in the generated text, unique in the statement. A table's own expressions have none.
    pub qualifier: Option<String>,
    /// Its columns are `column1`, `column2` and so on in the generated text.
    pub is_derived: bool,
    /// The number of queries around the one that it belongs to.
    pub level: usize,
    /// An outer join can fill its columns with NULL.
    pub is_nullable: bool,
    /// It is a subquery that reads an earlier item of the same `FROM` clause.
    pub is_lateral: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ColumnReference {
    pub source: SourceId,
    pub index: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Expression {
    pub kind: ExpressionKind,
    pub operands: Vec<Expression>,
    pub data_type: Type,
    /// A domain or its array type. `data_type` is then the base type or its array.
    pub domain_oid: Option<TypeOid>,
    /// It had the type `name` before a cast to another string type, and keeps the `"C"` collation of that.
    pub is_coerced_name: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum ExpressionKind {
    /// In the stored form of the expression's type.
    Constant(Value<'static>),
    /// Numbered from 0.
    Parameter(usize),
    /// An argument of `EXECUTE`. Like a parameter, it takes its type from its context.
    Argument,
    Column(ColumnReference),
    /// A sort key that is this column of the query's result.
    Output(usize),
    /// A function, an operator or a cast.
    Call(Box<Routine>),
    Comparison(&'static str, Box<Routine>),
    Aggregate(Box<Aggregate>),
    And,
    Or,
    /// The first operand is searched for among the others.
    InList,
    Row,
    /// One value that has the operands as its fields.
    Record,
    /// The operands are the subject if there is one, pairs of `WHEN` and `THEN`, and `ELSE`.
    Case {
        has_subject: bool,
    },
    /// SQLite's syntax: the text before, between and after the operands.
    Syntax(&'static [&'static str]),
    /// SQLite's text from the schema. `$1` stands for the operand, if there is one.
    Stored(Rc<str>),
    /// A query in parentheses.
    Subquery(Box<Query>),
}

/// A call of an aggregate or window function, whose arguments are the expression's operands.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Aggregate {
    pub routine: Routine,
    pub is_distinct: bool,
    pub order: Vec<SortKey>,
    pub filter: Option<Expression>,
    pub window: Option<Window>,
    /// The [`Source::level`] of the query whose rows it combines.
    pub level: usize,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Window {
    pub partition: Vec<Expression>,
    pub order: Vec<SortKey>,
    pub frame: Option<Frame>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Frame {
    pub units: &'static str,
    /// The start and the end: an optional offset, and the keywords after it.
    pub bounds: [(Option<Expression>, &'static str); 2],
    pub exclusion: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SortKey {
    pub key: Expression,
    pub is_descending: bool,
    pub are_nulls_first: bool,
    pub is_never_null: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Query {
    pub common_tables: Vec<CommonTable>,
    pub body: QueryBody,
    pub columns: Vec<Column>,
    pub order: Vec<SortKey>,
    pub limit: Option<Expression>,
    pub offset: Option<Expression>,
    /// The positions in `order` at which a further index scan must start to find the first rows.
    pub stage_starts: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CommonTable {
    /// Unique in the statement.
    pub name: String,
    pub query: Query,
    pub is_materialized: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum QueryBody {
    Select(Box<Select>),
    /// Only in `FROM` and as the source of an `INSERT`, without other clauses.
    Values(Vec<Vec<Expression>>),
    SetOperation(&'static str, Box<[Query; 2]>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Select {
    pub is_distinct: bool,
    pub outputs: Vec<Expression>,
    pub from: Option<FromItem>,
    pub filter: Option<Expression>,
    /// `Some` and empty if all rows form one group.
    pub group_keys: Option<Vec<Expression>>,
    pub having: Option<Expression>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum FromItem {
    Source(SourceId, Box<Origin>),
    Join(Box<Join>),
}

/// Where the rows of a [`Source`] come from.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Origin {
    Relation {
        /// The arguments of a table-valued function.
        arguments: Vec<Expression>,
        index_hint: Option<IndexHint>,
    },
    CommonTable(String),
    Subquery(Box<Query>),
    /// [`crate::row_source`]: a catalog table's name, or calls of set-returning functions.
    Rows(Vec<Expression>),
    /// `unnest`: the elements of these arrays side by side, and their position.
    Elements(Vec<Expression>),
    /// `generate_series`: its start, stop and step, and the addition of that type.
    Series(Vec<Expression>, Routine),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum IndexHint {
    IndexedBy(String),
    NotIndexed,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: Option<Expression>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Debug)]
pub(crate) enum Statement {
    Query(Box<Query>),
    Change(Box<Change>),
}

/// An `INSERT`, `UPDATE` or `DELETE`.
#[derive(Debug)]
pub(crate) struct Change {
    pub common_tables: Vec<CommonTable>,
    pub target: Target,
    pub action: Action,
    pub returning: Vec<Expression>,
    pub columns: Vec<Column>,
}

#[derive(Debug)]
pub(crate) struct Target {
    pub source: SourceId,
    /// What follows SQLite's `OR`, such as `REPLACE`.
    pub conflict_resolution: Option<&'static str>,
    pub index_hint: Option<IndexHint>,
    /// The statement runs once for each row of this query, and its expressions can read the query's only source.
    pub candidates: Option<Box<Query>>,
}

#[derive(Debug)]
pub(crate) enum Action {
    Insert {
        /// Empty for `DEFAULT VALUES`.
        column_indexes: Vec<usize>,
        rows: Box<Query>,
        upserts: Vec<Upsert>,
    },
    Update {
        assignments: Vec<Assignment>,
        from: Option<FromItem>,
        filter: Option<Expression>,
    },
    Delete {
        filter: Option<Expression>,
    },
}

#[derive(Debug)]
pub(crate) struct Assignment {
    /// Several if `value` is a subquery with as many columns.
    pub column_indexes: Vec<usize>,
    pub value: Expression,
}

#[derive(Debug)]
pub(crate) struct Upsert {
    /// Empty if any unique key can conflict.
    pub keys: Vec<Expression>,
    /// The condition of a partial index.
    pub predicate: Option<Expression>,
    /// Empty for `DO NOTHING`.
    pub assignments: Vec<Assignment>,
    pub filter: Option<Expression>,
    /// The statement fails if two of its rows have the same key.
    pub refuses_duplicates: bool,
    /// The statement calls a volatile routine before this clause ends.
    pub has_volatile_call: bool,
}

/// Types are ignored, because a cast that keeps the stored form changes nothing else.
impl PartialEq for Expression {
    fn eq(&self, other: &Self) -> bool {
        self.kind == other.kind && self.operands == other.operands
    }
}

impl Expression {
    pub fn new(kind: ExpressionKind, operands: Vec<Self>, data_type: Type) -> Self {
        Self {
            kind,
            operands,
            data_type,
            domain_oid: None,
            is_coerced_name: false,
        }
    }

    #[must_use]
    pub fn with_domain(self, domain_oid: Option<TypeOid>) -> Self {
        Self { domain_oid, ..self }
    }

    pub fn from_constant(value: Value<'static>, data_type: Type) -> Self {
        Self::new(ExpressionKind::Constant(value), Vec::new(), data_type)
    }

    pub fn from_text(text: impl Into<String>) -> Self {
        Self::from_constant(text.into().into(), Type::Text)
    }

    pub fn from_syntax<const COUNT: usize>(
        parts: &'static [&'static str],
        operands: [Self; COUNT],
        data_type: Type,
    ) -> Self {
        debug_assert_eq!(parts.len(), COUNT + 1);
        Self::new(ExpressionKind::Syntax(parts), operands.into(), data_type)
    }

    /// The type is that of the first column.
    pub fn from_query(query: Query) -> Self {
        let data_type = (query.columns.first()).map_or(Type::Any, |column| column.data_type);
        Self::new(
            ExpressionKind::Subquery(query.into()),
            Vec::new(),
            data_type,
        )
    }

    /// Returns an expression that fails when it is evaluated.
    pub fn from_error(state: SqlState, message: impl Into<String>) -> Self {
        let operands = [Self::from_text(state.as_str()), Self::from_text(message)];
        Self::from_syntax(&["pg_raise(", ", ", ")"], operands, Type::Any)
    }

    /// Like [`create_unsupported_error`], for what only the values show.
    pub fn from_refusal(feature: &str, hint: &str) -> Self {
        let error = create_unsupported_error(feature, hint);
        Self::from_error(
            error.state,
            format!("{}{HINT_SEPARATOR}{hint}", error.message),
        )
    }

    /// Joins one or more `terms` with [`ExpressionKind::And`] or [`ExpressionKind::Or`].
    pub fn from_terms(kind: ExpressionKind, terms: Vec<Self>) -> Self {
        match <[Self; 1]>::try_from(terms) {
            Ok([term]) => term,
            Err(terms) => Self::new(kind, terms, Type::Bool),
        }
    }

    #[must_use]
    pub fn negate_if(self, is_negated: bool) -> Self {
        match is_negated {
            true => Self::from_syntax(&["(NOT ", ")"], [self], Type::Bool),
            false => self,
        }
    }

    pub fn as_constant(&self) -> Option<&Value<'static>> {
        match &self.kind {
            ExpressionKind::Constant(value) => Some(value),
            _ => None,
        }
    }

    pub fn as_column(&self) -> Option<ColumnReference> {
        match self.kind {
            ExpressionKind::Column(reference) => Some(reference),
            _ => None,
        }
    }
}

impl SortKey {
    /// Returns the key, or the output of `select` that it refers to.
    pub fn get_value<'a>(&'a self, select: &'a Select) -> &'a Expression {
        match self.key.kind {
            ExpressionKind::Output(index) => &select.outputs[index],
            _ => &self.key,
        }
    }
}

impl Query {
    pub fn new(body: QueryBody, columns: Vec<Column>) -> Self {
        Self {
            common_tables: Vec::new(),
            body,
            columns,
            order: Vec::new(),
            limit: None,
            offset: None,
            stage_starts: Vec::new(),
        }
    }

    pub fn from_select(select: Select, columns: Vec<Column>) -> Self {
        Self::new(QueryBody::Select(select.into()), columns)
    }

    /// Returns the sum of the limit and the offset. A negative limit is none.
    pub fn create_row_count(&self) -> Option<Expression> {
        let limit = self.limit.clone()?;
        let syntax = &["iif(", " < 0, -1, CAST(", " + ", " AS INTEGER))"];
        Some(match self.offset.clone() {
            Some(offset) => {
                Expression::from_syntax(syntax, [limit.clone(), limit, offset], Type::Int8)
            }
            None => limit,
        })
    }

    pub fn list_types(&self) -> Vec<Type> {
        self.columns.iter().map(|column| column.data_type).collect()
    }
}
