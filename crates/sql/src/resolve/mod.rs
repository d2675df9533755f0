//! Binds the names of a syntax tree and types its expressions, by PostgreSQL's rules.
//!
//! What only SQLite accepts, such as `rowid` or an alias in `WHERE`, is tried after those rules have
//! failed, so it never changes the meaning of a statement that PostgreSQL accepts. Any syntax that is
//! not handled here is refused.

mod advisory;
mod arrays;
mod ascii_collation;
mod assignments;
mod bindings;
mod body_volatility;
pub(crate) mod calls;
mod casts;
mod changes;
pub(crate) mod coercion;
mod common_tables;
pub(crate) mod comparisons;
mod domains;
mod expressions;
mod from;
mod grouping;
mod insert;
pub(crate) mod joins;
mod locking;
pub(crate) mod membership;
mod name_log;
pub(crate) mod names;
mod object_names;
mod operands;
mod operators;
mod ordered_sets;
mod ordering;
mod origins;
mod partial_assignments;
mod queries;
pub(crate) mod records;
pub(crate) mod row_addresses;
pub(crate) mod scope;
mod select;
mod sequences;
mod set_functions;
mod set_values;
mod stored_calls;
mod stored_overloads;
mod system_columns;
mod system_relations;
mod table_functions;
mod unread_stars;
mod variables;
mod windows;

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use sqlparser::ast;
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::advisory::AdvisoryCall;
use tenure_sql_core::datetime::ClockLiteral;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

pub(crate) use self::bindings::{Binding, RoutineScope, list_routine_oids};
use self::common_tables::CommonTableEntry;
pub(crate) use self::name_log::{
    ColumnUse, EqualitySyntax, LiteralKey, NameLog, NameUse, OperandStart, Placeholders,
    format_placeholder,
};
pub(crate) use self::records::MAX_FIELD_COUNT;
use self::scope::{Clause, Scope};
use crate::generate::Generator;
use crate::locking::RequestedLocks;
use crate::optimizations::Optimizations;
pub(crate) use crate::optimize::deferred_projection::is_late_input;
use crate::optimize::window_filters::WindowFilters;
use crate::parse::{DataStatement, create_depth_error};
use crate::schema::{Column, Namespace, Relation, Schema};
use crate::tree::{Expression, ExpressionKind, Source, Statement};

/// SQLite's limit on the depth of an expression. It also bounds the stack.
const MAX_DEPTH: usize = 1000;
/// Resolution cannot be interrupted, and a short statement can name wide tables many times. So it may
/// compare this many names, plus the second constant for each byte of the statement.
const BASE_WORK_LIMIT: usize = 1 << 23;
const WORK_LIMIT_PER_BYTE: usize = 16;
/// The work of creating a node that the statement's text does not spell out.
const NODE_WORK: usize = 32;

pub(crate) type Result<T> = std::result::Result<T, SqlError>;

/// A cast that applies directly to a parameter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ParameterCast {
    pub index: usize,
    pub source: Type,
    pub target: Type,
}

pub(crate) struct Resolver<'a> {
    pub(crate) schema: Schema<'a>,
    /// The database whose schema will hold the text. Such text has no parameters.
    pub(crate) stored_in: Option<Namespace>,
    source_size: usize,
    /// [`Type::Unknown`] until the client or a context gives one.
    pub parameter_types: Vec<Type>,
    pub parameter_casts: Vec<ParameterCast>,
    /// The index of each parameter whose type is a domain that limits a length, and that domain.
    pub parameter_domains: Vec<(usize, TypeOid)>,
    /// The value of a string literal depends on the session's time zone.
    pub has_local_time_literal: bool,
    pub clock_literal: Option<ClockLiteral>,
    /// The type that each string literal of a definition took from its context.
    pub literal_types: Vec<Type>,
    pub requested_locks: RequestedLocks,
    pub nested: variables::NestedState<'a>,
    /// The rows of the next query go directly to the client.
    is_at_result_query: bool,
    /// The locking clause that is being resolved can be that of a client's cursor.
    is_at_cursor_clause: bool,
    pub advisory_call: Option<AdvisoryCall>,
    allows_advisory_call: bool,
    inserted_row: Option<system_columns::InsertedRow>,
    address_use: row_addresses::AddressUse,
    /// A new statement or definition fails with this. A stored one is still resolved, as for a dump.
    pub refusal: Option<SqlError>,
    pub(crate) window_filters: WindowFilters,
    /// The view has the whole row of a table with column aliases.
    pub has_aliased_whole_row: bool,
    /// The expression is a default.
    pub is_default: bool,
    /// The source is a default, a check, a generated column or a part of an index, where SQLite allows no subquery.
    pub is_table_expression: bool,
    /// The text is a part of a routine whose names PostgreSQL binds at its creation.
    pub binds_object_names: bool,
    /// If present, collects what the names denote.
    pub bindings: Option<RefCell<BTreeSet<Binding>>>,
    /// If present, collects where the source has each name.
    pub name_log: Option<Box<NameLog>>,
    inner_select_list: Option<unread_stars::InnerSelectList>,
    /// `bindings` lacks the columns of a `*`.
    has_unread_star: bool,
    pub routine_scope: RoutineScope,
    pub(crate) optimizations: Optimizations,
    /// The number of inlined functions whose bodies are around the text.
    pub(crate) inlining_depth: usize,
    /// The calls of `nextval` and `setval` so far.
    pub(crate) sequence_change_count: usize,
    /// If present, collects the types of the branches to which PostgreSQL's planner may reduce a `CASE`
    /// or `coalesce`.
    pub foldable_branch_types: Option<HashSet<Type>>,
    /// An array was built from values of a domain, and has the type of an array of its base type.
    pub has_domain_array: bool,
    /// The stored relations that were read so far, once for each use.
    pub read_relations: Vec<Arc<Relation>>,
    /// The fields of each anonymous [`Type::Record`].
    record_types: Vec<Vec<Column>>,
    /// What `VALUE` denotes in the check of a domain.
    domain_value: Option<Expression>,
    /// The functions in `FROM` whose whole row is their only column.
    scalar_sources: Vec<crate::tree::SourceId>,
    /// The functions in `FROM` that return a named composite type.
    record_sources: Vec<(crate::tree::SourceId, TypeOid)>,
    /// The relations in `FROM` that have column aliases, with their own columns. A system relation is `None`.
    renamed_sources: Vec<(crate::tree::SourceId, Option<Arc<Relation>>, Vec<Column>)>,
    pub sources: Vec<Source>,
    /// The qualifiers of `sources`, in lower case.
    qualifiers: HashSet<String>,
    /// The enclosing queries, innermost last. Never empty.
    pub(crate) scopes: Vec<Scope>,
    common_tables: Vec<CommonTableEntry>,
    common_table_count: usize,
    common_table_use_count: usize,
    depth: usize,
    remaining_work: usize,
}

impl<'a> Resolver<'a> {
    pub fn new(schema: Schema<'a>, stored_in: Option<Namespace>, source_size: usize) -> Self {
        Self {
            schema,
            stored_in,
            source_size,
            parameter_types: Vec::new(),
            parameter_casts: Vec::new(),
            parameter_domains: Vec::new(),
            has_local_time_literal: false,
            clock_literal: None,
            literal_types: Vec::new(),
            requested_locks: RequestedLocks::default(),
            nested: Default::default(),
            is_at_result_query: false,
            is_at_cursor_clause: false,
            advisory_call: None,
            allows_advisory_call: false,
            inserted_row: None,
            address_use: Default::default(),
            refusal: None,
            window_filters: WindowFilters::default(),
            has_aliased_whole_row: false,
            is_default: false,
            is_table_expression: false,
            binds_object_names: schema.binds_object_names,
            bindings: None,
            name_log: None,
            inner_select_list: None,
            has_unread_star: false,
            routine_scope: RoutineScope::default(),
            optimizations: Optimizations::NONE,
            inlining_depth: 0,
            sequence_change_count: 0,
            foldable_branch_types: None,
            has_domain_array: false,
            read_relations: Vec::new(),
            record_types: Vec::new(),
            domain_value: None,
            scalar_sources: Vec::new(),
            record_sources: Vec::new(),
            renamed_sources: Vec::new(),
            sources: Vec::new(),
            qualifiers: HashSet::new(),
            scopes: vec![Scope::default()],
            common_tables: Vec::new(),
            common_table_count: 0,
            common_table_use_count: 0,
            depth: 0,
            remaining_work: BASE_WORK_LIMIT + WORK_LIMIT_PER_BYTE * source_size,
        }
    }

    pub fn get_schema(&self) -> Schema<'a> {
        self.schema
    }

    /// Returns the text that `render` produces for a tree that this resolver has built.
    pub fn generate_sql(&self, render: impl FnOnce(&Generator<'_>) -> String) -> Result<String> {
        let mut generator =
            Generator::new(self.schema, &self.sources, self.stored_in, self.source_size);
        generator.converts_results = self.nested.variables.is_some() || self.nested.has_steps;
        generator.generate_sql(render)
    }

    pub fn resolve_statement(&mut self, parsed: &DataStatement) -> Result<Statement> {
        let (with, statement) = match &parsed.statement {
            ast::Statement::Query(query) => match &*query.body {
                ast::SetExpr::Insert(statement)
                | ast::SetExpr::Update(statement)
                | ast::SetExpr::Delete(statement) => (query.with.as_ref(), statement),
                _ => {
                    self.allow_advisory_call(query);
                    self.is_at_result_query = true;
                    let query = self.resolve_result_query(query)?;
                    return Ok(Statement::Query(query.into()));
                }
            },
            statement => (None, statement),
        };
        let mut change = self.resolve_change(with, statement, parsed)?;
        self.inline_inserted_tables(&mut change)?;
        Ok(Statement::Change(change.into()))
    }

    /// Brings the columns of `table` into scope for a constraint, an index or a generated column.
    pub fn enter_table(&mut self, table: Arc<Relation>) -> Result<()> {
        let name = table.get_own_name();
        let source = self.add_source(table, None, false);
        self.expose_source(source, Some(name), false)
    }

    /// Brings a trigger's `NEW` and `OLD` rows into scope.
    pub fn enter_trigger(&mut self, table: &Arc<Relation>) {
        for name in ["new", "old"] {
            self.add_pseudo_table(table.clone(), name);
        }
    }

    /// Resolves an expression outside any query, and converts it to `target` as an assignment does.
    pub fn resolve_standalone(
        &mut self,
        source: &ast::Expr,
        target: Option<Type>,
    ) -> Result<Expression> {
        self.set_clause(Clause::Scalar("a table's or trigger's definition"));
        let expression = self.resolve_converted(source, matches!(target, Some(Type::Time(_))))?;
        match target {
            Some(Type::Bool) => self.convert_to_condition(expression, "a condition"),
            Some(target) => self.convert_for_assignment(expression, target, "the column"),
            None => self.apply_default_type(expression),
        }
    }

    pub(crate) fn charge_work(&mut self, amount: usize) -> Result<()> {
        self.remaining_work = self.remaining_work.checked_sub(amount).ok_or_else(|| {
            let message = "the statement refers to too many tables and columns";
            SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
        })?;
        Ok(())
    }

    /// Clones `expression`. Nested copies would otherwise grow exponentially.
    pub(crate) fn copy_expression(&mut self, expression: &Expression) -> Result<Expression> {
        self.charge_work(measure_expression(expression))?;
        Ok(expression.clone())
    }

    /// Calls `build`, which may copy its argument, so that a volatile `value` is computed once.
    fn share_operand(
        &mut self,
        value: Expression,
        build: impl FnOnce(&mut Self, Expression) -> Result<Expression>,
    ) -> Result<Expression> {
        if !value.is_volatile() {
            return build(self, value);
        } else if self.stored_in.is_some() {
            let feature = "a volatile operand in this position of a definition";
            return refuse(feature, "Compute it in a subquery.");
        }
        let operand = Expression::from_syntax(&["tenure_operand(0)"], [], value.data_type);
        let body = build(self, operand)?;
        let (syntax, data_type) = (&["tenure_bind(", ", ", ")"], body.data_type);
        Ok(Expression::from_syntax(syntax, [value, body], data_type))
    }

    /// Sets [`Self::refusal`].
    pub(crate) fn record_refusal(&mut self, feature: &str, hint: &str) {
        (self.refusal).get_or_insert_with(|| create_unsupported_error(feature, hint));
    }

    /// Makes the last checks of a complete statement.
    pub fn finish_statement(&mut self, statement: &mut Statement) -> Result<()> {
        self.check_window_filters(statement);
        self.guard_row_addresses(statement)
    }

    /// Runs `resolve` one level deeper.
    fn descend<T>(&mut self, resolve: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(create_depth_error());
        }
        self.depth += 1;
        let result = resolve(self);
        self.depth -= 1;
        result
    }
}

/// Returns the work of copying `expression`.
pub(crate) fn measure_expression(expression: &Expression) -> usize {
    let mut work = 0;
    expression.visit(&mut |part| {
        work += NODE_WORK
            + match &part.kind {
                ExpressionKind::Constant(Value::Text(text)) => text.len(),
                ExpressionKind::Constant(Value::Blob(blob)) => blob.len(),
                ExpressionKind::Subquery(query) => NODE_WORK * query.count_parts(),
                _ => 0,
            };
        true
    });
    work
}

pub(crate) fn fail<T>(state: SqlState, message: impl Into<String>) -> Result<T> {
    Err(SqlError::new(state, message.into()))
}

fn refuse<T>(feature: &str, hint: &str) -> Result<T> {
    Err(create_unsupported_error(feature, hint))
}
