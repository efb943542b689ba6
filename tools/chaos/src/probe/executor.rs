//! An executor's view whose calls are written to the history, as the fork operations that they
//! stand for. The checker then holds the view to the same model as any fork.

use super::{Probe, must_ask_again};
use crate::history::{ForkCaller, metadata_of};
use forkwood_client::{ExecutorView, ViewOptions};
use forkwood_trees::{Answer, BlockNumber, Field, Header, Item, Op, Read, Result, TreeId, Write};

/// A view's calls are put down to no server, since it moves when its own fails.
pub struct RecordedView {
    view: ExecutorView,
    probe: Probe,
    calls: ForkCaller,
}

impl Probe {
    pub async fn executor_view(
        &self,
        block: Option<BlockNumber>,
        options: ViewOptions,
    ) -> Result<RecordedView> {
        let (fork, probe, calls) = self.open_replayable(block).await?;
        let view = ExecutorView::of(&probe.client, fork, options);
        Ok(RecordedView { view, probe, calls })
    }
}

impl RecordedView {
    /// For the calls that only warm its cache, and so must change no answer.
    pub fn unrecorded(&self) -> &ExecutorView {
        &self.view
    }

    /// `None` if the view has failed, as its next call would tell.
    pub fn branch(&self) -> Option<Self> {
        let view = self.view.branch().ok()?;
        Some(Self { view, probe: self.probe.clone(), calls: self.calls.branch() })
    }

    /// `None` if the call failed.
    pub async fn get(&mut self, tree: TreeId, key: Field) -> Option<Option<Field>> {
        let view = self.view.clone();
        let mut value = None;
        let asked = async {
            let got = *value.insert(view.get(tree, key).await?);
            Ok(Answer::Values([got].into_iter().collect()))
        };
        self.record(Read::Values { tree, keys: vec![key] }.into(), asked).await;
        value
    }

    /// Like the other calls below, this says whether the view still lives.
    pub async fn write(&mut self, tree: TreeId, item: Item) -> bool {
        let view = self.view.clone();
        let written = async {
            match tree {
                TreeId::PUBLIC_DATA => view.put(tree, item.key, item.value)?,
                TreeId::NULLIFIERS => view.insert(tree, item.key)?,
                _ => view.append(tree, item.key)?,
            }
            Ok(Answer::Written)
        };
        self.record(Write::default().with(tree, [item]).into(), written).await
    }

    pub async fn checkpoint(&mut self) -> bool {
        let view = self.view.clone();
        self.record(Op::Checkpoint, async { view.checkpoint().map(Answer::Depth) }).await
    }

    pub async fn keep(&mut self) -> bool {
        let view = self.view.clone();
        self.record(Op::Keep, async { view.keep().map(Answer::Depth) }).await
    }

    pub async fn revert(&mut self) -> bool {
        let view = self.view.clone();
        self.record(Op::Revert, async { view.revert().map(Answer::Depth) }).await
    }

    pub async fn revert_to(&mut self, depth: u32) -> bool {
        let left_open = (depth..self.view.depth()).rev();
        let pending = self.calls.ops(vec![Op::Revert; left_open.len()]);
        let reverted = self.view.revert_to(depth);
        let answers = left_open.map(|depth| reverted.clone().map(|()| Answer::Depth(depth)));
        pending.lives_after(std::future::ready(answers.collect())).await
    }

    pub async fn roots(&mut self) -> bool {
        let view = self.view.clone();
        self.record(Read::Roots.into(), async { view.roots().await.map(Answer::Roots) }).await
    }

    /// No checkpoint may be open.
    pub async fn publish(&mut self) -> bool {
        let view = self.view.clone();
        self.record(Read::Roots.into(), async { view.publish().await.map(Answer::Roots) }).await
    }

    /// Asks until the verdict is known.
    pub async fn commit(&mut self) -> Result<Header> {
        let attempt = self.probe.recorder().label();
        loop {
            let answer =
                self.calls.commit(attempt).wait(self.view.commit(metadata_of(attempt))).await;
            if !must_ask_again(&answer).await {
                return answer.inspect(|header| self.probe.saw(header));
            }
        }
    }

    async fn record(&mut self, op: Op, answer: impl Future<Output = Result<Answer>>) -> bool {
        self.calls.ops(vec![op]).lives_after(async { vec![answer.await] }).await
    }
}
