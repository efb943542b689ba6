//! Disks that fill, hang or crawl under a server's process.
//!
//! Such a server runs on a [`Simulator`], and reads from a file what ails it at present.

use forkwood_disk::{Disk, Simulator};
use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

const POLL_PERIOD: Duration = Duration::from_millis(20);
const ROOMY_BYTES: u64 = 1 << 40;
const SLOW_BYTES_PER_S: u64 = 1 << 20;
const SLOW_SYNC: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
pub enum Ailment {
    None,
    /// Another program has taken all room but the server's reserve.
    NearlyFull,
    Full,
    /// No write or sync returns. Reads do.
    Hung,
    Slow,
}

/// The disk of `data_dir`, which from now on has whatever [`Ailment`] the file names.
pub fn ailing_disk(data_dir: &Path, file: PathBuf) -> io::Result<Disk> {
    fs::create_dir_all(data_dir)?;
    let simulator = Simulator::new(data_dir)?;
    let (disk, data_dir, mut hang) = (simulator.disk(), data_dir.to_owned(), None);
    let mut follow = move || {
        // The file is empty for a moment while it is written.
        let Ok(Ok(ailment)) = fs::read_to_string(&file).map(|text| text.parse()) else { return };
        let has_no_room = matches!(ailment, Ailment::NearlyFull | Ailment::Full);
        simulator.set_capacity(if has_no_room { 0 } else { ROOMY_BYTES });
        simulator.set_room_taken(has_no_room);
        simulator.set_full(ailment == Ailment::Full);
        match ailment {
            Ailment::Slow => simulator.slow_down(SLOW_BYTES_PER_S, SLOW_SYNC),
            _ => simulator.slow_down(u64::MAX, Duration::ZERO),
        }
        match ailment {
            Ailment::Hung => drop(hang.replace(simulator.hang_under(&data_dir))),
            _ => drop(hang.take()),
        }
    };
    follow();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(POLL_PERIOD);
            follow();
        }
    });
    Ok(disk)
}
