//! Comparing the layers that the servers store, whose bodies must be the same bytes everywhere.

use super::Testbed;
use forkwood_store::layer::Layer;
use forkwood_trees::{BlockNumber, ServerId};
use std::collections::{BTreeMap, BTreeSet};
use std::{convert::Infallible, fs::DirEntry, time::Duration};
use tokio::task::block_in_place;

/// Most layers stay for longer.
const PERIOD: Duration = Duration::from_millis(200);

impl Testbed {
    /// Looks once at each server's layer of each block, and notes in the history if two differ.
    pub async fn compare_layers(&self) -> Infallible {
        let (mut seen, mut first) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let members = self.members();
            for id in members.fork_servers().into_iter().chain(members.mirror) {
                for block in self.layers_of(id) {
                    let read = || block_in_place(|| self.digest_of_body(id, block));
                    let Some(body) = (!seen.contains(&(id, block))).then(read).flatten() else {
                        continue;
                    };
                    seen.insert((id, block));
                    let (other, others): (ServerId, _) = *first.entry(block).or_insert((id, body));
                    if others != body {
                        let what = format!("servers {other} and {id} differ on layer {block}");
                        self.probe.stuck(what);
                    }
                }
            }
            tokio::time::sleep(PERIOD).await;
        }
    }

    /// The blocks of which a server has a layer, ascending.
    pub(crate) fn layers_of(&self, id: ServerId) -> Vec<BlockNumber> {
        let files = std::fs::read_dir(self.cluster.data_dir(id).join("layers"));
        let number = |file: DirEntry| Some(BlockNumber(file.file_name().to_str()?.parse().ok()?));
        let blocks = files.into_iter().flatten().flatten().filter_map(number);
        BTreeSet::from_iter(blocks).into_iter().collect()
    }

    /// `None` if it is damaged, half written or gone.
    fn digest_of_body(&self, id: ServerId, block: BlockNumber) -> Option<blake3::Hash> {
        let bytes =
            std::fs::read(self.cluster.data_dir(id).join(format!("layers/{block}"))).ok()?;
        let layer = Layer::parse_checked(bytes.into()).ok().filter(|it| it.number() == block)?;
        Some(blake3::hash(&layer.body()))
    }
}
