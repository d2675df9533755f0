//! `ctid`, which is the rowid.
//!
//! Within one statement a rowid names one version of a row, as PostgreSQL's `ctid` does. A `tid` from outside may be that
//! of an earlier version, so a last pass verifies each match with one, and refuses the comparisons that it cannot verify.

use tenure_sql_core::builtins::Routine;
use tenure_sql_core::functions::{
    CHECKSUM_FUNCTION, EXPORT_FUNCTION, VERIFY_FUNCTION, create_outdated_address_error,
};
use tenure_sql_core::types::Type;

use super::membership::MEMBERSHIP_TEST;
use super::{Resolver, Result, refuse};
use crate::schema::Column;
use crate::tree::{Action, Expression, ExpressionKind, Origin, SourceId, Statement};

/// Below SQLite's limit on the arguments of a call.
const COLUMNS_PER_CALL: usize = 100;
pub(crate) const ROW_ADDRESS: &[&str] = &["(", ")"];

#[derive(Default)]
pub(super) struct AddressUse {
    reads_ctid: bool,
    /// A function in `FROM`, or `RETURNING` in an earlier step, gives the statement a `tid`.
    has_external_source: bool,
    /// `INTERSECT`, `EXCEPT` or `UNION` compares `tid` values.
    has_set_comparison: bool,
}

impl Resolver<'_> {
    pub(super) fn create_row_address(&mut self, source: SourceId) -> Option<Expression> {
        let rowid = self.create_rowid_reference(source)?;
        self.address_use.reads_ctid = true;
        Some(Expression::from_syntax(ROW_ADDRESS, [rowid], Type::TID))
    }

    pub(super) fn record_source_addresses(&mut self, origin: &Origin, columns: &[Column]) {
        let is_unnest =
            |call: &Expression| matches!(&call.kind, ExpressionKind::Call(it) if it.is_unnest());
        self.address_use.has_external_source |= has_address(columns)
            && matches!(origin, Origin::Rows(calls) if !calls.iter().all(is_unnest));
    }

    /// Runs `resolve`, which reads the rows of an earlier step. That step has told whether they are external.
    pub(super) fn run_with_own_addresses<T>(&mut self, resolve: impl FnOnce(&mut Self) -> T) -> T {
        let has_external_source = self.address_use.has_external_source;
        let result = resolve(self);
        self.address_use.has_external_source = has_external_source;
        result
    }

    /// Follows a set operation that compares the values of `column`.
    pub(super) fn check_compared_column(&mut self, column: &Column) -> Result<()> {
        self.address_use.has_set_comparison |= is_address(column.data_type);
        match column.has_converted_address {
            true => refuse_converted_address(),
            false => Ok(()),
        }
    }

    /// Returns whether `value` is computed from a `ctid` that has been cast to another type.
    pub(super) fn has_converted_address(&self, value: &Expression) -> bool {
        let is_conversion = |part: &Expression| match &part.kind {
            ExpressionKind::Column(column) => {
                (self.find_definition(*column)).is_some_and(|it| it.has_converted_address)
            }
            ExpressionKind::Call(routine) if !routine.is_stored => {
                part.data_type.is_string()
                    && part.operands.iter().any(|it| is_address(it.data_type))
            }
            _ => false,
        };
        self.address_use.reads_ctid
            && !is_address(value.data_type)
            && value.data_type != Type::Bool
            && value.contains(is_conversion)
    }

    pub fn guard_row_addresses(&mut self, statement: &mut Statement) -> Result<()> {
        if !self.address_use.reads_ctid
            && !self.address_use.has_external_source
            && !self.parameter_types.iter().copied().any(is_address)
        {
            return Ok(());
        }
        let (mut has_external_address, mut has_stored_call) =
            (self.address_use.has_external_source, false);
        let mut compares_conversion = false;
        statement.rewrite(&mut |part| {
            has_external_address |= creates_address(part);
            has_stored_call |= is_stored_call(part);
            // The bound of a range may be that of any version.
            !is_ordering(part) || part.has_subquery()
        });
        statement.rewrite(&mut |part| {
            compares_conversion |= is_comparison(part)
                && part
                    .operands
                    .iter()
                    .any(|it| self.has_converted_address(it));
            true
        });
        if compares_conversion {
            return refuse_converted_address();
        } else if has_external_address {
            self.verify_matches(statement)?;
        }
        let columns = match &*statement {
            Statement::Query(query) => &query.columns,
            Statement::Change(change) => &change.columns,
        };
        let is_write = matches!(statement, Statement::Change(_));
        self.address_use.has_external_source |=
            (is_write || has_external_address) && has_address(columns);
        let returns_address = has_address(columns)
            || columns.iter().any(|it| it.has_converted_address)
            || matches!(&*statement, Statement::Change(it) if matches!(it.action, Action::Insert { .. }));
        if has_stored_call || self.nested.variables.is_some() && returns_address {
            statement.rewrite(&mut |part| self.export_address(part));
        }
        Ok(())
    }

    fn verify_matches(&self, statement: &mut Statement) -> Result<()> {
        let mut is_refused = self.address_use.has_set_comparison;
        statement.rewrite(&mut |part| self.verify_match(part, &mut is_refused));
        match is_refused {
            true => Err(create_outdated_address_error()),
            false => Ok(()),
        }
    }

    /// Makes `condition` verify the row whose `ctid` it has matched. Returns whether to visit its parts too.
    fn verify_match(&self, condition: &mut Expression, is_refused: &mut bool) -> bool {
        let is_variable = |it: &Expression| it.as_constant().is_none() && it.contains(is_input);
        let operands = &condition.operands;
        if !is_comparison(condition)
            || !operands
                .iter()
                .any(|it| is_address(unwrap_row(it).data_type) && is_variable(it))
            || operands.iter().all(|it| find_rowid(it).is_some())
        {
            return true;
        }
        let (subjects, is_negated) = match condition.kind {
            ExpressionKind::Comparison(operator @ ("=" | "<>"), _) => {
                (&operands[..], operator == "<>")
            }
            ExpressionKind::InList | ExpressionKind::Syntax(MEMBERSHIP_TEST) => {
                (&operands[..1], false)
            }
            _ => (&[][..], false),
        };
        let verification = (subjects.iter().find_map(find_rowid))
            .and_then(|rowid| self.call_with_row(VERIFY_FUNCTION, rowid, Type::Bool));
        let Some(verification) = verification else {
            *is_refused = true;
            return false;
        };
        for operand in &mut condition.operands {
            operand.rewrite(&mut |part| self.verify_match(part, is_refused));
        }
        let syntax = match is_negated {
            true => &["(CASE ", " WHEN 0 THEN NOT ", " WHEN 1 THEN 1 END)"],
            false => &["(CASE ", " WHEN 1 THEN ", " WHEN 0 THEN 0 END)"],
        };
        let test = Expression::from_syntax(syntax, [condition.clone(), verification], Type::Bool);
        // A copy of the condition lets SQLite search by the rowid, if its operands give the same values twice.
        *condition = match is_negated || condition.is_volatile() || condition.contains(has_limit) {
            true => test,
            false => Expression::from_terms(ExpressionKind::And, vec![condition.clone(), test]),
        };
        false
    }

    /// Makes `value`, if it is a `ctid`, record its row. Returns whether to visit its parts.
    fn export_address(&self, value: &mut Expression) -> bool {
        if is_comparison(value) && !is_stored_call(value) || is_ordering(value) {
            for operand in value
                .operands
                .iter_mut()
                .filter(|it| find_rowid(it).is_none())
            {
                operand.rewrite(&mut |part| self.export_address(part));
            }
            return false;
        }
        let Some(rowid) = find_rowid(value).filter(|_| value.kind != ExpressionKind::Row) else {
            return true;
        };
        if let Some(call) = self.call_with_row(EXPORT_FUNCTION, rowid, Type::TID) {
            *value = call;
        }
        false
    }

    /// Returns the call of `function` for the row with `rowid`, unless that is a column of a subquery.
    fn call_with_row(
        &self,
        function: &str,
        rowid: &Expression,
        result_type: Type,
    ) -> Option<Expression> {
        let source = rowid.as_column()?.source;
        let relation = &Some(&self.sources[source])
            .filter(|it| !it.is_derived)?
            .relation;
        let create_integer =
            |value: usize| Expression::from_constant((value as i64).into(), Type::Int8);
        let mut checksum = create_integer(0);
        for start in (0..relation.columns.len()).step_by(COLUMNS_PER_CALL) {
            let indexes = start..relation.columns.len().min(start + COLUMNS_PER_CALL);
            let columns = indexes.map(|index| self.create_reference(source, index));
            let operands = [checksum, create_integer(start)].into_iter().chain(columns);
            checksum = create_call(CHECKSUM_FUNCTION, operands.collect(), Type::Int8);
        }
        let operands = vec![
            Expression::from_text(relation.namespace.get_sqlite_name()),
            Expression::from_text(&relation.name),
            rowid.clone(),
            checksum,
        ];
        Some(create_call(function, operands, result_type))
    }
}

fn refuse_converted_address<T>() -> Result<T> {
    refuse(
        "comparing a ctid that has been cast to another type",
        "Use the primary key or rowid.",
    )
}

fn has_address(columns: &[Column]) -> bool {
    columns.iter().any(|it| is_address(it.data_type))
}

fn is_address(data_type: Type) -> bool {
    data_type.get_element_type().unwrap_or(data_type) == Type::TID
}

fn is_input(part: &Expression) -> bool {
    matches!(
        part.kind,
        ExpressionKind::Column(_) | ExpressionKind::Parameter(_)
    )
}

fn is_stored_call(part: &Expression) -> bool {
    matches!(&part.kind, ExpressionKind::Call(routine) if routine.is_stored)
        && part
            .operands
            .iter()
            .any(|it| it.contains(|it| is_address(it.data_type)))
}

fn is_ordering(part: &Expression) -> bool {
    matches!(
        part.kind,
        ExpressionKind::Comparison("<" | "<=" | ">" | ">=", _)
    )
}

/// Returns whether the result of `part` can tell that two values are equal.
fn is_comparison(part: &Expression) -> bool {
    match &part.kind {
        ExpressionKind::Case { has_subject } => *has_subject,
        ExpressionKind::Call(routine) if routine.is_stored => {
            part.operands.iter().all(|it| !is_address(it.data_type))
        }
        _ => part.data_type == Type::Bool && part.operands.len() > 1 && !is_ordering(part),
    }
}

/// Returns whether `part` makes a `tid` of anything but the statement's own `ctid` values.
fn creates_address(part: &Expression) -> bool {
    let has_address_operand = part.operands.iter().any(|it| is_address(it.data_type));
    is_address(part.data_type)
        && match &part.kind {
            ExpressionKind::Constant(value) => *value != tenure_sql_core::Value::Null,
            ExpressionKind::Call(routine) if routine.is_stored => true,
            ExpressionKind::Column(_) | ExpressionKind::Output(_) | ExpressionKind::Subquery(_) => {
                false
            }
            ExpressionKind::Call(routine)
                if routine.is_call_of("pg_cast") && is_address_text(&part.operands[0]) =>
            {
                false
            }
            _ => !has_address_operand && find_rowid(part).is_none(),
        }
}

/// Returns whether `value` is the text of one of the statement's own `ctid` values, as in `min(ctid::text)`.
fn is_address_text(value: &Expression) -> bool {
    match (&value.kind, &value.operands[..]) {
        (ExpressionKind::Aggregate(call), [text]) => {
            ["min", "max"].iter().any(|it| call.routine.is_call_of(it)) && is_address_text(text)
        }
        (ExpressionKind::Call(routine), [address]) => {
            routine.is_call_of("pg_cast")
                && value.data_type == Type::Text
                && find_rowid(address).is_some()
        }
        _ => false,
    }
}

/// Returns the first `tid` among the fields of a row value, and any other expression itself.
fn unwrap_row(value: &Expression) -> &Expression {
    let mut fields = value
        .operands
        .iter()
        .filter(|_| value.kind == ExpressionKind::Row);
    fields.find(|it| is_address(it.data_type)).unwrap_or(value)
}

/// Returns the rowid of `value`, if that is a `ctid` or a row value with one.
fn find_rowid(value: &Expression) -> Option<&Expression> {
    let value = unwrap_row(value);
    match (&value.kind, &value.operands[..]) {
        (ExpressionKind::Syntax(ROW_ADDRESS), [rowid])
            if value.data_type == Type::TID && rowid.data_type != Type::TID =>
        {
            Some(rowid)
        }
        _ => None,
    }
}

fn has_limit(part: &Expression) -> bool {
    let ExpressionKind::Subquery(query) = &part.kind else {
        return false;
    };
    let mut has_limit = false;
    (query.clone())
        .rewrite_table_queries(&mut |it| has_limit |= it.limit.is_some() || it.offset.is_some());
    has_limit
}

fn create_call(function: &str, operands: Vec<Expression>, result_type: Type) -> Expression {
    let placeholders = Vec::from_iter((0..operands.len()).map(|index| format!("{{{index}}}")));
    let template = format!("{function}({})", placeholders.join(", "));
    let routine = Routine::new(vec![Type::Any; operands.len()], result_type, template);
    Expression::new(ExpressionKind::Call(routine.into()), operands, result_type)
}
