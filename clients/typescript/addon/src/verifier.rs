//! `forkwood_witness` as two classes. Each can be closed, since the garbage collector does not know
//! how large it is.

use crate::convert::{self, State, Tree, field, invalid, thrown};
use forkwood_trees::{Code, Genesis, Item, TreeId, TreeState};
use forkwood_witness::{self as witness, steps::Step};
use napi::bindgen_prelude::{AsyncTask, Buffer, Env, Result, Task, ToNapiValue, TypeName};
use napi_derive::napi;
use std::panic::catch_unwind;

type Check<T> = fn(&[u8], &Genesis, &[TreeState], u64) -> forkwood_trees::Result<T>;

/// The check of a witness, on one of Node's threads.
pub struct Checking<T> {
    /// A copy, which JavaScript cannot change meanwhile.
    witness: Vec<u8>,
    genesis: Genesis,
    parent: Vec<TreeState>,
    memory_bytes: u64,
    check: Check<T>,
}

impl<T: ToNapiValue + TypeName + Send + 'static> Checking<T> {
    fn start(
        witness: &[u8],
        trees: Vec<Tree>,
        parent: &[State],
        memory_bytes: f64,
        check: Check<T>,
    ) -> Result<AsyncTask<Self>> {
        let (genesis, parent) = (convert::genesis(trees)?, convert::tree_states(parent)?);
        Ok(AsyncTask::new(Self {
            witness: witness.into(),
            genesis,
            parent,
            memory_bytes: memory_bytes as u64,
            check,
        }))
    }
}

impl<T: ToNapiValue + TypeName + Send + 'static> Task for Checking<T> {
    type Output = T;
    type JsValue = T;

    fn compute(&mut self) -> Result<T> {
        let Self { witness, genesis, parent, memory_bytes, check } = &*self;
        let panicked = |_| Err(Code::Corrupt.because("the verifier has failed on this witness"));
        catch_unwind(|| check(witness, genesis, parent, *memory_bytes))
            .unwrap_or_else(panicked)
            .map_err(thrown)
    }

    fn resolve(&mut self, _: Env, checked: T) -> Result<T> {
        Ok(checked)
    }
}

fn unless_closed<T>(held: &mut Option<T>) -> Result<&mut T> {
    held.as_mut().ok_or_else(|| invalid("it is closed"))
}

#[napi]
pub struct PartialState(Option<witness::PartialState>);

#[napi(catch_unwind)]
pub fn verify(
    witness: &[u8],
    trees: Vec<Tree>,
    parent: Vec<State>,
    memory_bytes: f64,
) -> Result<AsyncTask<Checking<PartialState>>> {
    Checking::start(witness, trees, &parent, memory_bytes, |witness, genesis, parent, bytes| {
        Ok(PartialState(Some(witness::PartialState::verify_within(
            witness, genesis, parent, bytes,
        )?)))
    })
}

#[napi]
impl PartialState {
    #[napi(catch_unwind)]
    pub fn get(&mut self, tree: u8, key: &[u8]) -> Result<Option<Buffer>> {
        let value = unless_closed(&mut self.0)?.get(TreeId(tree), field(key)?);
        Ok(value.map_err(thrown)?.map(convert::bytes))
    }

    #[napi(catch_unwind)]
    pub fn write(&mut self, tree: u8, key: &[u8], value: &[u8]) -> Result<()> {
        let item = Item { key: field(key)?, value: field(value)? };
        unless_closed(&mut self.0)?.write(TreeId(tree), item).map_err(thrown)
    }

    #[napi(catch_unwind)]
    pub fn checkpoint(&mut self) -> Result<u32> {
        Ok(unless_closed(&mut self.0)?.checkpoint())
    }

    #[napi(catch_unwind)]
    pub fn revert(&mut self) -> Result<u32> {
        unless_closed(&mut self.0)?.revert().map_err(thrown)
    }

    #[napi(catch_unwind)]
    pub fn keep(&mut self) -> Result<u32> {
        unless_closed(&mut self.0)?.keep().map_err(thrown)
    }

    #[napi(catch_unwind)]
    pub fn roots(&mut self) -> Result<Vec<State>> {
        unless_closed(&mut self.0)?.roots().map(convert::states).map_err(thrown)
    }

    #[napi(catch_unwind)]
    pub fn copy(&mut self) -> Result<PartialState> {
        Ok(Self(Some(unless_closed(&mut self.0)?.clone())))
    }

    #[napi]
    pub fn close(&mut self) {
        self.0 = None;
    }
}

#[napi]
pub struct Replay(Option<witness::Replay>);

/// An item, or so many positions of padding.
#[napi(object)]
pub struct WrittenStep {
    pub key: Option<Buffer>,
    pub value: Option<Buffer>,
    pub padding: Option<u32>,
}

#[napi(catch_unwind)]
pub fn replay(
    witness: &[u8],
    trees: Vec<Tree>,
    parent: Vec<State>,
    memory_bytes: f64,
) -> Result<AsyncTask<Checking<Replay>>> {
    Checking::start(witness, trees, &parent, memory_bytes, |witness, genesis, parent, bytes| {
        Ok(Replay(Some(witness::Replay::start_within(witness, genesis, parent, bytes)?)))
    })
}

#[napi]
impl Replay {
    #[napi(catch_unwind)]
    pub fn steps(&mut self, tree: u8, count: u32) -> Result<Vec<WrittenStep>> {
        let steps = unless_closed(&mut self.0)?.steps(TreeId(tree)).take(count as usize);
        let written = |step| match step {
            Step::Item(Item { key, value }) => {
                let [key, value] = [key, value].map(|it| Some(convert::bytes(it)));
                WrittenStep { key, value, padding: None }
            }
            Step::Padding(count) => WrittenStep { key: None, value: None, padding: Some(count) },
        };
        Ok(steps.map(written).collect())
    }

    /// The low leaves and the insertions, each [`convert::packed`].
    #[napi(catch_unwind)]
    pub fn insert(&mut self, tree: u8, count: u32) -> Result<Vec<Buffer>> {
        let inserted = unless_closed(&mut self.0)?.insert(TreeId(tree), count as usize);
        let inserted = inserted.map_err(thrown)?;
        Ok(vec![convert::packed(&inserted.low_leaves), convert::packed(&inserted.insertions)])
    }

    #[napi(catch_unwind)]
    pub fn finish(&mut self) -> Result<Vec<State>> {
        let replay = self.0.take().ok_or_else(|| invalid("it is closed"))?;
        replay.finish().map(convert::states).map_err(thrown)
    }

    #[napi]
    pub fn close(&mut self) {
        self.0 = None;
    }
}
