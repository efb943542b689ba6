//! An open file reads on when it is deleted or replaced, so only the next start would miss it.

use crate::{Disk, File, Map, PAGE_BYTES, at, parent};
use std::io;

const STEP_BYTES: u64 = 1 << 20;

impl File {
    /// If its path no longer leads to this file, durably puts a copy there and returns that, which
    /// must take this one's place. Nothing may write to the file meanwhile. It blocks.
    pub fn put_back(&self, through: &Disk) -> io::Result<Option<Self>> {
        if through.is_read_only || self.is_at_its_path()? {
            return Ok(None);
        }
        let (disk, path) = (through.without_reserves(), self.path());
        let staged = path.with_added_extension("tmp");
        let copied = disk.create(&staged).and_then(|copy| self.copy_to(&copy));
        // Half a copy would keep a full disk full.
        copied.inspect_err(|_| drop(disk.remove_all(&staged)))?;
        disk.rename(&staged, path)?;
        disk.sync_dir(parent(path))?;
        self.disk.open(path).map(Some)
    }

    /// Whether `map` is a mapping of this very file.
    pub fn is_behind(&self, map: &Map) -> bool {
        map.is_of(&self.file)
    }

    fn is_at_its_path(&self) -> io::Result<bool> {
        let own = rustix::fs::fstat(&self.file)?;
        match self.disk.place(self.path()).and_then(|place| place.stat()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => {
                at(self.path(), found).map(|it| (it.st_dev, it.st_ino) == (own.st_dev, own.st_ino))
            }
        }
    }

    /// Zeros become holes. So does a page that cannot be read, which then fails its checksums.
    fn copy_to(&self, copy: &Self) -> io::Result<()> {
        let len = self.len()?;
        for start in (0..len).step_by(STEP_BYTES as usize) {
            let mut bytes = vec![0; STEP_BYTES.min(len - start) as usize];
            let is_read = self.read_at(&mut bytes, start).is_ok();
            for (offset, page) in (start..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
                let is_read = is_read || self.read_at(page, offset).is_ok();
                if is_read && page.iter().any(|&byte| byte != 0) {
                    copy.write_at(page, offset)?;
                }
            }
        }
        copy.set_len(len)?;
        copy.sync()
    }
}
