//! Following the chain, finalizing it, and telling every process.

use super::{Coordinator, fill::FOLDED_BLOCKS};
use crate::chain::{Advance, Link};
use crate::message::Notice;
use forkwood_trees::{BlockNumber, Header, Result};

impl Coordinator {
    /// Learns the tip and its ancestors, whoever committed them.
    pub(super) async fn follow_tip(&self) -> Result<Header> {
        let mut chain = self.chain.lock().await;
        let tip = self.history.tip(&self.client).await?;
        if chain.links.last().is_some_and(|known| known.number == tip.number) {
            return Ok(tip);
        }
        let most_links = self.most_links();
        let (mut links, mut oldest) = (vec![Link::from(&tip)], tip.clone());
        while oldest.parent != oldest.number
            && chain.up_to(oldest.parent).is_empty()
            && links.len() < most_links
        {
            oldest = self.history.header(&self.client, oldest.parent).await?;
            links.push(Link::from(&oldest));
        }
        links.reverse();
        let mut finalized = chain.finalized;
        if chain.links.is_empty() {
            let statuses = self.client.status().await.into_iter().flat_map(|(_, status)| status);
            finalized = BlockNumber(statuses.map(|status| status.finalized).max().unwrap_or(0));
        }
        let advance = Advance { links, finalized, tip: Some(tip.clone()) };
        chain.advance(&advance, most_links);
        self.announce(Notice::Chain(advance));
        if self.workload.ahead == 0 || tip.number > *self.tip.borrow() {
            self.tip.send_replace(tip.number);
        }
        Ok(tip)
    }

    /// How many blocks to remember, which is enough to see the whole window too.
    fn most_links(&self) -> usize {
        self.workload.chain_links().max((self.history_blocks + FOLDED_BLOCKS) as usize + 1)
    }

    /// Finalizes the block that is `finalize_lag` behind the tip.
    pub(super) async fn finalize(&self) -> Result<()> {
        let lag = self.workload.finalize_lag as usize;
        let block = {
            let chain = self.chain.lock().await;
            let unfinalized = chain.unfinalized();
            unfinalized.len().checked_sub(lag + 1).map(|place| unfinalized[place].number)
        };
        let Some(finalized) = block else { return Ok(()) };
        self.history.finalize(&self.client, finalized).await?;
        let advance = Advance { links: Vec::new(), finalized, tip: None };
        self.chain.lock().await.advance(&advance, self.most_links());
        self.announce(Notice::Chain(advance));
        Ok(())
    }
}
