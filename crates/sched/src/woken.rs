//! Futures that are seldom woken, beside one that often is.

use futures::task::AtomicWaker;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker};

struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.has_rung.swap(true, AcqRel);
        self.task.wake();
    }
}

/// Polls `future` only when it has been woken itself. A `select!` polls all its branches for each
/// message of a connection, and a timer or a watch then costs a lock and a few cache misses.
pub async fn when_woken<T>(future: impl Future<Output = T>) -> T {
    let bell = Arc::new(Bell { has_rung: true.into(), task: AtomicWaker::new() });
    let (waker, mut future) = (Waker::from(bell.clone()), pin!(future));
    poll_fn(|cx| {
        bell.task.register(cx.waker());
        match bell.has_rung.swap(false, AcqRel) {
            true => future.as_mut().poll(&mut Context::from_waker(&waker)),
            false => Poll::Pending,
        }
    })
    .await
}
