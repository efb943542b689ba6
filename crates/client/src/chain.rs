//! The client's calls about the chain: its tip, headers, rewinds and finality.

use crate::{
    Client,
    client::{FOLLOWING_LIST_LIFE, path_of},
    connection::Call,
    ids::fresh_id,
    interest::Interest,
    proto,
    servers::Purpose,
    turns::{Failed, Turn},
    wire,
};
use forkwood_trees::{
    AttemptId, BlockNumber, ChainMarks, ChainVersion, Code, HeadHold, Header, HeaderKey, Height,
    Result,
};
use futures::future::select;
use prost::Message;
use std::{pin::pin, time::Duration};

impl Client {
    /// The tip, linearizably.
    pub async fn tip(&self) -> Result<Header> {
        self.ask::<proto::Header>("Tip", &proto::Empty {}).await?.try_into()
    }

    /// The header of any block, pruned or dropped ones too.
    pub async fn header(&self, block: BlockNumber) -> Result<Header> {
        let request = proto::Block { number: block.0, or_next: false };
        self.ask::<proto::Header>("GetHeader", &request).await?.try_into()
    }

    /// The first block with at least this number, if any. Numbers leap where a cluster was restored.
    pub async fn header_from(&self, block: BlockNumber) -> Result<Option<Header>> {
        let request = proto::Block { number: block.0, or_next: true };
        match self.ask::<proto::Header>("GetHeader", &request).await {
            Err(error) if error.code == Code::BlockNotFound => Ok(None),
            header => header?.try_into().map(Some),
        }
    }

    /// The canonical block at a height, or `block_not_found` above the tip.
    pub async fn canonical_at(&self, height: Height) -> Result<Header> {
        let request = proto::AtHeight { height: height.0 };
        self.ask::<proto::Header>("CanonicalAt", &request).await?.try_into()
    }

    /// The newest canonical block with this metadata or root, linearizably, or `block_not_found`.
    pub async fn find_header(&self, key: &HeaderKey) -> Result<Header> {
        key.check(self.genesis())?;
        self.ask::<proto::Header>("FindHeader", &proto::HeaderKey::from(key)).await?.try_into()
    }

    /// Follows the tip. Nothing is sent until the first [`TipSubscription::next`].
    pub fn subscribe_tip(&self) -> TipSubscription {
        TipSubscription { client: self.clone(), call: None, last: None, refresher: None }
    }

    /// The tip as soon as it is no longer `block`, or after `patience` whatever it is. A builder
    /// whose slot begins while a child of `block` is undecided waits here, since to build on `block`
    /// would only make that one later.
    pub async fn tip_after(&self, block: BlockNumber, patience: Duration) -> Result<Header> {
        let (mut tips, waited) = (self.subscribe_tip(), tokio::time::sleep(patience));
        let tip = tips.next().await?;
        tokio::select! {
            biased;
            next = tips.next(), if tip.number == block => next,
            () = waited, if tip.number == block => Ok(tip),
            else => Ok(tip),
        }
    }

    /// Moves the tip back, and returns the new tip. After `outcome_unknown`, the same call on this
    /// client or a clone gives the true outcome. After a call that was dropped, it succeeds if that
    /// one did, and otherwise tries anew.
    pub async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Result<Header> {
        let doubts = &self.cluster.rewinds_in_doubt;
        if let Some(tip) = doubts.settle_dropped(&(from, to), |it| self.outcome(it)).await? {
            return Ok(tip);
        }
        if let Some(tip) = doubts.settle_surplus(&(from, to), |it| self.outcome(it)).await? {
            return Ok(tip);
        }
        let claim = doubts.claim((from, to));
        let verdict = self.rewind_as(claim.attempt, from, to).await;
        let was_sent = claim.was_sent;
        claim.end_with(if was_sent { verdict.map_err(wire::verdict_or_unknown) } else { verdict })
    }

    /// A rewind under the caller's own random id, which [`Client::outcome`] can be asked about.
    pub async fn rewind_as(
        &self,
        attempt: AttemptId,
        from: BlockNumber,
        to: BlockNumber,
    ) -> Result<Header> {
        self.send_rewind(attempt, from, to, None).await
    }

    /// A rewind that is refused as `stale_base` unless the chain still has this version, and as
    /// `not_committed` if it would drop a [held](Self::hold_head) block. After `outcome_unknown`,
    /// [`raise_version`](Self::raise_version) bars it.
    pub async fn rewind_if(
        &self,
        from: BlockNumber,
        to: BlockNumber,
        version: ChainVersion,
    ) -> Result<Header> {
        self.send_rewind(AttemptId(fresh_id()), from, to, Some(version.0)).await
    }

    /// Holds a block and its ancestors, so that no [`rewind_if`](Self::rewind_if) drops them, until
    /// the hold is moved or released, or its height is final. The marks are linearizable.
    /// After `outcome_unknown`, repeat the call.
    pub async fn hold_head(&self, hold: HeadHold) -> Result<ChainMarks> {
        self.hold_head_as("", hold).await
    }

    /// Like [`hold_head`](Self::hold_head), with a name by which an operator can tell whose it is.
    pub async fn hold_head_as(&self, name: &str, hold: HeadHold) -> Result<ChainMarks> {
        let (id, head) = (hold.id.to_be_bytes().into(), hold.head.map(|it| it.0));
        let request = proto::HoldHeadRequest { id, seq: hold.seq, head, name: name.into() };
        let only_asks = hold.seq == 0 && head.is_none();
        let marks: proto::ChainMarks = match only_asks {
            true => self.ask("HoldHead", &request).await?,
            false => self.send("HoldHead", &request).await.map_err(Failed::for_a_change)?,
        };
        Ok(ChainMarks {
            version: ChainVersion(marks.version),
            oldest: Height(marks.oldest_height),
            next_block: BlockNumber(marks.next_block),
            seq: marks.seq,
        })
    }

    /// Bars every commit and rewind that names a version from before this call.
    pub async fn raise_version(&self) -> Result<()> {
        let request = proto::Attempt { id: fresh_id().to_be_bytes().into() };
        let raised = self.send::<proto::Empty>("RaiseVersion", &request).await;
        raised.map(drop).map_err(Failed::for_a_change)
    }

    async fn send_rewind(
        &self,
        attempt: AttemptId,
        from: BlockNumber,
        to: BlockNumber,
        if_version: Option<u64>,
    ) -> Result<Header> {
        let attempt = attempt.0.to_be_bytes().into();
        let request = proto::RewindRequest { attempt, from: from.0, to: to.0, if_version };
        self.send::<proto::Header>("Rewind", &request)
            .await
            .map_err(Failed::for_a_change)?
            .try_into()
    }

    /// Forbids rewinds to below this block.
    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        let attempt = fresh_id().to_be_bytes().into();
        let request = proto::FinalizeRequest { number: block.0, attempt };
        self.send::<proto::Empty>("Finalize", &request)
            .await
            .map(drop)
            .map_err(Failed::for_a_change)
    }

    /// The one verdict on a commit or rewind: its header, its refusal, or `not_committed` if it had
    /// not reached the log, which it now never will. `outcome_unknown` while there is no majority.
    pub async fn outcome(&self, attempt: AttemptId) -> Result<Header> {
        let request = proto::Attempt { id: attempt.0.to_be_bytes().into() };
        let verdict = self.send::<proto::Header>("Outcome", &request).await;
        // Whoever may not ask is told so. That is no verdict either.
        let unless_denied = |Failed { error, .. }| match error.code {
            Code::PermissionDenied => error,
            _ => wire::verdict_or_unknown(error),
        };
        verdict.map_err(unless_denied)?.try_into()
    }
}

/// The tip as it changes. Moves to another server when its own fails.
pub struct TipSubscription {
    client: Client,
    call: Option<Call>,
    last: Option<BlockNumber>,
    /// In the task that keeps the list of servers fresh, also between calls.
    refresher: Option<Interest>,
}

impl TipSubscription {
    /// The tip at the first call, then the next different one; a slow caller may miss some.
    /// Safe to cancel, and to call again after an error.
    pub async fn next(&mut self) -> Result<Header> {
        self.refresher.get_or_insert_with(|| {
            let (client, (interest, unwanted)) = (self.client.clone(), Interest::new());
            tokio::spawn(async move {
                select(pin!(unwanted), pin!(client.keep_servers_fresh(FOLLOWING_LIST_LIFE))).await;
            });
            interest
        });
        loop {
            let message = match &mut self.call {
                Some(call) => call.expect().await,
                None => {
                    let watch = |turn: Turn| async move {
                        let path = path_of("WatchTip");
                        let request = wire::frame(&proto::Empty {});
                        let mut call = turn.connection().await?.call(&path, request, true).await?;
                        Ok((call.expect().await?, call))
                    };
                    let watched = self.client.on_first(Purpose::Follow, watch).await;
                    let (first, call) = watched.map_err(|failed| failed.error)?;
                    self.call = Some(call);
                    Ok(first)
                }
            };
            let Ok(message) = message else {
                self.call = None;
                continue;
            };
            let malformed =
                |error: prost::DecodeError| Code::Unavailable.because(error.to_string());
            let tip = Header::try_from(proto::Header::decode(message).map_err(malformed)?)?;
            if self.last.replace(tip.number) != Some(tip.number) {
                return Ok(tip);
            }
        }
    }
}
