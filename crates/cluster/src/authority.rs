//! A small certificate authority, for clusters that do not bring their own.

use forkwood_client::{TlsFiles, in_file};
use forkwood_disk::Disk;
use forkwood_server::credentials::{Access, Identity};
use forkwood_server::{cluster_in_uri, cluster_uri};
use forkwood_trees::{Code, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType, SubjectPublicKeyInfo,
};
use std::{
    fs::{self, OpenOptions, Permissions},
    net::IpAddr,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
    time::{Duration, SystemTime},
};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_parser::extensions::GeneralName;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The life of an authority, and the default for what it issues.
pub const DEFAULT_DAYS: u32 = 3650;
/// The life of an authority, with which all that it has issued ends.
const MOST_DAYS: u32 = 36_500;

/// A certificate authority, kept as `ca.pem` and `ca.key` in a directory.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
    disk: Disk,
}

impl Authority {
    /// Refuses to replace one that is there.
    pub fn create(dir: &Path, cluster: &str) -> Result<Self> {
        Self::create_on(Disk::default(), dir, cluster)
    }

    fn create_on(disk: Disk, dir: &Path, cluster: &str) -> Result<Self> {
        let mut params = params(&forkwood_server::authority_name(cluster), &[], MOST_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key().map_err(in_file(dir))?;
        let certificate_pem = params.self_signed(&key).map_err(in_file(dir))?.pem();
        Self { certificate_pem, issuer: Issuer::new(params, key), disk }.copy_to(dir)
    }

    /// Keeps this authority in `dir` too. Refuses to replace one that is there.
    pub fn copy_to(self, dir: &Path) -> Result<Self> {
        self.disk.create_dir(dir)?;
        write_private(&self.disk, &dir.join("ca.key"), &self.issuer.key().serialize_pem())?;
        write_public(&self.disk, &dir.join("ca.pem"), &self.certificate_pem)?;
        Ok(self)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let (certificate, key) = (dir.join("ca.pem"), dir.join("ca.key"));
        let certificate_pem = fs::read_to_string(&certificate).map_err(in_file(&certificate))?;
        let key_pem = fs::read_to_string(&key).map_err(in_file(&key))?;
        let key = KeyPair::from_pem(&key_pem).map_err(in_file(&key))?;
        let issuer =
            Issuer::from_ca_cert_pem(&certificate_pem, key).map_err(in_file(&certificate))?;
        Ok(Self { certificate_pem, issuer, disk: Disk::default() })
    }

    /// Adds to each `ca.pem` that it issues the authorities that all of these `ca` files have. One that
    /// any of them lacks may have been dropped for good.
    pub fn trusting_those_in_all(mut self, ca_pems: &[String]) -> Self {
        let has = |pem: &str, der: &CertificateDer| certificates_in(pem).any(|it| it.1 == *der);
        for (text, der) in ca_pems.iter().take(1).flat_map(|pem| certificates_in(pem)) {
            if ca_pems.iter().all(|pem| has(pem, &der)) && !has(&self.certificate_pem, &der) {
                self.certificate_pem = format!("{}\n{text}\n", self.certificate_pem.trim_end());
            }
        }
        self
    }

    /// Writes `NAME.pem`, `NAME.key` and `ca.pem` into `dir`, and gives their paths within it.
    /// `hosts` are the names and IP addresses at which a peer is reached, and any URI of its own.
    /// Clients have none.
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
        let params = holder_params(name, role, hosts, days)?;
        let key = new_key().map_err(in_file(dir))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(in_file(dir))?;

        let cert = format!("{name}.pem").into();
        let key_file = format!("{name}.key").into();
        let files = TlsFiles { ca: "ca.pem".into(), cert, key: key_file };
        let ca = dir.join(&files.ca);
        if fs::read_to_string(&ca).is_ok_and(|other| other != self.certificate_pem) {
            return Err(in_file(&ca)("it belongs to another authority"));
        }
        self.disk.create_dir(dir)?;
        write_private(&self.disk, &dir.join(&files.key), &key.serialize_pem())?;
        write_public(&self.disk, &dir.join(&files.cert), &certificate.pem())?;
        if !ca.try_exists()? {
            write_public(&self.disk, &ca, &self.certificate_pem)?;
        }
        Ok(files)
    }

    /// Replaces a certificate that this authority issued by one with the same key, name, role and
    /// hosts. Nothing else changes, in that file or another, so a process that is using it never sees half a pair.
    ///
    /// A server's that names no cluster is made to name `own_cluster`. With `for_cluster` it must be
    /// a server's, of any authority, and is made to name that.
    pub(crate) fn renew(
        &self,
        cert: &Path,
        days: u32,
        for_cluster: Option<&str>,
        own_cluster: impl FnOnce() -> anyhow::Result<String>,
    ) -> anyhow::Result<Identity> {
        let text = fs::read_to_string(cert).map_err(in_file(cert))?;
        let old = CertificateDer::from_pem_slice(text.as_bytes()).map_err(in_file(cert))?;
        let own = CertificateDer::from_pem_slice(self.certificate_pem.as_bytes());
        let own = own.map_err(in_file(cert))?;
        let parse = |der| x509_parser::parse_x509_certificate(der).map_err(in_file(cert));
        let ((_, parsed), (_, authority)) = (parse(&old)?, parse(&own)?);
        let is_own = parsed.verify_signature(Some(authority.public_key())).is_ok();
        let identity = Identity::from_certificate(&old);
        let (role, is_a_servers) = (&identity.roles[..], identity.roles == [Access::Peer]);
        if for_cluster.is_some() && !is_a_servers {
            return Err(in_file(cert)("only a server's certificate names a cluster").into());
        }
        let (true, [role]) = (is_own || for_cluster.is_some(), role) else {
            let why = "this authority did not issue it to a server or client";
            return Err(in_file(cert)(why).into());
        };
        let names = parsed.subject_alternative_name().map_err(in_file(cert))?;
        let mut hosts: Vec<_> =
            names.iter().flat_map(|it| &it.value.general_names).filter_map(host).collect();
        if let Some(cluster) = for_cluster {
            hosts.retain(|it| cluster_in_uri(it).is_none());
            hosts.push(cluster_uri(cluster));
        } else if is_a_servers && hosts.iter().all(|it| cluster_in_uri(it).is_none()) {
            hosts.push(cluster_uri(&own_cluster()?));
        }
        let key = SubjectPublicKeyInfo::from_der(parsed.public_key().raw).map_err(in_file(cert))?;
        let new = holder_params(&identity.name, *role, &hosts, days)?.signed_by(&key, &self.issuer);
        let new = new.map_err(in_file(cert))?.pem();
        // The file may have the key too, and further certificates.
        let around = text.split_once("-----BEGIN CERTIFICATE-----").and_then(|(before, rest)| {
            Some((before, rest.split_once("-----END CERTIFICATE-----")?.1))
        });
        let (before, after) = around.expect("a certificate was parsed from it");
        let text = [before, new.trim_end(), after].concat();
        self.disk.rewrite(cert, text.as_bytes()).map_err(in_file(cert))?;
        Ok(identity)
    }
}

/// Each one both as text and decoded.
fn certificates_in(pem: &str) -> impl Iterator<Item = (&str, CertificateDer<'static>)> {
    let texts = pem.split_inclusive("-----END CERTIFICATE-----").map(str::trim);
    texts.filter_map(|text| Some((text, CertificateDer::from_pem_slice(text.as_bytes()).ok()?)))
}

fn host(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) | GeneralName::URI(name) => Some(name.into()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}

/// P-256, because handshakes with the default, P-384, showed in the time of a slot.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn holder_params(
    name: &str,
    role: Access,
    hosts: &[String],
    days: u32,
) -> Result<CertificateParams> {
    let mut params = params(name, hosts, days)?;
    params.distinguished_name.push(DnType::OrganizationalUnitName, role.name());
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if role == Access::Peer {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(params)
}

fn params(name: &str, hosts: &[String], days: u32) -> Result<CertificateParams> {
    let invalid = |why: String| Code::InvalidArgument.because(why);
    if !(1..=MOST_DAYS).contains(&days) {
        return Err(invalid(format!("a certificate lasts 1 to 36,500 days, not {days}")));
    }
    let (uris, hosts): (Vec<_>, Vec<_>) = hosts.iter().partition(|it| it.contains("://"));
    let hosts: Vec<String> =
        hosts.iter().map(|host| host.trim_matches(['[', ']']).into()).collect();
    let mut params = CertificateParams::new(hosts).map_err(|error| invalid(error.to_string()))?;
    for uri in uris {
        let uri = uri.parse().map_err(|error: rcgen::Error| invalid(error.to_string()))?;
        params.subject_alt_names.push(SanType::URI(uri));
    }
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    // From yesterday, for machines whose clocks are behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}

/// The file is private from its first moment, and an existing key is never replaced.
fn write_private(disk: &Disk, path: &Path, pem: &str) -> Result<()> {
    let taken = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    taken.map_err(in_file(path))?;
    Ok(disk.write_atomic(path, pem.as_bytes())?)
}

fn write_public(disk: &Disk, path: &Path, pem: &str) -> Result<()> {
    disk.write_atomic(path, pem.as_bytes())?;
    fs::set_permissions(path, Permissions::from_mode(0o644)).map_err(in_file(path))
}

#[test]
fn keys_and_certificates_outlast_a_power_cut() {
    let dir = tempfile::tempdir().unwrap();
    let simulator = forkwood_disk::Simulator::new(dir.path()).unwrap();
    let authority = Authority::create_on(simulator.disk(), &dir.path().join("ca"), "c").unwrap();
    authority.issue(&dir.path().join("clients/bob"), "bob", Access::Reader, &[], 1).unwrap();
    let issued = ["clients/bob/bob.key", "clients/bob/bob.pem", "clients/bob/ca.pem"];
    for seed in 0..8 {
        let image = tempfile::tempdir().unwrap();
        simulator.crash_image(image.path(), seed).unwrap();
        for file in issued.into_iter().chain(["ca/ca.key", "ca/ca.pem"]) {
            let read = |dir: &Path| fs::read(dir.join(file)).unwrap();
            assert_eq!(read(image.path()), read(dir.path()), "{file}");
        }
    }
}
