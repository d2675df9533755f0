//! Builds PostgreSQL's nodes from SQLite's queries and loops.

use std::time::Duration;

use serde_json::Value;
use tenure_sql::stored_name::split_stored_name;

use super::{Node, NodeKind, Recorder, RowCounter, Usage};

/// `patches/explain.c` puts the number of a column's cursor between two of these.
const CURSOR_MARK: char = '\u{1}';

#[derive(Clone, Copy, Default)]
pub struct Estimate {
    pub startup_cost: f64,
    pub total_cost: f64,
    pub row_count: f64,
    pub width: f64,
}

/// The totals of all runs.
#[derive(Clone, Copy, Default)]
pub struct Actual {
    pub run_count: u64,
    pub row_count: u64,
    /// The average of the runs that had a row.
    pub first_row_time: Option<Duration>,
    pub usage: Usage,
}

#[derive(Default)]
pub struct PlanNode {
    pub node_type: &'static str,
    /// The first line of the text form.
    pub title: String,
    /// What the JSON form has instead of `title`.
    pub fields: Vec<(&'static str, Value)>,
    pub details: Vec<(&'static str, Value)>,
    pub estimate: Estimate,
    pub actual: Actual,
    /// Each with its relationship.
    pub children: Vec<(&'static str, PlanNode)>,
    pub subplan_name: Option<String>,
}

struct Builder<'a> {
    recorder: &'a Recorder,
    nodes: &'a [Node],
    /// For each node, until they get their position in the plan.
    children: Vec<Vec<usize>>,
}

pub(super) fn build_plan(recorder: &Recorder) -> PlanNode {
    let nodes = &recorder.nodes;
    let mut children = vec![Vec::new(); nodes.len()];
    (1..nodes.len()).for_each(|index| children[nodes[index].parent].push(index));
    Builder {
        recorder,
        nodes,
        children,
    }
    .build_root()
}

impl PlanNode {
    fn new(node_type: &'static str) -> Self {
        Self {
            node_type,
            title: node_type.to_owned(),
            ..Self::default()
        }
    }

    /// The result has the estimate of this node, and its usage.
    fn wrap(self, node_type: &'static str, run_count: u64, rows: &RowCounter) -> Self {
        let mut node = Self::new(node_type);
        node.estimate = self.estimate;
        node.actual = Actual::new(run_count, rows, Usage::default());
        node.add_child("Outer", self);
        node
    }

    fn add_child(&mut self, relationship: &'static str, child: Self) {
        self.actual.usage.add(child.actual.usage);
        self.children.push((relationship, child));
    }

    fn add_list(&mut self, key: &'static str, texts: Vec<String>) {
        self.details
            .extend((!texts.is_empty()).then(|| (key, texts.into())));
    }

    fn add_condition(&mut self, key: &'static str, terms: Vec<String>) {
        match &terms[..] {
            [] => {}
            [term] => self.details.push((key, term.clone().into())),
            _ => self
                .details
                .push((key, format!("({})", terms.join(" AND ")).into())),
        }
    }
}

impl Actual {
    fn new(run_count: u64, rows: &RowCounter, usage: Usage) -> Self {
        Self {
            run_count,
            row_count: rows.row_count,
            first_row_time: rows.first_row_time.checked_div(rows.first_row_count),
            usage,
        }
    }
}

fn get_alias(node: &Node) -> &str {
    match node.get_text("Alias") {
        "" => split_stored_name(node.get_text("Table")).1,
        alias => split_stored_name(alias).1,
    }
}

impl Builder<'_> {
    fn take_children(&mut self, parent: usize, is_selected: impl Fn(&Node) -> bool) -> Vec<usize> {
        self.children[parent]
            .extract_if(.., |it| is_selected(&self.nodes[*it]))
            .collect()
    }

    /// Qualifies the columns of other loops than `node`, if the statement has several.
    fn list_expressions(&self, node: &Node, key: &str) -> Vec<String> {
        let loops = self.nodes.iter().filter(|it| it.kind == NodeKind::Loop);
        let has_one_table = loops.clone().all(|it| {
            it.find_number("Cursor") == loops.clone().next().and_then(|it| it.find_number("Cursor"))
        });
        let find_qualifier = |cursor: &str| {
            let cursor = cursor
                .parse()
                .ok()
                .filter(|it| !has_one_table && Some(*it) != node.find_number("Cursor"))?;
            Some(format!(
                "{}.",
                get_alias(
                    loops
                        .clone()
                        .find(|it| it.find_number("Cursor") == Some(cursor))?
                )
            ))
        };
        let qualify = |text: &String| {
            let parts = text.split(CURSOR_MARK).enumerate();
            String::from_iter(parts.map(|(index, part)| match index % 2 {
                0 => part.to_owned(),
                _ => find_qualifier(part).unwrap_or_default(),
            }))
        };
        node.list_texts(key).iter().map(qualify).collect()
    }

    fn build_root(mut self) -> PlanNode {
        let (root, mut input) = (&self.nodes[0], self.build_joins(0));
        if input.is_none() {
            let first = self.children[0]
                .iter()
                .position(|it| self.nodes[*it].get_text("Role") == "Subquery");
            input = first
                .map(|it| self.children[0].remove(it))
                .map(|it| self.build_query(it));
        }
        let mut plan = input.unwrap_or_else(|| {
            let value_count = root.list_texts("Note").iter().find_map(|note| {
                let count = note
                    .strip_prefix("SCAN ")?
                    .strip_suffix("-ROW VALUES CLAUSE")?;
                count.parse::<u64>().ok()
            });
            let mut result = PlanNode::new(value_count.map_or("Result", |_| "Values Scan"));
            (result.actual.run_count, result.actual.row_count) = (1, value_count.unwrap_or(1));
            result.estimate.row_count = result.actual.row_count as f64;
            result
        });
        if let Some((operation, table)) = &self.recorder.names.change {
            plan = plan.wrap("ModifyTable", 1, &root.rows);
            plan.title = format!("{operation} on {}", self.format_table(table));
            plan.fields = vec![
                ("Operation", (*operation).into()),
                ("Relation Name", split_stored_name(table).1.into()),
            ];
        }
        plan.actual.usage.add(root.own_usage);
        self.add_remaining_children(&mut plan, 0);
        plan
    }

    fn format_table(&self, stored_name: &str) -> String {
        match split_stored_name(stored_name) {
            (Some(schema), name) if self.recorder.options.is_verbose => format!("{schema}.{name}"),
            (_, name) => name.to_owned(),
        }
    }

    fn add_remaining_children(&mut self, plan: &mut PlanNode, index: usize) {
        while let Some(joins) = self.build_joins(index) {
            plan.add_child("Member", joins);
        }
        for child in self.take_children(index, |it| it.kind == NodeKind::Query) {
            let (node, mut subplan) = (&self.nodes[child], self.build_query(child));
            subplan.subplan_name = Some(format!(
                "{} {}",
                node.get_text("Role"),
                node.get_number("Id")
            ));
            plan.add_child("SubPlan", subplan);
        }
    }

    /// Returns the next join of the loops in `parent`, if any are left.
    fn build_joins(&mut self, parent: usize) -> Option<PlanNode> {
        let mut joined: Option<PlanNode> = None;
        while let Some(position) = self.children[parent]
            .iter()
            .position(|it| self.nodes[*it].kind == NodeKind::Loop)
        {
            let (index, nodes) = (self.children[parent][position], self.nodes);
            let node = &nodes[index];
            if joined.is_some() && node.get_number("Level") == 0.0 {
                break;
            }
            self.children[parent].remove(position);
            let scan = self.build_scan(index);
            let Some(outer) = joined else {
                joined = Some(scan);
                continue;
            };
            let (outer_estimate, run_count, join_type) = (
                outer.estimate,
                outer.actual.run_count,
                node.get_text("Join Type"),
            );
            let mut join = outer.wrap("Nested Loop", run_count, &node.parent_rows);
            if join_type != "Inner" {
                join.title = format!("Nested Loop {join_type} Join");
            }
            join.fields.push(("Join Type", join_type.into()));
            let setup_cost = node.get_number("Setup Cost");
            join.estimate = Estimate {
                startup_cost: outer_estimate.startup_cost + setup_cost,
                total_cost: outer_estimate.total_cost
                    + setup_cost
                    + outer_estimate.row_count * node.get_number("Cost"),
                row_count: outer_estimate.row_count * scan.estimate.row_count,
                width: outer_estimate.width + scan.estimate.width,
            };
            join.add_child("Inner", scan);
            joined = Some(join);
        }
        joined
    }

    fn find_index_name(&self, node: &Node) -> Option<String> {
        let find_key = |columns: &[String]| {
            self.recorder
                .names
                .keys
                .get(&(node.get_text("Table").to_owned(), columns.to_vec()))
        };
        let name = match node.get_text("Access") {
            "Primary Key" => find_key(&[]).map_or("rowid", String::as_str),
            "Index" | "Covering Index" if node.list_texts("Key Column").is_empty() => {
                node.get_text("Index")
            }
            "Index" | "Covering Index" => find_key(node.list_texts("Key Column"))
                .map_or(node.get_text("Index"), String::as_str),
            "Automatic Index" => "<automatic index>",
            _ => return None,
        };
        Some(split_stored_name(name).1.to_owned())
    }

    fn build_scan(&mut self, index: usize) -> PlanNode {
        let node = &self.nodes[index];
        let (access, alias, table) = (
            node.get_text("Access"),
            get_alias(node),
            node.get_text("Table"),
        );
        let mut scan = PlanNode::new(match access {
            "Scan" => "Seq Scan",
            "Function" => "Function Scan",
            "Subquery" => "Subquery Scan",
            "Union" => "Multi-Index Scan",
            "Covering Index" => "Index Only Scan",
            _ => "Index Scan",
        });
        if let Some(name) = self.find_index_name(node) {
            let is_backward = node.has_flag("Is Backward");
            scan.title += &format!(
                "{} using {name}",
                if is_backward { " Backward" } else { "" }
            );
            scan.fields.push((
                "Scan Direction",
                if is_backward { "Backward" } else { "Forward" }.into(),
            ));
            scan.fields.push(("Index Name", name.into()));
        }
        let is_table = access != "Function" && node.find_number("Id").is_none();
        if is_table {
            scan.title += &format!(" on {}", self.format_table(table));
            scan.fields
                .push(("Relation Name", split_stored_name(table).1.into()));
        }
        if !is_table || alias != split_stored_name(table).1 {
            scan.title += &format!("{} {alias}", if is_table { "" } else { " on" });
        }
        scan.fields.push(("Alias", alias.into()));
        let setup_cost = node.get_number("Setup Cost");
        scan.estimate = Estimate {
            startup_cost: setup_cost,
            total_cost: setup_cost + node.get_number("Cost"),
            row_count: node.get_number("Rows"),
            width: node.get_number("Width"),
        };
        scan.actual = Actual::new(node.run_count, &node.rows, node.own_usage);
        scan.add_condition("Index Cond", self.list_expressions(node, "Index Cond"));
        scan.add_condition("Filter", self.list_expressions(node, "Filter"));
        // The rows of an outer join include those without a match.
        if node.visited_count > node.rows.row_count
            && matches!(node.get_text("Join Type"), "Inner" | "Semi")
        {
            let count = (node.visited_count - node.rows.row_count) / node.run_count.max(1);
            scan.details.push(("Rows Removed by Filter", count.into()));
        }
        let is_source = |it: &Node| {
            it.kind == NodeKind::Query && it.find_number("Id") == node.find_number("Id")
        };
        for source in self.take_children(node.parent, is_source) {
            let source = self.build_query(source);
            scan.estimate.startup_cost += source.estimate.startup_cost;
            scan.estimate.total_cost += source.estimate.total_cost;
            scan.add_child("Subquery", source);
        }
        self.add_remaining_children(&mut scan, index);
        scan
    }

    fn build_set_operation(&mut self, index: usize) -> PlanNode {
        let node = &self.nodes[index];
        let operation = node.get_text("Operation");
        let mut plan = PlanNode::new(match operation {
            "VALUES" => "Values Scan",
            "RECURSIVE" => "Recursive Union",
            "UNION ALL" if node.has_note("MERGE") => "Merge Append",
            "UNION ALL" => "Append",
            _ => "SetOp",
        });
        if plan.node_type == "SetOp" {
            let command = format!("{}{}", &operation[..1], operation[1..].to_ascii_lowercase());
            plan.title = format!("SetOp {command}");
            plan.fields.push(("Command", command.into()));
        }
        plan.actual = Actual::new(node.run_count, &node.output_rows, node.own_usage);
        plan.estimate.row_count = node.get_number("Rows");
        // Each part has the destination of the whole, or else that of a merge.
        for child in self.take_children(index, |it| {
            it.kind == NodeKind::Query && operation != "VALUES"
        }) {
            let member = self.build_query(child);
            plan.estimate.total_cost += member.estimate.total_cost;
            plan.estimate.width = member.estimate.width;
            if plan.node_type == "Append" {
                plan.actual.row_count += member.actual.row_count;
                plan.actual.first_row_time =
                    plan.actual.first_row_time.or(member.actual.first_row_time);
            }
            plan.add_child("Member", member);
        }
        plan
    }

    fn add_aggregate(&self, input: PlanNode, node: &Node) -> PlanNode {
        let keys = self.list_expressions(node, "Group Key");
        let (title, strategy) = match () {
            () if keys.is_empty() => ("Aggregate", "Plain"),
            () if node.has_note("HASH TABLE") => ("HashAggregate", "Hashed"),
            () => ("GroupAggregate", "Sorted"),
        };
        let mut plan = input.wrap("Aggregate", node.run_count, &node.rows);
        plan.title = title.to_owned();
        plan.fields.push(("Strategy", strategy.into()));
        plan.estimate.row_count = if keys.is_empty() {
            1.0
        } else {
            node.get_number("Rows").min(plan.estimate.row_count)
        };
        let is_sorted_here = strategy == "Sorted"
            && (node.has_note("B-TREE FOR GROUP BY")
                || node.has_note("B-TREE FOR DISTINCT") && !node.has_flag("Is Distinct"));
        if strategy != "Sorted" || is_sorted_here {
            plan.estimate.startup_cost = plan.estimate.total_cost;
        }
        if is_sorted_here {
            plan.add_list("Sort Key", keys.clone());
        }
        plan.add_list("Group Key", keys);
        plan.add_condition("Filter", self.list_expressions(node, "Filter"));
        plan
    }

    fn build_simple_query(&mut self, index: usize) -> PlanNode {
        let node = &self.nodes[index];
        let mut plan = self.build_joins(index).unwrap_or_else(|| {
            let mut result = PlanNode::new("Result");
            (result.estimate.row_count, result.actual) = (
                1.0,
                Actual::new(node.run_count, &node.rows, Usage::default()),
            );
            result
        });
        if node.has_flag("Has Window") {
            plan = plan.wrap("WindowAgg", node.run_count, &node.rows);
        } else if node.has_flag("Is Aggregate") || !node.list_texts("Group Key").is_empty() {
            plan = self.add_aggregate(plan, node);
        }
        if node.has_flag("Is Distinct") {
            plan = plan.wrap("Unique", node.run_count, &node.output_rows);
        }
        plan.actual.usage.add(node.own_usage);
        if self.recorder.options.is_verbose {
            plan.add_list("Output", self.list_expressions(node, "Output"));
        }
        plan
    }

    fn build_query(&mut self, index: usize) -> PlanNode {
        let (node, sorts) = (
            &self.nodes[index],
            self.take_children(index, |it| it.kind == NodeKind::Sort),
        );
        let loops = self.children[index].iter().map(|it| &self.nodes[*it]);
        let sorted_cost = loops
            .filter_map(|it| it.find_number("Total Cost"))
            .next()
            .unwrap_or(0.0);
        let mut plan = match node.get_text("Operation") {
            "" => self.build_simple_query(index),
            _ => self.build_set_operation(index),
        };
        self.add_remaining_children(&mut plan, index);
        for sort in sorts.iter().map(|it| &self.nodes[*it]) {
            let (keys, sorted_count) = (
                self.list_expressions(sort, "Sort Key"),
                sort.get_number("Sorted Count") as usize,
            );
            plan = plan.wrap(
                if sorted_count > 0 {
                    "Incremental Sort"
                } else {
                    "Sort"
                },
                node.run_count,
                &sort.parent_rows,
            );
            plan.actual.usage.add(sort.own_usage);
            plan.estimate.total_cost = plan.estimate.total_cost.max(sorted_cost);
            if sorted_count == 0 {
                plan.estimate.startup_cost = plan.estimate.total_cost;
            }
            let sorted_keys = Vec::from_iter(keys.iter().take(sorted_count).cloned());
            plan.add_list("Sort Key", keys);
            plan.add_list("Presorted Key", sorted_keys);
        }
        let Some(limit) = node.find_number("Limit") else {
            return plan;
        };
        let input = plan.actual;
        plan = plan.wrap("Limit", node.run_count, &node.output_rows);
        if !sorts.is_empty() || !node.get_text("Operation").is_empty() {
            plan.actual = input;
        }
        let Estimate {
            startup_cost,
            total_cost,
            row_count,
            ..
        } = plan.estimate;
        plan.estimate.row_count = row_count.min(limit);
        plan.estimate.total_cost =
            startup_cost + (total_cost - startup_cost) * (limit / row_count).min(1.0);
        plan
    }
}
