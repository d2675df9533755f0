//! Adds the conditions that a disjunction implies, since only a conjunct can join or restrict a table.
//!
//! `(a.k = b.k AND a.x = 1 AND b.y = 2) OR (a.k = b.k AND a.x = 3)` implies `a.k = b.k` and `a.x = 1 OR a.x = 3`. The
//! disjunction itself stays as it is, so each of its terms keeps the guards before it.

use super::properties::{append_conjuncts, list_read_sources};
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::tree::{Expression, ExpressionKind, FromItem};

impl Rewriter<'_, '_> {
    pub fn add_implied_join_conditions(&mut self, item: &mut FromItem) {
        if let FromItem::Join(join) = item {
            self.add_implied_join_conditions(&mut join.left);
            self.add_implied_join_conditions(&mut join.right);
            self.add_implied_conditions(&mut join.condition);
        }
    }

    pub fn add_implied_conditions(&mut self, condition: &mut Option<Expression>) {
        let mut implied = Vec::new();
        for conjunct in condition.iter().flat_map(Expression::list_conjuncts) {
            if conjunct.kind == ExpressionKind::Or
                && self.is_enabled(Optimizations::IMPLIED_CONDITIONS)
                && list_read_sources(conjunct).len() > 1
                && self.reserve_work(conjunct, 4)
            {
                implied.append(&mut self.list_implied_conditions(conjunct));
            }
        }
        if !implied.is_empty() {
            append_conjuncts(condition, implied);
        }
    }

    fn list_implied_conditions(&self, disjunction: &Expression) -> Vec<Expression> {
        let mut branches = Vec::new();
        disjunction.visit(&mut |part| {
            let is_disjunction = part.kind == ExpressionKind::Or;
            if !is_disjunction {
                let mut terms = part.list_conjuncts();
                terms.retain(|it| !it.has_subquery() && self.is_infallible(it));
                branches.push(terms);
            }
            is_disjunction
        });
        let has_term =
            |terms: &[&Expression], term| terms.iter().any(|it| self.is_same_condition(it, term));
        let mut common = branches[0].clone();
        common.retain(|term| branches[1..].iter().all(|it| has_term(it, term)));
        for terms in &mut branches {
            terms.retain(|term| !has_term(&common, term));
        }
        let restrictions = list_read_sources(disjunction)
            .into_iter()
            .filter_map(|source| {
                let restrict_branch = |terms: &Vec<&Expression>| {
                    let own_terms = terms.iter().filter(|it| list_read_sources(it) == [source]);
                    super::filter_pushdown::join_conjuncts(own_terms.copied().cloned().collect())
                };
                let alternatives = branches
                    .iter()
                    .map(restrict_branch)
                    .collect::<Option<_>>()?;
                Some(Expression::from_terms(ExpressionKind::Or, alternatives))
            });
        common
            .iter()
            .copied()
            .cloned()
            .chain(restrictions)
            .collect()
    }

    fn is_same_condition(&self, first: &Expression, second: &Expression) -> bool {
        first == second
            || matches!(
                [first, second].map(|it| self.find_plain_equality(it)),
                [Some([left, right]), Some(operands)] if operands == [right, left]
                    && left.data_type.get_collation() == operands[0].data_type.get_collation()
            )
    }
}
