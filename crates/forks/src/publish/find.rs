//! Finding the writes of a published block.

use super::{Publications, Source};
use crate::trail::Cursor;
use crate::view::View;
use crate::weight::Weight;
use crate::witness::Writes;
use bytes::Bytes;
use forkwood_trees::{Parent, TreeState};

impl Publications {
    /// The encoded steps of a publication whose segments end at these very `cursors`.
    pub(crate) fn steps_ending_at(&self, cursors: &[Cursor]) -> Option<Bytes> {
        let live = self.live.lock().clone();
        let same = live.iter().find(|it| {
            let ends = it.ends.borrow();
            cursors.iter().all(|cursor| ends.iter().any(|end| end.has_steps_of(cursor)))
        });
        same?.steps_at_hand()
    }

    /// The weight of a publication that leads to `trees`, if its origin has fallen silent.
    pub fn orphaned(&self, trees: &[TreeState]) -> Option<Weight> {
        let publication =
            self.live.lock().iter().rfind(|it| it.announcement.trees == trees)?.clone();
        let Source::Elsewhere(transfer) = &publication.source else { return None };
        transfer.has_a_silent_origin().then(|| publication.weight())
    }

    /// Who has published a block that leads to `trees`.
    pub fn publisher_of(&self, trees: &[TreeState]) -> Option<String> {
        let live = self.live.lock();
        Some(live.iter().find(|it| it.announcement.trees == trees)?.announcement.publisher.clone())
    }

    /// What the publications that lead to `trees` call their bases.
    pub fn bases_of(&self, trees: &[TreeState]) -> Vec<Parent> {
        let live = self.live.lock();
        let announced = live.iter().map(|it| &it.announcement);
        announced.filter(|it| it.trees == trees).map(|it| it.base).collect()
    }

    /// The writes of the newest publication that leads to `trees` from the block of `base`, under
    /// any of its `names`. No fork that is a secret is ever looked at.
    pub async fn writes_to(
        &self,
        base: &View,
        names: &[Parent],
        trees: &[TreeState],
    ) -> Option<Writes> {
        let publication = {
            let live = self.live.lock();
            let mut on_base = live.iter().filter(|it| names.contains(&it.announcement.base));
            on_base.rfind(|it| it.announcement.trees == trees)?.clone()
        };
        if let Some(steps) = &publication.steps {
            let steps = match &publication.source {
                Source::Here(_) => steps.wait().await,
                Source::Elsewhere(transfer) => transfer.while_origin_answers(steps.wait()).await,
            };
            return steps.ok().map(Writes::Encoded);
        }
        let (mut view, ends) = (base.clone(), publication.ends.borrow().clone());
        let is_whole = matches!(publication.source, Source::Here(_)) && !ends.is_empty();
        view.cursors = ends;
        is_whole.then_some(Writes::Trails(view))
    }
}
