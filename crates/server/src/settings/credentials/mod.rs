//! Who a certificate says its holder is, and what that holder may do.
//!
//! The subject's common name is the identity, and its organizational unit is the role, so any
//! authority can issue them.

pub use forkwood_replica::{Revocations, Revoked};

use crate::settings::authority::{cluster_uri, provenance, uris_of};
use forkwood_proto::{Authorities, in_file};
use forkwood_replica::Credential;
use forkwood_trees::{Code, Error, Result};
use std::{
    fmt::{self, Display},
    path::Path,
    str::FromStr,
    time::SystemTime,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    /// May read and fork.
    Reader,
    /// May also build in secret, and publish. No call of its own moves the tip.
    Proposer,
    /// May do all that a proposer may, and commit.
    Committer,
    /// May do all that a committer may, and rewind and finalize.
    Sequencer,
    /// May do all that a sequencer may, and administer.
    Admin,
    /// May read, and pull what a mirror needs.
    Mirror,
    /// A server of the cluster. It may read, and it alone may replicate.
    Peer,
}

impl Access {
    pub const ALL: [Self; 7] = [
        Self::Reader,
        Self::Proposer,
        Self::Committer,
        Self::Sequencer,
        Self::Admin,
        Self::Mirror,
        Self::Peer,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Proposer => "proposer",
            Self::Committer => "committer",
            Self::Sequencer => "sequencer",
            Self::Admin => "admin",
            Self::Mirror => "mirror",
            Self::Peer => "peer",
        }
    }

    pub fn includes(self, other: Self) -> bool {
        match other {
            Self::Reader => true,
            Self::Proposer => self == other || self.includes(Self::Committer),
            Self::Committer => self == other || self.includes(Self::Sequencer),
            Self::Sequencer => self == other || self.includes(Self::Admin),
            Self::Admin | Self::Mirror | Self::Peer => self == other,
        }
    }
}

impl Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Access {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let unknown = || format!("role {name:?} is not one of {:?}", Self::ALL.map(Self::name));
        let role = Self::ALL.into_iter().find(|role| role.name() == name);
        role.ok_or_else(|| Code::InvalidArgument.because(unknown()))
    }
}

/// The URIs among the alternative names of a PEM file's first certificate.
pub(crate) fn uris_in(path: &Path) -> Result<Vec<String>> {
    let der = CertificateDer::from_pem_file(path).map_err(in_file(path))?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&der).map_err(in_file(path))?;
    Ok(uris_of(&certificate))
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub name: String,
    pub roles: Vec<Access>,
    /// When its certificate runs out.
    pub expires: Option<SystemTime>,
    pub is_revoked: bool,
    /// Whether it is calling a mirror.
    pub is_on_mirror: bool,
    /// Known only of a whole chain. See [`Identity::credential`].
    pub(crate) provenance: Credential,
}

impl Identity {
    /// Whoever reaches a server that has no TLS, and so listens on loopback only.
    pub fn local() -> Self {
        Self {
            name: "local".into(),
            roles: Access::ALL.into(),
            expires: None,
            is_revoked: false,
            is_on_mirror: false,
            provenance: Credential::default(),
        }
    }

    /// Reads a certificate that TLS has verified. One with no name has no role.
    pub fn from_certificate(der: &[u8]) -> Self {
        let named = || {
            let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
            let subject = certificate.subject();
            let name = subject.iter_common_name().next()?.as_str().ok()?.into();
            let units = subject.iter_organizational_unit();
            let roles = units.filter_map(|unit| unit.as_str().ok()?.parse().ok()).collect();
            let expires = Some(certificate.validity().not_after.to_datetime().into());
            Some(Self { name, roles, expires, ..Self::local() })
        };
        named().unwrap_or(Self { name: String::new(), roles: Vec::new(), ..Self::local() })
    }

    /// The same for a whole chain, with which it expires. `None` if the chain is empty.
    pub(crate) fn from_chain(chain: &[CertificateDer], authorities: &Authorities) -> Option<Self> {
        let (first, expires) = (chain.first()?, authorities.end_of_chain(chain));
        Some(Self { expires, provenance: provenance(first), ..Self::from_certificate(first) })
    }

    /// What revocations are checked against.
    pub(crate) fn credential(&self) -> Credential {
        let is_a_servers = self.roles.contains(&Access::Peer);
        Credential { name: self.name.clone(), is_a_servers, ..self.provenance.clone() }
    }

    /// How to speak of a server that `cluster` refuses, which may never have been revoked by name.
    pub(crate) fn as_refused_by(&self, cluster: &str) -> String {
        match self.provenance.cluster.as_deref() == Some(cluster) {
            true => format!("{:?}", self.name),
            false => {
                format!("{:?}, whose certificate lacks URI:{},", self.name, cluster_uri(cluster))
            }
        }
    }

    /// Reads the first certificate of a PEM file, and does not verify it.
    pub fn from_file(path: &Path) -> Result<Self> {
        Ok(Self::from_certificate(&CertificateDer::from_pem_file(path).map_err(in_file(path))?))
    }

    /// A mirror changes nothing and publishes nothing, so there every role is a reader's.
    pub fn on_mirror(self) -> Self {
        let roles = Vec::from_iter(self.roles.first().map(|_| Access::Reader));
        Self { roles, is_on_mirror: true, ..self }
    }

    /// The role that decides what its forks may do.
    pub fn role_on_forks(&self) -> Access {
        let has = |role: &Access| self.require(*role).is_ok();
        [Access::Committer, Access::Proposer].into_iter().find(has).unwrap_or(Access::Reader)
    }

    /// TLS checks the certificate's dates only in the handshake, so each call checks them again.
    pub fn require(&self, needed: Access) -> Result<()> {
        if self.is_revoked {
            return Err(Revocations::refusal(&self.name));
        }
        if self.expires.is_some_and(|end| end < SystemTime::now()) {
            let why = format!("the certificate of {:?} has expired", self.name);
            return Err(Code::PermissionDenied.because(why));
        }
        if self.roles.iter().any(|role| role.includes(needed)) {
            return Ok(());
        }
        if self.is_on_mirror && needed != Access::Reader {
            let why =
                format!("this server is a mirror; call the cluster, with the role `{needed}`");
            return Err(Code::PermissionDenied.because(why));
        }
        let why = format!("the certificate of {:?} lacks the role (OU) `{needed}`", self.name);
        Err(Code::PermissionDenied.because(why))
    }
}
