//! Runs the cases of `crates/client/tests/call-rules.txt`, whose head explains them.
//!
//! They have a process of their own. A server counts all of its process's memory, and so many
//! clusters would leave the other tests' small servers short of it.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/proxy.rs"]
mod proxy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/support.rs"]
mod support;

use crate::support::*;
use forkwood_client::{
    AdminCommand, Client, ExecutorView, Fork, KeyList, ReplayableFork, ViewOptions,
};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use futures::{
    FutureExt,
    future::{BoxFuture, maybe_done},
};
use std::{
    collections::HashMap,
    future::ready,
    mem::replace,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};
use tokio::{
    runtime::Builder,
    time::{sleep, timeout},
};

const HOME: u64 = 3;
const RUNS_AT_ONCE: usize = 3;
const MAP: TreeId = TreeId::PUBLIC_DATA;
/// Keys below this are taken at genesis.
const FIRST_KEY: u64 = 1000;

/// A result as the table writes it.
type Shown<'a> = BoxFuture<'a, String>;

enum Subject {
    Plain(Fork),
    Replayable(Box<ReplayableFork>),
    View(ExecutorView),
    Closed,
}

struct Run {
    cluster: Cluster,
    client: Client,
    other: Client,
    subject: Subject,
    subject_name: String,
    other_views: HashMap<String, Subject>,
    base: Header,
    proposals: Arc<Mutex<HashMap<String, ProposalId>>>,
    waiting: HashMap<String, Shown<'static>>,
    noted_roots: Vec<TreeState>,
    saved_attempt: Option<AttemptId>,
}

fn shown<'a, T>(
    call: impl Future<Output = Result<T>> + Send + 'a,
    show: impl FnOnce(T) -> String + Send + 'a,
) -> Shown<'a> {
    call.map(|result| result.map_or_else(|error| error.code.to_string(), show)).boxed()
}

fn ok<T>(_: T) -> String {
    "ok".into()
}

fn only(mut answers: Vec<Result<Answer>>) -> Result<Answer> {
    answers.remove(0)
}

fn number(word: &str) -> u64 {
    word.parse().unwrap()
}

fn key(word: &str) -> Field {
    Field::from(FIRST_KEY + number(word))
}

fn value_of(word: &str) -> Read {
    Read::Values { tree: MAP, keys: vec![key(word)] }
}

fn show_value(value: Option<Field>) -> String {
    value.map_or("none".into(), |value| value.word(3).to_string())
}

fn show_answer(answer: Answer, base: &Header) -> String {
    match answer {
        Answer::Values(values) => show_value(values[0]),
        Answer::Roots(trees) => (trees[MAP.at()].size - base.trees[MAP.at()].size).to_string(),
        answer => ok(answer),
    }
}

fn op_of(words: &[&str]) -> Op {
    match *words {
        ["put", slot, value] => {
            let item = Item { key: key(slot), value: Field::from(number(value)) };
            Write::default().with(MAP, [item]).into()
        }
        ["get", slot] => value_of(slot).into(),
        ["spend"] => Write::default().with(TreeId::NULLIFIERS, [Field::from(1)]).into(),
        ["size"] => Read::Roots.into(),
        ["checkpoint"] => Op::Checkpoint,
        ["revert"] => Op::Revert,
        ["keep"] => Op::Keep,
        ["publish"] => Op::Publish,
        _ => panic!("no call is {words:?}"),
    }
}

impl Run {
    async fn start(kind: &str, settings: &HashMap<&str, u64>) -> Self {
        let setting = |name, default| settings.get(name).copied().unwrap_or(default);
        let lease_ms = settings.get("lease_ms").copied();
        let pin_deadline_ms = settings.get("pin_deadline_ms").copied();
        let limits = Limits { lease_ms, pin_deadline_ms, ..Limits::default() };
        let cluster = Cluster::with_limits(3, limits).await;
        let mut config = cluster.client_config("admin", Access::Admin);
        config.prefer = Some(config.servers[HOME as usize - 1].clone());
        config.liveness_ms = setting("liveness_ms", 10_000);
        config.retry_ms = setting("retry_ms", 30_000);
        config.resume_ms = setting("resume_ms", 60_000);
        let client = Client::connect(&config).await.unwrap();
        let (other, home) = (cluster.direct_client().await, client.on(HOME));
        let replayable = async || loop {
            let fork = ReplayableFork::open(&client, None).await.unwrap();
            if fork.server() == HOME {
                break fork;
            }
            home.tip().await.unwrap();
        };
        let subject = match kind {
            "plain" => Subject::Plain(home.fork(None).await.unwrap()),
            "replayable" => Subject::Replayable(replayable().await.into()),
            "rebuilding" => Subject::Replayable(replayable().await.rebuilding_when_lost().into()),
            "view" => {
                let retry_timeout = Duration::from_millis(setting("retry_timeout_ms", 0));
                let options = ViewOptions { retry_timeout, ..ViewOptions::default() };
                Subject::View(ExecutorView::of(&client, replayable().await, options))
            }
            _ => panic!("no kind is {kind}"),
        };
        let base = other.tip().await.unwrap();
        let (proposals, waiting, other_views) = Default::default();
        let subject_name = "trunk".into();
        Self {
            cluster,
            client,
            other,
            subject,
            subject_name,
            other_views,
            base,
            proposals,
            waiting,
            noted_roots: Vec::new(),
            saved_attempt: None,
        }
    }

    /// Makes a call that other calls may overlap.
    fn call(&self, words: &[&str]) -> Shown<'static> {
        let (client, other, base) = (self.client.clone(), self.other.clone(), self.base.clone());
        let show = move |answer| show_answer(answer, &base);
        let id = |name: &str| self.proposals.lock().unwrap()[name];
        match (words, &self.subject) {
            (["other", call @ ..], _) => self.call_on(other, call),
            (["tip"], _) => shown(async move { other.tip().await }, |tip| tip.number.to_string()),
            (["forks"], _) => {
                shown(async move { other.forks_on(HOME).await }, |forks| forks.len().to_string())
            }
            (["append", ops, leaves], Subject::Plain(fork)) => {
                let leaves = number(leaves);
                let writes =
                    (0..number(ops)).map(|op| notes(op * leaves..(op + 1) * leaves).into());
                let answers = fork.submit(writes.collect());
                shown(answers.map(Result::<Vec<_>>::from_iter), ok)
            }
            (["at_tip", slot], _) => {
                let reads = vec![value_of(slot)];
                shown(async move { only(other.read(other.tip().await?.number, reads).await) }, show)
            }
            (["in", name, slot], _) => {
                let (id, reads) = (id(name), vec![value_of(slot)]);
                shown(async move { only(other.read_proposal(id, reads).await) }, show)
            }
            ([call, ..], _) if call.ends_with("proposal") || *call == "rewind" => {
                self.call_on(client, words)
            }
            (["witness"], _) => {
                let (base, trees) = (self.base.number.into(), self.noted_roots.clone());
                let request = WitnessOf::Published { base, trees }.into();
                shown(async move { other.on(HOME).witness(&request).await }, ok)
            }
            (["outcome"], _) => {
                let attempt = self.saved_attempt.unwrap();
                shown(async move { other.outcome(attempt).await }, ok)
            }
            (["keys_read"], Subject::View(view)) => {
                ready(view.keys_read().key_count().to_string()).boxed()
            }
            (["publish"], Subject::View(view)) => shown(view.publish(), ok),
            (["spend_unasked"], Subject::View(view)) => {
                shown(ready(view.insert(TreeId::NULLIFIERS, Field::from(1))), ok)
            }
            (["load", slot], Subject::View(view)) => {
                let (view, list) = (view.clone(), KeyList(vec![(MAP, [key(slot)].into())]));
                let mut loaded = maybe_done(async move { view.load(&list).await }.boxed());
                // It starts when it is first polled.
                (&mut loaded).now_or_never();
                shown(loaded.map(Ok), ok)
            }
            (["commit_noted"], Subject::Plain(fork)) => {
                shown(fork.commit_expecting(vec![], ExpectedRoots::of(&self.noted_roots)), ok)
            }
            (["commit"], Subject::Plain(fork)) => shown(fork.commit(vec![]), ok),
            (["commit"], Subject::View(view)) => shown(view.commit(vec![]), ok),
            (["seal", name], Subject::Plain(fork)) => shown(fork.seal(), self.naming(name)),
            (["seal", name], Subject::View(view)) => shown(view.seal(), self.naming(name)),
            (["revert_to", depth], Subject::View(view)) => {
                shown(ready(view.revert_to(number(depth) as u32)), ok)
            }
            (["get", slot], Subject::View(view)) => {
                // Its future borrows a handle, which must outlive this `Run`'s own.
                let view: &'static ExecutorView = Box::leak(view.clone().into());
                shown(view.get(MAP, key(slot)), show_value)
            }
            (_, Subject::Plain(fork)) => shown(fork.submit(vec![op_of(words)]).map(only), show),
            (_, Subject::View(view)) => shown(view.submit(vec![op_of(words)]).map(only), show),
            _ => panic!("this fork cannot overlap {words:?}"),
        }
    }

    fn call_on(&self, client: Client, words: &[&str]) -> Shown<'static> {
        if let ["rewind", from, to] = words {
            let (from, to) = (BlockNumber(number(from)), BlockNumber(number(to)));
            return shown(async move { client.rewind(from, to).await }, ok);
        }
        let (call, id) = (words[0].to_owned(), self.proposals.lock().unwrap()[words[1]]);
        let call = async move {
            match &*call {
                "commit_proposal" => client.commit_proposal(id, vec![]).await.map(drop),
                "publish_proposal" => client.publish_proposal(id).await,
                "fork_proposal" => client.fork_proposal(id).await.map(drop),
                "read_proposal" => {
                    only(client.read_proposal(id, vec![Read::Roots]).await).map(drop)
                }
                "proposal" => client.proposal(id).await.map(drop),
                _ => panic!("no call is {call}"),
            }
        };
        shown(call, ok)
    }

    fn call_alone(&mut self, words: &[&str]) -> Shown<'_> {
        if let (["branch", name], Subject::View(view)) = (words, &self.subject) {
            let keep = |branch| self.other_views.insert(name.to_string(), Subject::View(branch));
            return shown(ready(view.branch().map(keep).map(drop)), ok);
        }
        let is_on_fork =
            ["put", "get", "size", "checkpoint", "revert", "commit", "seal", "rebuild", "publish"]
                .contains(&words[0]);
        if !(is_on_fork && matches!(self.subject, Subject::Replayable(_))) {
            return self.call(words);
        }
        let (naming, base) = (self.naming(words[words.len() - 1]), &self.base);
        let Subject::Replayable(fork) = &mut self.subject else { unreachable!() };
        match words[0] {
            "commit" => shown(fork.commit(vec![]), ok),
            "seal" => shown(fork.seal(), naming),
            "rebuild" => shown(fork.rebuild(), ok),
            _ => shown(fork.submit(vec![op_of(words)]).map(only), |it| show_answer(it, base)),
        }
    }

    fn naming(&self, name: &str) -> impl FnOnce(Proposal) -> String + use<> {
        let (proposals, name) = (self.proposals.clone(), name.to_owned());
        move |proposal| ok(proposals.lock().unwrap().insert(name, proposal.id))
    }

    async fn commit_a_block(&self) {
        self.other.fork(None).await.unwrap().commit(vec![]).await.unwrap();
    }

    async fn step(&mut self, words: &[&str]) {
        let proxy = self.cluster.proxy(HOME);
        match words {
            ["with" | "needs", ..] => {}
            [name, "=", call @ ..] => {
                let call = self.call(call);
                // The client's own calls start when they are first polled.
                let is_on_client = words[2].ends_with("proposal");
                let call = if is_on_client {
                    tokio::spawn(call).map(|it| it.unwrap()).boxed()
                } else {
                    call
                };
                self.waiting.insert(name.to_string(), call);
            }
            ["until", call @ .., "->", result] => {
                until(async || self.call_alone(call).await == *result).await;
            }
            ["past", usual, call @ .., "->", result] => loop {
                let given = self.call_alone(call).await;
                if given != *usual {
                    assert_eq!(given, *result, "{call:?}");
                    break;
                }
            },
            ["busy_until", call @ .., "->", result] => {
                until(async || {
                    self.call_alone(&["size"]).await;
                    self.call_alone(call).await == *result
                })
                .await;
            }
            ["during", ms, call @ .., "->", result] => {
                for _ in 0..number(ms) / 100 {
                    assert_eq!(self.call_alone(call).await, *result, "{words:?}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
            ["within", ms, call @ .., "->", result] => {
                let given = timeout(Duration::from_millis(number(ms)), self.call_alone(call)).await;
                assert_eq!(given.as_deref(), Ok(*result), "{words:?}");
            }
            [name, "->", result] if self.waiting.contains_key(*name) => {
                assert_eq!(self.waiting.remove(*name).unwrap().await, *result, "{words:?}");
            }
            [call @ .., "->", result] => {
                assert_eq!(self.call_alone(call).await, *result, "{words:?}")
            }
            ["drop", call @ ..] => drop(self.call_alone(call)),
            ["give_up", call @ ..] => {
                let home = self.client.on(HOME);
                home.tip().await.unwrap();
                let applied = async || self.other.status_of(HOME).await.unwrap().applied_entries;
                let before = applied().await;
                proxy.hold_replies();
                tokio::select! {
                    biased;
                    () = until(async || applied().await > before) => {}
                    _ = self.call_on(home, call).then(|_| std::future::pending::<()>()) => {}
                }
                proxy.cut();
            }
            ["blocks", count] => {
                for _ in 0..number(count) {
                    self.commit_a_block().await;
                }
            }
            ["prune"] => {
                self.other.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
                for server in self.other.servers() {
                    let server = self.other.on(server.id);
                    until(async || {
                        self.commit_a_block().await;
                        server.read(self.base.number, vec![Read::Sizes]).await[0].is_err()
                    })
                    .await;
                }
            }
            ["use", name] => {
                let left = replace(&mut self.subject, self.other_views.remove(*name).unwrap());
                self.other_views.insert(replace(&mut self.subject_name, name.to_string()), left);
            }
            ["note_roots"] => {
                self.noted_roots = match &self.subject {
                    Subject::Plain(fork) => fork.roots().await.unwrap(),
                    Subject::View(view) => view.roots().await.unwrap(),
                    _ => panic!("this fork notes no roots"),
                }
            }
            ["save_attempt"] => {
                let Subject::Plain(fork) = &self.subject else { panic!("this fork gives no id") };
                self.saved_attempt = Some(fork.attempt());
            }
            ["open_false"] => {
                let header = Header { metadata: vec![7], ..self.base.clone() };
                self.subject =
                    Subject::View(ExecutorView::at(&self.client, header, <_>::default()).unwrap());
            }
            ["close"] => self.subject = Subject::Closed,
            ["sleep", ms] => sleep(Duration::from_millis(number(ms))).await,
            ["reset"] => proxy.cut_at_next_request(),
            ["mute"] => {
                proxy.freeze();
                self.client.on(HOME).tip().await.unwrap_err();
            }
            ["unmute"] => proxy.thaw(),
            ["uplink", rate] => proxy.slow_uplink(number(rate) as u32),
            ["isolate"] => proxy.isolate(),
            ["drain"] => self.other.on(HOME).administer(AdminCommand::Drain(true)).await.unwrap(),
            ["kill"] => self.cluster.stop(HOME).await,
            ["kill_others"] => {
                self.cluster.stop(1).await;
                self.cluster.stop(2).await;
            }
            ["restart"] => {
                self.cluster.stop(HOME).await;
                self.cluster.start(HOME);
                until(async || self.other.on(HOME).tip().await.is_ok()).await;
            }
            _ => panic!("no step is {words:?}"),
        }
    }
}

fn run_case(kind: &str, steps: &str) {
    let steps: Vec<Vec<_>> = steps.lines().map(|it| it.split_whitespace().collect()).collect();
    let settings = steps.iter().filter(|words| words[0] == "with");
    let settings = settings.map(|words| (words[1], number(words[2]))).collect();
    Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap().block_on(async {
        let mut run = Run::start(kind, &settings).await;
        for words in &steps {
            timeout(Duration::from_secs(240), run.step(words)).await.unwrap();
        }
    });
}

/// Runs the cases under one heading, and names all that fail.
fn run_cases_of(heading: &str) {
    let table = include_str!("../../client/tests/call-rules.txt");
    let mut sections = table.split("\n\n# ").filter_map(|section| section.strip_prefix(heading));
    let mut runs = Vec::new();
    for case in sections.next().unwrap().split("\ncase ").skip(1) {
        let (head, steps) = case.split_once('\n').unwrap();
        let (kinds, title) = head.split_once(": ").unwrap();
        if !steps.contains("needs closed_handle") {
            runs.extend(kinds.split(' ').map(|kind| (kind, title, steps)));
        }
    }
    assert!(!runs.is_empty());
    let mut failed = Vec::new();
    for runs in runs.chunks(RUNS_AT_ONCE) {
        let start =
            |&(kind, title, steps)| (kind, title, thread::spawn(move || run_case(kind, steps)));
        for (kind, title, run) in Vec::from_iter(runs.iter().map(start)) {
            failed.extend(run.join().err().map(|_| format!("{kind}: {title}")));
        }
    }
    assert!(failed.is_empty(), "{failed:#?}");
}

#[test]
fn calls_take_effect_in_the_order_in_which_they_are_made() {
    run_cases_of("Order");
}

#[test]
fn an_error_says_only_what_is_known() {
    run_cases_of("Knowledge");
}

#[test]
fn a_call_gets_its_own_verdict() {
    run_cases_of("Attempts");
}

#[test]
fn a_publish_that_fails_has_shown_nothing() {
    run_cases_of("Publishing");
}

#[test]
fn every_call_ends() {
    run_cases_of("Ends");
}

#[test]
fn a_branch_has_the_calls_before_it_and_then_goes_its_own_way() {
    run_cases_of("Branches");
}
