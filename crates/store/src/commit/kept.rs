//! Work that a store keeps for committers only to make their commits and their validators faster.

use crate::Store;
use forkwood_forks::drafts::Drafting;
use forkwood_forks::forest::kept_paths::ClientPaths;
use forkwood_forks::proposal::Sealed;
use forkwood_forks::publish::PublishedCopy;
use forkwood_forks::trail::Holding;
use std::sync::{Arc, Weak};

/// A publication, its copy of the writes, the proved layer of a block that has not won, or the paths
/// of what a builder has read. To drop it changes no answer.
pub struct KeptWork {
    /// The identity that published it, read it, or asked for the commit.
    pub committer: String,
    /// The memory that it keeps alive, alone or with others.
    pub holdings: Vec<Holding>,
    what: What,
}

enum What {
    Paths(Arc<ClientPaths>),
    Draft(Weak<Drafting>),
    LayerOf(Weak<Sealed>),
    Publication(u128),
    Copy(Weak<PublishedCopy>),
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
        let layers = self.inner.proposals.all().into_iter().filter_map(|sealed| {
            let (committer, layer) = sealed.kept_layer()?;
            let what = What::LayerOf(Arc::downgrade(&sealed));
            Some(KeptWork { committer, holdings: vec![layer], what })
        });
        let copies = self.inner.publications.copies().into_iter().map(|copy| KeptWork {
            committer: copy.publisher.clone(),
            holdings: copy.holdings(),
            what: What::Copy(Arc::downgrade(&copy)),
        });
        let paths = forest.kept_paths.clients().into_iter().filter_map(|client| {
            let holding = Holding { id: Arc::as_ptr(&client).addr(), bytes: client.bytes() };
            let (committer, what) = (client.identity.clone(), What::Paths(client));
            (holding.bytes > 0).then(|| KeptWork { committer, holdings: vec![holding], what })
        });
        paths.chain(drafts).chain(layers).chain(copies).chain(publications).collect()
    }

    /// Drops that work before its time.
    pub fn drop_kept(&self, work: &KeptWork) {
        let drafts = match &work.what {
            What::Paths(client) => return client.drop_paths(),
            What::Draft(draft) => Vec::from_iter(draft.upgrade()),
            What::LayerOf(sealed) => return sealed.upgrade().iter().for_each(|it| it.drop_layer()),
            What::Copy(copy) => return copy.upgrade().iter().for_each(|it| it.release()),
            What::Publication(id) => self.inner.publications.remove(*id),
        };
        self.inner.forest.drafts.forget(&drafts);
    }
}
