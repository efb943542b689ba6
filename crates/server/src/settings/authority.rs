//! Reading from a certificate which authority issued it, and for which cluster.

use forkwood_replica::Credential;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use tokio_rustls::rustls::pki_types::CertificateDer;
use x509_parser::{certificate::X509Certificate, extensions::GeneralName, x509::X509Name};

const CLUSTER_SCHEME: &str = "forkwood-cluster:///";

/// The alternative name by which a server's certificate names its cluster.
pub fn cluster_uri(cluster: &str) -> String {
    format!("{CLUSTER_SCHEME}{}", utf8_percent_encode(cluster, NON_ALPHANUMERIC))
}

/// The inverse of [`cluster_uri`].
pub fn cluster_in_uri(uri: &str) -> Option<String> {
    Some(percent_decode_str(uri.strip_prefix(CLUSTER_SCHEME)?).decode_utf8_lossy().into())
}

/// Where a certificate comes from. Its name and its role are left to the caller.
pub(crate) fn provenance(certificate: &CertificateDer) -> Credential {
    let Some(first) = parse(certificate) else { return Credential::default() };
    let cluster = uris_of(&first).iter().find_map(|uri| cluster_in_uri(uri));
    let key = blake3::hash(first.public_key().raw).to_hex()[..32].into();
    Credential { issuer: name_of(first.issuer()), cluster, key, ..Credential::default() }
}

pub(crate) fn uris_of(certificate: &X509Certificate) -> Vec<String> {
    let names = certificate.subject_alternative_name().ok().flatten();
    let uri = |name: &GeneralName| match *name {
        GeneralName::URI(uri) => Some(uri.to_owned()),
        _ => None,
    };
    names.iter().flat_map(|it| &it.value.general_names).filter_map(uri).collect()
}

fn parse<'a>(der: &'a CertificateDer) -> Option<X509Certificate<'a>> {
    Some(x509_parser::parse_x509_certificate(der).ok()?.1)
}

fn name_of(name: &X509Name) -> String {
    let common = name.iter_common_name().find_map(|it| it.as_str().ok());
    common.map_or_else(|| name.to_string(), String::from)
}
