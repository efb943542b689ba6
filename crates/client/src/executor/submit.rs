//! Any op of a fork, on a view: for callers that also need roots, indices, paths and witnesses.

use super::{ExecutorView, Local, known::Version, overlay::Overlay, writer::Writer};
use crate::refusals::Report;
use forkwood_trees::{
    Answer, Code, Error, Item, LowLeaf, Op, Read, Result, TreeId, TreeKind, TreeState, Write,
};
use futures::{FutureExt, future::OptionFuture};
use std::sync::Arc;

/// Where an op's answer comes from.
enum Source {
    View(Result<Answer>),
    Fork,
    /// The fork, which may refuse these items.
    Writing(Arc<Write>),
    /// The fork is asked for the low leaf together with its content.
    EntryIn(TreeId),
}

impl ExecutorView {
    /// Gives what [`crate::Fork::submit`] would, in one round trip or none. It waits for the server
    /// only if an answer is not known here:
    ///
    /// - Checkpoints are known, and so are writes that no tree's content can refuse.
    /// - A key that was found keeps its index, and a low leaf brings its content along.
    /// - The refusal of an insert with witnesses, or of a write to a set, is only that op's answer.
    pub fn submit(&self, ops: Vec<Op>) -> impl Future<Output = Vec<Result<Answer>>> + Send + use<> {
        match self.as_verifying() {
            Some(verifying) => std::future::ready(verifying.submit(&ops)).left_future(),
            None => self.submit_to_fork(ops).right_future(),
        }
    }

    fn submit_to_fork(
        &self,
        ops: Vec<Op>,
    ) -> impl Future<Output = Vec<Result<Answer>>> + Send + use<> {
        let mut sources = Vec::with_capacity(ops.len());
        let ends_with_roots = matches!(ops.last(), Some(Op::Read(Read::Roots)));
        let publishes = self.0.publishes.call(&ops);
        let mut local = self.0.local.lock();
        let (mut awaited, mut asked_at, mut refusal) = (Vec::new(), Vec::new(), None);
        for op in ops {
            let is_change = op.is_change();
            let source = self.route(&mut local, op, &mut awaited);
            let source = source.unwrap_or_else(|refusal| Source::View(Err(refusal)));
            if is_change && let Source::View(Err(error)) = &source {
                refusal = Some(error.clone());
            }
            sources.push(source);
            asked_at.resize(awaited.len(), local.overlay.known.version());
        }
        let wants_roots =
            !awaited.is_empty() && !ends_with_roots && local.overlay.known.wants_roots();
        if wants_roots {
            awaited.push(local.overlay.queue_behind_all(Read::Roots.into()));
            asked_at.push(local.overlay.known.version());
        }
        let refused = refusal.and_then(|error| Some(self.writer().ok()?.note_refusal(error)));
        let asked = match self.writer() {
            Ok(writer) if !awaited.is_empty() => {
                Some(writer.ask(local.overlay.take_queue(), awaited))
            }
            _ => {
                self.stream_if_due(&mut local.overlay);
                None
            }
        };
        let (view, pause) = (self.clone(), self.writer().ok().map(Writer::yield_if_starved));
        async move {
            OptionFuture::from(pause).await;
            let refused = OptionFuture::from(refused).await;
            let answers = OptionFuture::from(asked).await.unwrap_or_default();
            refused.into_iter().for_each(Report::deliver);
            let mut given = view.merge(sources, answers.into_iter().zip(asked_at), wants_roots);
            publishes.end(&mut given, || view.check_sound().is_err());
            given
        }
    }

    /// Puts the fork's answers, each with the version that it was asked at, among the view's own.
    fn merge(
        &self,
        sources: Vec<Source>,
        mut answers: impl Iterator<Item = (Result<Answer>, Version)>,
        wants_roots: bool,
    ) -> Vec<Result<Answer>> {
        let known = &mut self.0.local.lock().overlay.known;
        let mut answer = |source| {
            let tree = match source {
                Source::View(answer) => return answer,
                Source::Fork | Source::Writing(_) => None,
                Source::EntryIn(tree) => Some(tree),
            };
            let (answer, asked_at) = answers.next().expect("each awaited op has a result");
            if let (Source::Writing(refused), Err(_)) = (&source, &answer) {
                self.note_keys_of(refused);
            }
            match (tree, answer?) {
                (Some(tree), Answer::Get(entries)) if entries.len() == 1 => {
                    known.learn_entry(asked_at, tree, &entries[0]);
                    let (index, present) = (entries[0].index, entries[0].present);
                    Ok(Answer::LowLeaf(LowLeaf { index, present }))
                }
                (Some(_), _) => Err(misfit()),
                (None, answer) => {
                    if let Answer::Roots(trees) = &answer {
                        known.learn_roots(asked_at, trees);
                    }
                    Ok(answer)
                }
            }
        };
        let given = sources.into_iter().map(&mut answer).collect();
        if wants_roots {
            // Whoever needs these roots meets the failure again.
            _ = answer(Source::Fork);
        }
        given
    }

    /// One tree's root and size. It costs a round trip only if the tree has changed since the last
    /// one, because from the first call on, every request also brings the roots.
    pub fn tree_state(
        &self,
        tree: TreeId,
    ) -> impl Future<Output = Result<TreeState>> + Send + use<> {
        let state = self.check_sound().and(self.0.base.kind(tree)).map(|_| {
            let mut local = self.0.local.lock();
            self.note_revertible_keys(&mut local.overlay);
            let known = local.overlay.known.state(tree);
            drop(local);
            let Some(known) = known.filter(|_| self.as_verifying().is_none()) else {
                let of_tree = move |trees: Vec<TreeState>| trees.get(tree.at()).copied();
                let asked = self.roots().map(move |trees| of_tree(trees?).ok_or_else(misfit));
                return asked.right_future();
            };
            std::future::ready(Ok(known)).left_future()
        });
        let pause = self.writer().ok().map(Writer::yield_if_starved);
        async {
            OptionFuture::from(pause).await;
            state?.await
        }
    }

    /// Runs `op` here, or else queues it for the fork and adds its place to `awaited`.
    fn route(&self, local: &mut Local, op: Op, awaited: &mut Vec<usize>) -> Result<Source> {
        self.check_sound()?;
        if op.is_change() {
            self.check_not_frozen(local)?;
        }
        let overlay = &mut local.overlay;
        // A witness has the keys of the writes that stay.
        let may_be_reverted = overlay.depth() > 0;
        if !matches!(op, Op::Checkpoint | Op::Revert | Op::Keep | Op::Read(Read::Values { .. })) {
            self.note_revertible_keys(overlay);
        }
        match &op {
            Op::Read(read) => {
                self.0.base.genesis().hash().check(read.keys())?;
                self.note_keys_asked(read);
            }
            Op::Write(write) if may_be_reverted => self.note_keys_of(write),
            _ => {}
        }
        if let Some(answer) = self.run_here(overlay, &op) {
            return Ok(Source::View(answer));
        }
        self.writer()?;
        let (op, source) = match op {
            // The fork refuses it for any other tree, which would answer a `Get`.
            Op::Read(Read::LowLeaf { tree, key })
                if self.0.base.kind(tree).is_ok_and(|it| it.is_indexed()) =>
            {
                (Read::Get { tree, keys: vec![key], paths: false }.into(), Source::EntryIn(tree))
            }
            op => (op, Source::Fork),
        };
        let written = match &op {
            Op::Write(write) => Some(write.clone()),
            Op::Insert { tree, items, .. } => {
                Some(Arc::new(Write { trees: vec![(*tree, items.clone())] }))
            }
            _ => None,
        };
        awaited.push(overlay.queue_behind_all(op));
        let Some(written) = written else { return Ok(source) };
        overlay.note_uncertain(&written);
        if may_be_reverted {
            self.note_keys_of(&written);
        }
        Ok(Source::Writing(written))
    }

    fn note_keys_asked(&self, read: &Read) {
        match read {
            Read::LowLeaf { tree, key } => self.note_needed(*tree, [*key]),
            Read::Find { tree, values: keys, .. }
            | Read::Get { tree, keys, .. }
            | Read::Multiproof { tree, keys }
            | Read::Values { tree, keys } => self.note_needed(*tree, keys.iter().copied()),
            _ => {}
        }
    }

    /// Comes before an op that a verifying view can run only once it has applied every earlier write.
    fn note_revertible_keys(&self, overlay: &mut Overlay) {
        overlay.take_revertible_keys().for_each(|(tree, key)| self.note_needed(tree, [key]));
    }

    fn note_keys_of(&self, write: &Write) {
        for (tree, items) in &write.trees {
            // In a map, slot 0 decides whether an empty item is refused.
            let is_map = self.0.base.kind(*tree) == Ok(TreeKind::IndexedMap);
            let filled = items.iter().filter(|item| is_map || !item.is_empty());
            self.note_needed(*tree, filled.map(|item| item.key));
        }
    }

    fn run_here(&self, overlay: &mut Overlay, op: &Op) -> Option<Result<Answer>> {
        match op {
            Op::Checkpoint => Some(Ok(Answer::Depth(overlay.checkpoint()))),
            Op::Revert => Some(overlay.revert().map(Answer::Depth)),
            Op::Keep => Some(overlay.keep().map(Answer::Depth)),
            Op::Match(_) => {
                Some(Err(Code::InvalidArgument.because("a view needs the writes, to read them")))
            }
            Op::Write(write) if write.trees.iter().all(|(tree, it)| self.will_take(*tree, it)) => {
                for (tree, items) in &write.trees {
                    let is_indexed = self.0.base.kind(*tree).is_ok_and(TreeKind::is_indexed);
                    for item in items {
                        overlay.write(*tree, *item, is_indexed);
                    }
                }
                Some(Ok(Answer::Written))
            }
            Op::Read(Read::Leaf { tree, index }) => {
                overlay.known.leaf(*tree, *index).map(|leaf| Ok(Answer::Leaf(Some(leaf))))
            }
            Op::Read(Read::LowLeaf { tree, key }) => {
                overlay.known.low_leaf(*tree, *key).map(|low| Ok(Answer::LowLeaf(low)))
            }
            _ => None,
        }
    }

    /// Whether the server takes these items whatever the tree holds, unless it is full.
    fn will_take(&self, tree: TreeId, items: &[Item]) -> bool {
        let genesis = self.0.base.genesis();
        genesis.tree(tree).is_ok_and(|spec| match spec.kind {
            _ if genesis.check_padding(spec, items).and(spec.check_words(items)).is_err() => false,
            TreeKind::IndexedMap => !spec.may_clear_slot_zero(items),
            TreeKind::IndexedSet => items.iter().all(Item::is_empty),
            TreeKind::AppendOnly => items.iter().all(|item| item.value.is_zero()),
        })
    }
}

pub(super) fn misfit() -> Error {
    Code::Unavailable.because("the server gave the wrong kind of answer")
}
