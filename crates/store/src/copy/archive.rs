//! Copying an archive from other stores: a span's first state as files, and then its layers' bodies.
//!
//! Everything is hashed to its roots before it counts, and a copy goes on from what is here. So the
//! same steps make a backup, start a second archive, and spare an archive that fell behind a gap.

use crate::Options;
use crate::archive::{Archive, BaseFile, Seed};
use crate::directory::lock_store;
use crate::layer::Layer;
use crate::peers::copy::{ArchiveRequest, LentSpan};
use crate::peers::{Link, Peers, Request, with_link};
use crate::repair::pull_layer;
use crate::stopped::Stopped;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Header, Result, ServerId};
use futures::future::join_all;
use rayon::prelude::*;
use std::path::Path;
use std::sync::Arc;

/// Whether the store in `dir`, which is not open, would have to begin its archive or leave a gap in
/// it. It blocks.
pub fn lacks_archive(dir: &Path, options: &Options) -> Result<bool> {
    if !Archive::exists(dir) {
        return Ok(options.archive);
    }
    let _lock = lock_store(dir)?;
    let store = Stopped::open(&options.disk, dir)?;
    let archive = Archive::open(&options.disk, dir, store.chain.read().genesis()?)?;
    Ok(!archive.reaches(store.base.folded())?)
}

/// Adds to the archive of the store in `dir`, which is not open, all that the peers' archives have
/// after its end. Returns whether any peer has an archive. After an error or a crash, call it again.
/// `fetched` is told the bytes of each reply.
pub async fn copy_archive(
    dir: &Path,
    options: &Options,
    peers: Arc<dyn Peers>,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<bool> {
    let (dir, disk) = (dir.to_owned(), options.disk.clone());
    with_link(peers, move |link| {
        let ask = |peer| {
            let spans = link.ask::<Vec<LentSpan>>(peer, &Request::Archive(ArchiveRequest::Spans));
            async move { spans.await.map(|all| Vec::from_iter(all.into_iter().map(|it| (peer, it)))) }
        };
        let asked = join_all(link.peers.ids().into_iter().map(ask));
        let answers = link.wait(async { Ok(asked.await) })?;
        if let [Err(error)] = &answers[..] {
            return Err(error.clone());
        }
        let mut offers: Vec<_> = answers.into_iter().flatten().flatten().collect();
        if offers.is_empty() {
            return Ok(false);
        }
        offers.sort_by_key(|(_, span)| span.origin);

        let _lock = lock_store(&dir)?;
        let store = Stopped::open(&disk, &dir)?;
        let mut archive = Archive::open(&disk, &dir, store.chain.read().genesis()?)?;
        // One that another archive can go on from would otherwise be left with a gap.
        let mut failure = None;
        for (donor, span) in offers {
            let last = archive.spans.last().map(|own| own.last());
            if failure.is_some() && last < Some(span.origin) {
                break;
            }
            if last < Some(span.last) {
                let copy = ArchiveCopy { link, donor, store: &store, fetched: &fetched };
                failure = copy.run(&mut archive, &span).err();
            }
        }
        failure.map_or(Ok(true), Err)
    })
    .await
}

struct ArchiveCopy<'a> {
    link: &'a Link,
    donor: ServerId,
    store: &'a Stopped,
    fetched: &'a (dyn Fn(u64) + Sync),
}

impl ArchiveCopy<'_> {
    fn run(&self, archive: &mut Archive, lent: &LentSpan) -> Result<()> {
        if archive.spans.last().is_none_or(|own| own.last() < lent.origin) {
            self.start_span(archive, lent)?;
        }
        let span = archive.growing();
        while span.last() < lent.last {
            let layers = self.layers_after(span.last(), lent.last)?;
            let verify = |layer: &Layer| span.verify_block(layer.number()).map(drop);
            span.append(&Vec::from_iter(&layers), || layers.par_iter().try_for_each(verify))?;
        }
        Ok(())
    }

    fn start_span(&self, archive: &mut Archive, lent: &LentSpan) -> Result<()> {
        self.check_is_of_this_chain(&lent.first)?;
        let mut layers: Vec<Layer> = Vec::new();
        let last = |layers: &[Layer]| layers.last().map_or(lent.origin, Layer::number);
        while last(&layers) < lent.first.number {
            layers.append(&mut self.layers_after(last(&layers), lent.first.number)?);
        }
        let read = |file: &BaseFile, offset| {
            let request =
                ArchiveRequest::BaseFile { origin: lent.origin, file: file.clone(), offset };
            let chunk: Bytes = self.link.ask_blocking(self.donor, &Request::Archive(request))?;
            (self.fetched)(chunk.len() as u64);
            Ok(chunk.into())
        };
        let genesis = self.store.chain.read().genesis()?.clone();
        let layers = Vec::from_iter(&layers);
        let (first, files) = (&lent.first, &lent.files);
        archive.start_span(&Seed { genesis: &genesis, first, files, read: &read, layers: &layers })
    }

    /// At least one, and none after `until`.
    fn layers_after(&self, block: BlockNumber, until: BlockNumber) -> Result<Vec<Layer>> {
        let request = Request::Archive(ArchiveRequest::BlocksAfter(block));
        let mut headers: Vec<Header> = self.link.ask_blocking(self.donor, &request)?;
        headers.retain(|header| block < header.number && header.number <= until);
        if headers.is_empty() {
            let why = format!("the archive of server {} ends with block {block}", self.donor);
            return Err(Code::Unavailable.because(why));
        }
        let pull = |header: &Header| {
            self.check_is_of_this_chain(header)?;
            let layer = pull_layer(self.link, self.donor, header.number)?;
            (self.fetched)(layer.disk_bytes());
            layer.check_belongs_to(header).map(|()| layer)
        };
        headers.par_iter().map(pull).collect()
    }

    /// The donor may be ahead of the store. Such a block is compared when it is read.
    fn check_is_of_this_chain(&self, header: &Header) -> Result<()> {
        match self.store.state().header(header.number) {
            Ok(own) if *own != *header => {
                Err(Code::Corrupt.because(format!("the donors differ on block {}", header.number)))
            }
            Err(error) if error.code != Code::BlockNotFound => Err(error),
            _ => Ok(()),
        }
    }
}
