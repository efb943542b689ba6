//! Who a certificate says its holder is, and a small authority that issues such certificates.
//!
//! The subject's common name is the identity, and its organizational unit is the role, so any
//! other authority can issue them too.

use forkwood_client::TlsFiles;
use forkwood_trees::{Code, Error, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use std::{
    fmt::{self, Display},
    fs::{self, OpenOptions},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    str::FromStr,
    time::{Duration, SystemTime},
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The life of an authority, and the default for what it issues.
pub const DEFAULT_DAYS: u32 = 3650;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    /// Reads and forks.
    Reader,
    /// Also commits.
    Committer,
    /// Also rewinds, finalizes and administers.
    Admin,
    /// A server of the cluster. It may read, and it alone may replicate.
    Peer,
}

impl Access {
    pub const ALL: [Self; 4] = [Self::Reader, Self::Committer, Self::Admin, Self::Peer];

    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Committer => "committer",
            Self::Admin => "admin",
            Self::Peer => "peer",
        }
    }

    pub fn includes(self, other: Self) -> bool {
        self == other || other == Self::Reader || (self, other) == (Self::Admin, Self::Committer)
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

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub name: String,
    pub roles: Vec<Access>,
    /// When its certificate runs out.
    pub expires: Option<SystemTime>,
}

impl Identity {
    /// Whoever reaches a server that has no TLS, and so listens on loopback only.
    pub fn local() -> Self {
        Self { name: "local".into(), roles: Access::ALL.into(), expires: None }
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
            Some(Self { name, roles, expires })
        };
        named().unwrap_or(Self { name: String::new(), roles: Vec::new(), expires: None })
    }

    /// TLS checks the certificate's dates only in a full handshake: not for as long as a
    /// connection lasts, nor when a session is resumed. Without a revocation list, they must hold.
    pub fn require(&self, needed: Access) -> Result<()> {
        // Servers do not load new certificates while they run, and must not all fall silent.
        if needed != Access::Peer && self.expires.is_some_and(|end| end < SystemTime::now()) {
            let why = format!("the certificate of {:?} has expired", self.name);
            return Err(Code::PermissionDenied.because(why));
        }
        if self.roles.iter().any(|role| role.includes(needed)) {
            return Ok(());
        }
        let why = format!("the certificate of {:?} lacks the role (OU) `{needed}`", self.name);
        Err(Code::PermissionDenied.because(why))
    }
}

/// A certificate authority, kept as `ca.pem` and `ca.key` in a directory.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Refuses to replace one that is there.
    pub fn create(dir: &Path, cluster: &str) -> Result<Self> {
        let mut params = params(&format!("Forkwood {cluster}"), &[], DEFAULT_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key().map_err(failed(dir))?;
        let certificate_pem = params.self_signed(&key).map_err(failed(dir))?.pem();
        fs::create_dir_all(dir).map_err(failed(dir))?;
        write_private(&dir.join("ca.key"), &key.serialize_pem())?;
        write_public(&dir.join("ca.pem"), &certificate_pem)?;
        Ok(Self { certificate_pem, issuer: Issuer::new(params, key) })
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let (certificate, key) = (dir.join("ca.pem"), dir.join("ca.key"));
        let certificate_pem = fs::read_to_string(&certificate).map_err(failed(&certificate))?;
        let key_pem = fs::read_to_string(&key).map_err(failed(&key))?;
        let key = KeyPair::from_pem(&key_pem).map_err(failed(&key))?;
        let issuer =
            Issuer::from_ca_cert_pem(&certificate_pem, key).map_err(failed(&certificate))?;
        Ok(Self { certificate_pem, issuer })
    }

    /// Writes `NAME.pem`, `NAME.key` and `ca.pem` into `dir`, and gives their paths within it.
    /// `hosts` are the names and IP addresses at which a peer is reached; clients have none.
    pub fn issue(
        &self,
        dir: &Path,
        name: &str,
        role: Access,
        hosts: &[String],
        days: u32,
    ) -> Result<TlsFiles> {
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
        if !is_plain || !(1..=64).contains(&name.len()) || name == "ca" {
            let why =
                format!("name {name:?} must be 1 to 64 of A-Z a-z 0-9 - _ . @, and not \"ca\"");
            return Err(Code::InvalidArgument.because(why));
        }
        let mut params = params(name, hosts, days)?;
        params.distinguished_name.push(DnType::OrganizationalUnitName, role.name());
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role == Access::Peer {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = new_key().map_err(failed(dir))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(failed(dir))?;

        let (cert, key_file) = (format!("{name}.pem").into(), format!("{name}.key").into());
        let files = TlsFiles { ca: "ca.pem".into(), cert, key: key_file };
        let ca = dir.join(&files.ca);
        if fs::read_to_string(&ca).is_ok_and(|other| other != self.certificate_pem) {
            return Err(failed(&ca)("it belongs to another authority"));
        }
        fs::create_dir_all(dir).map_err(failed(dir))?;
        write_private(&dir.join(&files.key), &key.serialize_pem())?;
        write_public(&dir.join(&files.cert), &certificate.pem())?;
        if !ca.exists() {
            write_public(&ca, &self.certificate_pem)?;
        }
        Ok(files)
    }
}

/// P-256, because handshakes with the default, P-384, showed in the time of a slot.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(name: &str, hosts: &[String], days: u32) -> Result<CertificateParams> {
    let invalid = |why: String| Code::InvalidArgument.because(why);
    if !(1..=36_500).contains(&days) {
        return Err(invalid(format!("a certificate lasts 1 to 36,500 days, not {days}")));
    }
    let hosts: Vec<String> =
        hosts.iter().map(|host| host.trim_matches(['[', ']']).into()).collect();
    let mut params = CertificateParams::new(hosts).map_err(|error| invalid(error.to_string()))?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    // From yesterday, for machines whose clocks are behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}

/// The file is private from its first moment, and an existing key is never replaced.
fn write_private(path: &Path, pem: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(pem.as_bytes())).map_err(failed(path))
}

fn write_public(path: &Path, pem: &str) -> Result<()> {
    fs::write(path, pem).map_err(failed(path))
}

fn failed<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| Code::InvalidArgument.because(format!("{}: {error}", path.display()))
}
