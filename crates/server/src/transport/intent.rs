//! Refusing calls that the server would otherwise misread.

use bytes::Bytes;
use forkwood_proto::{proto::FILE_DESCRIPTOR_SET, wire};
use forkwood_trees::{Code, Result, ServerId};
use http::HeaderMap;
use prost_reflect::{DescriptorPool, DynamicMessage, ReflectMessage, ServiceDescriptor};
use std::sync::LazyLock;

static SERVICE: LazyLock<ServiceDescriptor> = LazyLock::new(|| {
    let pool = DescriptorPool::decode(FILE_DESCRIPTOR_SET).expect("it comes from the build");
    pool.get_service_by_name("forkwood.v1.Forkwood").expect("the .proto defines it")
});

/// Refuses a call that is meant for another cluster, such as one that had this address before.
pub(crate) fn check_cluster(headers: &HeaderMap, cluster: &str) -> Result<()> {
    let Some(meant) = headers.get(wire::CLUSTER_HEADER) else { return Ok(()) };
    if meant.to_str().is_ok_and(|meant| wire::cluster_header(cluster) == meant.trim_matches('=')) {
        return Ok(());
    }
    let why = format!("this server is of cluster {cluster}, and the call is meant for another");
    Err(Code::Unavailable.because(why))
}

/// Refuses a call that is meant for another server, such as a dead one whose address this has taken.
pub(crate) fn check_server(headers: &HeaderMap, id: ServerId) -> Result<()> {
    if headers.get(wire::SERVER_HEADER).is_none_or(|meant| *meant == id.0.to_string()) {
        return Ok(());
    }
    Err(Code::Unavailable.because(format!("server {id} answers at its address")))
}

/// Refuses a request with a field that this server does not know, which generated code would skip.
pub(crate) fn check_fields(method: &str, request: Bytes) -> Result<()> {
    let Some(method) = SERVICE.methods().find(|known| known.name() == method) else {
        return Ok(());
    };
    let request = DynamicMessage::decode(method.input(), request)
        .map_err(|error| Code::InvalidArgument.because(format!("malformed message: {error}")))?;
    check_message(&request)
}

fn check_message(message: &DynamicMessage) -> Result<()> {
    if let Some(field) = message.unknown_fields().next() {
        let (kind, tag) = (message.descriptor(), field.number());
        let why = format!("this server does not know field {tag} of `{}`", kind.name());
        return Err(Code::InvalidArgument.because(why));
    }
    message.fields().filter_map(|(_, value)| value.as_message()).try_for_each(check_message)
}
