//! Fetching a block's witness, and recording what it shows with no server.

use super::Probe;
use crate::history::{Call, Got};
use forkwood_trees::{BlockNumber, Read, Result, TreeState, WitnessOf, WitnessRequest};
use forkwood_witness::{Claim, PartialState, Replay};

impl Probe {
    /// Asks for a witness that covers the keys of `reads`. Its answers to them are recorded as reads
    /// at `parent`, so that the model judges them.
    pub async fn witness(&self, block: BlockNumber, parent: BlockNumber, mut reads: Vec<Read>) {
        let genesis = self.client.genesis();
        let keys_of = |read: &Read| match read {
            Read::LowLeaf { tree, key } => Some((*tree, vec![*key].into())),
            Read::Get { tree, keys, .. }
            | Read::Values { tree, keys }
            | Read::Multiproof { tree, keys } => Some((*tree, keys.as_slice().into())),
            _ => None,
        };
        let is_indexed = |tree| genesis.tree(tree).is_ok_and(|spec| spec.kind.is_indexed());
        reads.retain(|read| keys_of(read).is_some_and(|(tree, _)| is_indexed(tree)));
        let lists = reads.iter().filter_map(keys_of).collect();
        let request = WitnessRequest { reads: lists, ..WitnessOf::Block(block).into() };
        let (sent_us, mut answers) = (self.recorder().now_us(), Vec::new());
        let mut check = |witness: &[u8]| -> Result<[Vec<TreeState>; 2]> {
            let before = Claim::read(witness)?.before;
            let ops = Vec::from_iter(reads.iter().cloned().map(Into::into));
            answers = PartialState::verify(witness, genesis, &before)?.run(&ops);
            Ok([before.clone(), Replay::start(witness, genesis, &before)?.finish()?])
        };
        let asked = async { Ok(check(&self.client.witness(&request).await?)) };
        drop(self.caller.track(asked, |got| Call::Witness { block, got }).await);
        if !answers.is_empty() {
            let got = answers.into_iter().map(|answer| answer.map(Got::from)).collect();
            let read = Call::Read { block: parent, reads, got };
            self.recorder().record(sent_us, self.caller.server, read);
        }
    }
}
