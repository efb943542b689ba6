//! What a bad disk does to the files of a data directory.

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const PAGE_BYTES: usize = 4096;
/// Damage to the records of the base is what can reach an answer, so it is drawn more often.
const RECORDS_WEIGHT: u32 = 4;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Damage {
    FlipBit,
    ZeroPage,
    Truncate,
    /// A page has its earlier content.
    LostWrite,
    /// A page has the content of another, of the same file or of one beside it.
    MisdirectedWrite,
    /// A file or a whole directory has its earlier content.
    OlderFile,
    /// Some files are from one moment and the rest from another, as a copy of a running server's.
    MixedFiles,
    MissingFile,
}

impl Damage {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// The others change a file's length, which no disk does under a running server.
    pub fn can_hit_a_running_server(self) -> bool {
        !matches!(self, Self::Truncate | Self::OlderFile | Self::MixedFiles)
    }
}

/// A data directory that nothing is writing to.
pub struct Target<'a> {
    pub dir: &'a Path,
    /// An earlier copy of `dir`.
    pub older: &'a Path,
    /// Only what lies at or under this path in `dir` is hit.
    pub place: &'a str,
}

impl Target<'_> {
    /// Says what it did. Fails if there is no file that this kind of damage would change.
    pub fn inflict(&self, damage: Damage, rng: &mut impl Rng) -> Result<String> {
        match damage {
            Damage::FlipBit => {
                let (name, bytes) = self.choose_file(rng, has_content)?;
                // Preallocated space holds nothing that could be served.
                let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
                let offset = rng.random_range(0..=used);
                let bit = rng.random_range(0..8);
                self.overwrite(&name, offset, &[bytes[offset] ^ 1 << bit])?;
                Ok(format!("bit {bit} of byte {offset} of {}", name.display()))
            }
            Damage::ZeroPage => {
                let (name, bytes) = self.choose_file(rng, has_content)?;
                self.replace_page(&name, &bytes, &[], rng)
            }
            Damage::Truncate => {
                let (name, bytes) = self.choose_file(rng, has_content)?;
                let length = rng.random_range(0..bytes.len());
                fs::write(self.dir.join(&name), &bytes[..length])?;
                Ok(format!("{} is cut to {length} bytes", name.display()))
            }
            Damage::LostWrite => {
                let (name, bytes) =
                    self.choose_file(rng, |name, now| self.has_changed(name, now))?;
                self.replace_page(&name, &bytes, &fs::read(self.older.join(&name))?, rng)
            }
            Damage::MisdirectedWrite => self.misdirect(rng),
            Damage::OlderFile => {
                let (file, _) = self.choose_file(rng, |name, now| self.has_changed(name, now))?;
                let parent = file.parent().filter(|dir| *dir != Path::new("") && rng.random());
                let name = parent.unwrap_or(&file);
                self.put_back(self.both_moments().iter().filter(|file| file.starts_with(name)))?;
                Ok(format!("{} is older", name.display()))
            }
            Damage::MixedFiles if rng.random() => {
                let files = self.both_moments();
                let (copied_first, copied_last) = files.split_at(rng.random_range(1..files.len()));
                let (older, side) =
                    if rng.random() { (copied_first, "before") } else { (copied_last, "from") };
                self.put_back(older.iter())?;
                Ok(format!("the files {side} {} are older", copied_last[0].display()))
            }
            Damage::MixedFiles => {
                let mut files = self.both_moments();
                files.retain(|_| rng.random_ratio(1, 4));
                self.put_back(files.iter())?;
                Ok(format!("these are older: {files:?}"))
            }
            Damage::MissingFile => {
                let (name, _) = self.choose_file(rng, |_, _| true)?;
                fs::remove_file(self.dir.join(&name))?;
                Ok(format!("{} is missing", name.display()))
            }
        }
    }

    fn misdirect(&self, rng: &mut impl Rng) -> Result<String> {
        let (name, bytes) = self.choose_file(rng, has_content)?;
        let mut alike = names_under(self.dir, "");
        alike.retain(|other| *other != name && kind_of(other) == kind_of(&name));
        let (source, content) = match alike.choose(rng).filter(|_| rng.random_ratio(2, 3)) {
            Some(other) => (other.display().to_string(), fs::read(self.dir.join(other))?),
            None if bytes.len() > PAGE_BYTES => {
                let pages = rng.random_range(1..bytes.len().div_ceil(PAGE_BYTES));
                let (head, tail) = bytes.split_at(pages * PAGE_BYTES);
                let shifted = [&page_aligned(tail), head].concat();
                (format!("its own pages, {pages} further on"), shifted)
            }
            None => {
                let (other, content) = self.choose_file(rng, has_content)?;
                (other.display().to_string(), content)
            }
        };
        let reach = bytes.len().min(content.len().next_multiple_of(PAGE_BYTES));
        Ok(format!("{}, from {source}", self.replace_page(&name, &bytes[..reach], &content, rng)?))
    }

    /// Gives one page of a file, which now holds `bytes`, the content that `other` has there.
    fn replace_page(
        &self,
        name: &Path,
        bytes: &[u8],
        other: &[u8],
        rng: &mut impl Rng,
    ) -> Result<String> {
        let mut other = other.to_vec();
        other.resize(bytes.len(), 0);
        let pages = bytes.chunks(PAGE_BYTES).zip(other.chunks(PAGE_BYTES)).enumerate();
        let differing: Vec<_> = pages.filter(|(_, (own, other))| own != other).collect();
        let &(page, (_, content)) = differing.choose(rng).context("no page would change")?;
        self.overwrite(name, page * PAGE_BYTES, content)?;
        Ok(format!("page {page} of {}", name.display()))
    }

    fn overwrite(&self, name: &Path, offset: usize, bytes: &[u8]) -> Result<()> {
        let file = File::options().write(true).open(self.dir.join(name))?;
        Ok(file.write_all_at(bytes, offset as u64)?)
    }

    /// Draws a kind of file first, so that the rare kinds are hit as often as the common ones.
    fn choose_file(
        &self,
        rng: &mut impl Rng,
        fits: impl Fn(&Path, &[u8]) -> bool,
    ) -> Result<(PathBuf, Vec<u8>)> {
        let mut kinds: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for name in names_under(self.dir, self.place) {
            let bytes = fs::read(self.dir.join(&name))?;
            if fits(&name, &bytes) {
                kinds.entry(kind_of(&name)).or_default().push((name, bytes));
            }
        }
        let kinds: Vec<_> = kinds.into_iter().collect();
        let weight = |(kind, _): &(String, _)| {
            if kind.ends_with(".leaves") || kind.ends_with(".nodes") { RECORDS_WEIGHT } else { 1 }
        };
        let (_, files) = kinds.choose_weighted(rng, weight).context("no file would change")?;
        Ok(files.choose_weighted(rng, |(_, bytes)| 1 + bytes.len().isqrt())?.clone())
    }

    fn has_changed(&self, name: &Path, now: &[u8]) -> bool {
        fs::read(self.older.join(name)).is_ok_and(|older| older != now)
    }

    /// The files that exist now or did in the older copy, in the order of their names.
    fn both_moments(&self) -> Vec<PathBuf> {
        let names = [self.dir, self.older].into_iter().flat_map(|dir| names_under(dir, self.place));
        names.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Makes these files what they are in the older copy, which may mean missing.
    fn put_back<'n>(&self, names: impl Iterator<Item = &'n PathBuf>) -> Result<()> {
        for name in names {
            let (older, file) = (self.older.join(name), self.dir.join(name));
            if older.exists() {
                fs::create_dir_all(file.parent().unwrap_or(self.dir))?;
                fs::copy(older, file)?;
            } else {
                fs::remove_file(file)?;
            }
        }
        Ok(())
    }
}

/// The files at or under `place`, relative to `dir`. Nothing reads a log that has been set aside.
fn names_under(dir: &Path, place: &str) -> Vec<PathBuf> {
    let files = files_under(&dir.join(place));
    let names = files.iter().filter_map(|file| file.strip_prefix(dir).ok());
    names.filter(|name| !name.starts_with("raft/damaged-log")).map(Path::to_path_buf).collect()
}

/// A file's name without its numbers.
fn kind_of(name: &Path) -> String {
    name.to_string_lossy().replace(|c: char| c.is_ascii_digit(), "")
}

fn has_content(_: &Path, bytes: &[u8]) -> bool {
    bytes.iter().any(|&byte| byte != 0)
}

fn page_aligned(bytes: &[u8]) -> Vec<u8> {
    let mut padded = bytes.to_vec();
    padded.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
    padded
}

/// The files at or under a path, in a fixed order. A running server may remove some meanwhile.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    let entries =
        walkdir::WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}
