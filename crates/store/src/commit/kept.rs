//! Work that a store keeps for committers only to make their commits and their validators faster.

use crate::Store;
use forkwood_forks::drafts::Drafting;
use forkwood_forks::trail::Holding;
use std::sync::Weak;

/// A publication, or the proved layer of a commit that has not won. To drop it changes no answer.
pub struct KeptWork {
    /// The identity that published it, or asked for the commit.
    pub committer: String,
    /// The memory that it keeps alive, alone or with others.
    pub holdings: Vec<Holding>,
    what: What,
}

enum What {
    Draft(Weak<Drafting>),
    Publication(u128),
}

impl Store {
    /// What is kept, with the least useful first. Layers count in [`Store::fork_bytes`] from when
    /// this first lists them.
    pub fn kept_work(&self) -> Vec<KeptWork> {
        let forest = &self.inner.forest;
        let drafts = forest.drafts.left_over(|bytes| Box::new(forest.charge(bytes)));
        let drafts = drafts.into_iter().map(|(draft, committer, bytes)| KeptWork {
            committer,
            holdings: vec![Holding { id: draft.as_ptr().addr(), bytes }],
            what: What::Draft(draft),
        });
        let publications = self.inner.publications.holdings().into_iter();
        let publications = publications.map(|(id, committer, holdings)| KeptWork {
            committer,
            holdings,
            what: What::Publication(id),
        });
        drafts.chain(publications).collect()
    }

    /// Drops that work before its time.
    pub fn drop_kept(&self, work: &KeptWork) {
        let drafts = match &work.what {
            What::Draft(draft) => Vec::from_iter(draft.upgrade()),
            What::Publication(id) => self.inner.publications.remove(*id),
        };
        self.inner.forest.drafts.forget(&drafts);
    }
}
