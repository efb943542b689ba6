//! Fetching the few layers that keep a stopped store from opening, which spares it a whole copy.

use crate::donors::Donors;
use crate::peers::{Peers, with_link};
use crate::repair::check_repairing;
use crate::repair::fetch_missing_layer;
use forkwood_state::directory::{Paths, Volumes};
use forkwood_state::layer::Layer;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_trees::{Code, Header, Result};
use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

/// Fetches the layers without which the store in `dir` does not open, and checks them against its
/// roots. It fails if the store has other such damage, or no peer has them.
pub async fn repair_store(dir: &Path, options: &Options, peers: Arc<dyn Peers>) -> Result<()> {
    let (dir, options) = (dir.to_owned(), options.clone());
    with_link(peers, move |link| {
        let _lock = options.lock_store(&dir)?;
        let (disk, paths) = (options.disk, Paths::of(&dir));
        let files = LayerFiles::at(&disk, &paths.layers);
        Volumes::of(&dir)?.check_are_tied(&Code::Corrupt.because("it has not been opened"))?;
        if !disk.exists(&paths.layers)? {
            Volumes::of(&dir)?.tie(&disk)?;
        }
        let fetched = RefCell::new(Vec::new());
        let repair =
            |header: &Header, layer_set: &LayerSet, opened: Result<Arc<Layer>>| match opened
                .and_then(|layer| layer.check_body().map(|()| layer))
            {
                // An earlier body may just have been replaced by one with other ordinals.
                Ok(layer) => files.relink(&layer, layer_set).map(|_| layer),
                Err(_) => fetch_missing_layer(link, &files, header, layer_set)
                    .inspect(|_| fetched.borrow_mut().push(header.number)),
            };
        let checked = OfflineStore::open_repairing(&disk, &paths, &repair).and_then(|store| {
            check_repairing(&store, (link, &Donors::new(link, None, &|_| ())), |state| {
                let verify = |&block| state.verify_layer(state.layer_set.layer(block)?);
                fetched.borrow().iter().try_for_each(verify)
            })
        });
        // An unchecked layer must not let the store open.
        checked.inspect_err(|_| fetched.take().into_iter().for_each(|at| drop(files.remove(at))))
    })
    .await
}
