//! A view that trusts no server: it executes on a block's witness, and works out the roots itself.

use super::base::{BaseReader, Source};
use super::overlay::Overlay;
use super::{ExecutorView, KeyList, Mode};
use crate::Client;
use forkwood_trees::{
    Answer, Code, Error, Header, Op, Result, TreeState, WitnessOf, WitnessRequest,
};
use forkwood_witness::PartialState;
use parking_lot::Mutex;

pub(super) struct Verifying {
    state: Mutex<PartialState>,
    /// The first key that the witness lacked, or write that was refused. An executor that went on
    /// past it must get no roots.
    failure: std::sync::OnceLock<Error>,
}

impl ExecutorView {
    /// A view of `base` for validating the published fork that is said to have `trees`, and whose
    /// builder read `keys`. It fetches that fork's witness, and checks it against `base`, which must
    /// come from a source that you trust. Execute the block, and compare [`roots`](Self::roots) with
    /// `trees`.
    pub async fn open_verifying(
        client: &Client,
        base: Header,
        trees: Vec<TreeState>,
        keys: &KeyList,
    ) -> Result<Self> {
        let of = WitnessOf::Published { base: base.number.into(), trees };
        let request = WitnessRequest { of, reads: keys.0.clone(), with_writes: false };
        let state = client.verified_state(&request, &base.trees).await?;
        Ok(Self::verifying(state, base))
    }

    /// A view that needs no server, on a witness from anywhere. `base` is only what
    /// [`base`](Self::base) gives.
    ///
    /// It reads, writes and gives roots and insertion witnesses as any view does, but cannot publish,
    /// seal or commit. A key that the witness lacks is `unavailable`, and so is every later call.
    /// Roots are hashed on the calling thread, which for a large block takes some tenths of a second.
    pub fn verifying(state: PartialState, base: Header) -> Self {
        let (parent, overlay) = (base.number.into(), Overlay::new(&base.trees));
        let base = BaseReader::of(Source::Witness(state.genesis()), base, parent, 1);
        Self::new(base, overlay, Mode::Verifying(Verifying::new(state)))
    }

    #[inline]
    pub(super) fn as_verifying(&self) -> Option<&Verifying> {
        if let Mode::Verifying(verifying) = &self.0.mode { Some(verifying) } else { None }
    }
}

impl Verifying {
    fn new(state: PartialState) -> Self {
        Self { state: Mutex::new(state), failure: <_>::default() }
    }

    pub fn branch(&self) -> Result<Self> {
        self.call(|state| Ok(Self::new(state.clone())))
    }

    pub fn depth(&self) -> u32 {
        self.state.lock().depth()
    }

    #[inline]
    pub fn check_sound(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |failure| Err(failure.clone()))
    }

    /// Makes one of the view's own calls. As on a fork, a write that the state refuses ends the view.
    #[inline]
    pub fn call<T>(&self, call: impl FnOnce(&mut PartialState) -> Result<T>) -> Result<T> {
        let mut state = self.state.lock();
        self.check_sound()?;
        call(&mut state).inspect_err(|error| {
            if !matches!(error.code, Code::InvalidArgument | Code::NoCheckpoint) {
                self.failure.get_or_init(|| error.clone());
            }
        })
    }

    /// An op's refusal is only its own answer, unless the witness lacks what it needs.
    pub fn submit(&self, ops: &[Op]) -> Vec<Result<Answer>> {
        let mut state = self.state.lock();
        let mut answers = state.run(ops);
        for answer in &mut answers {
            *answer = self.check_sound().and(std::mem::replace(answer, Ok(Answer::Written)));
            if let Err(lack @ Error { code: Code::Unavailable, .. }) = answer {
                self.failure.get_or_init(|| lack.clone());
            }
        }
        answers
    }
}
