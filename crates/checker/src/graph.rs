//! The graph of which transaction must precede which, and its cycles.
//!
//! Real-time order has quadratically many pairs, so it is routed through a chain of *time nodes*,
//! one for each commit in order of completion. A transaction points to its own time node, and the
//! last time node before its invocation points to it.
//!
//! A serializable transaction is one node. At a lower level, a chain of *snapshot nodes* precedes the
//! node of its commit: one in all, or one for each operation.

use petgraph::algo::{astar, kosaraju_scc, toposort};
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeFiltered, EdgeRef};
use rustc_hash::FxHashSet;

use crate::verdict::Name;
use crate::versions::OperationId;
use crate::{Isolation, Key, Outcome, Transaction, Verdict, ViolationKind};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Dependency {
    WriteWrite(Key),
    WriteRead(Key),
    ReadWrite(Key),
    RealTime,
    ProgramOrder,
}

pub struct DependencyGraph<'a> {
    transactions: &'a [&'a Transaction],
    /// Node `i` is the commit of transaction `i`. The snapshot nodes follow, and then the time nodes.
    graph: DiGraph<(), Dependency>,
    /// The snapshot nodes of transaction `i` are `snapshot_starts[i]..snapshot_starts[i + 1]`.
    snapshot_starts: Vec<usize>,
}

impl<'a> DependencyGraph<'a> {
    pub fn new(transactions: &'a [&'a Transaction], isolation: Isolation) -> Self {
        let mut graph = DiGraph::new();
        for _ in transactions {
            graph.add_node(());
        }
        let mut snapshot_starts = vec![graph.node_count()];
        for (index, transaction) in transactions.iter().enumerate() {
            let snapshot_count = match isolation {
                Isolation::Serializable => 0,
                Isolation::RepeatableRead => 1,
                Isolation::ReadCommitted => transaction.operations.len(),
            };
            let snapshots: Vec<_> = (0..snapshot_count).map(|_| graph.add_node(())).collect();
            let successors = snapshots
                .iter()
                .copied()
                .skip(1)
                .chain([NodeIndex::new(index)]);
            for (&earlier, later) in snapshots.iter().zip(successors) {
                graph.add_edge(earlier, later, Dependency::ProgramOrder);
            }
            snapshot_starts.push(graph.node_count());
        }
        Self {
            transactions,
            graph,
            snapshot_starts,
        }
    }

    pub fn add_write_write(&mut self, key: Key, earlier: OperationId, later: OperationId) {
        if earlier.transaction != later.transaction {
            self.add_edge(
                earlier.transaction,
                self.get_snapshot_node(later),
                Dependency::WriteWrite(key),
            );
        }
    }

    pub fn add_write_read(&mut self, key: Key, append: OperationId, read: OperationId) {
        if append.transaction != read.transaction {
            self.add_edge(
                append.transaction,
                self.get_snapshot_node(read),
                Dependency::WriteRead(key),
            );
        }
    }

    pub fn add_read_write(&mut self, key: Key, read: OperationId, append: OperationId) {
        if read.transaction != append.transaction {
            self.add_edge(
                self.get_snapshot_node(read),
                append.transaction,
                Dependency::ReadWrite(key),
            );
        }
    }

    fn add_edge(&mut self, earlier: usize, later: usize, dependency: Dependency) {
        self.graph
            .add_edge(NodeIndex::new(earlier), NodeIndex::new(later), dependency);
    }

    /// Returns the node at which the operation `id` reads.
    fn get_snapshot_node(&self, id: OperationId) -> usize {
        let nodes = self.snapshot_starts[id.transaction]..self.snapshot_starts[id.transaction + 1];
        nodes
            .take(id.index + 1)
            .next_back()
            .unwrap_or(id.transaction)
    }

    /// Returns `None` for a time node.
    fn find_transaction_index(&self, node: NodeIndex) -> Option<usize> {
        match self
            .snapshot_starts
            .partition_point(|&start| start <= node.index())
        {
            0 => Some(node.index()),
            count => (count <= self.transactions.len()).then(|| count - 1),
        }
    }

    /// Reports one cycle for each strongly connected component.
    pub fn report_cycles(mut self, is_committed: &[bool], verdict: &mut Verdict) {
        self.add_real_time_edges(is_committed);
        if toposort(&self.graph, None).is_ok() {
            return;
        }
        for component in kosaraju_scc(&self.graph)
            .iter()
            .filter(|component| component.len() > 1)
        {
            verdict.add_violation(ViolationKind::Cycle, || self.explain_cycle(component));
        }
    }

    /// A transaction of unknown outcome may commit at any later time, so it has no time node.
    fn add_real_time_edges(&mut self, is_committed: &[bool]) {
        let transactions = self.transactions;
        let mut completions: Vec<(u64, usize)> = (transactions.iter().enumerate())
            .filter(|(_, transaction)| transaction.outcome == Outcome::Committed)
            .map(|(index, transaction)| (transaction.complete_ns, index))
            .collect();
        completions.sort_unstable();
        let first_time_node = self.graph.node_count();
        for (rank, &(_, index)) in completions.iter().enumerate() {
            let time_node = self.graph.add_node(()).index();
            self.add_edge(index, time_node, Dependency::RealTime);
            if rank > 0 {
                self.add_edge(time_node - 1, time_node, Dependency::RealTime);
            }
        }
        for index in (0..transactions.len()).filter(|&index| is_committed[index]) {
            let earlier_count =
                completions.partition_point(|(time, _)| *time < transactions[index].invoke_ns);
            if earlier_count > 0 {
                self.add_edge(
                    first_time_node + earlier_count - 1,
                    self.get_snapshot_node(OperationId {
                        transaction: index,
                        index: 0,
                    }),
                    Dependency::RealTime,
                );
            }
        }
    }

    /// Describes the shortest cycle through the edge that points furthest back in time, which is
    /// the likeliest cause.
    fn explain_cycle(&self, component: &[NodeIndex]) -> String {
        let members: FxHashSet<_> = component.iter().copied().collect();
        let is_inside = |edge: EdgeReference<'_, Dependency>| members.contains(&edge.target());
        let get_transaction = |node| Some(self.transactions[self.find_transaction_index(node)?]);
        let measure_reversal = |edge: &EdgeReference<'_, Dependency>| {
            let (source, target) = (
                get_transaction(edge.source())?,
                get_transaction(edge.target())?,
            );
            Some(i128::from(source.invoke_ns) - i128::from(target.complete_ns))
        };
        let edges = component
            .iter()
            .flat_map(|&node| self.graph.edges(node))
            .filter(|&edge| is_inside(edge));
        let closing_edge = edges
            .max_by_key(measure_reversal)
            .expect("a component has edges");
        let (_, mut path) = astar(
            &EdgeFiltered::from_fn(&self.graph, is_inside),
            closing_edge.target(),
            |node| node == closing_edge.source(),
            |edge| usize::from(get_transaction(edge.target()).is_some()),
            |_| 0,
        )
        .expect("a component is strongly connected");
        path.retain(|&node| get_transaction(node).is_some());
        let pairs = path.iter().zip(path.iter().cycle().skip(1));
        pairs
            .filter_map(|(&earlier, &later)| self.explain_step(earlier, later))
            .collect::<Vec<_>>()
            .join("; ")
    }

    fn explain_step(&self, earlier: NodeIndex, later: NodeIndex) -> Option<String> {
        let dependency = self
            .graph
            .find_edge(earlier, later)
            .map(|edge| self.graph[edge]);
        let (earlier, later) = (
            Name(self.find_transaction_index(earlier)?),
            Name(self.find_transaction_index(later)?),
        );
        Some(match dependency.unwrap_or(Dependency::RealTime) {
            Dependency::WriteWrite(key) => {
                format!("{earlier} appended to key {key} before {later}")
            }
            Dependency::WriteRead(key) => {
                format!("{earlier}'s append to key {key} was seen by {later}")
            }
            Dependency::ReadWrite(key) => {
                format!("{earlier} read key {key} before {later}'s append")
            }
            Dependency::RealTime => format!("{earlier} completed before {later} was invoked"),
            Dependency::ProgramOrder => return None,
        })
    }
}
