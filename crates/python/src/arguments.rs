//! Reading Python's arguments. A wrong type is a `TypeError`, and a wrong value `invalid_argument`.

use crate::errors::{invalid, raise};
use forkwood_client::KeyList;
use forkwood_trees::{
    BlockNumber, ExpectedRoot, ExpectedRoots, Field, Genesis, Header, Height, Item, Leaf,
    LeafIndex, Multiproof, Parent, ProposalId, TreeId, TreeKind, TreeState, Witness, Write,
};
use pyo3::{
    exceptions::PyTypeError,
    prelude::*,
    sync::PyOnceLock,
    types::{
        PyByteArray, PyBytes, PyDict, PyInt, PyList, PyMapping, PyMemoryView, PyString, PyTuple,
    },
};

type Object<'py> = Bound<'py, PyAny>;

pub trait FromPython: Sized {
    fn read(object: &Object) -> PyResult<Self>;
}

/// Lets a method take a type of another crate.
pub struct Arg<T>(pub T);

impl<T: FromPython> FromPyObject<'_, '_> for Arg<T> {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        T::read(&object).map(Self)
    }
}

fn mistyped(object: &Object, expected: &str) -> PyErr {
    let given = object.get_type().name().map(|name| name.to_string()).unwrap_or_default();
    PyTypeError::new_err(format!("expected {expected}, not {given}"))
}

fn integer<'a, 'py>(object: &'a Object<'py>) -> PyResult<&'a Bound<'py, PyInt>> {
    object.cast().map_err(|_| mistyped(object, "an int"))
}

/// It compares first, since a conversion that fails makes an exception.
fn as_small(object: &Object) -> Option<u64> {
    static MOST: PyOnceLock<Py<PyInt>> = PyOnceLock::new();
    let most = MOST.get_or_init(object.py(), || PyInt::new(object.py(), u64::MAX).unbind());
    object.cast_exact::<PyInt>().ok()?.le(most).ok()?.then(|| object.extract().ok())?
}

impl FromPython for Field {
    fn read(object: &Object) -> PyResult<Self> {
        if let Some(small) = as_small(object) {
            return Ok(small.into());
        }
        // The stable ABI has no cheaper way to a wide integer's digits.
        static TO_BYTES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = object.py();
        let to_bytes = TO_BYTES.get_or_try_init(py, || {
            py.get_type::<PyInt>().getattr("to_bytes").map(Bound::unbind)
        })?;
        let bytes = to_bytes.bind(py).call1((integer(object)?, 32));
        let bytes = bytes.map_err(|_| invalid("a field is negative, or has over 256 bits"))?;
        Ok(Self::new(bytes.cast::<PyBytes>()?.as_bytes().try_into()?))
    }
}

macro_rules! numbers {
    ($($type:ty: $bits:literal, $wrap:expr;)*) => {$(
        impl FromPython for $type {
            fn read(object: &Object) -> PyResult<Self> {
                let outside = |_| invalid(format!("{object} is not from 0 to 2^{} - 1", $bits));
                integer(object)?.extract().map($wrap).map_err(outside)
            }
        }
    )*};
}

numbers! {
    u8: 8, |number: u8| number;
    u32: 32, |number: u32| number;
    u64: 64, |number: u64| number;
    BlockNumber: 64, BlockNumber;
    Height: 64, Height;
    LeafIndex: 64, LeafIndex;
}

impl FromPython for ProposalId {
    fn read(object: &Object) -> PyResult<Self> {
        object.extract::<&str>()?.parse().map_err(raise)
    }
}

impl FromPython for Parent {
    fn read(object: &Object) -> PyResult<Self> {
        if object.is_instance_of::<PyString>() {
            ProposalId::read(object).map(Self::Proposal)
        } else if object.is_instance_of::<PyInt>() {
            BlockNumber::read(object).map(Self::Block)
        } else {
            Err(mistyped(object, "a block's number or a proposal's id"))
        }
    }
}

/// Reads each element of an iterable, or each pair of a mapping.
fn each<T>(object: &Object, read: impl Fn(&Object) -> PyResult<T>) -> PyResult<Vec<T>> {
    // These iterate as small ints, so one hash would be taken for 32 leaves.
    if object.is_instance_of::<PyBytes>()
        || object.is_instance_of::<PyByteArray>()
        || object.is_instance_of::<PyMemoryView>()
    {
        return Err(mistyped(object, "a list"));
    }
    // The check runs Python code, and so signal handlers, whose exceptions a cast would swallow.
    let is_mapping = object.is_instance_of::<PyDict>()
        || !is_record(object) && object.is_instance(&object.py().get_type::<PyMapping>())?;
    let elements = match is_mapping {
        true => object.call_method0(pyo3::intern!(object.py(), "items"))?.try_iter(),
        false => object.try_iter(),
    };
    elements?.map(|element| read(&element?)).collect()
}

impl<T: FromPython> FromPython for Vec<T> {
    fn read(object: &Object) -> PyResult<Self> {
        each(object, T::read)
    }
}

pub fn is_record(object: &Object) -> bool {
    object.is_instance_of::<PyTuple>() || object.is_instance_of::<PyList>()
}

/// The parts of a tuple, or of the list that JSON has made of one.
fn parts<'py, const N: usize>(object: &Object<'py>, name: &str) -> PyResult<[Object<'py>; N]> {
    if !is_record(object) {
        return Err(mistyped(object, name));
    }
    object.extract().map_err(|_| invalid(format!("expected {name}, which has {N} parts")))
}

macro_rules! records {
    ($($type:ident { $($part:ident),* })*) => {$(
        impl FromPython for $type {
            fn read(object: &Object) -> PyResult<Self> {
                let [$($part),*] = parts(object, concat!("a ", stringify!($type)))?;
                Ok(Self { $($part: FromPython::read(&$part)?),* })
            }
        }
    )*};
}

records! {
    TreeState { root, size }
    Leaf { key, value, next_key, next_index }
    Witness { index, leaf, path }
    Multiproof { size, leaves, siblings }
}

impl FromPython for (LeafIndex, Leaf) {
    fn read(object: &Object) -> PyResult<Self> {
        let [index, leaf] = parts(object, "a pair of an index and a leaf")?;
        Ok((LeafIndex::read(&index)?, Leaf::read(&leaf)?))
    }
}

/// A map takes only pairs, since a bare key would set its slot to zero.
pub fn items(object: &Object, genesis: &Genesis, tree: TreeId) -> PyResult<Vec<Item>> {
    if genesis.tree(tree).map_err(raise)?.kind != TreeKind::IndexedMap {
        return each(object, |key| Field::read(key).map(Item::from));
    }
    each(object, |pair| {
        let [key, value] = parts(pair, "a pair of a key and a value")?;
        Ok(Item { key: Field::read(&key)?, value: Field::read(&value)? })
    })
}

fn by_tree<T>(
    object: &Object,
    genesis: &Genesis,
    read: impl Fn(&Object, TreeId) -> PyResult<T>,
) -> PyResult<Vec<(TreeId, T)>> {
    each(object, |pair| {
        let [name, value] = parts(pair, "a pair of a tree's name and its part")?;
        let tree = genesis.tree_named(name.extract()?).map_err(raise)?;
        Ok((tree, read(&value, tree)?))
    })
}

pub fn write(object: &Object, genesis: &Genesis) -> PyResult<Write> {
    Ok(Write { trees: by_tree(object, genesis, |list, tree| items(list, genesis, tree))? })
}

/// Every tree's state, in genesis order.
pub fn roots(object: &Object, genesis: &Genesis) -> PyResult<Vec<TreeState>> {
    let given = by_tree(object, genesis, |state, _| TreeState::read(state))?;
    let states = genesis.iter().map(|(id, spec)| {
        let state = given.iter().find(|(tree, _)| *tree == id).map(|(_, state)| *state);
        state.ok_or_else(|| invalid(format!("the roots lack the tree {:?}", spec.name)))
    });
    states.collect()
}

pub fn expected_roots(object: Option<&Object>, genesis: &Genesis) -> PyResult<ExpectedRoots> {
    let given =
        object.map(|it| by_tree(it, genesis, |state, _| TreeState::read(state))).transpose()?;
    let expect = |(tree, TreeState { root, size })| ExpectedRoot { tree, root, size: Some(size) };
    Ok(ExpectedRoots(given.into_iter().flatten().map(expect).collect()))
}

pub fn header(object: &Object, genesis: &Genesis) -> PyResult<Header> {
    let [number, parent, height, trees, metadata] = parts(object, "a Header")?;
    Ok(Header {
        number: BlockNumber::read(&number)?,
        parent: BlockNumber::read(&parent)?,
        height: Height::read(&height)?,
        trees: roots(&trees, genesis)?,
        metadata: metadata.extract()?,
    })
}

pub fn key_list(object: &Object, genesis: &Genesis) -> PyResult<KeyList> {
    by_tree(object, genesis, |keys, _| Ok(Vec::<Field>::read(keys)?.into())).map(KeyList)
}
