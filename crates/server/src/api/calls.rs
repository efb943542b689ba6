//! Admitting each call by its caller's role and budget, and starting what serves it.

mod membership;

use crate::settings::credentials::Identity;
use crate::{
    admission::{Permit, Pulse, Seat, Use},
    api::{
        blocks,
        reads::{self, ReadCall},
        service::Service,
        session,
    },
    gauges::lag::MaxLag,
    settings::credentials::{Access, Revocations},
    state::node::{Caller, Node},
    transport::{
        answers::Answers,
        intake::Body,
        intent,
        outbox::Outbox,
        stream::{Stream, refusal},
    },
};
use bytes::Bytes;
use forkwood_proto::{
    proto::{self, forkwood_server::ForkwoodServer},
    wire::{self, Broken, Inbox, Source},
};
use forkwood_replica::ENTRY_BYTES_HEADER;
use forkwood_trees::{Code, Error, Result};
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use h2::server::SendResponse;
use http::Request;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use std::{future::poll_fn, sync::Arc};
use tokio::runtime::Handle;
use tonic::{codegen::Service as _, service::Routes};
use tonic_health::server::HealthReporter;

/// The requests of all calls but `Fork` and `Read` are tiny.
const SMALL_REQUEST_BYTES: usize = 8 << 10;

const SERVICE_PATH: &str = "/forkwood.v1.Forkwood/";
const REFLECTION_PATH: &str = "/grpc.reflection.";

pub(crate) struct Router {
    pub node: Arc<Node>,
    routes: Routes,
}

/// The role that a call needs. Whatever is not listed needs a peer, so nothing opens by oversight.
fn role_for(path: &str) -> Access {
    match path.strip_prefix(SERVICE_PATH) {
        Some("Outcome" | "CommitProposal" | "HoldHead" | "RaiseVersion") => Access::Committer,
        Some("Rewind" | "Finalize") => Access::Sequencer,
        Some("PublishProposal") => Access::Proposer,
        Some("Describe" | "Fork" | "Read" | "Tip" | "GetHeader" | "CanonicalAt") => Access::Reader,
        Some("WatchTip" | "Events" | "Changes" | "Status" | "Overview" | "FindHeader") => {
            Access::Reader
        }
        Some("GetProposal" | "ReleaseProposal" | "PublishKeys" | "GetKeys" | "GetWitness") => {
            Access::Reader
        }
        Some("Pull") => Access::Mirror,
        Some(_) => Access::Admin,
        None if path.starts_with("/grpc.health.") || path.starts_with(REFLECTION_PATH) => {
            Access::Reader
        }
        None => Access::Peer,
    }
}

/// Whether a call is served before the server has the cluster's revocations and limits. These show no
/// state to a client, and without them no operator could see why a cluster waits, or end that wait.
/// Mirrors and backups may only show how far they are, which the handlers of their calls see to.
fn serves_recovery(path: &str) -> bool {
    let method = path.strip_prefix(SERVICE_PATH);
    matches!(
        method,
        None | Some(
            "Describe" | "Status" | "Overview" | "ListForks" | "Administer" | "Pull" | "BackUp"
        )
    )
}

/// Whether a call is taken on a server that has its most calls. A stream may resume a fork, which has
/// its place and would otherwise keep it idle, and an admin may have come to raise the limit.
fn passes_the_limit(caller: &Caller, path: &str) -> bool {
    let method = path.strip_prefix(SERVICE_PATH);
    let administers = matches!(method, Some("Describe" | "Overview" | "Administer"));
    path == wire::FORK_PATH || administers && caller.identity.require(Access::Admin).is_ok()
}

/// Whether a call may run beside the forks. Whatever is not listed may not.
fn has_a_fixed_cost(path: &str) -> bool {
    let method = path.strip_prefix("/forkwood.v1.Forkwood/");
    matches!(
        method,
        Some(
            "Tip"
                | "WatchTip"
                | "GetHeader"
                | "CanonicalAt"
                | "FindHeader"
                | "Outcome"
                | "Events"
                | "Changes"
        )
    ) || method.is_some_and(|method| method.ends_with("Proposal"))
}

impl Router {
    pub fn new(node: Arc<Node>) -> (Arc<Self>, HealthReporter) {
        let (reporter, health) = tonic_health::server::health_reporter();
        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let valid = "the descriptors come from the build";
        let v1 = reflection().build_v1();
        let v1alpha = reflection().build_v1alpha();
        let service = ForkwoodServer::new(Service(node.clone()));
        let routes = (node.replica.peer_service().routes())
            .add_service(service.max_decoding_message_size(SMALL_REQUEST_BYTES))
            .add_service(health.max_decoding_message_size(SMALL_REQUEST_BYTES))
            .add_service(v1.expect(valid).max_decoding_message_size(SMALL_REQUEST_BYTES))
            .add_service(v1alpha.expect(valid).max_decoding_message_size(SMALL_REQUEST_BYTES));
        (Arc::new(Self { node, routes: routes.prepare() }), reporter)
    }

    /// If `may_run_here`, a read gets its first slice on the connection's own task. Most need no
    /// more, and so need no task, and their headers, answer and trailers leave as one packet.
    pub fn start(
        self: &Arc<Self>,
        caller: &Caller,
        request: Request<Body>,
        mut respond: SendResponse<Bytes>,
        may_run_here: bool,
    ) {
        let path = request.uri().path();
        let role = role_for(path);
        if role == Access::Peer && caller.identity.is_revoked {
            let words = Revocations::expulsion(&self.node.config.cluster);
            let who = caller.identity.as_refused_by(&self.node.config.cluster);
            let why = Code::PermissionDenied.because(format!("{who} {words}"));
            return self.refuse(&request, respond, why);
        }
        let meant = intent::check_cluster(request.headers(), &self.node.config.cluster)
            .and_then(|()| intent::check_server(request.headers(), self.node.config.id))
            .and_then(|()| match serves_recovery(path) {
                true => Ok(()),
                false => self.node.check_has_caught_up(),
            });
        let admitted = meant.and_then(|()| match admit(caller, role) {
            Err(full) if full.code == Code::Overloaded && passes_the_limit(caller, path) => {
                Ok((None, Some(caller.connection.admit_as_message().or(Err(full))?)))
            }
            call => Ok((call?, work_ahead(caller, path)?)),
        });
        let lacked = |admitted| Ok((admitted, membership::lacked(&self.node.replica, &request)?));
        let (admitted, seen) = match admitted.and_then(lacked) {
            Err(error) => return self.refuse(&request, respond, error),
            Ok((admitted, None)) => {
                return self.serve(caller, request, respond, admitted, may_run_here);
            }
            Ok((admitted, Some(seen))) => (admitted, seen),
        };
        let (router, caller) = (self.clone(), caller.clone());
        self.node.spawn(async move {
            let max_lag = MaxLag::of(request.headers());
            let reached = tokio::select! {
                reached = membership::reach(&router.node.replica, seen, max_lag) => reached,
                _ = poll_fn(|cx| respond.poll_reset(cx)) => return,
            };
            match reached {
                Ok(()) => router.serve(&caller, request, respond, admitted, false),
                Err(error) => router.refuse(&request, respond, error),
            }
        });
    }

    fn refuse(&self, request: &Request<Body>, mut respond: SendResponse<Bytes>, error: Error) {
        self.node.counters.refusals.count(error.code);
        let head = wire::to_status(error).into_http();
        drop(Outbox::open(&mut respond, head, true, request.body().entry.clone()));
    }

    fn serve(
        &self,
        caller: &Caller,
        mut request: Request<Body>,
        respond: SendResponse<Bytes>,
        (call, ahead): (Option<Seat>, Option<Permit>),
        may_run_here: bool,
    ) {
        let path = request.uri().path();
        let role = role_for(path);
        let is_fork = path == wire::FORK_PATH;
        let read = ReadCall::at(path);
        if is_fork || read.is_some() {
            let max_lag = MaxLag::of(request.headers());
            let caller = match request.headers().contains_key(wire::NO_BUILDING_HEADER) {
                true => caller.as_validator(),
                false => caller.clone(),
            };
            let refusals = self.node.counters.refusals.clone();
            let (body, connection) = (request.into_body(), caller.connection.clone());
            let mut head = http::Response::default();
            tell_news(&self.node, Some(&caller.identity), head.headers_mut());
            let Ok(stream) = Stream::accept(body, respond, head, connection, refusals) else {
                return;
            };
            let node = self.node.clone();
            let Some(read) = read else {
                return self.node.spawn(session::serve(
                    node,
                    caller,
                    max_lag,
                    stream,
                    (call, ahead),
                ));
            };
            let mut read = Box::pin(reads::serve(node, caller, max_lag, stream, read));
            if !may_run_here || (&mut read).now_or_never().is_none() {
                self.node.spawn(read);
            }
            return;
        }
        let runtime: &Handle = match role {
            Access::Peer => self.node.replica.runtime(),
            _ if has_a_fixed_cost(path) => &self.node.runtime,
            _ => &self.node.control,
        };
        request.extensions_mut().insert(caller.identity.clone());
        request.extensions_mut().insert(caller.clone());
        request
            .extensions_mut()
            .insert(forkwood_replica::PeerName(caller.identity.name.as_str().into()));
        let (routes, peer) = (self.routes.clone(), caller.connection.clone());
        let header = request.headers().get(ENTRY_BYTES_HEADER).filter(|_| role == Access::Peer);
        let entry_bytes = header.and_then(|bytes| bytes.to_str().ok()?.parse::<u64>().ok());
        let node = self.node.clone();
        self.node.spawn_on(runtime, async move {
            // Until then the entry stays with its sender, however many servers send one.
            let room = entry_bytes.map(|bytes| blocks::room_for_entry(&peer, bytes));
            let _room = OptionFuture::from(room).await;
            entry_bytes.inspect(|&bytes| node.replica.expect_entry(bytes));
            // A broken stream leaves nobody to tell.
            let _ = through_tonic(routes, request, respond, call, &peer.pulse, &node).await;
            drop(ahead);
        });
    }
}

/// What a client learns from any response.
fn tell_news(node: &Node, identity: Option<&Identity>, response: &mut http::HeaderMap) {
    use std::sync::atomic::Ordering::Relaxed;
    membership::tell(&node.replica, response);
    // A builder needs whole cores, which the quiet servers may not have for it.
    let is_reader = || identity.is_some_and(|it| it.require(Access::Proposer).is_err());
    let avoided_by_us = Some(node.avoided_by_us.load(Relaxed)).filter(|it| *it > 0 && is_reader());
    if let slow_by_us @ 1.. = node.slow_by_us.load(Relaxed).max(avoided_by_us.unwrap_or(0)) {
        response.insert(wire::SLOW_HEADER, slow_by_us.into());
    }
}

fn admit(caller: &Caller, role: Access) -> Result<Option<Seat>> {
    caller.identity.require(role)?;
    (role != Access::Peer).then(|| caller.connection.admit(Use::Call)).transpose()
}

/// Reflection makes two answers before they are wanted, and keeps the buffer of the last one sent.
/// Each is at most the descriptors, and the request twice.
fn work_ahead(caller: &Caller, path: &str) -> Result<Option<Permit>> {
    let take = || {
        let answer_bytes = proto::FILE_DESCRIPTOR_SET.len() + 2 * SMALL_REQUEST_BYTES;
        let mut memory = caller.connection.for_messages();
        memory.resize(4 * answer_bytes as u64).map(|()| memory)
    };
    path.starts_with(REFLECTION_PATH).then(take).transpose()
}

/// The one request of a call to Forkwood's own service, behind its gRPC prefix.
async fn checked_request(method: String, body: Body) -> Result<Bytes> {
    let request = Inbox::new(body, SMALL_REQUEST_BYTES).next().await.map_err(refusal)?;
    let request =
        request.ok_or_else(|| Code::InvalidArgument.because("the call has no request"))?;
    intent::check_fields(&method, request.clone())?;
    Ok([&[0][..], &(request.len() as u32).to_be_bytes(), &request].concat().into())
}

/// Serves a call with a generated service, and drops the work if the caller cancels.
async fn through_tonic(
    mut routes: Routes,
    request: Request<Body>,
    mut respond: SendResponse<Bytes>,
    call: Option<Seat>,
    pulse: &Pulse,
    node: &Node,
) -> Result<(), Broken> {
    let (entry, refusals) = (request.body().entry.clone(), &node.counters.refusals);
    let method = request.uri().path().strip_prefix(SERVICE_PATH).map(String::from);
    let mut request = request.map(|mut body| {
        let pieces = match method {
            Some(method) => checked_request(method, body).into_stream().left_stream(),
            None => futures::stream::poll_fn(move |cx| body.poll_piece(cx).map_err(refusal))
                .right_stream(),
        };
        StreamBody::new(Box::pin(pieces.map_ok(Frame::data).map_err(wire::to_status)))
    });
    let max_lag = MaxLag::of(request.headers());
    request.extensions_mut().insert(max_lag);
    let identity = request.extensions().get::<Arc<Identity>>().cloned();
    // No call uses the others, and decoded they can take as much memory as all the rest of it.
    *request.headers_mut() = <_>::default();
    let (mut head, mut body) = tokio::select! {
        Ok(response) = routes.call(request) => response.into_parts(),
        _ = poll_fn(|cx| respond.poll_reset(cx)) => return Ok(()),
    };
    let status = tonic::Status::from_header_map(&head.headers);
    if let Some(refusal) = status.as_ref().and_then(wire::from_status) {
        refusals.count(refusal.code);
    }
    tell_news(node, identity.as_deref(), &mut head.headers);
    let mut answers = Answers::new(call, &mut head.extensions);
    let is_all = http_body::Body::is_end_stream(&body);
    let mut outbox =
        Outbox::open(&mut respond, http::Response::from_parts(head, ()), is_all, entry)?;
    if is_all {
        return Ok(());
    }
    loop {
        let frame = tokio::select! {
            biased;
            frame = body.frame() => frame,
            _ = poll_fn(|cx| outbox.stream.poll_reset(cx)) => return Ok(()),
        };
        let Some(frame) = frame else { return Ok(outbox.stream.send_data(Bytes::new(), true)?) };
        let frame = frame.map_err(|status| Broken::Protocol(status.to_string()))?;
        let answer = match frame.into_data() {
            Ok(answer) => answer,
            Err(last) => {
                let trailers = last.into_trailers().unwrap_or_default();
                return Ok(outbox.stream.send_trailers(trailers)?);
            }
        };
        let pieces = tokio::select! {
            biased;
            pieces = answers.charge(answer) => pieces,
            _ = poll_fn(|cx| outbox.stream.poll_reset(cx)) => return Ok(()),
        };
        refusals.count_among([&pieces]);
        match pieces {
            Ok([own, shared]) => {
                outbox.send(own, pulse).await?;
                outbox.send(shared, pulse).await?;
            }
            Err(refusal) => return outbox.finish(Err(refusal)),
        }
    }
}
