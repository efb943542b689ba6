//! A fork that keeps a record of its changes, and so can move to another server.

mod draining;
mod matching;
mod moving;
mod recipe;
mod record;
mod seal;

pub(crate) use recipe::Recipe;
pub(crate) use seal::SealAhead;

use crate::{
    Client, Fate, Fork, Publishes,
    cut_off::until_cut_off,
    pipeline::{became, publish},
};
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, Code, Error, ExpectedRoots, Header, Op, Read, Result,
};
use futures::future::{BoxFuture, FutureExt, MaybeDone, Shared, maybe_done};
use matching::Matching;
use moving::Moving;
use record::{Record, Undo};
use std::{
    future::{pending, ready},
    pin::{Pin, pin},
    time::Instant,
};

/// New forks that one call makes before it reports a loss.
const MAX_REBUILDS: usize = 3;

/// When its server falls silent during a call, it is rebuilt on another, and goes on with whichever
/// answers first. It also leaves a server that is draining or has become sluggish. Calls do not
/// overlap, so batch the ops that may share a round trip.
///
/// A fork that is known to be lost gives `fork_not_found` until its caller asks for a
/// [`rebuild`](Self::rebuild), unless it is [`rebuilding_when_lost`](Self::rebuilding_when_lost).
/// Once it has given that answer, any fork stays lost until it is asked to rebuild.
pub struct ReplayableFork {
    client: Client,
    fork: Fork,
    base: Header,
    record: Record,
    matching: Option<Matching>,
    moving: Moving,
    tried_to_leave: Option<Instant>,
    standing: Standing,
    /// Why it runs nothing more until its caller asks for a rebuild.
    loss: Option<Error>,
    /// Set from the call of a change until its answer. The next call finds it so only if that one
    /// was dropped.
    is_changing: bool,
    /// Takes the last call out of the record, if that was a change.
    last_change: Option<Undo>,
    /// Its caller was last told `outcome_unknown`, and is owed that attempt's verdict.
    is_owed: bool,
    publishes: Publishes,
    rebuilds_when_lost: bool,
    rebuilds: u64,
}

/// How the fork stands to its commit.
enum Standing {
    InStep,
    /// The fork's attempt to commit was refused while its server was silent. The next call rebuilds
    /// it.
    Abandoned,
    /// The verdict is kept for the next call, should this one be dropped.
    Committing(AttemptId, Shared<BoxFuture<'static, Result<Header>>>),
    InDoubt,
    Committed(Header),
}

/// The answers to ops that were sent before their call.
pub(crate) struct SentAhead(MaybeDone<BoxFuture<'static, Vec<Result<Answer>>>>);

impl SentAhead {
    /// Whether its fork takes the refusals among these answers as heard.
    pub fn is_answered(&self) -> bool {
        matches!(self.0, MaybeDone::Done(_))
    }
}

pub(crate) async fn output_of<T>(mut future: MaybeDone<BoxFuture<'static, T>>) -> T {
    (&mut future).await;
    Pin::new(&mut future).take_output().expect("it is taken only here")
}

impl ReplayableFork {
    /// Forks a block, or the tip.
    pub async fn open(client: &Client, block: Option<BlockNumber>) -> Result<Self> {
        Ok(Self::of(client, client.fork(block).await?))
    }

    fn of(client: &Client, fork: Fork) -> Self {
        Self {
            client: client.clone(),
            base: fork.base().clone(),
            record: Record::on(fork.proposal()),
            matching: None,
            moving: Moving::default(),
            tried_to_leave: None,
            fork,
            standing: Standing::InStep,
            loss: None,
            is_changing: false,
            last_change: None,
            is_owed: false,
            publishes: Publishes::default(),
            rebuilds_when_lost: false,
            rebuilds: 0,
        }
    }

    /// Makes the fork also rebuild by itself when its server has died or has ended it.
    pub fn rebuilding_when_lost(self) -> Self {
        Self { rebuilds_when_lost: true, ..self }
    }

    /// The block that the fork was made from, which a rebuild does not change.
    pub fn base(&self) -> &Header {
        &self.base
    }

    /// The id of the server that holds the fork now.
    pub fn server(&self) -> u64 {
        self.fork.server()
    }

    /// How often it has moved to a new fork.
    pub fn rebuilds(&self) -> u64 {
        self.rebuilds
    }

    /// How many changes a rebuild would make: those that have succeeded since the last seal.
    pub fn change_count(&self) -> usize {
        self.record.changes.iter().flatten().filter(|op| op.is_change()).count()
    }

    /// Like [`Fork::expect_known_writes`].
    pub fn expect_known_writes(&self) {
        self.fork.expect_known_writes();
    }

    /// Like [`Fork::keep_alive`]. It leaves a server that is silent or has lost the fork as any call
    /// does, since the base may be gone by the next.
    pub async fn keep_alive(&mut self) -> Result<()> {
        self.start_call(false);
        self.leave_if_drained().await;
        let prepared = self.prepare().await;
        self.note_if_lost(&prepared);
        prepared?;
        if self.may_have_won() {
            return self.fork.keep_alive().await;
        }
        let elsewhere = async {
            self.server_falls_silent().await;
            self.record.replay(&self.client, self.base()).await
        };
        let renewed = tokio::select! {
            biased;
            renewed = self.fork.keep_alive() => renewed.map(|()| None),
            Ok(fork) = elsewhere => Ok(Some(fork)),
        };
        if is_lost(&renewed) {
            return self.submit(vec![Read::Sizes.into()]).await.remove(0).map(drop);
        }
        renewed.map(|rebuilt| rebuilt.into_iter().for_each(|fork| self.move_to(fork)))
    }

    /// A commit's repeat must not wait behind this.
    pub(crate) async fn renew_lease(&mut self) {
        match self.may_have_won() {
            true => drop(self.fork.keep_alive()),
            false => drop(self.keep_alive().await),
        }
    }

    /// Like [`Fork::submit`]. If the future of a change is dropped, the fork is lost until its
    /// caller asks for a [`rebuild`](Self::rebuild), which leaves that change out.
    ///
    /// An [`Op::Match`] always misses, since a rebuild needs the writes. Until its next seal the
    /// fork then names long runs of writes by their digests itself.
    pub fn submit(&mut self, mut ops: Vec<Op>) -> impl Future<Output = Vec<Result<Answer>>> + Send {
        let publishes = self.publishes.call(&ops);
        let matches = self.set_matches_aside(&mut ops);
        self.submit_unless_sent(ops, None).map(move |answers| {
            let mut answers = matches.refuse_in(answers);
            publishes.end(&mut answers, || false);
            answers
        })
    }

    /// Sends the ops of a later call now. Make those calls in the same order, with no other between
    /// them, and drop what was sent ahead of a rebuild.
    pub(crate) fn send_ahead(&self, ops: Vec<Op>) -> Option<SentAhead> {
        let takes_ops = self.is_in_step() && !self.will_try_match(&ops) && !self.is_due_to_leave();
        takes_ops.then(|| SentAhead(maybe_done(self.fork.submit(ops).boxed())))
    }

    /// Returns when the call for these ops has something to do.
    pub(crate) async fn until_due(&self, sent: &mut SentAhead) {
        tokio::select! {
            biased;
            () = &mut sent.0 => {}
            () = self.server_falls_silent() => {}
        }
    }

    pub(crate) fn submit_unless_sent(
        &mut self,
        ops: Vec<Op>,
        sent: Option<SentAhead>,
    ) -> impl Future<Output = Vec<Result<Answer>>> + Send {
        self.start_call(ops.iter().any(Op::is_change));
        async move {
            if sent.is_none() {
                self.leave_if_drained().await;
            }
            self.leave_if_sluggish(&ops, sent.is_some()).await;
            let answers = match sent {
                None if self.will_try_match(&ops) => Box::pin(self.run_matching(ops)).await,
                sent => self.run(ops, sent).await,
            };
            self.is_changing = false;
            answers
        }
    }

    async fn run(&mut self, ops: Vec<Op>, sent: Option<SentAhead>) -> Vec<Result<Answer>> {
        let answers = self.exchange(&ops, sent).await;
        self.record.note(ops, &answers);
        answers
    }

    /// Runs `ops`, and leaves it to the caller to record them.
    async fn exchange(&mut self, ops: &[Op], sent: Option<SentAhead>) -> Vec<Result<Answer>> {
        let mut answers = match (self.prepare().await, &self.standing) {
            (_, Standing::Committing(..)) => {
                let why = "a commit was abandoned: call it again to learn its outcome";
                vec![Err(Code::Unavailable.because(why)); ops.len()]
            }
            (Err(error), _) => vec![Err(error); ops.len()],
            (Ok(()), Standing::InStep) => {
                let (answers, rebuilt) = self.first_answers(ops, sent).await;
                rebuilt.into_iter().for_each(|fork| self.move_to(fork));
                answers
            }
            // A commit may have won, so no second fork may exist.
            (Ok(()), _) => self.fork.submit(ops.to_vec()).await,
        };
        for (op, answer) in ops.iter().zip(&answers) {
            match answer {
                Err(error) if op.is_change() && !error.code.is_about_content() => self.lose(error),
                answer => self.note_if_lost(answer),
            }
        }
        // A fork of a proposal may have been rebuilt on a later block.
        for answer in &mut answers {
            if let Ok(Answer::LeafBlock(blocks)) = answer {
                blocks.iter_mut().for_each(|it| *it = it.filter(|it| *it <= self.base.number));
            }
        }
        answers
    }

    /// Like [`Fork::commit`].
    pub fn commit(&mut self, metadata: Vec<u8>) -> impl Future<Output = Result<Header>> + Send {
        self.commit_expecting(metadata, ExpectedRoots::default())
    }

    /// Like [`Fork::commit_expecting`]. It tries on a new fork only once the log has barred the old
    /// one's attempt, so it never commits twice.
    pub fn commit_expecting(
        &mut self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> impl Future<Output = Result<Header>> + Send {
        let terms = CommitTerms { metadata, roots: roots.clone(), if_version: None };
        crate::fork::with_roots(roots, self.commit_on(terms))
    }

    pub(crate) fn commit_on(
        &mut self,
        terms: CommitTerms,
    ) -> impl Future<Output = Result<Header>> + Send {
        self.start_call(false);
        let follows_dropped = matches!(self.standing, Standing::Committing(..)) && !self.is_owed;
        if self.is_in_step() {
            self.start_attempt(&terms);
        }
        async move {
            let mut verdict = self.attempt(&terms).await;
            if follows_dropped && !self.may_have_won() {
                // That was the dropped call's refusal, which may be out of date.
                verdict = self.attempt(&terms).await;
            }
            for _ in 0..MAX_REBUILDS {
                match verdict.as_ref().map_err(|error| error.code) {
                    Err(Code::NotCommitted) => {}
                    Err(Code::ForkNotFound) if self.rebuilds_when_lost => {
                        self.standing = Standing::Abandoned;
                    }
                    _ => break,
                }
                verdict = self.attempt(&terms).await;
            }
            self.note_if_lost(&verdict);
            self.is_owed = matches!(self.standing, Standing::InDoubt);
            verdict
        }
    }

    /// Whether a commit has won or still may, so that the next only asks for its verdict.
    pub(crate) fn may_have_won(&self) -> bool {
        !matches!(self.standing, Standing::InStep | Standing::Abandoned)
    }

    /// Whether the present fork has every change, and can take more.
    fn is_in_step(&self) -> bool {
        matches!(self.standing, Standing::InStep) && self.loss.is_none()
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.loss.is_some()
    }

    /// Like [`Fork::publishes`].
    pub fn publishes(&self) -> Publishes {
        self.publishes.clone()
    }

    /// The commit that has ended `outcome_unknown`, until a repeat has learned its verdict.
    pub(crate) fn attempt_in_doubt(&self) -> Option<AttemptId> {
        matches!(self.standing, Standing::InDoubt).then(|| self.fork.attempt())
    }

    /// Like [`Fork::fate`].
    pub fn fate(&self) -> impl Future<Output = Result<Fate>> + Send + use<> {
        match &self.standing {
            Standing::Committing(..) | Standing::InDoubt => self.fork.fate().left_future(),
            Standing::Committed(block) => ready(Ok(Fate::Won(block.clone()))).right_future(),
            Standing::InStep | Standing::Abandoned => ready(Ok(Fate::Uncommitted)).right_future(),
        }
    }

    /// Like [`Fork::close`].
    pub fn close(self) -> impl Future<Output = ()> + Send + use<> {
        self.fork.close()
    }

    /// Makes a new fork of the same base with every acknowledged change, open checkpoints included,
    /// and checks it against the last roots that the old one gave. Ops that were answered with an
    /// error are not in it.
    pub async fn rebuild(&mut self) -> Result<()> {
        match &self.standing {
            Standing::Committing(..) | Standing::InDoubt => {
                return Err(Code::OutcomeUnknown.because("commit again first: it may have won"));
            }
            Standing::Committed(block) => return Err(became(block)),
            Standing::InStep | Standing::Abandoned => {}
        }
        self.start_call(false);
        let fork = self.record.replay(&self.client, self.base()).await?;
        self.move_to(fork);
        self.loss = None;
        Ok(())
    }

    /// Treats the last call as dropped, for a caller that could not pass its answer on. If that was
    /// a change or a seal, the fork is lost until a [`rebuild`](Self::rebuild) leaves it out.
    pub fn drop_last_call(&mut self) {
        let Some(undo) = self.last_change.take() else { return };
        self.record.undo(undo);
        // Both may have taken what the record has just lost.
        self.matching = None;
        self.moving.cancel();
        self.lose(&Code::ForkNotFound.because("a change was dropped before its answer came"));
    }

    fn start_call(&mut self, is_change: bool) {
        if std::mem::replace(&mut self.is_changing, is_change) {
            self.drop_last_call();
        }
        self.last_change = is_change.then(|| self.record.mark());
    }

    fn lose(&mut self, why: &Error) {
        self.loss.get_or_insert_with(|| Code::ForkNotFound.because(why.message.clone()));
    }

    fn note_if_lost<T>(&mut self, told: &Result<T>) {
        if let Err(error @ Error { code: Code::ForkNotFound, .. }) = told {
            self.lose(error);
        }
    }

    fn move_to(&mut self, fork: Fork) {
        (self.fork, self.standing) = (fork, Standing::InStep);
        self.rebuilds += 1;
        self.moving.cancel();
    }

    async fn prepare(&mut self) -> Result<()> {
        match (&self.standing, &self.loss) {
            (Standing::Committed(block), _) => Err(became(block)),
            (_, Some(loss)) => Err(loss.clone()),
            (Standing::Abandoned, None) => {
                let fork = self.record.replay(&self.client, self.base()).await?;
                self.move_to(fork);
                Ok(())
            }
            (Standing::InStep | Standing::Committing(..) | Standing::InDoubt, None) => Ok(()),
        }
    }

    /// The answers of this fork or of a rebuilt one, and that one if they are its.
    async fn first_answers(
        &self,
        ops: &[Op],
        sent: Option<SentAhead>,
    ) -> (Vec<Result<Answer>>, Option<Fork>) {
        if self.rebuilds_when_lost {
            self.fork.0.patience.outlast_reads();
        }
        let mut own = pin!(match sent {
            Some(sent) => output_of(sent.0).left_future(),
            None => self.fork.submit(ops.to_vec()).right_future(),
        });
        let answers = tokio::select! {
            biased;
            answers = &mut own => answers,
            () = self.server_falls_silent() => return Box::pin(self.race(own, ops)).await,
        };
        if self.rebuilds_when_lost && is_loss(&answers) {
            return Box::pin(self.race(ready(answers), ops)).await;
        }
        (answers, None)
    }

    async fn race(
        &self,
        own: impl Future<Output = Vec<Result<Answer>>>,
        ops: &[Op],
    ) -> (Vec<Result<Answer>>, Option<Fork>) {
        let mut own = pin!(own);
        let mut rebuilt = pin!(self.run_on_new_fork(ops));
        let (own, rebuilt) = tokio::select! {
            biased;
            answers = &mut own => match is_loss(&answers) {
                true => (answers, rebuilt.await),
                false => return (answers, None),
            },
            rebuilt = &mut rebuilt => match rebuilt {
                Ok((answers, fork)) => return (answers, Some(fork)),
                failed => (own.await, failed),
            },
        };
        match rebuilt {
            Ok((answers, fork)) => (answers, Some(fork)),
            Err(why) => (self.unless_it_may_return(own, ops, &why), None),
        }
    }

    /// A fork that rebuilds by itself is not lost while it has missed only reads, and only for
    /// want of a server.
    fn unless_it_may_return(
        &self,
        mut answers: Vec<Result<Answer>>,
        ops: &[Op],
        not_rebuilt: &Error,
    ) -> Vec<Result<Answer>> {
        let hope = match self.fork.0.patience.has_outlasted() {
            true if !matches!(not_rebuilt.code, Code::Overloaded | Code::Corrupt) => {
                Code::Unavailable
            }
            _ => not_rebuilt.code,
        };
        let may_return = self.rebuilds_when_lost
            && matches!(hope, Code::Unavailable | Code::Overloaded)
            && !ops.iter().zip(&answers).any(|(op, answer)| op.is_change() && is_lost(answer));
        let code = if may_return { hope } else { Code::ForkNotFound };
        for (op, answer) in ops.iter().zip(&mut answers) {
            if let Err(Error { code: Code::ForkNotFound, message }) = answer {
                let lost = code.because(format!("{message}; a rebuild gave {not_rebuilt}"));
                let was_sent = not_rebuilt.code == Code::OutcomeUnknown;
                *answer = Err(publish::after_loss(op, &lost, was_sent));
            }
        }
        answers
    }

    /// It fails as `outcome_unknown` if a fork that was lost again may have been published.
    async fn run_on_new_fork(&self, ops: &[Op]) -> Result<(Vec<Result<Answer>>, Fork)> {
        let mut why = Code::Unavailable.because("each new fork was lost too");
        let mut doubt = None;
        for _ in 0..MAX_REBUILDS {
            let replayed = async {
                let fork = self.record.open(&self.client, self.base()).await?;
                // Its server may only lack its holders for now.
                self.record.fill(&fork).await.map(|()| fork).map_err(|error| match error.code {
                    Code::ForkNotFound => Code::Unavailable.because(error.message),
                    _ => error,
                })
            };
            match replayed.await {
                Ok(fork) => {
                    let answers = fork.submit(ops.to_vec()).await;
                    if !is_loss(&answers) {
                        return Ok((answers, fork));
                    }
                    doubt = doubt.or(answers.into_iter().find(is_unknown).and_then(Result::err));
                }
                Err(error) if error.code == Code::Corrupt => return Err(doubt.unwrap_or(error)),
                Err(error) => why = error,
            }
        }
        Err(doubt.unwrap_or(why))
    }

    fn start_attempt(&mut self, terms: &CommitTerms) {
        let attempt = self.fork.attempt();
        let own = self.fork.commit_on(terms.clone());
        self.standing = Standing::Committing(attempt, own.boxed().shared());
    }

    /// One attempt's verdict: from the fork's server, or from any other if that is silent or cut off.
    async fn attempt(&mut self, terms: &CommitTerms) -> Result<Header> {
        let (attempt, own) = loop {
            match &self.standing {
                Standing::Committed(block) => return Ok(block.clone()),
                Standing::Committing(attempt, own) => break (*attempt, own.clone()),
                // Even a fork that is lost owes its caller the verdict.
                Standing::InDoubt => {}
                Standing::InStep | Standing::Abandoned => self.prepare().await?,
            }
            self.start_attempt(terms);
        };
        let borne_ms = self.client.cluster.dialer.config.liveness_ms;
        let from_another = async {
            tokio::select! {
                biased;
                () = self.server_falls_silent() => {}
                _ = until_cut_off(&self.client, &self.fork.0.link, borne_ms) => {}
            }
            match self.client.outcome(attempt).await {
                Err(error)
                    if matches!(error.code, Code::OutcomeUnknown | Code::PermissionDenied) =>
                {
                    pending().await
                }
                verdict => verdict,
            }
        };
        let (verdict, if_refused) = tokio::select! {
            biased;
            verdict = own => (verdict, Standing::InStep),
            verdict = from_another => (verdict, Standing::Abandoned),
        };
        self.standing = match &verdict {
            Ok(block) => Standing::Committed(block.clone()),
            Err(error) if error.code == Code::OutcomeUnknown => Standing::InDoubt,
            Err(_) => if_refused,
        };
        verdict
    }

    /// Returns when the fork's server falls silent, but never if there is no other server to turn
    /// to.
    async fn server_falls_silent(&self) {
        self.fork.0.link.health.falls_silent().await;
        if self.client.links().len() < 2 {
            pending().await
        }
    }
}

fn is_loss(answers: &[Result<Answer>]) -> bool {
    answers.iter().any(|answer| is_lost(answer) || is_unknown(answer))
}

/// Whether it is that of a publish whose fork was lost under it.
pub(crate) fn is_unknown(answer: &Result<Answer>) -> bool {
    answer.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown)
}

fn is_lost<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.code == Code::ForkNotFound)
}
