//! Releases 0.3.0 to 0.5.0 had empty files, whose names said what a superblock does. Only this
//! module knows them. It is the part of the [migrator](crate::migration) that readers need too.

use super::{History, Place, Server, Superblock};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Result, ServerId};
use std::collections::BTreeSet;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::Path;

const SERVER: &str = "server-of-";
/// A directory and its volumes had *ties* in common: a random one, a server's, or both.
const TIE: &str = "store-id-";
const FIRST_TIE: &str = "unfinished-store-id-";
const USER: &str = "store-id-used-by-";
const HISTORY_ID: &str = "history-id-";
const FIRST_ORDER: &str = "first-order-";
const HISTORIES: [(&str, History); 3] = [
    ("has-history", History::Kept),
    ("new-history", History::New),
    ("ended-history", History::Ended),
];
const DIVERGED: [&str; 2] = ["diverged", "overruled"];

pub(super) fn is_one(name: &str) -> bool {
    [SERVER, TIE, FIRST_TIE, HISTORY_ID, FIRST_ORDER].iter().any(|start| name.starts_with(start))
        || HISTORIES.iter().any(|(it, _)| *it == name)
        || DIVERGED.contains(&name)
}

struct Markers(Vec<String>);

impl Markers {
    fn of(volume: &Path) -> Result<Self> {
        let names = match Disk::read_only().list(volume) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Vec::new(),
            names => names?,
        };
        let mut markers = Vec::new();
        for name in names.into_iter().filter(|name| is_one(name)) {
            // Anything else of such a name is a user's.
            let found = volume.join(&name).symlink_metadata()?;
            markers.extend((found.is_file() && found.len() == 0).then_some(name));
        }
        Ok(Self(markers))
    }

    fn after(&self, start: &'static str) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(move |name| name.strip_prefix(start))
    }

    fn ties(&self) -> BTreeSet<String> {
        let ties = self.after(TIE).filter(|tie| !tie.starts_with("used-by-"));
        ties.map(|tie| tie.trim_end_matches("-spare").into()).collect()
    }
}

fn hex(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok()
}

fn server(text: &str) -> Option<Server> {
    let (cluster, id) = text.split_once('-')?;
    Some(Server { cluster: hex(cluster)?, id: ServerId(id.parse().ok()?) })
}

/// What the markers of `place` amount to.
pub(super) fn read(dir: &Path, place: Place) -> Result<Option<Superblock>> {
    let (markers, new) = (Markers::of(&place.within(dir))?, Superblock::new(place));
    let (ties, has) = (markers.ties(), |name: &str| markers.0.iter().any(|it| it == name));
    let tied_to = ties.iter().find_map(|tie| server(tie.strip_prefix(SERVER)?));
    Ok(match place {
        _ if markers.0.is_empty() => None,
        Place::Data => {
            let mut all = ties.iter().map(String::as_str).chain(markers.after(FIRST_TIE));
            let history = HISTORIES.into_iter().find(|(name, _)| has(name));
            // A server that has copied its state has no random tie, and each reading must agree.
            let of_a_tie = ties.first().map(|tie| xxhash_rust::xxh3::xxh3_64(tie.as_bytes()));
            Some(Superblock {
                disk: all.find_map(hex).or(of_a_tie).unwrap_or(new.disk),
                server: markers.after(SERVER).find_map(server).or(tied_to),
                has_volumes: !ties.is_empty(),
                history: history.map(|(_, it)| it).unwrap_or_default(),
                has_diverged: DIVERGED.into_iter().any(has),
                ..new
            })
        }
        Place::History => {
            let id = markers.after(HISTORY_ID).find_map(hex);
            let firsts = markers.after(FIRST_ORDER).filter_map(|block| block.parse().ok());
            let first_order = firsts.min().map(BlockNumber);
            Some(Superblock { disk: id.unwrap_or(0), first_order, ..new })
        }
        _ if ties.is_empty() => None,
        _ => {
            let (own, user) = (Superblock::of_directory(dir)?, markers.after(USER).next());
            let new = Superblock { user: user.map(String::from), ..new };
            Some(match are_tied(&own, &Markers::of(dir)?, &ties) {
                true => Superblock { disk: own.disk, server: own.server.or(tied_to), ..new },
                false => new,
            })
        }
    })
}

/// Whether a volume with the ties `its` belongs to this directory. Servers that were founded on copies
/// of one store share its random tie, so theirs decide.
fn are_tied(directory: &Superblock, markers: &Markers, its: &BTreeSet<String>) -> bool {
    let (mut own, due) = (markers.ties(), directory.server.map(|it| format!("{SERVER}{it}")));
    // Release 0.3.0 left a copied directory with the ties of both servers. The directory gets a tie
    // last, so a volume that lacks its newest has stayed with the other server.
    let newest = due.clone().filter(|due| own.contains(due));
    own.extend(due.into_iter().chain([format!("{:016x}", directory.disk)]));
    let mut its_servers = its.iter().filter(|tie| tie.starts_with(SERVER)).peekable();
    if its_servers.peek().is_none() || !own.iter().any(|tie| tie.starts_with(SERVER)) {
        return !own.is_disjoint(its);
    }
    its_servers.all(|tie| own.contains(tie)) && newest.is_none_or(|newest| its.contains(&newest))
}

pub(crate) fn are_in(volume: &Path) -> Result<bool> {
    Ok(!Markers::of(volume)?.0.is_empty())
}

pub(crate) fn remove_from(disk: &Disk, volume: &Path) -> Result<()> {
    let Markers(names) = Markers::of(volume)?;
    names.iter().try_for_each(|name| disk.remove(&volume.join(name)))?;
    Ok(if names.is_empty() { Ok(()) } else { disk.sync_dir(volume) }?)
}
