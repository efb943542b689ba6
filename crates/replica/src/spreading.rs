//! Opens a store whose base may still be whole, though the settings spread it.

use crate::{
    ReplicaConfig,
    node::{Node, blocking},
    position::Position,
    relay,
    store_peers::{StorePeers, learn_members, open_store},
};
use forkwood_store::{OpenError, Options, Store};
use std::{sync::Arc, time::Duration};

const LEARN_EVERY: Duration = Duration::from_millis(200);

/// [`open_store`], after giving up a whole base if the settings ask for that.
pub async fn open_as_configured(node: &Arc<Node>) -> Result<(), OpenError> {
    if Store::is_to_be_spread(&node.config.data_dir, &node.config.store) {
        give_up_whole_base(node).await?;
    }
    open_store(node).await
}

async fn give_up_whole_base(node: &Arc<Node>) -> Result<(), OpenError> {
    // The holders to ask are followers, which no config names.
    let config = node.config.clone();
    let position = blocking(move || {
        let whole = Options { spread: None, ..config.store.clone() };
        let store = Store::open_if_sound(&config.data_dir, whole)?;
        Position::of(&store, &config).map_err(OpenError::Refused)
    });
    let mut position = position.await.map_err(OpenError::Refused)??;
    position.last = None;
    node.applier.position.send_replace(Arc::new(position));
    // The store may be from before they joined.
    let learn = async {
        loop {
            learn_members(node, relay::upstream(node)).await;
            tokio::time::sleep(LEARN_EVERY).await;
        }
    };
    let ReplicaConfig { data_dir, store, .. } = &*node.config;
    tokio::select! {
        given_up = Store::give_up_whole_base(data_dir, store, node.me.id, StorePeers::new(node)) => {
            given_up.map_err(OpenError::Refused)
        }
        never = learn => never,
    }
}
