//! The roots that a commit's caller believes its fork to have.

use crate::{Code, Field, Result, TreeId, TreeState};

/// Roots for any of the trees. With none, a commit takes the fork as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExpectedRoots(pub Vec<(TreeId, Field)>);

impl ExpectedRoots {
    /// Every tree's root, as `roots` or a header gives them.
    pub fn of(trees: &[TreeState]) -> Self {
        Self((0..).map(TreeId).zip(trees.iter().map(|tree| tree.root)).collect())
    }

    /// Refuses `trees`, which are in genesis order, unless they have these roots.
    pub fn check(&self, trees: &[TreeState]) -> Result<()> {
        for (TreeId(tree), expected) in &self.0 {
            let fault = match trees.get(usize::from(*tree)) {
                Some(TreeState { root, .. }) if root == expected => continue,
                Some(TreeState { root, .. }) => {
                    format!("the fork's root of tree {tree} is {root}, not {expected}")
                }
                None => format!("a root is expected of tree {tree}, which does not exist"),
            };
            return Err(Code::InvalidArgument.because(fault));
        }
        Ok(())
    }
}
