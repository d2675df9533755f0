//! Offers SQLite's planner both directions of a semi-join or an anti-join.
//!
//! The *probe* `EXISTS (SELECT FROM t WHERE t.k = o.k AND p)` runs for each outer row. The *set*
//! `o.k IN (SELECT t.k FROM t WHERE p)` runs once, and can drive a search of the outer table. They differ only where
//! one is NULL and the other false, which is the same to a conjunct. A set evaluates `p` for rows that the probe skips,
//! so it takes only the infallible terms. If that omits any, the set can only precede the probe.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::filter_pushdown::{join_conjuncts, list_source_ids, reads_any_source};
use super::properties::{
    EXISTENCE_TEST, create_choice, create_existence_test, create_optional_condition,
    create_subquery, has_aggregate, list_read_sources, replace_source,
};
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::resolve::membership::{MEMBERSHIP_TEST, create_membership_test};
use crate::tree::{
    Expression, ExpressionKind, FromItem, JoinKind, Origin, Query, QueryBody, SourceId,
};

const NEGATION: &[&str] = &["(NOT ", ")"];
/// These are never NULL. SQLite then need not tell NULL from false, for which it may scan the whole set.
const PRESENCE_TEST: &[&str] = &["(CASE WHEN ", " THEN 1 ELSE 0 END)"];
const ABSENCE_TEST: &[&str] = &["(CASE WHEN ", " THEN 0 ELSE 1 END)"];

/// A subquery that has a row of `outputs` for each row of `from` that satisfies all `conjuncts`.
struct Probe {
    outputs: Vec<Expression>,
    /// It has only tables.
    from: FromItem,
    conjuncts: Vec<Expression>,
}

impl Probe {
    fn create_test(&self, is_negated: bool) -> Expression {
        create_existence_test(self.from.clone(), self.conjuncts.clone()).negate_if(is_negated)
    }

    /// Returns whether a join condition satisfies `predicate`.
    fn has_join_condition(&self, predicate: impl Fn(&Expression) -> bool) -> bool {
        let mut is_found = false;
        self.from.visit(&mut |condition| {
            is_found = is_found || predicate(condition);
            false
        });
        is_found
    }
}

impl Rewriter<'_, '_> {
    /// `condition` selects the rows for which it is true.
    pub fn offer_semi_joins(&mut self, condition: &mut Expression) {
        if condition.kind == ExpressionKind::And {
            (condition.operands.iter_mut()).for_each(|it| self.offer_semi_joins(it));
        } else if let Some(replacement) = self.offer_semi_join(condition) {
            *condition = replacement;
        } else {
            self.offer_sets(condition);
        }
    }

    /// Returns whether `item` has only inner joins, whose conditions are those of the whole query.
    pub fn offer_semi_joins_in(&mut self, item: &mut FromItem) -> bool {
        let FromItem::Join(join) = item else {
            return true;
        };
        let is_inner = self.offer_semi_joins_in(&mut join.left) && join.kind == JoinKind::Inner;
        if let (Some(condition), true) = (&mut join.condition, is_inner) {
            self.offer_semi_joins(condition);
        }
        is_inner
    }

    /// Offers a set with the same value for each `EXISTS` in `expression`, outside its subqueries.
    pub fn offer_sets(&mut self, expression: &mut Expression) {
        expression.rewrite(&mut |part| {
            if part.kind != ExpressionKind::Syntax(EXISTENCE_TEST) {
                return !matches!(
                    part.kind,
                    ExpressionKind::Subquery(_) | ExpressionKind::Aggregate(_)
                );
            }
            if let Some(probe) = self.find_probe(part)
                && let Some((set, true)) = self.create_set(&probe)
            {
                let set = Expression::from_syntax(PRESENCE_TEST, [set], Type::Bool);
                *part = create_choice(probe.create_test(false), set);
            }
            false
        });
    }

    fn offer_semi_join(&mut self, conjunct: &Expression) -> Option<Expression> {
        let (mut test, mut is_negated) = (conjunct, false);
        while test.kind == ExpressionKind::Syntax(NEGATION) {
            (test, is_negated) = (&test.operands[0], !is_negated);
        }
        let mut probe = self.find_probe(test)?;
        let [fields, _] = &test.operands[..] else {
            return match (self.create_set(&probe)?, is_negated) {
                ((set, true), _) => Some(create_choice(
                    probe.create_test(is_negated),
                    negate_set_if(set, is_negated),
                )),
                ((set, false), false) => {
                    join_conjuncts(vec![create_optional_condition(set), conjunct.clone()])
                }
                ((_, false), true) => None,
            };
        };
        // SQLite can push a set into a subquery or a view, but not a choice.
        let reads_only_tables = list_read_sources(test).iter().all(|it| self.is_table(*it));
        // The subquery of `DELETE ... USING` has the target's source.
        let is_shadowed = reads_any_source(fields, &list_source_ids(&probe.from));
        (reads_only_tables && !is_shadowed && fields.kind == ExpressionKind::Row).then_some(())?;
        let rows = create_subquery(
            probe.outputs.clone(),
            probe.from.clone(),
            probe.conjuncts.clone(),
        );
        let is_correlated = !list_read_sources(&rows).is_empty();
        self.guard_fallible_conjunct(&mut probe)?;
        for (field, output) in fields.operands.iter().zip(&probe.outputs) {
            let has_null_test = |it: &Expression| {
                it.kind == ExpressionKind::Syntax(&["(", " IS NOT NULL)"])
                    && it.operands[0] == *output
            };
            let is_never_null = self.resolver.is_never_null(field)
                && (self.resolver.is_never_null(output)
                    || probe.conjuncts.iter().any(has_null_test));
            // `NOT IN` is not true if any comparison is NULL.
            let is_equivalent = (is_never_null || !is_negated)
                && [field, output]
                    .iter()
                    .all(|it| self.is_infallible(it) && !it.has_subquery());
            let equality = self
                .resolver
                .compare_values(output.clone(), "=", field.clone())
                .ok()?;
            (is_equivalent && self.find_plain_equality(&equality) == Some([output, field]))
                .then_some(())?;
            probe.conjuncts.push(equality);
        }
        let probe_form = probe.create_test(is_negated);
        if !is_correlated {
            let set = create_membership_test(fields.clone(), rows);
            return Some(create_choice(negate_set_if(set, is_negated), probe_form));
        }
        // SQLite would build a correlated set for each row.
        Some(match self.create_set(&probe) {
            Some((set, true)) => create_choice(probe_form, negate_set_if(set, is_negated)),
            _ => probe_form,
        })
    }

    /// Returns `None` unless `test` is an `EXISTS` or an `IN` whose subquery has the form of a [`Probe`].
    fn find_probe(&mut self, test: &Expression) -> Option<Probe> {
        let (ExpressionKind::Syntax(syntax @ (EXISTENCE_TEST | MEMBERSHIP_TEST)), [.., subquery]) =
            (&test.kind, &test.operands[..])
        else {
            return None;
        };
        let ExpressionKind::Subquery(query) = &subquery.kind else {
            return None;
        };
        let is_unlimited = query.limit.iter().all(|it| {
            *syntax == EXISTENCE_TEST && matches!(it.as_constant(), Some(Value::Integer(1..)))
        });
        (is_unlimited && self.is_enabled(Optimizations::SEMI_JOINS) && self.reserve_work(test, 4))
            .then_some(())?;
        let mut probe = convert_to_probe(query)?;
        if let FromItem::Source(source, origin) = &probe.from {
            let input = match &**origin {
                Origin::Subquery(input) => Some(&**input),
                Origin::CommonTable(name) => Some(self.simple_tables.get(name)?),
                _ => None,
            };
            if let Some(input) = input {
                let (source, input) = (
                    *source,
                    convert_to_probe(input).filter(|_| input.limit.is_none())?,
                );
                probe = self.merge_input(probe, source, input)?;
            }
        }
        let is_plain = self.has_only_tables(&probe.from)
            && !probe.has_join_condition(|it| !self.is_infallible(it));
        is_plain.then_some(probe)
    }

    /// Replaces the only source of `probe` with the tables of its query `input`.
    fn merge_input(
        &mut self,
        mut probe: Probe,
        source: SourceId,
        mut input: Probe,
    ) -> Option<Probe> {
        let input_sources = list_source_ids(&input.from);
        for part in input.outputs.iter().chain(&input.conjuncts) {
            (self.reserve_work(part, 4) && self.is_infallible(part)).then_some(())?;
        }
        input
            .outputs
            .iter()
            .all(|it| it.as_column().is_some())
            .then_some(())?;
        for part in probe.outputs.iter_mut().chain(&mut probe.conjuncts) {
            // An enclosing probe can have the same common table.
            (!reads_any_source(part, &input_sources)).then_some(())?;
            part.rewrite(&mut |it| replace_source(it, source, &input.outputs));
        }
        input.conjuncts.append(&mut probe.conjuncts);
        Some(Probe {
            outputs: probe.outputs,
            ..input
        })
    }

    /// Lets the fallible conjunct of `probe` run only after all others, since a new condition changes their order.
    fn guard_fallible_conjunct(&self, probe: &mut Probe) -> Option<()> {
        let fallible = Vec::from_iter(probe.conjuncts.extract_if(.., |it| !self.is_infallible(it)));
        let Ok([conjunct]) = <[_; 1]>::try_from(fallible.clone()) else {
            return fallible.is_empty().then_some(());
        };
        matches!(probe.from, FromItem::Source(..)).then_some(())?;
        probe
            .conjuncts
            .push(match join_conjuncts(probe.conjuncts.clone()) {
                Some(guard) => Expression::new(
                    ExpressionKind::Case { has_subject: false },
                    vec![guard, conjunct],
                    Type::Bool,
                ),
                None => conjunct,
            });
        Some(())
    }

    /// Returns a set that `probe` implies, and whether it also implies `probe`.
    fn create_set(&self, probe: &Probe) -> Option<(Expression, bool)> {
        let own_sources = list_source_ids(&probe.from);
        let reads = |expression: &Expression, is_own: bool| {
            (list_read_sources(expression).iter()).any(|it| own_sources.contains(it) == is_own)
        };
        (!probe.has_join_condition(|it| reads(it, false))).then_some(())?;
        let (mut fields, mut outputs, mut conjuncts) = (Vec::new(), Vec::new(), Vec::new());
        for conjunct in probe.conjuncts.iter().filter(|it| self.is_infallible(it)) {
            let [output, field] = match self.find_plain_equality(conjunct) {
                _ if !reads(conjunct, false) => {
                    conjuncts.push(conjunct.clone());
                    continue;
                }
                Some([left, right]) if reads(left, false) => [right, left],
                Some(operands) => operands,
                None => continue,
            };
            if !reads(output, false) && !reads(field, true) && !conjunct.has_subquery() {
                fields.push(field.clone());
                outputs.push(output.clone());
            }
        }
        let is_exact = fields.len() + conjuncts.len() == probe.conjuncts.len();
        (!fields.is_empty()).then(|| {
            let row = Expression::new(ExpressionKind::Row, fields, Type::Any);
            (
                create_membership_test(
                    row,
                    create_subquery(outputs, probe.from.clone(), conjuncts),
                ),
                is_exact,
            )
        })
    }
}

/// Ignores the limit of `query`, and what its `FROM` clause has.
fn convert_to_probe(query: &Query) -> Option<Probe> {
    let QueryBody::Select(select) = &query.body else {
        return None;
    };
    let is_plain = query.common_tables.is_empty()
        && query.offset.is_none()
        && select.group_keys.is_none()
        && !select.outputs.iter().any(has_aggregate);
    is_plain.then_some(())?;
    Some(Probe {
        outputs: select.outputs.clone(),
        from: select.from.clone()?,
        conjuncts: select
            .filter
            .iter()
            .flat_map(Expression::list_conjuncts)
            .cloned()
            .collect(),
    })
}

fn negate_set_if(set: Expression, is_negated: bool) -> Expression {
    match is_negated {
        true => Expression::from_syntax(ABSENCE_TEST, [set], Type::Bool),
        false => set,
    }
}
