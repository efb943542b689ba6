//! Waits on a value whose sender is at hand, and so cannot close.

use tokio::sync::watch;

/// The value, once `holds` is true of it.
pub async fn until<T: Clone>(watched: &watch::Sender<T>, holds: impl FnMut(&T) -> bool) -> T {
    watched.subscribe().wait_for(holds).await.expect("the sender is borrowed").clone()
}
