//! Finding a published block by its roots, for its witness.

use super::{Publications, Source};
use crate::view::View;
use crate::witness::Writes;
use forkwood_trees::TreeState;

impl Publications {
    /// The writes of the newest publication that leads from the block of `base` to `trees`. No fork
    /// that is a secret is ever looked at.
    pub async fn writes_to(&self, base: &View, trees: &[TreeState]) -> Option<Writes> {
        let publication = {
            let (live, name) = (self.live.lock(), base.block.name());
            let mut on_base = live.iter().filter(|it| it.announcement.base == name);
            on_base.rfind(|it| it.announcement.trees == trees)?.clone()
        };
        if let Some(steps) = &publication.steps {
            return steps.wait().await.ok().map(Writes::Encoded);
        }
        let (mut view, ends) = (base.clone(), publication.ends.borrow().clone());
        let is_whole = matches!(publication.source, Source::Here(_)) && !ends.is_empty();
        view.cursors = ends;
        is_whole.then_some(Writes::Trails(view))
    }
}
