//! `ctid`, which has a checksum of its row so that a value which a client has kept matches no later version.
//!
//! No index has that checksum, so a last pass over the statement lets SQLite search by the rowid.

use tenure_sql_core::builtins::Routine;
use tenure_sql_core::functions::{ADDRESS_FUNCTION, CHECKSUM_FUNCTION, ROWID_FUNCTION};
use tenure_sql_core::types::Type;

use super::Resolver;
use super::membership::MEMBERSHIP_TEST;
use crate::schema::{Column, RelationKind};
use crate::tree::{
    Action, Expression, ExpressionKind, Origin, Query, QueryBody, SourceId, Statement,
};

/// Below SQLite's limit on the arguments of a call.
const COLUMNS_PER_CALL: usize = 100;

impl Resolver<'_> {
    pub(super) fn create_row_address(&mut self, source: SourceId) -> Option<Expression> {
        let (rowid, relation) = (
            self.create_rowid_reference(source)?,
            self.get_relation(source),
        );
        // A key of 64 bits leaves none for a checksum.
        let has_wide_key = (relation.columns.iter())
            .any(|it| it.is_rowid && !matches!(it.data_type, Type::Int2 | Type::Int4));
        if has_wide_key || relation.kind != RelationKind::Table {
            return Some(convert_to_tid(rowid));
        }
        let create_integer =
            |value: usize| Expression::from_constant((value as i64).into(), Type::Int8);
        let mut checksum = create_integer(0);
        for start in (0..relation.columns.len()).step_by(COLUMNS_PER_CALL) {
            let indexes = start..relation.columns.len().min(start + COLUMNS_PER_CALL);
            let columns = indexes.map(|index| self.create_reference(source, index));
            let operands = [checksum, create_integer(start)].into_iter().chain(columns);
            checksum = create_call(CHECKSUM_FUNCTION, operands.collect(), Type::Int8);
        }
        self.has_row_address = true;
        Some(create_call(
            ADDRESS_FUNCTION,
            vec![rowid, checksum],
            Type::TID,
        ))
    }

    pub(super) fn record_source_addresses(&mut self, origin: &Origin, columns: &[Column]) {
        self.has_external_address |= matches!(origin, Origin::Rows(_)) && has_address(columns);
    }

    pub fn search_addresses_by_rowid(&self, statement: &mut Statement) {
        if !self.has_row_address {
            return;
        }
        if !self.exchanges_addresses(statement) {
            // All of them are of one snapshot, in which a rowid has one version.
            return statement.rewrite(&mut |part| {
                if let Some(rowid) = find_rowid(part) {
                    *part = convert_to_tid(rowid.clone());
                }
                true
            });
        }
        let are_subqueries_current = !self.computes_with_external_addresses(statement);
        statement.rewrite(&mut |part| add_rowid_search(part, are_subqueries_current));
        if let Statement::Query(query) = statement {
            sort_by_rowid(query);
        }
    }

    pub fn search_query_addresses_by_rowid(&self, query: Query) -> Query {
        let mut statement = Statement::Query(query.into());
        self.search_addresses_by_rowid(&mut statement);
        let Statement::Query(query) = statement else {
            unreachable!("the pass keeps the kind of its statement")
        };
        *query
    }

    /// Returns whether a `tid` can enter or leave `statement`.
    fn exchanges_addresses(&self, statement: &mut Statement) -> bool {
        let mut is_exchanged = match &*statement {
            Statement::Query(query) => has_address(&query.columns),
            Statement::Change(change) => {
                has_address(&change.columns)
                    || match &change.action {
                        Action::Insert { rows, .. } => has_address(&rows.columns),
                        _ => false,
                    }
            }
        } || self.has_source_with_addresses();
        statement.rewrite(&mut |part| {
            is_exchanged |= !keeps_addresses_internal(part);
            !is_exchanged
        });
        is_exchanged
    }

    /// Returns whether a `tid` from outside can get further in `statement` than into a comparison.
    fn computes_with_external_addresses(&self, statement: &mut Statement) -> bool {
        let mut is_found = self.has_source_with_addresses();
        statement.rewrite(&mut |part| {
            is_found |= is_address(part.data_type) && !keeps_addresses_internal(part);
            !matches!(part.kind, ExpressionKind::Comparison(..)) || part.has_subquery()
        });
        is_found
    }

    fn has_source_with_addresses(&self) -> bool {
        self.has_external_address
            || (self.sources.iter()).any(|it| !it.is_derived && has_address(&it.relation.columns))
    }
}

fn has_address(columns: &[Column]) -> bool {
    columns.iter().any(|it| is_address(it.data_type))
}

fn is_address(data_type: Type) -> bool {
    data_type.get_element_type().unwrap_or(data_type) == Type::TID
}

/// Returns false if `expression` makes a `tid` from anything else, or anything but a condition from a `tid`.
fn keeps_addresses_internal(expression: &Expression) -> bool {
    let has_address_operand = expression
        .operands
        .iter()
        .any(|it| is_address(it.data_type));
    let has_address_type = is_address(expression.data_type);
    match &expression.kind {
        ExpressionKind::Call(routine) if routine.is_call_of(ADDRESS_FUNCTION) => has_address_type,
        ExpressionKind::Call(routine) if routine.is_stored => {
            !has_address_operand && !has_address_type
        }
        ExpressionKind::Column(_)
        | ExpressionKind::Output(_)
        | ExpressionKind::Subquery(_)
        | ExpressionKind::Row => true,
        _ if has_address_operand => has_address_type || expression.data_type == Type::Bool,
        _ => !has_address_type,
    }
}

/// Returns the rowid of `expression`, if that is a `ctid` with a checksum.
fn find_rowid(expression: &Expression) -> Option<&Expression> {
    match (&expression.kind, &expression.operands[..]) {
        (ExpressionKind::Row, [field]) => find_rowid(field),
        (ExpressionKind::Call(routine), [rowid, _]) if routine.is_call_of(ADDRESS_FUNCTION) => {
            Some(rowid)
        }
        _ => None,
    }
}

/// Lets a condition on a `ctid` use the rowid's index. Returns whether to visit the parts of `expression` too.
fn add_rowid_search(expression: &mut Expression, are_subqueries_current: bool) -> bool {
    let Some(mut search) = create_rowid_search(expression) else {
        return true;
    };
    let is_ordering =
        matches!(expression.kind, ExpressionKind::Comparison(operator, _) if operator != "=");
    let is_current = |it: &Expression| {
        find_rowid(it).is_some()
            || are_subqueries_current && matches!(it.kind, ExpressionKind::Subquery(_))
    };
    let has_limit = |part: &Expression| matches!(&part.kind, ExpressionKind::Subquery(query) if contains_limit(query));
    let needs_checksum = !is_ordering && !expression.operands.iter().all(is_current);
    // Beside the checksum's test, the search evaluates the operands once more, which must give the same values.
    if needs_checksum && (expression.is_volatile() || expression.contains(has_limit)) {
        return true;
    }
    let mut add_inner_searches = |it: &mut Expression| {
        it.rewrite(&mut |part| add_rowid_search(part, are_subqueries_current))
    };
    search.operands.iter_mut().for_each(&mut add_inner_searches);
    *expression = match needs_checksum {
        true => Expression::from_terms(ExpressionKind::And, vec![search, expression.clone()]),
        false => search,
    };
    false
}

/// Returns the form of a condition on a `ctid` that ignores checksums.
fn create_rowid_search(condition: &Expression) -> Option<Expression> {
    let operands = &condition.operands;
    let has_ctid = |operands: &[Expression]| operands.iter().any(|it| find_rowid(it).is_some());
    match &condition.kind {
        // Rows are in the order of their rowids, and the start of a page bounds those.
        ExpressionKind::Comparison("<" | "<=" | ">" | ">=", _)
            if operands[0].data_type == Type::TID => {}
        ExpressionKind::Comparison("=", _) if has_ctid(operands) => {}
        ExpressionKind::InList if has_ctid(&operands[..1]) => {}
        ExpressionKind::Syntax(MEMBERSHIP_TEST) => {
            let rowid = find_rowid(&operands[0])?.clone();
            let template = format!(
                "({{0}} IN (WITH tenure_addresses(address) AS {{1}} SELECT {ROWID_FUNCTION}(address) FROM tenure_addresses))"
            );
            let routine = Routine::new(vec![Type::Any; 2], Type::Bool, template);
            let operands = vec![rowid, operands[1].clone()];
            return Some(Expression::new(
                ExpressionKind::Call(routine.into()),
                operands,
                Type::Bool,
            ));
        }
        _ => return None,
    }
    let operands = operands.iter().map(extract_rowid).collect();
    Some(Expression::new(
        condition.kind.clone(),
        operands,
        Type::Bool,
    ))
}

fn contains_limit(query: &Query) -> bool {
    let mut has_limit = false;
    query
        .clone()
        .rewrite_table_queries(&mut |it| has_limit |= it.limit.is_some() || it.offset.is_some());
    has_limit
}

fn sort_by_rowid(query: &mut Query) {
    if let QueryBody::Select(select) = &query.body
        && !select.is_distinct
        && select.group_keys.is_none()
    {
        for term in &mut query.order {
            if let Some(rowid) = find_rowid(term.get_value(select)).cloned() {
                term.key = rowid;
            }
        }
    }
}

fn extract_rowid(address: &Expression) -> Expression {
    match find_rowid(address) {
        Some(rowid) => convert_to_tid(rowid.clone()),
        None => create_call(ROWID_FUNCTION, vec![address.clone()], Type::TID),
    }
}

fn convert_to_tid(rowid: Expression) -> Expression {
    Expression::from_syntax(&["(", ")"], [rowid], Type::TID)
}

fn create_call(function: &str, operands: Vec<Expression>, result_type: Type) -> Expression {
    let placeholders = Vec::from_iter((0..operands.len()).map(|index| format!("{{{index}}}")));
    let template = format!("{function}({})", placeholders.join(", "));
    let routine = Routine::new(vec![Type::Any; operands.len()], result_type, template);
    Expression::new(ExpressionKind::Call(routine.into()), operands, result_type)
}
