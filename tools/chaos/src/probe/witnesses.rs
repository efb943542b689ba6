//! Fetching a block's witness, and recording what it shows with no server.

use super::Probe;
use crate::history::{Call, Got, steps_digest};
use forkwood_trees::{
    BlockNumber, Item, Parent, ProposalId, Read, Result, TreeId, TreeState, WitnessOf,
    WitnessRequest,
};
use forkwood_witness::{Claim, PartialState, Replay, steps::Step};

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
            Ok([before, self.replay(block.into(), witness)?])
        };
        let asked = async { Ok(check(&self.client.witness(&request).await?)) };
        drop(self.caller.track(asked, |got| Call::Witness { block, got }).await);
        if !answers.is_empty() {
            let got = answers.into_iter().map(|answer| answer.map(Got::from)).collect();
            let read = Call::Read { block: parent, reads, got };
            self.recorder().record(sent_us, self.caller.server, read);
        }
    }

    /// Call it before any commit of the proposal, after which its id may stand for more writes. A
    /// refusal is not judged.
    pub async fn witness_proposal(&self, id: ProposalId) {
        let request = WitnessRequest::from(WitnessOf::Proposal(id));
        if let Ok(witness) = self.client.witness(&request).await
            && let Err(error) = self.replay(id.into(), &witness)
        {
            self.stuck(format!("the witness of {id} is unsound: {error}"));
        }
    }

    /// Records a witness's writes, and gives the roots that they lead to.
    fn replay(&self, of: Parent, witness: &[u8]) -> Result<Vec<TreeState>> {
        let before = Claim::read(witness)?.before;
        let replay = Replay::start(witness, self.client.genesis(), &before)?;
        let items = |step| match step {
            Step::Item(item) => std::iter::repeat_n(item, 1),
            Step::Padding(positions) => std::iter::repeat_n(Item::EMPTY, positions as usize),
        };
        let steps_of = |tree| replay.steps(TreeId(tree)).flat_map(items).collect();
        let digest = steps_digest(&Vec::from_iter((0..before.len() as u8).map(steps_of)));
        let steps = Call::WitnessedSteps { of, digest };
        self.recorder().record(self.recorder().now_us(), self.caller.server, steps);
        replay.finish()
    }
}
