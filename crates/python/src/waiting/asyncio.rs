//! Waiting in an asyncio task. `forkwood/_driving.py` is the other half.

use super::{Call, Waiter};
use crate::errors::invalid;
use parking_lot::Mutex;
use pyo3::{prelude::*, sync::PyOnceLock};
use std::{
    io::{Read, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

pub fn ready(py: Python, value: Py<PyAny>) -> PyResult<Py<PyAny>> {
    static READY: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    Ok(READY.import(py, "forkwood._driving", "ready")?.call1((value,))?.unbind())
}

pub fn coroutine(py: Python, waiter: Waiter, call: Call) -> PyResult<Py<PyAny>> {
    static DRIVE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let pending = Pending { waiter, call: Mutex::new(Some(call)) };
    Ok(DRIVE.import(py, "forkwood._driving", "Driven")?.call1((pending,))?.unbind())
}

#[pyclass(frozen)]
struct Pending {
    waiter: Waiter,
    call: Mutex<Option<Call>>,
}

#[pymethods]
impl Pending {
    /// The result in a tuple. Without one, `doorbell` will give `ticket` when it is time to ask again.
    fn poll(&self, py: Python, doorbell: &Doorbell, ticket: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let _runtime = self.waiter.enter()?;
        let mut call = self.call.lock().take().ok_or_else(|| invalid("the call has ended"))?;
        let waker = Waker::from(Arc::new(Ring { bell: doorbell.0.clone(), ticket }));
        if let Poll::Ready(finish) = call.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Ok(Some((finish(py)?,)));
        }
        *self.call.lock() = Some(call);
        Ok(None)
    }

    fn cancel(&self) {
        let _runtime = self.waiter.enter();
        self.call.lock().take();
    }

    fn new_doorbell(&self) -> PyResult<Doorbell> {
        let (sender, receiver) = UnixStream::pair()?;
        Ok(Doorbell(Arc::new(Bell { tickets: Mutex::default(), sender, receiver })))
    }
}

/// Tells one event loop which of its calls can go on.
#[pyclass(frozen)]
struct Doorbell(Arc<Bell>);

/// The socket holds one byte while there are tickets, and none otherwise.
struct Bell {
    tickets: Mutex<Vec<u64>>,
    sender: UnixStream,
    receiver: UnixStream,
}

#[pymethods]
impl Doorbell {
    fn fileno(&self) -> i32 {
        self.0.receiver.as_raw_fd()
    }

    fn take_tickets(&self) -> PyResult<Vec<u64>> {
        let mut tickets = self.0.tickets.lock();
        if !tickets.is_empty() {
            (&self.0.receiver).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tickets))
    }
}

struct Ring {
    bell: Arc<Bell>,
    ticket: u64,
}

impl Wake for Ring {
    fn wake(self: Arc<Self>) {
        let mut tickets = self.bell.tickets.lock();
        if tickets.is_empty() {
            (&self.bell.sender)
                .write_all(&[0])
                .expect("the socket is empty, and both ends are open");
        }
        tickets.push(self.ticket);
    }
}
