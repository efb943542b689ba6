//! The directory of a mirror's owner. It is laid out as a cluster's, with an authority of its own.

use crate::{Authority, DEFAULT_DAYS, layout::Layout};
use anyhow::{Context, Result};
use forkwood_client::{Client, ClientConfig, TlsFiles};
use forkwood_disk::Disk;
use forkwood_server::credentials::{Access, Identity};
use forkwood_server::{Member, Role, ServerConfig};
use forkwood_trees::ServerId;
use std::{fs, ops::Range, path::PathBuf};

/// Far above the members' ids. It is random, since a mirror's id chooses the voter that feeds it.
const MIRROR_IDS: Range<u64> = 1_000_000..2_000_000;

impl Layout {
    /// Writes a mirror of the cluster that `upstream` reaches, and a reader's config for it. Gives
    /// the mirror's id and that config's path. `adjust` sees the mirror's config first.
    pub async fn write_mirror(
        &self,
        upstream: &ClientConfig,
        address: String,
        adjust: impl FnOnce(&mut ServerConfig) -> Result<()>,
    ) -> Result<(ServerId, PathBuf)> {
        self.check_unused()?;
        let given = upstream.tls.as_ref().context("a mirror's config needs [tls]")?;
        Identity::from_file(&given.cert)?.require(Access::Mirror)?;
        let cluster = upstream.cluster.clone().context("a mirror's config needs `cluster`")?;
        let voters = Client::connect(upstream).await?.servers().into_iter().filter(|it| it.voter);
        let voters =
            voters.map(|it| Member { id: ServerId(it.id), address: it.address, role: Role::Voter });
        let me =
            Member { id: ServerId(rand::random_range(MIRROR_IDS)), address, role: Role::Follower };

        let (id, members) = (me.id, voters.chain([me]).collect());
        let mut config = ServerConfig::new(cluster, id, "data".into(), members);
        let via = |it: &Member| Some((it.id, upstream.via.get(&it.address)?.clone()));
        config.dial = config.members.iter().filter_map(via).collect();
        let [ca, cert, key] = ["cluster-ca.pem", "mirror.pem", "mirror.key"].map(PathBuf::from);
        let files = TlsFiles { ca, cert, key };
        config.mirror = Some(files.clone());
        adjust(&mut config)?;
        let authority = Authority::create(&self.dir().join("authority"), &format!("mirror {id}"))?;
        self.write_server(&authority, config)?;
        for (from, to) in given.paths().into_iter().zip(files.paths()) {
            let to = self.server_dir(id).join(to);
            // The copy is as private as the original, from its first moment.
            fs::copy(&from, &to).with_context(|| from.display().to_string())?;
            fs::File::open(&to)?.sync_all()?;
        }
        Disk::default().sync_dir(&self.server_dir(id))?;
        Ok((id, self.write_client(self.dir(), "reader", Access::Reader, DEFAULT_DAYS)?))
    }
}
