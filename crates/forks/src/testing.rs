//! A chain for this crate's tests, which have no store: it commits on any block, and never prunes.

use crate::block::Block;
use crate::forest::Forest;
use crate::fork::Fork;
use crate::proposal::Proposals;
use crate::stage::link;
use crate::trail::TrailedBlock;
use crate::view::View;
use forkwood_disk::Simulator;
use forkwood_state::base::Base;
use forkwood_state::chain::{Chain, Event};
use forkwood_state::directory::BASE;
use forkwood_state::layer::{files::LayerFiles, links::NodePointer, write};
use forkwood_state::load::{Seeded, load};
use forkwood_state::options::Options;
use forkwood_trees::{AttemptId, Genesis, Header, Height, Seed};
use parking_lot::RwLock;
use std::sync::Arc;

pub struct TestChain {
    /// Block 0.
    pub start: View,
    pub proposals: Arc<Proposals>,
    chain: Arc<RwLock<Chain>>,
    _dir: tempfile::TempDir,
}

impl TestChain {
    pub fn empty(options: Options) -> Self {
        Self::new(Genesis::default(), options)
    }

    pub fn seeded(leaves: u64, options: Options) -> Self {
        Self::new(Genesis { seed: Some(Seed { seed: 1, leaves }), ..Genesis::default() }, options)
    }

    fn new(genesis: Genesis, options: Options) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (disk, base_dir) = (Simulator::new(dir.path()).unwrap().disk(), dir.path().join(BASE));
        let source = Seeded::new(&genesis).unwrap();
        let trees = load(&disk, &base_dir, &genesis, &source, &|_| ()).unwrap();
        let (mut chain, roots) = (Chain::default(), vec![NodePointer::BASE; trees.len()]);
        chain.record(Event::Founded { genesis: genesis.clone().into(), trees, history_blocks: 16 });
        let base = Base::open(&disk, &base_dir, &genesis).unwrap();
        let files = LayerFiles::new(&disk, dir.path());
        files.create_dir().unwrap();
        let forest = Forest::new(genesis, Options { disk, ..options }, base, files, &[]).unwrap();
        let block = Block::new(forest.into(), &chain, chain.tip().number, roots);
        let chain = Arc::new(RwLock::new(chain));
        let start = View::new(TrailedBlock::new(block).into(), chain.clone());
        Self { start, proposals: Arc::default(), chain, _dir: dir }
    }

    /// A fork of block 0.
    pub fn fork(&self) -> Fork {
        Fork::new(self.start.clone(), None, self.proposals.clone(), Arc::default())
    }

    /// Makes the writes of `written` a child of `parent`, with a layer, and gives a view of that.
    pub async fn commit(&self, parent: &View, mut written: View) -> View {
        let (block, forest) = (&parent.block, &parent.block.forest);
        let trees = written.roots().await.unwrap();
        let draft = written.prove(&trees).await.unwrap();
        let (number, to) = (self.chain.read().summary().next_number, block.header.number);
        let height = Height(block.header.height.0 + 1);
        let header = Arc::new(Header { number, parent: to, height, trees, metadata: Vec::new() });
        let mut pieces = write::body(&header, &draft.bodies);
        pieces.extend(link(block, number, &header.trees, draft.positions()).await.unwrap());
        let (layer, _) = forest.layer_files.write(&header, &pieces).unwrap();
        forest.index_prepared(&layer, Vec::new()).unwrap();
        for (tree, positions) in layer.trees().zip(draft.positions()) {
            forest.latest_writers(tree).add(number, layer.size(tree), positions);
        }
        forest.change_layer_set(|set| set.layers.insert(number, layer.clone()));
        let attempt = || AttemptId(rand::random());
        let mut chain = self.chain.write();
        if chain.tip().number != to {
            chain.record(Event::Rewound { attempt: attempt(), to });
        }
        chain.record(Event::Committed { attempt: attempt(), header: header.clone() });
        let roots = layer.trees().map(|tree| layer.root(tree).unwrap()).collect();
        parent.on(TrailedBlock::new(block.child(header, roots)).into())
    }
}
