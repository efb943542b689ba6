//! Small files that are replaced as a whole, and end in a line with their checksum.
//!
//! Releases up to 0.5.0 wrote the content alone, which is read as it is. A flipped bit spares either
//! the line's label or its checksum, so it cannot make a file pass for one of those.

use crate::Disk;
use std::{io, path::Path};
use xxhash_rust::xxh3::xxh3_64;

const LABEL: &[u8] = b"\nxxh3 ";
const CHECKSUM_BYTES: usize = 17;

fn checksum(content: &[u8]) -> Vec<u8> {
    format!("{:016x}\n", xxh3_64(content)).into_bytes()
}

fn sealed(content: &[u8]) -> Vec<u8> {
    [content, LABEL, &checksum(content)].concat()
}

/// `None` if it is damaged.
fn content(file: &[u8]) -> Option<&[u8]> {
    let Some(length) = file.len().checked_sub(LABEL.len() + CHECKSUM_BYTES) else {
        return Some(file);
    };
    let (content, line) = file.split_at(length);
    match (line.starts_with(LABEL), line.ends_with(&checksum(content))) {
        (true, true) => Some(content),
        (false, false) => Some(file),
        _ => None,
    }
}

impl Disk {
    pub fn write_note(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        self.write_atomic(path, &sealed(content))
    }

    /// [`Disk::write_note`], unless the file is just that already.
    pub fn keep_note(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        match self.read(path).is_ok_and(|file| file == sealed(content)) {
            true => Ok(()),
            false => self.write_note(path, content),
        }
    }

    /// Whether the file is there, and is read as it is. Damage is an error.
    pub fn lacks_checksum(&self, path: &Path) -> io::Result<bool> {
        let Some(content) = self.read_note(path)? else { return Ok(false) };
        // A followed backup may have replaced it meanwhile, though never by one without a checksum.
        Ok(self.read(path)? == content)
    }

    /// `None` if there is no such file. Damage is [`io::ErrorKind::InvalidData`].
    pub fn read_note(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let file = match self.read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let damaged =
            || io::Error::new(io::ErrorKind::InvalidData, format!("{} is damaged", path.display()));
        content(&file).map(|content| Some(content.to_vec())).ok_or_else(damaged)
    }
}

#[test]
fn every_flipped_bit_shows_and_a_file_without_a_checksum_is_read_as_it_is() {
    for plain in [&b""[..], b"7", &[0xa5; 32], br#"{"blocks":[[0,3]],"orders":[[1,3]]}"#] {
        assert_eq!(content(plain), Some(plain));
        let file = sealed(plain);
        assert_eq!(content(&file), Some(plain));
        for bit in 0..8 * file.len() {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(content(&flipped), None, "bit {bit}");
        }
    }
}
