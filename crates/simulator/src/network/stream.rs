//! An ordered connection, which loses messages only by closing. Each end notices that separately.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fmt::{self, Debug};
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::cluster::get_cluster;
use crate::runtime::random::{choose, draw_bool, draw_duration};
use crate::runtime::{NodeIndex, ProcessState, get_current_node, get_time, sleep, trace, wake_at};

// These two are the values of `tenure_rpc`.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;

pub(super) struct Connection {
    ends: [End; 2],
    relay: Cell<Option<NodeIndex>>,
    /// Whether the protocol stays safe under loss, duplication and reordering.
    is_tolerant: bool,
    /// Whether it has suffered any of those. Progress then needs a new connection.
    is_damaged: Cell<bool>,
}

struct End {
    node: NodeIndex,
    is_closed: Cell<bool>,
    /// When this end learns that the other has closed.
    end_of_stream_at: Cell<Option<Duration>>,
    silent_interval_count: Cell<u32>,
    waker: Cell<Option<Waker>>,
}

/// The messages in flight in one direction, sorted by their arrival time.
type Queue<M> = Rc<RefCell<VecDeque<(Duration, M)>>>;

#[derive(Clone)]
pub struct Sender<M> {
    connection: Rc<Connection>,
    end_index: usize,
    queue: Queue<M>,
}

/// Dropping it closes this end of the connection.
pub struct Receiver<M>(Sender<M>);

pub struct Stream<Out, In>(pub Sender<Out>, pub Receiver<In>);

impl<Out, In> Debug for Stream<Out, In> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Stream")
    }
}

/// Returns the current node's end of a new connection, and the end of `peer`.
pub fn create_stream<Out, In>(
    peer: NodeIndex,
    is_tolerant: bool,
) -> (Stream<Out, In>, Stream<In, Out>) {
    fn create_handle<M>(connection: &Rc<Connection>, index: usize, queue: &Queue<M>) -> Sender<M> {
        Sender {
            connection: connection.clone(),
            end_index: index,
            queue: queue.clone(),
        }
    }
    let connection = &Rc::new(Connection {
        ends: [get_current_node(), peer].map(|node| End {
            node,
            is_closed: Cell::new(false),
            end_of_stream_at: Cell::new(None),
            silent_interval_count: Cell::new(0),
            waker: Cell::new(None),
        }),
        relay: Cell::new(None),
        is_tolerant,
        is_damaged: Cell::new(false),
    });
    (get_cluster().network.connections.borrow_mut()).push(Rc::downgrade(connection));
    let (outgoing, incoming) = (&Queue::default(), &Queue::default());
    (
        Stream(
            create_handle(connection, 0, outgoing),
            Receiver(create_handle(connection, 0, incoming)),
        ),
        Stream(
            create_handle(connection, 1, incoming),
            Receiver(create_handle(connection, 1, outgoing)),
        ),
    )
}

impl End {
    fn wake_at(&self, time: Duration) {
        if let Some(waker) = self.waker.take() {
            wake_at(time, waker);
        }
    }
}

impl Connection {
    fn get_ends(&self, index: usize) -> (&End, &End) {
        (&self.ends[index], &self.ends[1 - index])
    }

    /// Returns the links on the way from `from` to `to`.
    fn iter_links(&self, from: &End, to: &End) -> impl Iterator<Item = (NodeIndex, NodeIndex)> {
        let relay = self.relay.get();
        let first = (from.node, relay.unwrap_or(to.node));
        std::iter::once(first).chain(relay.map(|relay| (relay, to.node)))
    }

    fn is_blocked(&self, from: &End, to: &End) -> bool {
        (self.iter_links(from, to)).any(|(from, to)| get_cluster().network.is_blocked(from, to))
    }

    fn draw_delay(&self, from: &End, to: &End) -> Duration {
        let links = self.iter_links(from, to);
        links
            .map(|(from, to)| get_cluster().network.draw_link_delay(from, to))
            .sum()
    }

    fn close_end(&self, index: usize) {
        let (local, remote) = self.get_ends(index);
        if local.is_closed.replace(true) {
            return;
        }
        local.wake_at(get_time());
        if local.node.get_state() != ProcessState::PoweredOff {
            let arrival_time = get_time() + self.draw_delay(local, remote);
            remote.end_of_stream_at.set(Some(arrival_time));
            remote.wake_at(arrival_time);
        }
    }
}

impl<M: Clone> Sender<M> {
    pub fn send(&self, message: M) {
        let network = &get_cluster().network;
        let (local, remote) = self.connection.get_ends(self.end_index);
        if local.is_closed.get() || remote.is_closed.get() {
            return;
        }
        let mut queue = self.queue.borrow_mut();
        let mut arrival_time = get_time() + self.connection.draw_delay(local, remote);
        if self.connection.is_tolerant && draw_bool(network.stream_fault_percent.get()) {
            self.connection.is_damaged.set(true);
            for _ in 0..choose(&[0, 1, 2]) {
                let time = arrival_time + draw_duration(10, 500_000);
                let index = queue.partition_point(|(other, _)| *other <= time);
                queue.insert(index, (time, message.clone()));
            }
        } else {
            if let Some((last, _)) = queue.back().filter(|_| !self.connection.is_damaged.get()) {
                arrival_time = arrival_time.max(*last);
            }
            let index = queue.partition_point(|(other, _)| *other <= arrival_time);
            queue.insert(index, (arrival_time, message));
        }
        remote.wake_at(arrival_time);
    }

    /// Makes both directions of the connection pass through `relay`.
    pub fn set_relay(&self, relay: Option<NodeIndex>) {
        self.connection.relay.set(relay);
    }

    pub fn close(&self) {
        self.connection.close_end(self.end_index);
    }
}

impl<M: Debug> Receiver<M> {
    /// Returns `None` once the connection has closed.
    pub async fn receive(&mut self) -> Option<M> {
        let message = poll_fn(|context| self.poll_message(context)).await;
        let remote = self.0.connection.get_ends(self.0.end_index).1.node;
        match &message {
            Some(message) => trace!("from {remote}: {message:?}"),
            None => trace!("connection with {remote} closed"),
        }
        message
    }

    fn poll_message(&self, context: &Context<'_>) -> Poll<Option<M>> {
        let network = &get_cluster().network;
        let (local, remote) = self.0.connection.get_ends(self.0.end_index);
        let mut queue = self.0.queue.borrow_mut();
        let next_time = (queue.front().map(|(time, _)| *time)).or(local.end_of_stream_at.get());
        if local.is_closed.get() {
            return Poll::Ready(None);
        } else if self.0.connection.is_blocked(remote, local) {
            network.unblocked.register(context.waker());
        } else if let Some(time) = next_time {
            if time <= get_time() {
                return Poll::Ready(queue.pop_front().map(|(_, message)| message));
            }
            wake_at(time, context.waker().clone());
        }
        local.waker.set(Some(context.waker().clone()));
        Poll::Pending
    }
}

impl<M> Drop for Receiver<M> {
    fn drop(&mut self) {
        self.0.connection.close_end(self.0.end_index);
    }
}

fn list_connections() -> Vec<Rc<Connection>> {
    let cluster = get_cluster();
    let mut connections = cluster.network.connections.borrow_mut();
    connections.retain(|connection| connection.strong_count() > 0);
    connections.iter().filter_map(Weak::upgrade).collect()
}

/// Closes one or both ends of a random connection of `node`.
pub fn break_connection(node: NodeIndex) {
    let mut connections = list_connections();
    connections.retain(|connection| connection.ends.iter().any(|end| end.node == node));
    if !connections.is_empty() {
        let connection = choose(&connections);
        for index in choose::<&[usize]>(&[&[0], &[1], &[0, 1]]) {
            connection.close_end(*index);
        }
    }
}

/// Closes `node`'s end of each connection between a gateway and a compute node.
pub fn close_session_streams(node: NodeIndex, peer: NodeIndex) {
    for connection in list_connections() {
        for index in 0..2 {
            let (local, remote) = connection.get_ends(index);
            if connection.iter_links(local, remote).next() == Some((node, peer)) {
                connection.close_end(index);
            }
        }
    }
}

/// Closes each end that has heard nothing for too long, and each damaged connection.
pub async fn run_keepalive() {
    loop {
        sleep(KEEPALIVE_INTERVAL).await;
        for connection in list_connections() {
            for index in 0..2 {
                let (local, remote) = connection.get_ends(index);
                let is_silent = remote.is_closed.get()
                    || !remote.node.is_running()
                    || connection.relay.get().is_some_and(|it| !it.is_running())
                    || connection.is_blocked(remote, local);
                if local.node.is_running() {
                    let count = &local.silent_interval_count;
                    count.set(if is_silent { count.get() + 1 } else { 0 });
                    if count.get() >= MAX_SILENT_INTERVAL_COUNT || connection.is_damaged.get() {
                        connection.close_end(index);
                    }
                }
            }
        }
    }
}
