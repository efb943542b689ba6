//! How the writers of one backup hear of each other: each posts a note with all voters, again and again.

use super::servers::{REPORT_PERIOD, tell_voters};
use crate::shares::{Manifest, Place};
use anyhow::Result;
use forkwood_client::Client;
use forkwood_replica::backup::{BackupRequest, Note, Notice, Stage};
use forkwood_trees::Code;
use std::collections::BTreeMap;
use std::time::Instant;
use tokio::sync::watch;

/// The newest note of each share.
pub type Heard = BTreeMap<u16, Notice>;

#[derive(Clone)]
pub struct Board {
    pub stage: watch::Sender<Stage>,
    pub heard: watch::Sender<Heard>,
}

impl Board {
    pub fn new() -> Self {
        Self { stage: watch::Sender::new(Stage::Working), heard: <_>::default() }
    }

    /// Ends only if the voters refuse this writer, for longer than a dead rival's note would last.
    pub async fn keep_posting<T>(&self, client: &Client, name: &str, own: &Manifest) -> Result<T> {
        let (mut stage, mut refused_at) = (self.stage.subscribe(), None);
        loop {
            let request = request(name, own, *stage.borrow_and_update());
            let replies = tell_voters::<Vec<Notice>>(client, &request).await;
            let mut errors = replies.iter().filter_map(|reply| reply.as_ref().err());
            let refusal =
                errors.find(|it| matches!(it.code, Code::InvalidArgument | Code::PermissionDenied));
            refused_at = refusal.and(refused_at.or(Some(Instant::now())));
            let mut notices = Vec::new();
            match refusal.zip(refused_at) {
                None => notices.extend(replies.into_iter().flatten().flatten()),
                Some((error, at))
                    if error.code == Code::PermissionDenied || at.elapsed() > Notice::LIFE =>
                {
                    return Err(error.clone().into());
                }
                Some(_) => {}
            }
            notices.sort_by_key(|notice| std::cmp::Reverse(notice.age));
            self.heard.send_replace(notices.into_iter().map(|it| (it.note.share, it)).collect());
            let _either_is_a_reason =
                tokio::time::timeout(REPORT_PERIOD / 4, stage.changed()).await;
        }
    }
}

/// The first writer lets the others end. If this is lost, they wait until its command is repeated.
pub async fn say_is_complete(client: &Client, name: &str, own: &Manifest) {
    let Some(round) = own.round().filter(|_| own.is_final && own.place.share == 1) else { return };
    let request = request(name, own, Stage::Complete { round });
    if !tell_voters::<Vec<Notice>>(client, &request).await.iter().any(Result::is_ok) {
        tracing::warn!("no voter has heard that the backup is complete, so other writers may wait");
    }
}

fn request(name: &str, own: &Manifest, stage: Stage) -> BackupRequest {
    let Manifest { place: Place { share, shares }, writer, .. } = *own;
    BackupRequest::Post { name: name.into(), note: Note { share, shares, writer, stage } }
}
