//! Reading a followed backup again and again, so that only a sound one is called current.

use super::files::Files;
use crate::{checking, share::Share, shares};
use anyhow::Result;
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

/// Its files are listed, and read, this often.
const LIST_PERIOD: Duration = Duration::from_secs(1);
const READ_PERIOD: Duration = Duration::from_secs(3600);
/// Neither takes more than one part in so many of the time.
const TIME_SHARE: u32 = 20;

pub struct Watch {
    files: Arc<Mutex<Files>>,
    /// The shares that it can see, or the whole backup.
    pub dirs: Vec<PathBuf>,
    /// When the last reading of all that began. `None` before the first has ended, and from when a
    /// file is seen to have been written until the next has.
    sound_at: Mutex<Option<Instant>>,
}

impl Watch {
    /// It blocks.
    pub fn of(dir: &Path) -> Result<Self> {
        let files = Files::since_first_followed(dir)?;
        let dirs = files.dirs.clone();
        Ok(Self { files: Arc::new(files.into()), dirs, sound_at: None.into() })
    }

    pub fn sound_at(&self) -> Option<Instant> {
        *self.sound_at.lock()
    }

    /// Ends once the backup lacks something, or is damaged, or else once `stop` has. That comes only
    /// after a last look. The log's new entries do not wait for any of this.
    pub async fn until(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let (mut stop, mut is_stopped) = (std::pin::pin!(stop), false);
        let mut read_after = Instant::now();
        loop {
            let (began, files) = (Instant::now(), self.files.clone());
            let is_written = spawn_blocking(move || files.lock().check()).await??;
            let pause = LIST_PERIOD.max(TIME_SHARE * began.elapsed());
            if is_written {
                *self.sound_at.lock() = None;
            }
            if is_written || !is_stopped && began >= read_after {
                tokio::select! {
                    read = read(self.dirs.clone()) => {
                        read?;
                        *self.sound_at.lock() = Some(began);
                        read_after = began + READ_PERIOD.max(TIME_SHARE * began.elapsed());
                    }
                    () = &mut stop, if !is_stopped => {
                        is_stopped = true;
                        continue;
                    }
                }
            }
            if is_stopped {
                return Ok(());
            }
            is_stopped = tokio::time::timeout(pause, &mut stop).await.is_ok();
        }
    }
}

/// As `verify` does.
async fn read(dirs: Vec<PathBuf>) -> Result<()> {
    let check = async move {
        dirs.iter().try_for_each(|dir| checking::notes(dir).map(drop))?;
        match shares::is_one(&dirs[0]) {
            true => checking::shares(&dirs, &|_, _| ()).await.map(drop),
            false => checking::store(&Share::in_dir(&dirs[0]), &|_, _| ()).await.map(drop),
        }
    };
    spawn_blocking(move || Handle::current().block_on(check)).await?
}
