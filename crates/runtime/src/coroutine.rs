//! Runs synchronous SQLite calls as futures.
//!
//! [`run`] calls a closure on a separate stack. A callback deep inside SQLite can then
//! [`suspend_until`] a future completes: the stack is set aside, `run` awaits that future like any
//! other, and the thread serves other work. SQLite holds no mutex during a callback, because
//! connections are opened without one and share no cache.
//!
//! Rust cannot unwind through SQLite's frames. So dropping a suspended `run` interrupts its task and
//! resumes the closure, which fails its way out to the end.

#![allow(unsafe_code)]

use std::any::TypeId;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake};
use std::thread::LocalKey;
use std::time::Instant;
use std::{io, ptr};

use corosensei::stack::Stack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tenure_protocol::{SqlError, SqlState};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::coroutine_stack::{CoroutineStack, release_pages};
use crate::counting_allocator::{get_thread_heap_bytes, take_heap_growth};
use crate::memory::Reservation;
use crate::stall_budget::StallMeter;
use crate::task::{CoroutineTask, Interrupt, TaskResources, create_stop_error};

/// The rest of a stack is for SQLite's later passes over a parse tree, which recurse without allocating.
const MAX_ALLOCATING_STACK_DEPTH: usize = 2 << 20;
/// Leaves the innermost routine enough to compile its statements.
const MAX_ROUTINE_STACK_DEPTH: usize = MAX_ALLOCATING_STACK_DEPTH / 4 * 3;
/// Valgrind takes the start of a coroutine on a reused stack for an access to the frames that were popped there.
const MAX_POOLED_STACK_COUNT: usize = match option_env!("TENURE_UNPOOLED_STACKS") {
    Some(_) => 0,
    None => 64,
};
/// The next statement on a pooled stack is not charged for its pages.
const MAX_POOLED_STACK_DEPTH: usize = 64 << 10;

/// The work between two readings of the clock: about 10 µs.
pub const WORK_PER_PROGRESS_CHECK: usize = 32 << 10;
const MIN_INSTRUCTION_COST: usize = 32;
const MIN_ALLOCATION_COST: usize = 64;

enum Wait {
    Future(LocalBoxFuture<'static, ()>),
    /// No interrupt ends this wait, or an interrupted call would finish without yielding again.
    TimeSlice,
    StallBudget,
    /// No interrupt ends this wait either.
    Thread(JoinHandle<()>),
}

/// What a callback needs to find the coroutine that it runs on.
struct Frame<'a> {
    task: &'a dyn CoroutineTask,
    /// The concrete type of `task`.
    task_type: TypeId,
    resources: TaskResources<'a>,
    yielder: Cell<*const Yielder<(), Wait>>,
    resumed_at: Cell<Instant>,
    stall_meter: StallMeter,
    stack_base: usize,
    /// The greatest depth at an allocation. The pages of a stack stay resident after a call returns.
    max_stack_depth: Cell<usize>,
    /// While the coroutine runs, the thread's heap count exceeds this by the coroutine's own.
    heap_base: Cell<isize>,
}

impl Frame<'_> {
    fn record_cpu_time(&self) {
        let now = Instant::now();
        let duration = now - self.resumed_at.replace(now);
        let cpu_share = self.resources.cpu_share;
        self.resources.usage.cpu_time.update(|time| time + duration);
        self.task.add_work_time(duration);
        cpu_share.add_time(duration, self.resources.usage.cpu_time.get());
        cpu_share.record_value(self.resources.usage.largest_allocation_size.get());
        if self.resources.usage.has_large_value()
            && let Some(stall) = self.stall_meter.measure_stall(now, duration)
        {
            (self.resources.stall_budget).charge_stall(
                stall,
                now,
                cpu_share.count_other_requests(),
            );
        }
    }

    fn can_yield(&self) -> bool {
        self.resources.usage.can_yield && !self.task.is_committing()
    }

    #[inline]
    fn get_stack_depth(&self) -> usize {
        let marker = 0_u8;
        self.stack_base
            .saturating_sub(ptr::from_ref(&marker).addr())
    }

    /// Must be called on this frame's coroutine.
    fn suspend(&self, wait: Wait) {
        let stack_size = self.max_stack_depth.get().max(self.get_stack_depth());
        let _stack = Reservation::new(self.resources.memory_account, stack_size);
        let heap_growth = self.get_heap_growth();
        // SAFETY: the yielder is on the stack of the coroutine that is making this call.
        unsafe { &*self.yielder.get() }.suspend(wait);
        self.heap_base.set(get_thread_heap_bytes() - heap_growth);
    }

    /// Returns what the coroutine has allocated, less what it has freed.
    fn get_heap_growth(&self) -> isize {
        get_thread_heap_bytes() - self.heap_base.get()
    }

    fn yield_if_slice_expired(&self) {
        self.task.count_progress_check();
        self.record_cpu_time();
        if self.task.is_committing() {
            return;
        }
        if self.task.must_wait_for_slice() {
            self.suspend(Wait::TimeSlice);
        }
        if self.task.must_pause_for_stalls() {
            self.suspend(Wait::StallBudget);
        }
    }
}

thread_local! {
    /// Null, or the frame of the coroutine that is running.
    static CURRENT_FRAME: Cell<*const Frame<'static>> = const { Cell::new(ptr::null()) };
    static UNCHECKED_WORK: Cell<usize> = const { Cell::new(0) };
    static UNINTERRUPTIBLE_WORK: Cell<usize> = const { Cell::new(0) };
    static STACK_POOL: RefCell<Vec<CoroutineStack>> = const { RefCell::new(Vec::new()) };
}

/// Runs `function` on a pooled stack. If a callback reported a failure, that is the error, even if
/// SQLite ignored it.
pub async fn run<Task: CoroutineTask, T>(
    task: &Task,
    function: impl FnOnce() -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    let TaskResources {
        control,
        failure,
        usage,
        cpu_share,
        stall_budget,
        ..
    } = task.get_resources();
    if !task.is_committing() && task.must_wait_for_slice() {
        Box::pin(control.wait(cpu_share.wait_for_slice(usage.cpu_time.get()))).await?;
    }
    let stack = take_stack()?;
    let frame = Frame {
        task,
        task_type: TypeId::of::<Task>(),
        resources: task.get_resources(),
        yielder: Cell::new(ptr::null()),
        resumed_at: Cell::new(Instant::now()),
        stall_meter: StallMeter::default(),
        stack_base: stack.base().get(),
        max_stack_depth: Cell::new(0),
        heap_base: Cell::new(get_thread_heap_bytes()),
    };
    let mut result = None;
    let body = |yielder: &Yielder<(), Wait>, ()| {
        frame.yielder.set(yielder);
        result = Some(function());
    };
    // SAFETY: `Runner` completes the coroutine before `frame`, `result` and the borrows of `function`
    // end. If this future is leaked instead, the coroutine is never resumed.
    let coroutine = unsafe { Coroutine::with_stack_unchecked(stack, body) };
    let mut runner = Runner {
        frame: &frame,
        coroutine: Some(coroutine),
    };
    while let Some(wait) = runner.resume() {
        if !matches!(wait, Wait::TimeSlice) {
            usage.run_ticket.take();
        }
        match wait {
            Wait::Future(future) => {
                task.count_wait();
                if let Err(error) = control.wait(future).await {
                    failure.report_error(error);
                }
            }
            Wait::TimeSlice => Box::pin(cpu_share.wait_for_slice(usage.cpu_time.get())).await,
            Wait::Thread(job) => drop(job.await),
            Wait::StallBudget => {
                let pause = stall_budget.wait_for_credit(cpu_share);
                // The next progress check reports an interrupt.
                let _ = Box::pin(control.wait(pause)).await;
            }
        }
        frame.resumed_at.set(Instant::now());
        if usage.has_large_value() {
            frame.stall_meter.update_reading(frame.resumed_at.get());
        }
    }
    drop(runner);
    match (
        result.expect("the coroutine has returned"),
        failure.take_error(),
    ) {
        (Ok(output), _) if task.is_committing() => Ok(output),
        (_, Some(error)) => Err(error),
        (result, None) => result,
    }
}

struct Runner<'a> {
    frame: &'a Frame<'a>,
    coroutine: Option<Coroutine<(), Wait, (), CoroutineStack>>,
}

impl Runner<'_> {
    /// Returns what the coroutine waits for, or `None` once it has returned.
    fn resume(&mut self) -> Option<Wait> {
        struct RestoreFrame(*const Frame<'static>);
        impl Drop for RestoreFrame {
            fn drop(&mut self) {
                CURRENT_FRAME.set(self.0);
            }
        }

        let coroutine = self
            .coroutine
            .as_mut()
            .filter(|coroutine| !coroutine.done())?;
        if self.frame.resources.cpu_share.yields_always.get() {
            UNCHECKED_WORK.set(WORK_PER_PROGRESS_CHECK);
            UNINTERRUPTIBLE_WORK.set(WORK_PER_PROGRESS_CHECK);
        }
        let _restore = RestoreFrame(CURRENT_FRAME.replace(ptr::from_ref(self.frame).cast()));
        let result = coroutine.resume(());
        self.frame.record_cpu_time();
        match result {
            CoroutineResult::Yield(wait) => Some(wait),
            CoroutineResult::Return(()) => None,
        }
    }
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        if self
            .coroutine
            .as_ref()
            .is_some_and(|coroutine| !coroutine.done())
        {
            self.frame.resources.control.interrupt(Interrupt::Abort);
            self.frame.resumed_at.set(Instant::now());
            while self.resume().is_some() {}
        }
        let stack = self.coroutine.take().map(Coroutine::into_stack);
        if stack.is_some() && self.frame.max_stack_depth.get() > MAX_POOLED_STACK_DEPTH {
            // SAFETY: the coroutine has returned, and `stack` is its stack.
            unsafe { release_pages(self.frame.stack_base, 0) };
        }
        // The pool is gone if the thread is exiting.
        let _ = STACK_POOL.try_with(|pool| {
            if pool.borrow().len() < MAX_POOLED_STACK_COUNT {
                pool.borrow_mut().extend(stack);
            }
        });
    }
}

fn take_stack() -> Result<CoroutineStack, SqlError> {
    STACK_POOL
        .with_borrow_mut(Vec::pop)
        .map_or_else(CoroutineStack::allocate, Ok)
        .map_err(|error| {
            SqlError::new(
                SqlState::OUT_OF_MEMORY,
                format!("cannot allocate a stack for the statement: {error}"),
            )
        })
}

#[inline]
fn with_current_frame<T>(function: impl FnOnce(&Frame<'_>) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while `Runner::resume` runs the coroutine of that frame, so
    // this call is on that coroutine, which the frame outlives.
    unsafe { CURRENT_FRAME.get().as_ref() }.map(function)
}

#[inline]
pub fn is_stack_exhausted() -> bool {
    with_current_frame(|frame| frame.get_stack_depth() > MAX_ALLOCATING_STACK_DEPTH) == Some(true)
}

pub fn has_stack_for_routine() -> bool {
    with_current_frame(|frame| frame.get_stack_depth() <= MAX_ROUTINE_STACK_DEPTH) == Some(true)
}

/// Returns `None` outside a coroutine, or if its task has another type than `Task`.
#[inline]
pub fn with_current_task<Task: CoroutineTask, T>(function: impl FnOnce(&Task) -> T) -> Option<T> {
    with_current_frame(|frame| {
        (frame.task_type == TypeId::of::<Task>()).then(|| {
            // SAFETY: `run` has recorded the type of the value to which `frame.task` refers.
            function(unsafe { &*ptr::from_ref(frame.task).cast::<Task>() })
        })
    })?
}

/// Suspends the current coroutine until `future` completes. The caller must hold no `RefCell` borrow.
pub fn suspend_until<T: 'static>(future: impl Future<Output = T> + 'static) -> Result<T, SqlError> {
    let output = Rc::new(Cell::new(None));
    let sender = output.clone();
    let wait = future
        .map(move |value| sender.set(Some(value)))
        .boxed_local();
    with_current_frame(|frame| {
        frame.suspend(Wait::Future(wait));
        frame.task.check_interrupt()
    })
    .transpose()?;
    output
        .take()
        .ok_or_else(|| SqlError::new(SqlState::IO_ERROR, "a page read was abandoned"))
}

/// Like [`suspend_until`], for a future that borrows. It is polled on the coroutine.
pub fn block_on<T>(future: impl Future<Output = T>) -> Result<T, SqlError> {
    struct Signal(Notify);
    impl Wake for Signal {
        fn wake(self: Arc<Self>) {
            self.0.notify_one();
        }
    }

    let (signal, mut future) = (Arc::new(Signal(Notify::new())), std::pin::pin!(future));
    let (waker, mut wait_result) = (signal.clone().into(), Ok(()));
    loop {
        // After an interrupt, the future gets one more poll to report that itself.
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Ok(output);
        }
        wait_result?;
        let signal = signal.clone();
        wait_result = suspend_until(async move { signal.0.notified().await });
    }
}

/// Runs `function`, which may wait for a disk, on another thread if the coroutine can be suspended.
pub fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    if with_current_frame(|frame| frame.can_yield()) != Some(true)
        || tokio::runtime::Handle::try_current().is_err()
    {
        return Ok(function());
    }
    let (sender, receiver) = mpsc::sync_channel(1);
    let job = spawn_blocking(move || drop(sender.send(function())));
    with_current_frame(|frame| frame.suspend(Wait::Thread(job)));
    // This blocks only if the request is being dropped.
    receiver.recv().map_err(io::Error::other)
}

/// Lets other work run if the time slice has expired, and fails if the task is interrupted.
pub fn check_progress() -> Result<(), SqlError> {
    with_current_frame(|frame| {
        if frame.task.is_committing() {
            return Ok(());
        }
        frame.yield_if_slice_expired();
        frame.task.check_interrupt()?;
        frame.task.check_work_limit()
    })
    .unwrap_or(Ok(()))
}

/// Only the difference of two results on one coroutine has a meaning.
pub fn get_heap_growth() -> isize {
    with_current_frame(|frame| frame.get_heap_growth()).unwrap_or(0)
}

/// Fails if the coroutine keeps allocating although the node's heap is too large.
#[inline]
pub fn check_heap() -> Result<(), SqlError> {
    let check_frame = |frame: &Frame<'_>| match usize::try_from(frame.get_heap_growth()) {
        Ok(growth) if !frame.task.is_committing() => {
            frame.resources.memory_account.check_heap(growth)
        }
        _ => Ok(()),
    };
    match take_heap_growth() {
        true => with_current_frame(check_frame).unwrap_or(Ok(())),
        false => Ok(()),
    }
}

/// Runs `function`, which may take milliseconds and megabytes of stack without calling SQLite. It first
/// waits for the database's turn, even in a request that has just started.
pub fn run_undivided<T>(function: impl FnOnce() -> T) -> T {
    with_current_frame(|frame| {
        let TaskResources {
            usage, cpu_share, ..
        } = frame.resources;
        if frame.can_yield()
            && !cpu_share.can_continue(usage.cpu_time.get(), usage.has_priority.get())
        {
            frame.suspend(Wait::TimeSlice);
        }
    });
    let output = function();
    // SAFETY: this runs on the frame's stack, at that depth.
    with_current_frame(|frame| unsafe { release_pages(frame.stack_base, frame.get_stack_depth()) });
    output
}

/// Returns whether `cost` completes enough work to check the clock.
#[inline]
fn add_work(counter: &'static LocalKey<Cell<usize>>, cost: usize) -> bool {
    let work = counter.get() + cost;
    let is_due = work >= WORK_PER_PROGRESS_CHECK;
    counter.set(if is_due { 0 } else { work });
    is_due
}

/// Calls [`check_progress`] once enough work has accumulated. A `cost` of 1 is about that of
/// scanning one byte.
#[inline]
pub fn record_work(cost: usize) -> Result<(), SqlError> {
    check_heap()?;
    if add_work(&UNCHECKED_WORK, cost) {
        check_progress()
    } else {
        Ok(())
    }
}

/// Any instruction may scan the task's largest value.
#[inline]
pub fn record_instructions(count: usize) -> Result<(), SqlError> {
    let value_size = with_current_frame(|frame| {
        // SQLite continues after some failed allocations, such as those of its page caches.
        if frame.resources.failure.is_refused_allocation.get() && !frame.task.is_committing() {
            return Err(create_stop_error());
        }
        Ok(frame.resources.usage.largest_allocation_size.get())
    });
    record_work(count * (value_size.transpose()?.unwrap_or(0) / 64).max(MIN_INSTRUCTION_COST))
}

/// Like [`record_work`], where SQLite could not be told of an interrupt.
#[inline]
pub fn record_uninterruptible_work(cost: usize) {
    if add_work(&UNINTERRUPTIBLE_WORK, cost) && check_progress().is_err() {
        // The next work that can fail delivers the interrupt.
        UNCHECKED_WORK.set(WORK_PER_PROGRESS_CHECK);
    }
}

#[inline]
pub fn record_allocation(size: usize) {
    with_current_frame(|frame| {
        let largest_size = &frame.resources.usage.largest_allocation_size;
        if !frame.resources.usage.is_allocating_row_buffer.get() {
            largest_size.update(|largest| largest.max(size));
        }
        (frame.max_stack_depth).update(|depth| depth.max(frame.get_stack_depth()));
        // A function may scan the largest value between any two allocations.
        record_uninterruptible_work(size + (largest_size.get() / 16).max(MIN_ALLOCATION_COST));
    });
}

/// Records why a callback is about to return a failure to SQLite.
pub fn report_failure(failure: SqlError) {
    with_current_frame(|frame| frame.resources.failure.report_error(failure));
}
