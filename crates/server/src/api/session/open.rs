//! A `Fork` call's first request, which opens a fork or hands the stream to one.

use super::{Sent, Session};
use crate::{
    admission::{Permit, Reservation, Seat},
    gauges::{lag::MaxLag, load::Busy},
    settings::credentials::Access,
    state::{
        forks::{LiveFork, Signal},
        node::{Caller, Node},
    },
    transport::{
        outbox::holding,
        stream::{Stream, refusal},
    },
};
use forkwood_proto::wire::{Request, RequestBody, Response, ResponseBody};
use forkwood_trees::{Code, ForkId, Parent, Result};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, time::timeout};

const FIRST_REQUEST_BYTES: usize = 256;
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

enum Start {
    Open(Box<Session>),
    Resume { fork: ForkId, resume_token: Option<u128>, acked: u64, close: bool },
    Busy { load_percent: u64 },
}

/// `call` covers the stream until a fork's place does.
pub(crate) async fn serve(
    node: Arc<Node>,
    caller: Caller,
    max_lag: MaxLag,
    mut stream: Stream,
    call: (Option<Seat>, Option<Permit>),
) {
    match start(&node, &caller, max_lag, &mut stream).await {
        Ok(Start::Open(session)) => {
            drop(call);
            session.run(stream).await;
        }
        Ok(Start::Resume { fork, resume_token, acked, close }) => {
            let role = caller.identity.role_on_forks();
            let live = match node.forks.find(fork, resume_token, &caller.account, role) {
                Ok(live) => live,
                Err(why) => return stream.finish(Err(why)),
            };
            if close {
                let why = live.watcher.close();
                // This fails only if the session has ended already.
                let _ = live.signals.send(Signal::Lost(why.clone())).await;
                let signals = live.signals.clone();
                // The fork's place is free by the time that the client hears of the end.
                drop(live);
                signals.closed().await;
                return stream.finish(Err(why));
            }
            match live.signals.reserve().await {
                Ok(turn) => {
                    let (stream, identity) = (Box::new(stream), caller.identity);
                    turn.send(Signal::Resume { stream, acked, identity });
                }
                Err(_) => stream.finish(Err(node.forks.why_gone(fork, &caller.account))),
            }
        }
        Ok(Start::Busy { load_percent }) => {
            let busy = Response { seq: 0, body: ResponseBody::Busy { load_percent } };
            let sent = stream.send(holding(busy.encode(), call), &caller.connection).await;
            stream.finish(sent.map_err(refusal));
        }
        Err(error) => stream.finish(Err(error)),
    }
}

async fn start(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    stream: &mut Stream,
) -> Result<Start> {
    let first = timeout(FIRST_REQUEST_TIMEOUT, stream.receive_short(FIRST_REQUEST_BYTES)).await;
    match first.unwrap_or(Ok(None)).map_err(refusal)? {
        Some(Request {
            body: RequestBody::Open { parent, too_busy_percent, resume_token, is_timed },
            proposal: None,
            ..
        }) => {
            node.check_takes_forks()?;
            node.check_lag(max_lag)?;
            match node.forks.load.begin(too_busy_percent) {
                Ok(busy) => {
                    let mut session =
                        open(node, caller, max_lag, parent, resume_token, busy).await?;
                    session.is_timed = is_timed;
                    let base = session.fork.base().number;
                    let minds_load = too_busy_percent.is_some();
                    session.is_crowded =
                        node.forks.rebalancing.admit(&caller.identity, base, minds_load);
                    Ok(Start::Open(Box::new(session)))
                }
                Err(load_percent) => Ok(Start::Busy { load_percent }),
            }
        }
        Some(Request {
            body: RequestBody::Resume { fork, resume_token, close }, acked, ..
        }) => Ok(Start::Resume { fork, resume_token, acked, close }),
        _ => Err(Code::InvalidArgument.because("a fork's stream starts with `open` or `resume`")),
    }
}

async fn open(
    node: &Arc<Node>,
    caller: &Caller,
    max_lag: MaxLag,
    parent: Option<Parent>,
    resume_token: Option<u128>,
    busy: Busy,
) -> Result<Session> {
    let place = Reservation::take(&caller.account)?;
    let started = Instant::now();
    let mut fork = match parent {
        Some(Parent::Proposal(id)) => node.proposal(id, caller, max_lag).await?.fork()?,
        Some(Parent::Block(block)) => node.with_block(block, max_lag).await?.fork(Some(block))?,
        None => node.current(max_lag).await?.fork(None)?,
    };
    fork.set_owner(caller.owner())?;
    match caller.audience.builds() {
        true => fork.expect_reads_on(&caller.cpu),
        false => fork.expect_no_building(),
    }
    fork.is_untrusted = caller.identity.role_on_forks() != Access::Committer;
    let (sender, signals) = mpsc::channel(1);
    let (watcher, owner) = (fork.watcher(), caller.account.clone());
    let (opened, busy) = (Instant::now(), Arc::new(busy));
    node.forks.add(LiveFork {
        watcher,
        owner,
        role: caller.identity.role_on_forks(),
        place: place.clone(),
        resume_token,
        signals: sender,
        opened,
        busy: busy.clone(),
    })?;
    node.timings.open.observe(started.elapsed());
    node.counters.forks_opened.fetch_add(1, Relaxed);
    Ok(Session {
        node: node.clone(),
        caller: Caller { cpu: caller.cpu.for_new_fork(), ..caller.clone() },
        place,
        fork,
        busy,
        is_crowded: false,
        signals,
        last_run: 0,
        last_ended: opened,
        is_timed: false,
        sent: Sent::default(),
        awaits_resend: false,
        last_refusal: 0,
        doubt: None,
        time_slice: <_>::default(),
    })
}
