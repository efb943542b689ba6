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
    /// They are tried again, since a certificate may only have come before its time.
    were_refused: bool,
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
            let are_new = earlier.contents != checked.contents;
            if are_new || earlier.were_refused {
                let loaded = (self.check_change)().and_then(|()| (self.load)());
                checked.were_refused = loaded.is_err();
                match loaded {
                    Ok(value) => *self.current.lock() = Arc::new(value),
                    Err(error) if are_new => (self.on_failure)(error),
                    Err(_told_before) => {}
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
            were_refused: false,
        }
    }
}

#[test]
fn a_change_that_comes_too_early_is_taken_in_its_time() {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    static CLOCK: AtomicU32 = AtomicU32::new(0);
    let early = || forkwood_trees::Code::InvalidArgument.because("it is not valid yet");
    let value = Reloading::new(vec![PathBuf::new()], || Ok(CLOCK.load(Relaxed))).unwrap();
    let value = value.checking(move || (CLOCK.load(Relaxed) > 1).then_some(()).ok_or_else(early));
    value.checked.lock().contents.clear();
    for (time, loaded_at) in [(1, 0), (2, 2), (3, 2)] {
        CLOCK.store(time, Relaxed);
        value.checked.lock().at -= CHECK_PERIOD;
        assert_eq!(*value.current(), loaded_at);
    }
}
