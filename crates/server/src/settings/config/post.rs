//! What a server's certificate says of its place in the cluster, so that its config need not.

use super::{HolderSettings, ServerConfig};
use crate::settings::credentials::{Identity, uris_in};
use forkwood_proto::{TlsFiles, in_file};
use forkwood_replica::{Member, Role};
use forkwood_trees::{Result, ServerId};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use std::{fs, net::IpAddr, path::Path};

const SCHEME: &str = "forkwood://";
const NAME_PREFIX: &str = "node-";

/// All that sets one server apart from the others of its kind. It is the certificate's name,
/// `node-ID`, and its URI, `forkwood://HOST:PORT/ROLE` with `/ZONE` on a holder.
#[derive(Debug, PartialEq)]
pub struct Post {
    member: Member,
    is_archive: bool,
    zone: Option<String>,
}

impl Post {
    pub fn of(config: &ServerConfig) -> Result<Self> {
        let zone = config.holder.as_ref().map(|it| it.zone.clone());
        Ok(Self { member: config.member()?.clone(), is_archive: config.archive, zone })
    }

    pub fn name(&self) -> String {
        format!("{NAME_PREFIX}{}", self.member.id)
    }

    pub fn uri(&self) -> String {
        let Member { address, role, .. } = &self.member;
        let role = if self.is_archive { "archive".into() } else { role.to_string() };
        let zone =
            self.zone.iter().map(|it| format!("/{}", utf8_percent_encode(it, NON_ALPHANUMERIC)));
        format!("{SCHEME}{address}/{role}{}", String::from_iter(zone))
    }

    fn parse(name: &str, uri: &str) -> Option<Self> {
        let id = name.strip_prefix(NAME_PREFIX)?.parse::<ServerId>().ok()?;
        let mut parts = uri.strip_prefix(SCHEME)?.splitn(3, '/');
        let address = parts.next()?.to_owned();
        address.rsplit_once(':')?.1.parse::<u16>().ok()?;
        let (role, is_archive) = match parts.next()? {
            "voter" => (Role::Voter, false),
            "follower" => (Role::Follower, false),
            "archive" => (Role::Follower, true),
            "holder" => (Role::Holder, false),
            _ => return None,
        };
        let zone = parts.next().map(|it| percent_decode_str(it).decode_utf8()).transpose().ok()?;
        let post =
            Self { member: Member { id, address, role }, is_archive, zone: zone.map(Into::into) };
        // `node-07` would be server 7, and outlast the revocation of `node-7`.
        (post.name() == name).then_some(post)
    }

    pub(super) fn in_certificate(path: &Path) -> Result<Self> {
        let name = Identity::from_file(path)?.name;
        let found = uris_in(path)?.iter().find_map(|uri| Self::parse(&name, uri));
        found.ok_or_else(|| {
            in_file(path)(format!(
                "the config has no `id`, so this must have the name {NAME_PREFIX}ID and the URI \
                 {SCHEME}HOST:PORT/ROLE. A server from before 0.4.0 keeps its own config"
            ))
        })
    }

    /// Gives a config all that it leaves out.
    pub(super) fn fill_in(self, config: &mut ServerConfig) {
        config.id = self.member.id;
        if config.member().is_err() {
            config.members.push(self.member);
        }
        config.listen = config.listen.take().or_else(|| config.usual_listen());
        if self.is_archive {
            (config.archive, config.takes_clients) = (true, false);
        }
        if let Some(zone) = self.zone {
            let holder = config.holder.get_or_insert_with(HolderSettings::default);
            if holder.zone.is_empty() {
                holder.zone = zone;
            }
        }
    }
}

impl ServerConfig {
    /// What to bind, if not its address. On its own host a name often resolves to loopback, or to
    /// nothing that the host can bind.
    pub fn usual_listen(&self) -> Option<String> {
        let (host, port) = self.member().ok()?.address.rsplit_once(':')?;
        let is_a_name = host.trim_matches(['[', ']']).parse::<IpAddr>().is_err();
        (is_a_name && host != "localhost").then(|| format!("0.0.0.0:{port}"))
    }
}

/// The files of the one server whose certificate is in `dir`, which is relative to `config`.
pub(super) fn tls_files_in(dir: &Path, config: &Path) -> Result<TlsFiles> {
    let place = config.with_file_name(".").join(dir);
    let mut names = Vec::new();
    for entry in fs::read_dir(&place).map_err(in_file(&place))? {
        let file = entry?.file_name().to_string_lossy().into_owned();
        let name = file.strip_suffix(".pem").filter(|it| it.starts_with(NAME_PREFIX));
        names.extend(name.map(String::from));
    }
    let [name] = &names[..] else {
        names.sort();
        let why = format!("`tls_dir` must have exactly one {NAME_PREFIX}ID.pem, and has {names:?}");
        return Err(in_file(&place)(why));
    };
    let file = |end| dir.join(format!("{name}.{end}"));
    Ok(TlsFiles { ca: dir.join("ca.pem"), cert: file("pem"), key: file("key") })
}

#[test]
fn a_post_is_read_back_from_its_name_and_uri_or_not_at_all() {
    let member = Member { id: ServerId(7), address: "[::1]:7400".into(), role: Role::Holder };
    let post = Post { member, is_archive: false, zone: Some("zürich/a b".into()) };
    assert_eq!(Post::parse(&post.name(), &post.uri()).as_ref(), Some(&post));
    for name in ["node-07", "node-+7", "node-", "admin"] {
        assert_eq!(Post::parse(name, &post.uri()), None, "{name}");
    }
    for uri in ["forkwood://a/voter", "forkwood://a:1", "forkwood://a:1/boss", "https://a:1/voter"]
    {
        assert_eq!(Post::parse("node-7", uri), None, "{uri}");
    }
}
