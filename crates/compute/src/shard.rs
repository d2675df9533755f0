//! The writers that one thread hosts.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_consensus::writer::{Timestamp, Tombstones};
use tenure_protocol::WriterId;
use tenure_protocol::messages::compute_control::WriterSpec;
use tenure_protocol::messages::thread_load::ThreadLoad;

use crate::context::ShardContext;
use crate::hosted_writer::HostedWriter;
use crate::lending::Lender;
use crate::standby::Standbys;
use crate::thread_meter::ThreadMeter;

const WRITER_GAUGE: &str = "tenure_compute_writers";

pub struct Shard {
    pub context: Rc<ShardContext>,
    pub load_reported_at: Cell<Timestamp>,
    pub lender: Lender,
    pub standbys: Standbys,
    pub thread_meter: ThreadMeter,
    pub tombstones: RefCell<Tombstones>,
    writers: RefCell<FxHashMap<WriterId, Rc<HostedWriter>>>,
    /// Periodic work visits only these writers. Visiting thousands of idle ones several times a
    /// second would stall the thread for milliseconds each time.
    active_writers: RefCell<FxHashSet<WriterId>>,
    /// Those with a turn since the last poll of page servers, or whose page servers are behind.
    polled_writers: RefCell<Vec<WriterId>>,
    /// Those with a turn since the last report on the thread, or with a running request.
    metered_writers: RefCell<Vec<WriterId>>,
}

impl Shard {
    pub fn new(context: ShardContext) -> Self {
        Self {
            standbys: Standbys::new(context.node.get_secret()),
            context: Rc::new(context),
            load_reported_at: Cell::default(),
            lender: Lender::default(),
            thread_meter: ThreadMeter::new(),
            tombstones: RefCell::default(),
            writers: RefCell::default(),
            active_writers: RefCell::default(),
            polled_writers: RefCell::default(),
            metered_writers: RefCell::default(),
        }
    }

    /// Creates the writer unless it exists. It does nothing until its first turn. Returns `None` if the
    /// node has restarted or has dropped the writer, whose term must not reach a second instance.
    pub fn ensure_writer(&self, spec: WriterSpec) -> Option<Rc<HostedWriter>> {
        let (id, node) = (spec.location.id, &self.context.node);
        if let Some(writer) = self.get_writer(id) {
            return Some(writer);
        }
        if Some(spec.node_incarnation) != node.get_incarnation()
            || self.tombstones.borrow().contains(id)
        {
            return None;
        }
        node.bind_to_cluster();
        tracing::debug!(database = %spec.database, writer = %id, "creating a writer");
        metrics::gauge!(WRITER_GAUGE).increment(1);
        let standby = self.standbys.take_standby(&spec);
        let writer = Rc::new(HostedWriter::new(&self.context, spec, standby));
        self.context.directory.insert_writer(&writer.handle);
        self.writers.borrow_mut().insert(id, Rc::clone(&writer));
        Some(writer)
    }

    pub fn get_writer(&self, id: WriterId) -> Option<Rc<HostedWriter>> {
        self.writers.borrow().get(&id).cloned()
    }

    pub fn list_active_writers(&self) -> Vec<Rc<HostedWriter>> {
        let ids = self.active_writers.borrow();
        ids.iter().filter_map(|id| self.get_writer(*id)).collect()
    }

    pub fn queue_poll(&self, writer: &HostedWriter) {
        if !writer.is_poll_queued.replace(true) {
            self.polled_writers.borrow_mut().push(writer.handle.id);
        }
    }

    pub fn take_polled_writers(&self) -> Vec<Rc<HostedWriter>> {
        let ids = self.polled_writers.take().into_iter();
        let writers = ids.filter_map(|id| self.get_writer(id));
        writers.inspect(|it| it.is_poll_queued.set(false)).collect()
    }

    fn queue_metering(&self, writer: &HostedWriter) {
        if !writer.storage.load_meter.is_queued.replace(true) {
            self.metered_writers.borrow_mut().push(writer.handle.id);
        }
    }

    /// Returns the load since the previous call.
    pub fn take_thread_load(&self) -> ThreadLoad {
        let ids = self.metered_writers.take().into_iter();
        let (interval, delay) = self.thread_meter.get_interval_and_delay();
        let uses = ids.filter_map(|id| {
            let writer = self.get_writer(id)?;
            writer.storage.load_meter.is_queued.set(false);
            let writer_use = writer
                .storage
                .load_meter
                .take_use(&writer.handle, interval, delay)?;
            if writer_use.demand.concurrency > 0 {
                self.queue_metering(&writer);
            }
            Some(writer_use)
        });
        let mut load = self.thread_meter.take_load(uses.collect());
        for demand in &mut load.writers {
            let writer = self.get_writer(demand.writer);
            demand.is_pinned = writer.is_some_and(|it| it.handle.get_machine().has_pins());
        }
        load
    }

    /// Exempts a writer from periodic work until its next turn.
    pub fn deactivate_writer(&self, id: WriterId) {
        self.active_writers.borrow_mut().remove(&id);
    }

    pub fn prepare_turn(&self, id: WriterId) -> bool {
        self.get_writer(id).is_some_and(|it| it.prepare_turn())
    }

    pub fn send_appends(&self, id: WriterId) {
        if let Some(writer) = self.get_writer(id) {
            writer.send_appends();
        }
    }

    pub fn run_turn(&self, id: WriterId) {
        let Some(writer) = self.get_writer(id) else {
            return;
        };
        if !writer.has_recent_event.replace(true) {
            self.active_writers.borrow_mut().insert(id);
        }
        self.queue_poll(&writer);
        self.queue_metering(&writer);
        writer.run_turn();
        let reply_count = writer.handle.get_machine().count_held_replies();
        (writer.handle.waits.replies).set_waiter_count(reply_count as u32);
        if writer.has_exited() {
            tracing::debug!(database = %writer.handle.database, writer = %id, "dropping a writer");
            metrics::gauge!(WRITER_GAUGE).decrement(1);
            self.tombstones.borrow_mut().insert(id);
            self.writers.borrow_mut().remove(&id);
            self.deactivate_writer(id);
            self.context.directory.remove_writer(&writer.handle);
        }
    }

    pub fn handle_timer(&self, id: WriterId) {
        if let Some(writer) = self.get_writer(id) {
            writer.handle_timer();
        }
    }
}
