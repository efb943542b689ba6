//! Knowing when nobody can hear from a fork any more, so that its work may stop.

use std::{convert::Infallible, sync::Arc};
use tokio::sync::oneshot;

/// Held by a fork's handle, and by each future that waits for one of its answers.
#[derive(Clone)]
pub(crate) struct Interest {
    _shared: Arc<oneshot::Sender<Infallible>>,
}

impl Interest {
    /// Also gives a future that ends when the last clone is dropped.
    pub fn new() -> (Self, impl Future<Output = ()> + Send + 'static) {
        let (sender, dropped) = oneshot::channel();
        (Self { _shared: Arc::new(sender) }, async { _ = dropped.await })
    }

    /// Keeps the interest alive for as long as `answer`.
    pub fn in_answer<F: Future>(&self, answer: F) -> impl Future<Output = F::Output> + use<F> {
        let interest = self.clone();
        futures::FutureExt::inspect(answer, move |_| drop(interest))
    }
}
