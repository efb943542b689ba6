//! Holds messages to the bytes in a file, so that none changes by accident.
//!
//! A test names the outermost types, and every struct and variant within them gets a line.
//! `just golden` adds new lines to the files, and never changes one.

mod sampler;

use sampler::{Found, Path, Sampler};
use serde::{Serialize, de::DeserializeOwned};
use std::any::type_name;
use std::collections::BTreeSet;
use std::fs;

pub trait Message: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Message for T {}

#[derive(Default)]
pub struct Golden {
    found: Found,
    lines: BTreeSet<String>,
    /// Requests whose replies are yet to be named.
    unanswered: BTreeSet<String>,
    /// Types that should have a sample.
    lacking: Vec<String>,
}

impl Golden {
    /// Adds all that is within `T`, and returns its first sample.
    pub fn message<T: Message>(&mut self) -> Vec<u8> {
        let first = self.sample::<T>(Path::new());
        while let Some(path) = self.found.paths.pop() {
            self.sample::<T>(path);
        }
        first
    }

    fn sample<T: Message>(&mut self, path: Path) -> Vec<u8> {
        let name = type_name::<T>();
        self.found.types.insert(name);
        let mut sampler = Sampler::new(&mut self.found, path.clone());
        T::deserialize(&mut sampler).unwrap_or_else(|error| panic!("{name}, {path:?}: {error}"));
        let bytes = sampler.bytes;
        let (value, rest): (T, _) = postcard::take_from_bytes(&bytes).expect(name);
        assert!(rest.is_empty(), "postcard reads {name} otherwise");
        let again = postcard::to_stdvec(&value).expect(name);
        // Some types have a shorter form for some values.
        if again != bytes {
            self.bytes(&format!("written for {}:", hex(&bytes)), &again);
        }
        bytes
    }

    /// [`Self::message`] of an enum, each of whose variants then needs a [`Self::reply`].
    pub fn requests<T: Message>(&mut self, name: &str) {
        self.message::<T>();
        let variants = self.found.enums[type_name::<T>()];
        self.unanswered.extend(variants.iter().map(|variant| format!("{name}::{variant}")));
    }

    /// `T` is the reply to these variants of the requests of that `name`.
    pub fn reply<T: Message>(&mut self, name: &str, variants: &str) {
        let sample = hex(&self.message::<T>());
        self.answer(name, variants, &sample);
    }

    /// The reply to these is no postcard, or is that of a request within them.
    pub fn raw_reply(&mut self, name: &str, variants: &str) {
        self.answer(name, variants, "raw");
    }

    fn answer(&mut self, name: &str, variants: &str, reply: &str) {
        for request in variants.split_whitespace().map(|variant| format!("{name}::{variant}")) {
            assert!(self.unanswered.remove(&request), "{request} is no request, or is named twice");
            self.lines.insert(format!("reply to {request} {reply}"));
        }
    }

    /// For what is packed by hand.
    pub fn bytes(&mut self, name: &str, bytes: &[u8]) {
        self.lines.insert(format!("{name} {}", hex(bytes)));
    }

    /// The check fails if a type of that crate can be decoded, and is neither sampled nor `exempt`.
    pub fn covers_crate(&mut self, name: &str, exempt: &str) {
        let sampled = self.found.types.iter().flat_map(|it| it.split(|c| "<>(),[]; ".contains(c)));
        let sampled = BTreeSet::from_iter(sampled);
        let mut lacking = decodable_types(name);
        assert!(!lacking.is_empty(), "the sources of {name} are not there");
        lacking.retain(|it| !sampled.contains(&**it));
        lacking
            .retain(|it| !exempt.split_whitespace().any(|end| it.ends_with(&format!("::{end}"))));
        self.lacking.extend(lacking);
    }

    /// Compares all with this file, to which it adds any new lines if `UPDATE_GOLDEN` is set.
    #[track_caller]
    pub fn check(mut self, file: &str) {
        let Self { unanswered, lacking, .. } = &self;
        assert!(unanswered.is_empty(), "name the replies to {unanswered:?} in this test");
        assert!(lacking.is_empty(), "{lacking:?} have no golden bytes; name them in this test");
        for (name, bytes) in std::mem::take(&mut self.found.samples).into_values() {
            self.bytes(&name, &bytes);
        }
        let lines = BTreeSet::from_iter(self.lines.iter().map(|line| line.trim_end()));
        let may_add = std::env::var_os("UPDATE_GOLDEN").is_some();
        let changes = differences(file, &lines, may_add);
        assert!(
            changes.is_empty(),
            "the messages differ from {file}. CONTRIBUTING.md says how to change one, and \
             `just golden` adds new lines.\n{}",
            changes.join("\n")
        );
    }
}

/// The lines that only the file has, and those that it lacks. Its own are frozen: a running server
/// of the release before may send them.
fn differences(file: &str, lines: &BTreeSet<&str>, may_add: bool) -> Vec<String> {
    let text = fs::read_to_string(file).unwrap_or_default();
    let mut saved = BTreeSet::from_iter(text.lines());
    if may_add && saved.is_subset(lines) {
        saved.extend(lines);
        fs::write(file, String::from_iter(saved.iter().flat_map(|it| [it, "\n"]))).expect(file);
    }
    let gone = saved.difference(lines).map(|line| format!("- {line}"));
    gone.chain(lines.difference(&saved).map(|line| format!("+ {line}"))).collect()
}

/// A long run of one byte is given once, with its length.
fn hex(bytes: &[u8]) -> String {
    let run = |run: &[u8]| match format!("{:02x}", run[0]) {
        byte if run.len() < 8 => byte.repeat(run.len()),
        byte => format!("({byte}*{})", run.len()),
    };
    bytes.chunk_by(u8::eq).map(run).collect()
}

/// The paths of those in a crate beside the present one that derive `Deserialize`, outside any
/// function or inner module.
fn decodable_types(name: &str) -> Vec<String> {
    let (sources, mut types) = (format!("../{name}/src"), Vec::new());
    for file in walkdir::WalkDir::new(&sources).into_iter().flatten() {
        let path = file.path().to_string_lossy();
        let Some(module) = path[sources.len()..].strip_suffix(".rs") else { continue };
        let module = module.trim_end_matches("/mod").trim_end_matches("/lib").replace('/', "::");
        let text = fs::read_to_string(file.path()).expect("it is a source");
        for item in text.split("\n#[derive(").skip(1) {
            let (derived, rest) = item.split_once(")]").expect("an attribute ends");
            let words = rest.lines().filter(|line| !line.starts_with(['#', '/']));
            let words = words.flat_map(|line| line.split(|c: char| !c.is_alphanumeric()));
            let own = words.skip_while(|word| !["struct", "enum"].contains(word)).nth(1);
            let own = own.filter(|_| derived.contains("Deserialize"));
            types.extend(own.map(|own| format!("forkwood_{name}{module}::{own}")));
        }
    }
    types
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Deserialize;

    #[derive(Serialize, Deserialize)]
    enum Request {
        Ping,
        Wrapped(Box<Request>),
        Put { items: Vec<Item>, at: Option<u64> },
    }

    #[derive(Serialize, Deserialize)]
    enum Item {
        Key([u8; 8]),
        Name(String),
    }

    #[test]
    fn every_variant_has_a_sample_however_deep_it_is() {
        let mut golden = Golden::default();
        golden.message::<Request>();
        let samples = golden.found.samples.values().map(|(name, it)| format!("{name} {}", hex(it)));
        let expected = [
            "Item::Key 00(0c*8)",
            "Item::Name 010161",
            "Request::Ping 00",
            "Request::Wrapped 0100",
            "Request::Put{items,at} 020100(0c*8)0140",
        ];
        assert_eq!(Vec::from_iter(samples), expected);
    }

    #[test]
    #[should_panic(expected = r#"name the replies to {"Request::Put"}"#)]
    fn a_request_without_a_reply_fails() {
        let mut golden = Golden::default();
        golden.requests::<Request>("Request");
        golden.reply::<()>("Request", "Ping Wrapped");
        golden.check("absent");
    }
}

#[test]
fn an_update_adds_lines_and_changes_none() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().to_str().unwrap();
    fs::write(path, "Vote 01\n").unwrap();
    let more = BTreeSet::from(["Ping 02", "Vote 01"]);
    assert_eq!(differences(path, &more, false), ["+ Ping 02"]);
    assert_eq!(differences(path, &more, true), [""; 0]);
    let changed = BTreeSet::from(["Ping 02", "Vote 03"]);
    assert_eq!(differences(path, &changed, true), ["- Vote 01", "+ Vote 03"]);
    assert_eq!(fs::read_to_string(path).unwrap(), "Ping 02\nVote 01\n");
}
