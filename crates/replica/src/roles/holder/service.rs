//! How a holder answers its peers.

use super::{node::HolderNode, status::status};
use crate::{
    peer::{Answerer, Links, Readable, Request},
    schema::codec,
    state::node::blocking,
};
use bytes::Bytes;
use forkwood_spread::connection::Recipient;
use forkwood_trees::{Code, Result, ServerId};
use prost::Message;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio_util::sync::CancellationToken;

#[tonic::async_trait]
impl Answerer for HolderNode {
    fn links(&self) -> &Links {
        &self.links
    }

    fn stop(&self) -> &CancellationToken {
        &self.stop
    }

    fn screen(&self, from: ServerId, name: Option<&str>, request: &Request) -> Result<()> {
        self.admission.screen(from, name, request)
    }

    fn readable(&self, from: ServerId, recipient: Recipient) -> Result<Readable> {
        self.admission.check(from)?;
        match recipient {
            Recipient::Extents => self.store().map(Readable::Extents),
            _ => Err(Code::InvalidArgument.because("a holder has only extents")),
        }
    }

    async fn answer(self: Arc<Self>, from: ServerId, request: Request) -> Result<Bytes> {
        if matches!(request, Request::Store(_) | Request::Drain { .. }) {
            self.admission.check(from)?;
        }
        match request {
            Request::Store(request) => self.store()?.answer(request).await,
            Request::Ping => Ok(Bytes::new()),
            Request::CallBack => {
                self.is_called.store(true, Relaxed);
                Ok(Bytes::new())
            }
            Request::Furthest => Ok(codec::encode(&self.furthest()).into()),
            Request::Hail { address } => {
                self.links.learn_address(from, &address);
                *self.leader.lock() = Some(from);
                let leader = (from, address);
                // With none saved it believes anyone, and its next briefing names them all.
                self.save(|stamp| {
                    if !stamp.voters.is_empty() && !stamp.voters.contains(&leader) {
                        stamp.voters.push(leader.clone());
                    }
                })
                .await?;
                Ok(Bytes::new())
            }
            Request::Introduce { address } => {
                self.admission.meet(from, &address);
                Ok(Bytes::new())
            }
            Request::Status => blocking(move || status(&self).encode_to_vec().into()).await,
            Request::Drain { attempt, is_draining } => {
                let mut drains = self.drains.lock();
                if drains.attempts.insert(attempt) {
                    drains.is_draining = is_draining;
                }
                Ok(Bytes::new())
            }
            _ => {
                Err(Code::InvalidArgument.because(format!("server {} only holds", self.config.id)))
            }
        }
    }
}
