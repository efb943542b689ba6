//! A value that is made from files, and made again when they change.

use forkwood_trees::{Error, Result};
use parking_lot::Mutex;
use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

/// The files are read at most this often, and only when the value is wanted.
const CHECK_PERIOD: Duration = Duration::from_secs(1);

type Load<T> = Box<dyn Fn() -> Result<T> + Send + Sync>;

/// A value that is loaded from files, such as certificates, and loaded again when they change.
pub struct Reloading<T> {
    paths: Vec<PathBuf>,
    load: Load<T>,
    check_change: Load<()>,
    on_failure: fn(Error),
    current: Mutex<Arc<T>>,
    checked: Mutex<Checked>,
}

struct Checked {
    at: Instant,
    /// Compared whole, since a copy may keep an old time and a link may be pointed elsewhere.
    contents: Vec<Option<Vec<u8>>>,
}

impl<T> Reloading<T> {
    /// Calls `load` now, and fails if that does. [`Reloading::current`] calls it again when the
    /// content of one of `paths` has changed.
    pub fn new(
        paths: Vec<PathBuf>,
        load: impl Fn() -> Result<T> + Send + Sync + 'static,
    ) -> Result<Self> {
        let checked = Mutex::new(Checked::now(&paths));
        Ok(Self {
            current: Mutex::new(Arc::new(load()?)),
            paths,
            load: Box::new(load),
            check_change: Box::new(|| Ok(())),
            on_failure: drop,
            checked,
        })
    }

    /// Changed files must also pass `check` before they replace a value.
    pub fn checking(self, check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { check_change: Box::new(check), ..self }
    }

    /// `on_failure` is told once of each change that cannot be loaded.
    pub fn reporting(self, on_failure: fn(Error)) -> Self {
        Self { on_failure, ..self }
    }

    /// Files that cannot be loaded, such as a new certificate whose key has yet to come, leave the
    /// last good value in use.
    pub fn current(&self) -> Arc<T> {
        if let Some(mut checked) = self.checked.try_lock()
            && checked.at.elapsed() >= CHECK_PERIOD
        {
            let earlier = std::mem::replace(&mut *checked, Checked::now(&self.paths));
            if earlier.contents != checked.contents {
                match (self.check_change)().and_then(|()| (self.load)()) {
                    Ok(value) => *self.current.lock() = Arc::new(value),
                    Err(error) => (self.on_failure)(error),
                }
            }
        }
        self.current.lock().clone()
    }
}

impl Checked {
    fn now(paths: &[PathBuf]) -> Self {
        Self {
            at: Instant::now(),
            contents: paths.iter().map(|path| fs::read(path).ok()).collect(),
        }
    }
}
