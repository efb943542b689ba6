//! A store beside the model of its chain. Every call goes to both, and they must agree.

use crate::draw::Draw;
use crate::naive::{Expected, State};
use forkwood_disk::Simulator;
use forkwood_store::{Command, Fork, NoPeers, Options, Store};
use forkwood_trees::{Answer, BlockNumber, Code, Genesis, Header, Height, LeafIndex, Op, Read};
use forkwood_trees::{AttemptId, Result, TreeId};
use std::fmt::Debug;
use tempfile::TempDir;

pub struct World {
    /// Absent only in the middle of a restart.
    store: Option<Store>,
    options: Options,
    pub dir: TempDir,
    /// By number.
    pub blocks: Vec<Block>,
    /// By height.
    pub canonical: Vec<BlockNumber>,
    finalized: usize,
    history: usize,
}

pub struct Block {
    pub header: Header,
    pub state: State,
    pub readable: bool,
}

/// A fork and its model.
pub struct Pair {
    pub fork: Fork,
    pub state: State,
}

impl Pair {
    /// Runs the operations as one batch.
    pub async fn run(&mut self, ops: &[Op]) {
        let expected: Vec<_> = ops.iter().map(|op| self.state.run(op)).collect();
        agree(ops, self.fork.run(ops).await, &expected);
    }

    pub async fn read_all(&mut self) {
        self.run(&every_read(&self.state).into_iter().map(Op::Read).collect::<Vec<_>>()).await;
    }
}

pub fn agree(ops: &[impl Debug], answers: Vec<Result<Answer>>, expected: &[Expected]) {
    assert_eq!(answers.len(), expected.len());
    for (at, (answer, expected)) in answers.iter().zip(expected).enumerate() {
        let agrees = match (answer, expected) {
            (Ok(answer), Ok(expected)) => answer == expected,
            (Err(error), Err(codes)) => codes.contains(&error.code),
            _ => false,
        };
        if !agrees {
            let [op, got, wanted] =
                [&ops[at] as &dyn Debug, answer, expected].map(|x| format!("{x:?}"));
            panic!("operation {at}: {op:.2000}\nthe store: {got:.2000}\nthe model: {wanted:.2000}");
        }
    }
}

/// The roots, and each way of reaching every leaf.
pub fn every_read(state: &State) -> Vec<Read> {
    let mut reads = vec![Read::Roots];
    for (model, tree) in state.trees.iter().zip((0..).map(TreeId)) {
        for (leaf, index) in model.leaves.iter().zip((0..).map(LeafIndex)) {
            let find = Read::Find { tree, values: vec![leaf.key], from: index };
            reads.extend([Read::Leaf { tree, index }, Read::Path { tree, index }, find]);
        }
    }
    reads
}

/// Commits the fork on every replica, or if it `rewinds` and can, drops the tip. Each then reads.
pub async fn decide_everywhere(
    worlds: &mut [World],
    mut pair: Pair,
    attempt: AttemptId,
    rewinds: bool,
    draw: &mut Draw,
) {
    let (from, stamp) = (worlds[0].tip(), attempt.0.to_le_bytes().to_vec());
    let to = worlds[0].block(from).header.parent;
    let rewinds = rewinds && to >= worlds[0].store().chain().finalized.number;
    let command = match rewinds {
        true => Command::Rewind { attempt, from, to },
        false => Command::Commit(pair.fork.propose(attempt, vec![]).await.unwrap()),
    };
    for world in worlds {
        world.store().apply(stamp.clone(), &command, &NoPeers).await.unwrap().unwrap();
        match rewinds {
            true => world.record_rewind(to),
            false => drop(world.record(&mut pair.state, vec![])),
        }
        world.read(world.tip(), &draw.reads(&pair.state, 30)).await;
    }
}

impl World {
    pub fn new(genesis: &Genesis, history: usize) -> Self {
        Self::with(genesis, history, Options::default())
    }

    pub fn with(genesis: &Genesis, history: usize, options: Options) -> Self {
        let dir = tempfile::tempdir().unwrap();
        // A simulated disk skips the waits for real syncs.
        let disk = Simulator::new(dir.path()).unwrap().disk();
        let options =
            Options { disk, hash_cache_bytes: 1 << 14, archive_every_events: 3, ..options };
        Store::create(dir.path(), genesis, history as u64, &options, &|_| ()).unwrap();
        let (mut state, zero) = (State::genesis(genesis), BlockNumber(0));
        let (trees, height) = (state.roots(), Height(0));
        let header = Header { number: zero, parent: zero, height, trees, metadata: vec![] };
        let (blocks, canonical) = (vec![Block { header, state, readable: true }], vec![zero]);
        let mut world =
            Self { store: None, options, dir, blocks, canonical, finalized: 0, history };
        world.restart();
        world
    }

    pub fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    pub fn restart(&mut self) {
        // Latest writers cover one, three, five or all levels, so that links are followed from each.
        self.options.shortcut_bytes = [1 << 20, 128, 32, 512][self.blocks.len() % 4];
        self.store = None;
        self.store = Some(Store::open(self.dir.path(), self.options.clone()).unwrap());
        self.check_chain();
    }

    pub fn tip(&self) -> BlockNumber {
        self.canonical[self.canonical.len() - 1]
    }

    pub fn block(&self, number: BlockNumber) -> &Block {
        &self.blocks[number.0 as usize]
    }

    pub fn fork_tip(&self) -> Pair {
        let fork = self.store().fork(None).unwrap();
        assert_eq!(**fork.base(), self.block(self.tip()).header);
        Pair { fork, state: self.block(self.tip()).state.clone() }
    }

    pub fn fork(&self, number: BlockNumber) -> Option<Pair> {
        let fork = self.if_readable(number, self.store().fork(Some(number)))?;
        Some(Pair { fork, state: self.block(number).state.clone() })
    }

    pub async fn read(&mut self, number: BlockNumber, reads: &[Read]) {
        if let Some(snapshot) = self.if_readable(number, self.store().snapshot(number)) {
            let state = &mut self.blocks[number.0 as usize].state;
            let expected: Vec<_> =
                reads.iter().map(|read| state.run(&read.clone().into())).collect();
            agree(reads, snapshot.read(reads).await, &expected);
        }
    }

    pub async fn read_all_blocks(&mut self) {
        for number in (0..self.blocks.len() as u64).map(BlockNumber) {
            self.read(number, &every_read(&self.block(number).state)).await;
        }
    }

    fn if_readable<T>(&self, number: BlockNumber, view: Result<T>) -> Option<T> {
        let refusal = match self.blocks.get(number.0 as usize) {
            None => Some(Code::BlockNotFound),
            Some(block) => (!block.readable).then_some(Code::BlockPruned),
        };
        assert_eq!(view.as_ref().err().map(|error| error.code), refusal, "block {number}");
        view.ok()
    }

    /// Returns whether the fork became a block.
    pub async fn commit(&mut self, pair: &mut Pair) -> bool {
        let metadata = vec![self.blocks.len() as u8; self.blocks.len() % 3];
        let verdict = self.store().commit(&mut pair.fork, metadata.clone()).await;
        if pair.fork.base().number != self.tip() {
            assert_eq!(verdict.unwrap_err().code, Code::StaleBase);
            return false;
        }
        assert_eq!(*verdict.unwrap(), *self.record(&mut pair.state, metadata));
        assert_eq!(pair.fork.run_one(Read::Sizes).await.unwrap_err().code, Code::ForkNotFound);
        true
    }

    /// Notes a block that the store has taken.
    pub fn record(&mut self, state: &mut State, metadata: Vec<u8>) -> &Header {
        let (number, parent) = (BlockNumber(self.blocks.len() as u64), self.tip());
        let (height, trees) = (Height(self.canonical.len() as u64), state.roots());
        let header = Header { number, parent, height, trees, metadata };
        self.blocks.push(Block { header, state: state.committed_as(number), readable: true });
        self.canonical.push(number);
        self.move_window();
        &self.block(number).header
    }

    pub async fn rewind(&mut self, from: BlockNumber, to: BlockNumber) {
        let mut faults = self.faults_of_naming(to);
        faults.extend((from != self.tip()).then_some(Code::StaleBase));
        faults.extend((from.0 >= self.blocks.len() as u64).then_some(Code::BlockNotFound));
        faults.extend(self.height_of(to).filter(|&h| h < self.finalized).map(|_| Code::Finalized));
        match self.store().rewind(from, to).await {
            Ok(tip) => assert_eq!((tip.number, &faults), (to, &vec![])),
            Err(error) => return assert!(faults.contains(&error.code), "{error}, not {faults:?}"),
        }
        self.record_rewind(to);
    }

    pub fn record_rewind(&mut self, to: BlockNumber) {
        self.canonical.truncate(self.height_of(to).unwrap() + 1);
        self.move_window();
    }

    pub async fn finalize(&mut self, block: BlockNumber) {
        let refusal = self.store().finalize(block).await.err().map(|error| error.code);
        assert_eq!(Vec::from_iter(refusal), self.faults_of_naming(block));
        self.finalized = self.finalized.max(self.height_of(block).unwrap_or(0));
        self.check_chain();
    }

    pub async fn set_history(&mut self, blocks: usize) {
        self.store().set_history(blocks as u64).await.unwrap();
        self.history = blocks;
        self.move_window();
    }

    /// `None` unless the block is canonical.
    fn height_of(&self, block: BlockNumber) -> Option<usize> {
        self.canonical.iter().position(|&canonical| canonical == block)
    }

    fn faults_of_naming(&self, block: BlockNumber) -> Vec<Code> {
        match self.height_of(block) {
            Some(_) => vec![],
            None if block.0 < self.blocks.len() as u64 => vec![Code::InvalidArgument],
            None => vec![Code::BlockNotFound],
        }
    }

    /// The last `history` canonical blocks stay, and older ones are final. A dropped block stays
    /// until its branch point goes or `history` newer blocks exist. None ever comes back.
    fn move_window(&mut self) {
        let oldest = self.canonical.len().saturating_sub(self.history);
        self.finalized = self.finalized.max(oldest);
        for number in 0..self.blocks.len() {
            let parent = |&block: &BlockNumber| Some(self.block(block).header.parent);
            let mut lineage = std::iter::successors(Some(BlockNumber(number as u64)), parent);
            let branch = lineage.find_map(|block| self.height_of(block)).unwrap();
            let (branch_point, newer) = (self.canonical[branch], self.blocks.len() - 1 - number);
            let stays = branch >= oldest
                && self.block(branch_point).readable
                && (branch_point.0 == number as u64 || newer < self.history);
            self.blocks[number].readable &= stays;
        }
        self.check_chain();
    }

    fn check_chain(&self) {
        let (store, chain) = (self.store(), self.store().chain());
        assert_eq!((chain.tip.number, store.watch_tip().borrow().number), (self.tip(), self.tip()));
        assert_eq!(chain.finalized.number, self.canonical[self.finalized]);
        for Block { header, .. } in &self.blocks {
            assert_eq!(*store.header(header.number).unwrap(), *header);
            let canonical = store.canonical_at(header.height).unwrap().map(|header| header.number);
            assert_eq!(canonical, self.canonical.get(header.height.0 as usize).copied());
            for key in header.keys().skip(self.blocks.len() % 3).step_by(3) {
                let newest = self.canonical.iter().rfind(|&&it| self.block(it).header.has(&key));
                assert_eq!(store.find_header(&key).unwrap().map(|it| it.number), newest.copied());
            }
            self.if_readable(header.number, store.snapshot(header.number));
        }
    }
}
