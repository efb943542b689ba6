//! Making one layer of the drafts of blocks that follow each other.

use crate::block::Groups;
use crate::drafts::Draft;
use forkwood_sched as sched;
use forkwood_state::layer::write::TreeBody;
use forkwood_state::record::group_leaves;
use forkwood_trees::{Result, TreeKind};
use futures::future::try_join_all;
use std::sync::Arc;

impl Draft {
    /// One layer for all of `drafts`, each of which follows the one before. It takes every group of
    /// which they cannot tell for changed, so it counts only if a proved one has its digest.
    pub async fn merge_by_guess(drafts: Vec<Arc<Self>>) -> Result<Self> {
        let nothing = vec![Arc::default(); drafts[0].bodies.len()];
        Self::merge(drafts, nothing).await
    }

    /// `old` has, for each tree, some groups as they were before the first of `drafts`.
    pub(crate) async fn merge(drafts: Vec<Arc<Self>>, old: Vec<Arc<Groups>>) -> Result<Self> {
        let merge_tree = |(tree, old): (usize, Arc<Groups>)| {
            let drafts = drafts.clone();
            let groups: usize = drafts.iter().map(|it| it.bodies[tree].positions.len()).sum();
            sched::run_by_cost(16 * groups, move || {
                let bodies = Vec::from_iter(drafts.iter().map(|it| &it.bodies[tree]));
                let width = group_leaves(TreeKind::IndexedMap);
                TreeBody::merge(&bodies, |position| Some(old.get(position, width)?.1))
            })
        };
        Ok(Self::new(try_join_all(old.into_iter().enumerate().map(merge_tree)).await?).await)
    }
}
