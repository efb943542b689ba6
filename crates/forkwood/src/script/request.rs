//! Reads one line of a script.

use forkwood_trees::{
    BlockNumber, Code, Error, ExpectedRoot, ExpectedRoots, Field, Genesis, Item, LeafIndex, Op,
    ProposalId, Read, Result, TreeId, TreeKind, WitnessKind, Write,
};
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;
use std::cell::RefCell;
use std::fmt::{self, Display};

/// The largest integer that every JSON library holds exactly.
const MAX_INTEGER: u64 = (1 << 53) - 1;
/// Any request may carry these, for people and for tests.
const IGNORED_KEYS: [&str; 2] = ["comment", "expect"];
/// A mistake in one of these leaves no fork without a change. Any other op may be a misspelt write.
const UNCHANGING_OPS: &str = "roots leaf path low_leaf find get leaf_block changes tip publish seal \
    multiproof commit close";
/// Nor does one in these, unless it names a fork, and so may be meant as `revert` or `keep`.
const CHAIN_OPS: [&str; 2] = ["rewind", "finalize"];

pub enum Request {
    OnFork { fork: String, op: Op },
    OnBlock { block: BlockNumber, read: Read },
    Close { fork: String },
    Control(Control),
}

/// The requests that change the chain, or whose answers depend on it.
pub enum Control {
    Fork { name: String, block: Option<BlockNumber> },
    Commit { fork: String, roots: ExpectedRoots },
    Seal { fork: String },
    ForkProposal { name: String, id: ProposalId },
    PublishProposal { id: ProposalId },
    CommitProposal { id: ProposalId, roots: ExpectedRoots, squash: bool },
    Tip,
    Changes { block: BlockNumber },
    Rewind { from: BlockNumber, to: BlockNumber },
    Finalize { block: BlockNumber },
}

/// A line that is no request.
pub struct Unreadable {
    pub error: Error,
    pub meant_for: MeantFor,
}

/// The forks that an unreadable line may have been meant to change.
pub enum MeantFor {
    NoFork,
    Fork(String),
    /// The line was to make it, and so matters only to a fork that has that name already.
    NewFork(String),
    AnyFork,
}

impl Request {
    pub fn parse(line: &[u8], genesis: &Genesis) -> Result<Self, Unreadable> {
        let fields: Object = serde_json::from_slice(line).map_err(|error| {
            let (column, fault) = (error.column(), without_position(&error));
            let fault = format!("not a JSON object: column {column}: {fault}");
            Unreadable { error: Code::InvalidArgument.because(fault), meant_for: MeantFor::AnyFork }
        })?;
        let request = fields.get::<String>("op").and_then(|name| {
            let request = Self::from_fields(&name, &fields, genesis)?;
            fields.refuse_unasked_keys(&name).map(|()| request)
        });
        request.map_err(|error| Unreadable { error, meant_for: fields.meant_for() })
    }

    fn from_fields(name: &str, fields: &Object, genesis: &Genesis) -> Result<Self> {
        if name == "close" {
            return Ok(Self::Close { fork: fields.get("fork")? });
        }
        if let Some(control) = fields.control(name, genesis)? {
            return Ok(Self::Control(control));
        }
        if let Some(op) = fields.change(name, genesis)? {
            let op = genesis.without_skipped_padding(op);
            return Ok(Self::OnFork { fork: fields.get("fork")?, op });
        }
        let read = fields.read(name, genesis)?;
        match (fields.optional("fork")?, fields.optional_block()?) {
            (Some(_), _) if name == "leaf_block" => {
                Err(invalid("fork", "leaf_block takes a block"))
            }
            (Some(fork), None) => Ok(Self::OnFork { fork, op: read.into() }),
            (None, Some(block)) => Ok(Self::OnBlock { block, read }),
            _ => Err(invalid("fork", "give exactly one of \"fork\" and \"block\"")),
        }
    }
}

/// An object whose values are decoded only when an op asks for them.
struct Object<'a> {
    entries: Vec<(String, &'a RawValue)>,
    /// The keys that were asked for, present or not.
    asked: RefCell<Vec<String>>,
}

impl<'a> Object<'a> {
    fn meant_for(&self) -> MeantFor {
        let op = self.get::<String>("op").ok().filter(|_| !self.has("leaves")).unwrap_or_default();
        let name = self.get("fork").or_else(|_| self.get("name"));
        match op.as_str() {
            op if UNCHANGING_OPS.split(' ').any(|it| it == op) => MeantFor::NoFork,
            op if CHAIN_OPS.contains(&op) && !self.has("fork") => MeantFor::NoFork,
            "fork" => name.map_or(MeantFor::AnyFork, MeantFor::NewFork),
            _ => name.map_or(MeantFor::AnyFork, MeantFor::Fork),
        }
    }

    /// A misspelt optional key would otherwise give its default, and so another answer.
    fn refuse_unasked_keys(&self, op: &str) -> Result<()> {
        let asked = self.asked.borrow();
        let is_known = |key: &String| asked.contains(key) || IGNORED_KEYS.contains(&key.as_str());
        match self.entries.iter().find(|(key, _)| !is_known(key)) {
            Some((key, _)) => Err(invalid(key, format!("{op} takes only {:?}", *asked))),
            None => Ok(()),
        }
    }

    fn control(&self, op: &str, genesis: &Genesis) -> Result<Option<Control>> {
        Ok(Some(match op {
            "fork" => {
                let name: String = self.get("name")?;
                if name.is_empty() {
                    return Err(invalid("name", "must not be empty"));
                }
                match self.proposal_in_place_of("block")? {
                    Some(id) => Control::ForkProposal { name, id },
                    None => Control::Fork { name, block: self.optional_block()? },
                }
            }
            "commit" => match self.proposal_in_place_of("fork")? {
                Some(id) => {
                    let squash = self.optional("squash")?.unwrap_or(false);
                    Control::CommitProposal { id, roots: self.roots(genesis)?, squash }
                }
                None if self.has("squash") => {
                    return Err(invalid("squash", "needs a \"proposal\"; seal the fork first"));
                }
                None => Control::Commit { fork: self.get("fork")?, roots: self.roots(genesis)? },
            },
            "publish" => match self.proposal_in_place_of("fork")? {
                Some(id) => Control::PublishProposal { id },
                None => return Ok(None),
            },
            "seal" => Control::Seal { fork: self.get("fork")? },
            "tip" => Control::Tip,
            "changes" => Control::Changes { block: self.block("block")? },
            "rewind" => Control::Rewind { from: self.block("from")?, to: self.block("to")? },
            "finalize" => Control::Finalize { block: self.block("block")? },
            _ => return Ok(None),
        }))
    }

    fn change(&self, op: &str, genesis: &Genesis) -> Result<Option<Op>> {
        Ok(Some(match op {
            "write" => {
                let leaves = self.get::<Object>("leaves")?;
                let mut write = Write::default();
                for (name, _) in &leaves.entries {
                    let tree =
                        genesis.tree_named(name).map_err(|e| invalid("leaves", e.message))?;
                    write.trees.push((tree, leaves.items(name, genesis.tree(tree)?.kind)?));
                }
                write.into()
            }
            "insert" => {
                let tree = self.tree(genesis)?;
                let items = self.items("leaves", genesis.tree(tree)?.kind)?;
                let witness = match self.get::<String>("witness")?.as_str() {
                    "sequential" => WitnessKind::Sequential,
                    // Scripts are held to Aztec's answers, also for batches that are not aligned.
                    "batch" => {
                        WitnessKind::UncheckedBatch { subtree_height: self.get("subtree_height")? }
                    }
                    _ => return Err(invalid("witness", "must be \"sequential\" or \"batch\"")),
                };
                Op::Insert { tree, items, witness }
            }
            "checkpoint" => Op::Checkpoint,
            "revert" => Op::Revert,
            "keep" => Op::Keep,
            "publish" => Op::Publish,
            _ => return Ok(None),
        }))
    }

    fn read(&self, op: &str, genesis: &Genesis) -> Result<Read> {
        let tree = || self.tree(genesis);
        let index = |Integer(index)| LeafIndex(index);
        Ok(match op {
            "roots" => Read::Roots,
            "leaf" => Read::Leaf { tree: tree()?, index: index(self.get("index")?) },
            "path" => Read::Path { tree: tree()?, index: index(self.get("index")?) },
            "low_leaf" => Read::LowLeaf { tree: tree()?, key: self.get("key")? },
            "find" => Read::Find {
                tree: tree()?,
                values: self.get("values")?,
                from: self.optional("from")?.map_or(LeafIndex(0), index),
            },
            "get" => Read::Get {
                tree: tree()?,
                keys: self.get("keys")?,
                paths: self.optional("paths")?.unwrap_or(false),
            },
            "multiproof" => Read::Multiproof { tree: tree()?, keys: self.get("keys")? },
            "leaf_block" => Read::LeafBlock {
                tree: tree()?,
                indices: self.get::<Vec<_>>("indices")?.into_iter().map(index).collect(),
            },
            _ => return Err(invalid("op", format!("there is no op {op:?}"))),
        })
    }

    fn items(&self, key: &str, kind: TreeKind) -> Result<Vec<Item>> {
        Ok(if kind == TreeKind::IndexedMap {
            let pairs: Vec<(Field, Field)> = self.get(key)?;
            pairs.into_iter().map(|(key, value)| Item { key, value }).collect()
        } else {
            self.get::<Vec<Field>>(key)?.into_iter().map(Item::from).collect()
        })
    }

    fn roots(&self, genesis: &Genesis) -> Result<ExpectedRoots> {
        let mut expected = ExpectedRoots::default();
        if let Some(roots) = self.optional::<Object>("roots")? {
            for (name, _) in &roots.entries {
                let tree = genesis.tree_named(name).map_err(|e| invalid("roots", e.message))?;
                let (root, size) = match roots.get::<Object>(name) {
                    Ok(state) => {
                        let (root, Integer(size)) = (state.get("root")?, state.get("size")?);
                        state.refuse_unasked_keys(name)?;
                        (root, Some(size))
                    }
                    Err(_) => (roots.get(name)?, None),
                };
                expected.0.push(ExpectedRoot { tree, root, size });
            }
        }
        Ok(expected)
    }

    fn tree(&self, genesis: &Genesis) -> Result<TreeId> {
        genesis.tree_named(&self.get::<String>("tree")?).map_err(|e| invalid("tree", e.message))
    }

    fn block(&self, key: &str) -> Result<BlockNumber> {
        self.get(key).map(|Integer(number)| BlockNumber(number))
    }

    fn proposal_in_place_of(&self, other: &str) -> Result<Option<ProposalId>> {
        let Some(id) = self.optional::<String>("proposal")? else { return Ok(None) };
        if self.has(other) {
            return Err(invalid("proposal", format!("cannot be given with {other:?}")));
        }
        id.parse().map(Some).map_err(|error: Error| invalid("proposal", error.message))
    }

    fn has(&self, key: &str) -> bool {
        self.entries.iter().any(|(name, _)| name == key)
    }

    fn optional_block(&self) -> Result<Option<BlockNumber>> {
        Ok(self.optional("block")?.map(|Integer(number)| BlockNumber(number)))
    }

    fn get<T: Deserialize<'a>>(&self, key: &str) -> Result<T> {
        self.optional(key)?.ok_or_else(|| invalid(key, "is missing"))
    }

    fn optional<T: Deserialize<'a>>(&self, key: &str) -> Result<Option<T>> {
        self.asked.borrow_mut().push(key.into());
        let mut values = self.entries.iter().filter(|(name, _)| name == key);
        match (values.next(), values.next()) {
            (None, _) => Ok(None),
            (Some((_, value)), None) => serde_json::from_str(value.get())
                .map(Some)
                .map_err(|error| invalid(key, without_position(&error))),
            // JSON libraries disagree on which would count, and a write would lose the other.
            _ => Err(invalid(key, "is given twice")),
        }
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Entries;

        impl<'de> de::Visitor<'de> for Entries {
            type Value = Object<'de>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<M: de::MapAccess<'de>>(self, mut map: M) -> Result<Object<'de>, M::Error> {
                let entries = std::iter::from_fn(|| map.next_entry().transpose());
                Ok(Object {
                    entries: entries.collect::<Result<_, _>>()?,
                    asked: RefCell::default(),
                })
            }
        }

        deserializer.deserialize_map(Entries)
    }
}

struct Integer(u64);

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = u64::deserialize(deserializer).ok().filter(|number| *number <= MAX_INTEGER);
        number.map(Self).ok_or_else(|| de::Error::custom("must be an integer from 0 to 2^53 - 1"))
    }
}

fn invalid(key: &str, fault: impl Display) -> Error {
    Code::InvalidArgument.because(format!("{key:?}: {fault}"))
}

/// The position counts from the start of a value, so it would mislead.
fn without_position(error: &serde_json::Error) -> String {
    let text = error.to_string();
    text.rsplit_once(" at line ").map_or(&*text, |(fault, _)| fault).to_owned()
}
