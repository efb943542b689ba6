//! Reading from a certificate which authority issued it, and for which cluster.

use forkwood_proto::in_file;
use forkwood_replica::Credential;
use forkwood_trees::Result;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use std::{collections::BTreeSet, path::Path};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_parser::{certificate::X509Certificate, extensions::GeneralName, x509::X509Name};

const CLUSTER_SCHEME: &str = "forkwood-cluster:///";

/// The alternative name of a server whose cluster has kept another's authority.
pub fn cluster_uri(cluster: &str) -> String {
    format!("{CLUSTER_SCHEME}{}", utf8_percent_encode(cluster, NON_ALPHANUMERIC))
}

/// Where the first of `chain` comes from. Its name and its role are left to the caller.
pub(crate) fn provenance(chain: &[CertificateDer]) -> Credential {
    let Some(first) = chain.first().and_then(parse) else { return Credential::default() };
    let cluster = uris_of(&first).iter().find_map(|uri| {
        Some(percent_decode_str(uri.strip_prefix(CLUSTER_SCHEME)?).decode_utf8_lossy().into())
    });
    let names = |it: X509Certificate| (name_of(it.subject()), name_of(it.issuer()));
    let between = Vec::from_iter(chain[1..].iter().filter_map(parse).map(names));
    let issuer = name_of(first.issuer());
    // They may come in any order, and with spare ones.
    let (mut issuers, mut next) = (BTreeSet::new(), vec![&issuer]);
    while let Some(name) = next.pop() {
        if issuers.insert(name.clone()) {
            next.extend(between.iter().filter(|it| it.0 == *name).map(|it| &it.1));
        }
    }
    Credential { issuer, issuers, cluster, ..Credential::default() }
}

/// The names of the authorities in a PEM file.
pub(crate) fn authorities_in(path: &Path) -> Result<BTreeSet<String>> {
    let all: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(in_file(path))?;
    Ok(all.iter().filter_map(parse).map(|it| name_of(it.subject())).collect())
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
