//! Finds the first `n` rows of an order that one scan of an index cannot produce.
//!
//! Each of the first `n` rows by `b, c` is either among the first `n` by `b`, or has the `b` of the last
//! of those and is among the first `n` such rows by `c`. An index on `(b, c)` serves both scans, so at
//! most `2n` rows are sorted. Each further stage adds one such scan.

use tenure_sql_core::quoting::quote_name;

use super::{Generator, append_clause, join_list};
use crate::tree::{Query, Select, SortKey, SourceId};

impl Generator<'_> {
    /// Returns a condition that those rows satisfy, and that implies the filter of `select`.
    pub(super) fn render_stages(&self, query: &Query, select: &Select, source: SourceId) -> String {
        let order = Vec::from_iter(query.order.iter().map(|term| SortKey {
            key: term.get_value(select).clone(),
            ..*term
        }));
        let starts = &query.stage_starts;
        let alias = quote_name(
            self.sources[source]
                .qualifier
                .as_deref()
                .unwrap_or_default(),
        );
        let (table, count) = (
            self.render_relation_name(source),
            self.render_list(&query.create_row_count()),
        );
        let keys = join_list(&order[..starts[starts.len() - 1]], |term| {
            self.render_unconverted(&term.key)
        });
        let render_scan = |mut conditions: Vec<String>, order: &[SortKey]| {
            conditions.extend(self.render_each(select.filter.as_slice()));
            let mut sql = format!("SELECT {alias}.rowid AS rowid, {keys} FROM {table} AS {alias}");
            append_clause(&mut sql, "WHERE", &conditions.join(" AND "));
            format!("{sql} ORDER BY {} LIMIT {count}", self.render_order(order))
        };
        let mut stages = Vec::new();
        let mut rows = render_scan(Vec::new(), &order[..starts[0]]);
        for (index, &start) in starts.iter().enumerate() {
            let (name, earlier_order) = (
                format!("tenure_stage{index}"),
                self.render_order(&order[..start]),
            );
            let render_tie = |term: &SortKey| {
                let key = self.render_key(&term.key);
                format!(
                    "{key} IS (SELECT {key} FROM {name} AS {alias} \
                     ORDER BY {earlier_order} LIMIT 1 OFFSET {count} - 1)"
                )
            };
            let ties = order[..start].iter().map(render_tie).collect();
            // A later stage counts the rows, so none may repeat.
            let (end, operator) = starts
                .get(index + 1)
                .map_or((order.len(), "UNION ALL"), |end| (*end, "UNION"));
            let scan = render_scan(ties, &order[start..end]);
            stages.push(format!("{name} AS MATERIALIZED ({rows})"));
            rows = format!("SELECT * FROM {name} {operator} SELECT * FROM ({scan})");
        }
        format!(
            "{alias}.rowid IN (WITH {} SELECT rowid FROM ({rows}))",
            stages.join(", ")
        )
    }
}
