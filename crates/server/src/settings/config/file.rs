//! Reading a config from its file, and writing the one that servers can share.

use super::{ServerConfig, post};
use crate::settings::config_upgrade;
use forkwood_proto::in_file;
use forkwood_replica::{Role, default_voters_file};
use forkwood_trees::{BadSetting, Code, Error, Result, parse_settings};
use rustix::fs::Access;
use serde::{Deserialize, de::IgnoredAny};
use std::{fs, path::Path};
use toml_edit::DocumentMut;

/// Tells a config that has no `id` from one with a bad one.
#[derive(Deserialize)]
struct Named {
    id: Option<IgnoredAny>,
}

impl ServerConfig {
    /// The config as [`crate::upgrade_config`] would leave it, with its paths as written.
    pub fn read_upgraded(path: &Path) -> Result<Self> {
        Self::parse(&config_upgrade::upgraded(path)?.0, path)
    }

    /// Paths in the file are relative to it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(in_file(path))?;
        let parsed = Self::parse(&text, path);
        let mut config = parsed.map_err(|error| config_upgrade::advice(path).unwrap_or(error))?;
        let dir = path.parent().unwrap_or(Path::new(""));
        config.file = Some(path.into());
        config.data_dir = dir.join(config.data_dir);
        let beside = dir.join(default_voters_file(&config.cluster, config.id));
        config.voters_file = Some(config.voters_file.map_or(beside.clone(), |it| dir.join(it)));
        config.former_voters_file = Some(beside);
        config.pid_file = config.pid_file.map(|file| dir.join(file));
        config.tls = config.tls.map(|tls| tls.beside(path));
        config.mirror = config.mirror.map(|tls| tls.beside(path));
        Ok(config)
    }

    fn parse(text: &str, path: &Path) -> Result<Self> {
        let blame = |error: Error| in_file(path)(error.message);
        let check =
            |rule: Result<(), BadSetting>| parse_settings(text, |_: &Named| rule).map_err(blame);
        let mut config: Self = parse_settings(text, |_| Ok(())).map_err(blame)?;
        if let Some(dir) = config.tls_dir.take() {
            check(BadSetting::unless(
                config.tls.is_none(),
                "tls_dir",
                "takes the place of `[tls]`",
            ))?;
            config.tls = Some(post::tls_files_in(&dir, path)?);
        }
        if check(Ok(()))?.id.is_none() {
            let why = "`id` is missing, and without TLS no certificate can give it";
            let tls = config.tls.clone().ok_or_else(|| in_file(path)(why))?;
            post::Post::in_certificate(&tls.beside(path).cert)?.fill_in(&mut config);
        }
        check(config.validate()).map(|_| config)
    }

    /// The config for all servers of this one's kind, whose certificates lie beside it.
    pub fn to_shared_toml(&self) -> Result<String> {
        let mut shared = Self {
            listen: None,
            takes_clients: true,
            local_clients_only: false,
            archive: false,
            dial: <_>::default(),
            tls: None,
            tls_dir: Some(".".into()),
            holder: self.holder.clone().filter(|_| self.only_holds()),
            migration: None,
            ..self.clone()
        };
        shared.members.retain(|member| member.role == Role::Voter);
        shared.holder.iter_mut().for_each(|holder| holder.zone.clear());
        let mut document: DocumentMut = shared.to_toml()?.parse().expect("it was just written");
        document.remove("id");
        Ok(document.to_string())
    }

    /// Refuses a voter that could not keep its voters file, as beside a config that is read-only.
    pub(crate) fn check_may_record(&self) -> Result<()> {
        let (Some(file), Role::Voter) = (&self.voters_file, self.member()?.role) else {
            return Ok(());
        };
        let why = match rustix::fs::access(file.with_file_name("."), Access::WRITE_OK) {
            _ if file.is_dir() => "it is a directory".into(),
            Ok(()) => return Ok(()),
            Err(error) => format!("its directory: {error}"),
        };
        Err(Code::InvalidArgument.because(format!(
            "a voter must be able to write {} ({why}). Set `voters_file` to a file in a writable \
             directory outside `data_dir`, and the server moves what it has recorded there",
            file.display()
        )))
    }
}
