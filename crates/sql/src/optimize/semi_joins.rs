//! Offers SQLite's planner both directions of a semi-join or an anti-join.
//!
//! The *probe* `EXISTS (SELECT FROM t WHERE t.k = o.k AND p)` runs for each outer row. The *set*
//! `o.k IN (SELECT t.k FROM t WHERE p)` runs once, and can drive a search of the outer table. They differ only where
//! one is NULL and the other false, which is the same to a conjunct of `WHERE`. Each evaluates `p` for rows that the other
//! skips, so it must be infallible.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::filter_pushdown::{list_source_ids, reads_any_source};
use super::properties::{create_choice, create_subquery, has_aggregate, list_read_sources};
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::resolve::membership::{MEMBERSHIP_TEST, create_membership_test};
use crate::tree::{Expression, ExpressionKind, FromItem, Query, QueryBody, Select};

const EXISTENCE_TEST: &[&str] = &["(EXISTS ", ")"];
const NEGATION: &[&str] = &["(NOT ", ")"];
/// Unlike `NOT`, it is true for NULL. SQLite then need not tell NULL from false, for which it may scan the whole set.
const ABSENCE_TEST: &[&str] = &["(CASE WHEN ", " THEN 0 ELSE 1 END)"];

/// Some row of `from` satisfies all `conjuncts`.
struct Probe<'q> {
    from: &'q FromItem,
    conjuncts: Vec<Expression>,
}

impl Rewriter<'_, '_> {
    pub fn offer_semi_joins(&mut self, filter: &mut Option<Expression>) {
        if let (Some(filter), true) = (filter, self.is_enabled(Optimizations::SEMI_JOINS)) {
            filter.rewrite(&mut |conjunct| {
                if let Some(replacement) = self.offer_semi_join(conjunct) {
                    *conjunct = replacement;
                }
                conjunct.kind == ExpressionKind::And
            });
        }
    }

    fn offer_semi_join(&mut self, conjunct: &Expression) -> Option<Expression> {
        let (mut test, mut is_negated) = (conjunct, false);
        while test.kind == ExpressionKind::Syntax(NEGATION) {
            (test, is_negated) = (&test.operands[0], !is_negated);
        }
        let (ExpressionKind::Syntax(syntax @ (EXISTENCE_TEST | MEMBERSHIP_TEST)), [.., subquery]) =
            (&test.kind, &test.operands[..])
        else {
            return None;
        };
        let ExpressionKind::Subquery(query) = &subquery.kind else {
            return None;
        };
        let (select, mut probe) = self.find_probe(query)?;
        self.reserve_work(conjunct, 4).then_some(())?;
        let is_infallible = probe.conjuncts.iter().all(|it| self.is_infallible(it))
            && !has_join_condition(probe.from, |it| !self.is_infallible(it));
        // SQLite can push a set into a subquery or a view, but not a choice.
        let reads_only_tables = list_read_sources(test).iter().all(|it| self.is_table(*it));
        (is_infallible && reads_only_tables).then_some(())?;
        if *syntax == EXISTENCE_TEST {
            let limit = query.limit.as_ref().map(Expression::as_constant);
            matches!(limit, None | Some(Some(Value::Integer(1..)))).then_some(())?;
            return Some(create_choice(
                conjunct.clone(),
                self.create_set_form(&probe, is_negated)?,
            ));
        }
        let fields = &test.operands[0];
        // The subquery of `DELETE ... USING` has the target's source.
        let is_shadowed = reads_any_source(fields, &list_source_ids(probe.from));
        (query.limit.is_none() && fields.kind == ExpressionKind::Row && !is_shadowed)
            .then_some(())?;
        for (field, output) in fields.operands.iter().zip(&select.outputs) {
            // `NOT IN` is not true if any comparison is NULL.
            let is_equivalent = [field, output].iter().all(|it| {
                self.is_infallible(it)
                    && !it.has_subquery()
                    && (!is_negated || self.resolver.is_never_null(it))
            });
            let equality = self
                .resolver
                .compare_values(output.clone(), "=", field.clone())
                .ok()?;
            (is_equivalent && self.find_plain_equality(&equality) == Some([output, field]))
                .then_some(())?;
            probe.conjuncts.push(equality);
        }
        let probe_form = create_probe_form(&probe).negate_if(is_negated);
        if list_read_sources(subquery).is_empty() {
            return Some(create_choice(conjunct.clone(), probe_form));
        }
        // SQLite would build a correlated set for each row.
        Some(match self.create_set_form(&probe, is_negated) {
            Some(set_form) => create_choice(probe_form, set_form),
            None => probe_form,
        })
    }

    /// Returns `None` unless `query`, without its limit, has a row for each row of a join of tables that passes a filter.
    fn find_probe<'q>(&self, query: &'q Query) -> Option<(&'q Select, Probe<'q>)> {
        let QueryBody::Select(select) = &query.body else {
            return None;
        };
        let from = select.from.as_ref().filter(|it| self.has_only_tables(it))?;
        let is_plain = query.common_tables.is_empty()
            && query.offset.is_none()
            && select.group_keys.is_none()
            && !select.outputs.iter().any(has_aggregate);
        is_plain.then(|| {
            let conjuncts = select.filter.iter().flat_map(Expression::list_conjuncts);
            (
                &**select,
                Probe {
                    from,
                    conjuncts: conjuncts.cloned().collect(),
                },
            )
        })
    }

    /// Returns `None` unless `probe` reads the outer queries only in one operand of equalities.
    fn create_set_form(&self, probe: &Probe<'_>, is_negated: bool) -> Option<Expression> {
        let own_sources = list_source_ids(probe.from);
        let reads = |expression: &Expression, is_own: bool| {
            (list_read_sources(expression).iter()).any(|it| own_sources.contains(it) == is_own)
        };
        (!has_join_condition(probe.from, |it| reads(it, false))).then_some(())?;
        let (mut fields, mut outputs, mut conjuncts) = (Vec::new(), Vec::new(), Vec::new());
        for conjunct in &probe.conjuncts {
            if !reads(conjunct, false) {
                conjuncts.push(conjunct.clone());
                continue;
            }
            let [output, field] = match self.find_plain_equality(conjunct)? {
                [left, right] if reads(left, false) => [right, left],
                operands => operands,
            };
            (!reads(output, false) && !reads(field, true) && !conjunct.has_subquery())
                .then_some(())?;
            fields.push(field.clone());
            outputs.push(output.clone());
        }
        (!fields.is_empty()).then_some(())?;
        let test = create_membership_test(
            Expression::new(ExpressionKind::Row, fields, Type::Any),
            create_subquery(outputs, probe.from.clone(), conjuncts),
        );
        Some(match is_negated {
            true => Expression::from_syntax(ABSENCE_TEST, [test], Type::Bool),
            false => test,
        })
    }
}

fn create_probe_form(probe: &Probe<'_>) -> Expression {
    let output = Expression::from_constant(Value::Integer(1), Type::Int4);
    let subquery = create_subquery(vec![output], probe.from.clone(), probe.conjuncts.clone());
    Expression::from_syntax(EXISTENCE_TEST, [subquery], Type::Bool)
}

/// Returns whether a join condition of `from` satisfies `predicate`.
fn has_join_condition(from: &FromItem, predicate: impl Fn(&Expression) -> bool) -> bool {
    let mut is_found = false;
    from.visit(&mut |condition| {
        is_found = is_found || predicate(condition);
        false
    });
    is_found
}
