//! The bulk threads, one a core, and the rule for which job each takes next.

use crate::work::Work;
use crate::work::company::Party;
use crate::work::fair_queue::FairQueue;
use crate::{cores, cores_idle_now};
use async_task::Runnable;
use forkwood_disk::Reader;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::time::Sleep;

/// On a full machine, background work has one thread for this many cores. Hurried work has
/// those only as background work does, and after it.
const CORES_PER_RESERVED_THREAD: usize = 4;

static BACKGROUND_THREADS: AtomicUsize = AtomicUsize::new(0);

/// The threads that run background work just now.
pub(crate) fn background_threads() -> usize {
    BACKGROUND_THREADS.load(Relaxed)
}

pub(crate) struct Pool {
    jobs: Mutex<Jobs<Runnable>>,
    queued: Condvar,
    /// For the jobs' timers and blocking calls.
    runtime: Runtime,
}

impl Pool {
    /// The threads last as long as the process.
    pub fn start() -> &'static Self {
        let name = "bulk";
        let started = "a thread can be started";
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).thread_name(name).enable_time().build();
        let jobs = Mutex::new(Jobs::new(cores()));
        let pool = Self { jobs, queued: Condvar::new(), runtime: runtime.expect(started) };
        let pool = &*Box::leak(Box::new(pool));
        for _ in 0..cores() {
            let thread = std::thread::Builder::new().name(name.into());
            thread.spawn(|| pool.serve()).expect(started);
        }
        pool
    }

    pub fn push(&self, work: Arc<Work>, job: Runnable) {
        let room = room_for_background();
        let mut jobs = self.jobs.lock();
        jobs.push(work, job);
        let room = jobs.cores_in(room);
        self.wake_for_next(jobs, room);
    }

    /// Call it when `work` has been hurried, or other requests have begun to wait for it.
    pub fn promote(&self, work: &Arc<Work>) {
        let mut jobs = self.jobs.lock();
        jobs.promote(work);
        self.wake_for_next(jobs, 0);
    }

    pub fn sleep(&self, span: Duration) -> Sleep {
        let _runtime = self.runtime.enter();
        tokio::time::sleep(span)
    }

    /// While background jobs wait, at least one runs, and its thread looks again after a quantum.
    /// So no timer is needed to notice that cores have become idle.
    fn serve(&self) {
        let _runtime = self.runtime.enter();
        let mut last_class = Class::Awaited;
        // A page that was evicted after its prefetch is read right here.
        let reader = Reader::of_thread();
        loop {
            let room = room_for_background();
            let mut jobs = self.jobs.lock();
            jobs.finish(std::mem::replace(&mut last_class, Class::Awaited));
            let room = jobs.cores_in(room);
            let next = jobs.pop(room);
            BACKGROUND_THREADS.store(jobs.running.len(), Relaxed);
            match next {
                Some((job, class)) => {
                    self.wake_for_next(jobs, room);
                    last_class = class;
                    reader.step();
                    job.run();
                    reader.rest();
                }
                None => self.queued.wait(&mut jobs),
            }
        }
    }

    fn wake_for_next(&self, jobs: MutexGuard<Jobs<Runnable>>, room: usize) {
        let has_next = jobs.has_next(room);
        drop(jobs);
        if has_next {
            self.queued.notify_one();
        }
    }
}

/// What background work may take.
#[derive(Clone, Copy)]
struct Room {
    cores: usize,
    /// This party would give way only to its own client and its own packets, so it may take all.
    lone_party: Option<Party>,
}

/// Without short requests to give way to, bulk work competes with other programs on equal terms.
fn room_for_background() -> Room {
    let cores = if Work::are_short_requests_coming() { cores_idle_now() } else { cores() };
    Room { cores, lone_party: Work::lone_party() }
}

/// Names a client for as long as one of its jobs is queued or running.
type ClientId = usize;

/// What a running job counts against.
#[derive(Clone, Copy)]
enum Class {
    Awaited,
    Hurried,
    Background(ClientId),
}

/// The jobs that wait for a thread.
struct Jobs<T> {
    awaited: FairQueue<T>,
    hurried: FairQueue<(Arc<Work>, T)>,
    background: FairQueue<(Arc<Work>, T)>,
    optional: FairQueue<(Arc<Work>, T)>,
    /// How many more hurried jobs may start.
    hurried_room: usize,
    /// The client of each background job that is running.
    running: Vec<ClientId>,
    /// Up to this many clients have a thread each, however full the machine is.
    reserved_threads: usize,
}

impl<T> Jobs<T> {
    fn new(threads: usize) -> Self {
        let reserved_threads = threads.div_ceil(CORES_PER_RESERVED_THREAD);
        Self {
            awaited: FairQueue::default(),
            hurried: FairQueue::default(),
            background: FairQueue::default(),
            optional: FairQueue::default(),
            hurried_room: (threads - reserved_threads).max(1),
            running: Vec::new(),
            reserved_threads,
        }
    }

    fn push(&mut self, work: Arc<Work>, job: T) {
        let (clock_ns, step) = (work.bulk_clock_ns(), work.step());
        if work.is_awaited() {
            self.awaited.push(clock_ns, step, job);
        } else if work.request().is_hurried.load(Relaxed) {
            self.hurried.push(clock_ns, step, (work.clone(), job));
        } else if work.request().is_optional {
            self.optional.push(clock_ns, step, (work.clone(), job));
        } else {
            self.background.push(clock_ns, step, (work.clone(), job));
        }
    }

    fn promote(&mut self, work: &Arc<Work>) {
        let is_its = |(owner, _): &(Arc<Work>, T)| Arc::ptr_eq(owner.request(), work);
        let mut queues = [&mut self.hurried, &mut self.background, &mut self.optional];
        let next = || queues.iter_mut().find_map(|queue| queue.pop(is_its));
        let jobs: Vec<_> = std::iter::from_fn(next).collect();
        for (work, job) in jobs {
            self.push(work, job);
        }
    }

    /// A lone party has every thread only while no other's job waits, which would else find none.
    fn cores_in(&self, room: Room) -> usize {
        let has_all_jobs = |party| {
            let is_another_s = |(work, _): &(Arc<Work>, T)| work.party() != party;
            ![&self.background, &self.hurried, &self.optional].iter().any(|it| it.has(is_another_s))
        };
        if room.lone_party.is_some_and(has_all_jobs) { usize::MAX } else { room.cores }
    }

    fn has_next(&self, room: usize) -> bool {
        let may_start = may_start(&self.running, self.reserved_threads, room);
        self.awaited.has(|_| true)
            || (self.hurried_room > 0 && self.hurried.has(|_| true))
            || may_start.is_some_and(|rule| {
                [&self.background, &self.hurried, &self.optional].iter().any(|it| it.has(&rule))
            })
    }

    /// The next job, given `room` cores for background work.
    fn pop(&mut self, room: usize) -> Option<(T, Class)> {
        if let Some(job) = self.awaited.pop(|_| true) {
            return Some((job, Class::Awaited));
        }
        if self.hurried_room > 0
            && let Some((_, job)) = self.hurried.pop(|_| true)
        {
            self.hurried_room -= 1;
            return Some((job, Class::Hurried));
        }
        let may_start = may_start(&self.running, self.reserved_threads, room)?;
        let queues = [&mut self.background, &mut self.hurried, &mut self.optional];
        let (work, job) = queues.into_iter().find_map(move |queue| queue.pop(&may_start))?;
        self.running.push(work.client_id());
        Some((job, Class::Background(work.client_id())))
    }

    fn finish(&mut self, class: Class) {
        match class {
            Class::Awaited => {}
            Class::Hurried => self.hurried_room += 1,
            Class::Background(client) => {
                let place = self.running.iter().position(|running| *running == client);
                self.running.swap_remove(place.expect("a job finishes once"));
            }
        }
    }
}

/// Which background jobs may start beside the `running` ones, or `None` if none may.
fn may_start<T>(
    running: &[ClientId],
    reserved_threads: usize,
    room: usize,
) -> Option<impl Fn(&(Arc<Work>, T)) -> bool> {
    let has_room = running.len() < room;
    let rule = move |(work, _): &(Arc<Work>, T)| {
        // A hurried request has its reserved thread and more already.
        let is_hurried = || work.request().is_hurried.load(Relaxed);
        has_room || !(running.contains(&work.client_id()) || is_hurried())
    };
    (has_room || running.len() < reserved_threads).then_some(rule)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Share;

    /// Three jobs of each of this many clients, each job named by its client.
    fn queued(clients: usize, reserved_threads: usize) -> (Jobs<usize>, Vec<Arc<Work>>) {
        let works: Vec<_> = (0..clients).map(|_| Work::new(Some(Share::default()), true)).collect();
        let mut jobs = Jobs::new(reserved_threads * CORES_PER_RESERVED_THREAD);
        for (client, work) in works.iter().enumerate() {
            (0..3).for_each(|_| jobs.push(work.clone(), client));
        }
        (jobs, works)
    }

    fn started(jobs: &mut Jobs<usize>, room: usize) -> Vec<usize> {
        let started = std::iter::from_fn(|| jobs.pop(room)).map(|(job, _)| job).collect();
        assert!(!jobs.has_next(room));
        started
    }

    #[test]
    fn on_a_full_machine_a_few_clients_have_one_thread_each() {
        assert_eq!(started(&mut queued(1, 2).0, 0), [0]);
        let (mut jobs, works) = queued(3, 2);
        assert_eq!(started(&mut jobs, 0), [0, 1]);
        jobs.finish(Class::Background(works[1].client_id()));
        assert_eq!(started(&mut jobs, 0), [1]);
    }

    #[test]
    fn background_work_takes_the_idle_cores_and_no_more() {
        let (mut jobs, _) = queued(2, 1);
        assert_eq!(started(&mut jobs, 4), [0, 0, 0, 1]);
        assert_eq!(started(&mut jobs, 5), [1]);
    }

    #[test]
    fn a_fork_that_is_alone_takes_a_full_machine_unless_another_s_job_waits() {
        let (mut jobs, works) = queued(1, 1);
        let with_lone = |party| Room { cores: 0, lone_party: Some(party) };
        let (own, reader_s) = (with_lone(works[0].party()), with_lone(Party::default()));
        assert_eq!(jobs.cores_in(reader_s), 0);
        let cores = jobs.cores_in(own);
        assert_eq!(started(&mut jobs, cores), [0, 0, 0]);
        jobs.push(works[0].clone(), 0);
        jobs.push(Work::optional(Share::default()), 1);
        assert_eq!(jobs.cores_in(own), 0);
    }

    #[test]
    fn optional_work_goes_after_later_requests_until_it_is_waited_for() {
        let (mut jobs, share) = (Jobs::new(4), Share::default());
        let (optional, request) = (Work::optional(share.clone()), Work::new(Some(share), true));
        (0..3).for_each(|job| jobs.push(optional.clone(), job));
        jobs.push(request, 9);
        assert_eq!(started(&mut jobs, 2), [9, 0]);
        optional.followers.store(1, Relaxed);
        jobs.promote(&optional);
        assert_eq!(started(&mut jobs, 0), [1, 2]);
    }

    #[test]
    fn the_long_step_of_a_request_is_promoted_with_it() {
        let (mut jobs, request) = (Jobs::new(4), Work::new(Some(Share::default()), false));
        (0..3).for_each(|job| jobs.push(request.long_step(1), job));
        assert_eq!(started(&mut jobs, 0), [0]);
        request.followers.store(1, Relaxed);
        jobs.promote(&request);
        assert_eq!(started(&mut jobs, 0), [1, 2]);
    }

    #[test]
    fn work_that_others_begin_to_wait_for_needs_no_idle_core() {
        let (mut jobs, works) = queued(2, 1);
        assert_eq!(started(&mut jobs, 0), [0]);
        works[1].followers.store(1, Relaxed);
        jobs.promote(&works[1]);
        assert_eq!(started(&mut jobs, 0), [1, 1, 1]);
    }

    #[test]
    fn hurried_work_takes_the_last_thread_only_if_a_core_is_idle() {
        let (mut jobs, work) = (Jobs::new(4), Work::new(Some(Share::default()), true));
        work.is_hurried.store(true, Relaxed);
        (0..5).for_each(|job| jobs.push(work.clone(), job));
        assert_eq!(started(&mut jobs, 0), [0, 1, 2]);
        assert_eq!(started(&mut jobs, 1), [3]);
    }

    #[test]
    fn hurried_work_leaves_a_thread_to_the_rest_until_it_is_waited_for() {
        let (mut jobs, works) = queued(2, 1);
        (0..3).for_each(|_| jobs.push(works[1].clone(), 1));
        works[1].is_hurried.store(true, Relaxed);
        jobs.promote(&works[1]);
        assert_eq!(started(&mut jobs, 0), [1, 1, 1, 0]);
        jobs.finish(Class::Hurried);
        assert_eq!(started(&mut jobs, 0), [1]);
        works[1].followers.store(1, Relaxed);
        jobs.promote(&works[1]);
        assert_eq!(started(&mut jobs, 0), [1, 1]);
    }
}
