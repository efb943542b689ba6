//! The roots that a commit's caller believes its fork to have.

use crate::{Code, Error, Field, Header, Result, TreeId, TreeState};

/// Roots for any of the trees. With none, a commit takes the fork as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExpectedRoots(pub Vec<ExpectedRoot>);

/// What a commit's caller believes of one tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpectedRoot {
    /// The tree.
    pub tree: TreeId,
    /// Its root.
    pub root: Field,
    /// Its size. Padding changes no root, so without this any amount of it passes.
    pub size: Option<u64>,
}

impl ExpectedRoots {
    /// Every tree's root and size, as `roots` or a header gives them.
    pub fn of(trees: &[TreeState]) -> Self {
        let expected = |(tree, state): (u8, &TreeState)| ExpectedRoot {
            tree: TreeId(tree),
            root: state.root,
            size: Some(state.size),
        };
        Self((0..).zip(trees).map(expected).collect())
    }

    /// Whether there is a root and a size for each of so many trees.
    pub fn are_complete(&self, trees: usize) -> bool {
        (0..trees).all(|tree| self.0.iter().any(|it| it.tree.at() == tree && it.size.is_some()))
    }

    /// Refuses `trees`, which are in genesis order, unless they have these roots and sizes.
    pub fn check(&self, trees: &[TreeState]) -> Result<()> {
        for &ExpectedRoot { tree: TreeId(tree), root, size } in &self.0 {
            let fault = match (trees.get(usize::from(tree)), size) {
                (None, _) => format!("a root is expected of tree {tree}, which does not exist"),
                (Some(has), _) if has.root != root => {
                    format!("the fork's root of tree {tree} is {}, not {root}", has.root)
                }
                (Some(has), Some(size)) if has.size != size => {
                    format!("the fork's size of tree {tree} is {}, not {size}", has.size)
                }
                _ => continue,
            };
            return Err(Code::InvalidArgument.because(fault));
        }
        Ok(())
    }

    /// The verdict for a commit that names these roots, of a fork that has become `block`. An
    /// earlier commit may have won it, and named others.
    pub fn check_won(&self, block: Header) -> Result<Header> {
        let Err(Error { code, message }) = self.check(&block.trees) else { return Ok(block) };
        Err(code
            .because(format!("an earlier commit has made block {}, and {message}", block.number)))
    }
}
