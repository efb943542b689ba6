//! A key of a view's call. An executor reads a key and then writes it, mostly as the same object,
//! and to convert a wide `int` takes longer than the view does to find it.

use crate::arguments::FromPython;
use forkwood_trees::Field;
use parking_lot::Mutex;
use pyo3::{prelude::*, types::PyInt};

/// A prime, since addresses are aligned.
const PLACES: usize = 61;

type Converted = (Py<PyInt>, Field);

/// Each is at the place that its address gives, which no other object can have while it is held.
static RECENT: Mutex<[Option<Converted>; PLACES]> = Mutex::new([const { None }; PLACES]);

pub struct Key(pub Field);

impl FromPython for Key {
    fn read(object: &Bound<PyAny>) -> PyResult<Self> {
        // A conversion may collect garbage, and so run any Python code under the lock.
        let (Ok(int), Some(mut recent)) = (object.cast_exact::<PyInt>(), RECENT.try_lock()) else {
            return Field::read(object).map(Self);
        };
        Ok(Self(match &mut recent[int.as_ptr().addr() % PLACES] {
            Some((known, field)) if known.is(int) => *field,
            place => place.insert((int.clone().unbind(), Field::read(object)?)).1,
        }))
    }
}
