//! The nodes, each with at most one process that can be paused or killed.

use std::any::Any;
use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use tenure_protocol::{NodeId, Peer};

use super::random;

thread_local! {
    static NODES: RefCell<Vec<Node>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeIndex(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    Running,
    Paused,
    /// The machine is up, so it closes the process's connections and refuses new ones.
    Exited,
    /// The machine sends nothing.
    PoweredOff,
}

struct Node {
    id: NodeId,
    /// The name of the node that first had it.
    address: NodeId,
    state: ProcessState,
    /// Counts every change of `state`.
    transition_count: u32,
    clock_offset: Duration,
    deferred_tasks: Vec<Waker>,
    /// What answers calls, once the process is ready for them. Each has its own type.
    servers: Vec<Rc<dyn Any>>,
}

pub(super) fn reset_nodes() {
    NODES.take();
    NodeIndex::create("environment").start();
}

pub(super) fn drop_servers() {
    let take_server = |node: &mut Node| std::mem::take(&mut node.servers);
    let servers: Vec<_> =
        NODES.with_borrow_mut(|nodes| nodes.iter_mut().map(take_server).collect());
    drop(servers);
}

impl NodeIndex {
    /// Runs the faults, the operator and the checks. It never fails.
    pub const ENVIRONMENT: Self = Self(0);

    pub fn create(name: &str) -> Self {
        NODES.with_borrow_mut(|nodes| {
            nodes.push(Node {
                id: name.into(),
                address: name.into(),
                state: ProcessState::Exited,
                transition_count: 0,
                clock_offset: Duration::ZERO,
                deferred_tasks: Vec::new(),
                servers: Vec::new(),
            });
            Self(nodes.len() - 1)
        })
    }

    pub fn find(name: &str) -> Self {
        let index = NODES.with_borrow(|nodes| nodes.iter().position(|it| it.id.as_str() == name));
        Self(index.expect("only simulated nodes register"))
    }

    pub fn get_id(self) -> NodeId {
        self.update(|node| node.id.clone())
    }

    pub fn find_by_address(address: &str) -> Self {
        let is_match = |node: &Node| node.address.as_str() == address;
        let index = NODES.with_borrow(|nodes| nodes.iter().position(is_match));
        Self(index.expect("every address has a node"))
    }

    pub fn get_peer(self) -> Peer {
        let address = self.update(|node| node.address.as_str().into());
        Peer {
            id: self.get_id(),
            address,
        }
    }

    pub fn swap_address(self, other: Self) {
        let address = self.update(|node| node.address.clone());
        let address = other.update(|node| std::mem::replace(&mut node.address, address));
        self.update(|node| node.address = address);
    }

    pub fn get_state(self) -> ProcessState {
        self.update(|node| node.state)
    }

    pub fn is_running(self) -> bool {
        self.get_state() == ProcessState::Running
    }

    pub fn has_process(self) -> bool {
        matches!(
            self.get_state(),
            ProcessState::Running | ProcessState::Paused
        )
    }

    /// Two equal results mean that the node was neither paused nor killed in between.
    pub fn get_transition_count(self) -> u32 {
        self.update(|node| node.transition_count)
    }

    pub fn get_server<S: 'static>(self) -> Option<Rc<S>> {
        self.update(|node| {
            node.servers
                .iter()
                .find_map(|server| server.clone().downcast().ok())
        })
    }

    pub fn set_server<S: 'static>(self, server: Rc<S>) {
        drop(self.update(|node| {
            let previous: Vec<_> = node.servers.extract_if(.., |it| it.is::<S>()).collect();
            node.servers.push(server);
            previous
        }));
    }

    /// Starts or resumes the process. Deferred tasks run in a random order.
    pub fn start(self) {
        self.set_state(ProcessState::Running);
        let mut tasks = self.update(|node| std::mem::take(&mut node.deferred_tasks));
        random::shuffle(&mut tasks);
        tasks.into_iter().for_each(Waker::wake);
    }

    pub fn pause(self) {
        self.set_state(ProcessState::Paused);
    }

    pub fn kill(self, state: ProcessState) {
        self.set_state(state);
        super::drop_tasks_of(self);
        drop(self.update(|node| std::mem::take(&mut node.servers)));
    }

    pub fn advance_clock(self, duration: Duration) {
        self.update(|node| node.clock_offset += duration);
    }

    pub fn get_clock_offset(self) -> Duration {
        self.update(|node| node.clock_offset)
    }

    pub(super) fn defer_if_paused(self, task: &Waker) -> bool {
        let is_paused = self.get_state() == ProcessState::Paused;
        if is_paused {
            self.update(|node| node.deferred_tasks.push(task.clone()));
        }
        is_paused
    }

    fn set_state(self, state: ProcessState) {
        self.update(|node| {
            node.state = state;
            node.transition_count += 1;
        });
    }

    fn update<T>(self, update: impl FnOnce(&mut Node) -> T) -> T {
        NODES.with_borrow_mut(|nodes| update(&mut nodes[self.0]))
    }
}

impl From<&NodeId> for NodeIndex {
    fn from(id: &NodeId) -> Self {
        Self::find(id.as_str())
    }
}

impl fmt::Display for NodeIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_id().fmt(formatter)
    }
}
