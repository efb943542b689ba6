//! The genesis that Aztec's command line implies.

use anyhow::{Context, Result};
use forkwood_trees::{Field, Genesis, Item, TreeId, TreeSpec};
use std::collections::BTreeMap;

/// The trees' names, in the order of Aztec's ids.
pub const TREES: [&str; 5] = ["nullifiers", "notes", "public_data", "messages", "archive"];

/// Where the inputs of a block header's hash have the trees. The timestamp is counted from the end.
const HEADER_TREES_AT: usize = 3;
const HEADER_TIMESTAMP_FROM_END: usize = 7;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum HeaderLayout {
    /// That of Aztec 5, and of the builds of Aztec 6 before September 2026
    #[value(name = "5")]
    Aztec5,
    /// That of Aztec 6.0.0, which adds the root of the transactions' effects
    #[value(name = "6")]
    Aztec6,
}

pub struct Geneses {
    /// What a new state is made with.
    pub wanted: Genesis,
    /// The same with the other layout of the header.
    pub other: Genesis,
    pub grounds: Grounds,
}

/// Why a node is taken to have one layout of the header. No option of Aztec's names its version.
#[derive(Clone, Copy, PartialEq)]
pub enum Grounds {
    /// The operator has named it.
    Named,
    /// The node prefills the nullifiers of 6.0.0.
    KnownNullifiers,
    /// None at all: builds with either header prefill some.
    OtherNullifiers,
    /// It has Aztec 5's if its requests have no ids, which came before the longer header.
    NoNullifiers,
}

pub const NAME_THE_HEADER: &str = "this node's options do not tell which block header its genesis \
    has: set FORKWOOD_AZTEC_HEADER to 6 for Aztec 6.0.0 and later, or to 5 for earlier builds";

/// Those of the protocol's contracts, from Aztec's `genesis_protocol_nullifiers.hpp`.
const NULLIFIERS_OF_6: [&str; 6] = [
    "04287df03953b0d68b0e83e08a89067afc602626defd6002277cd6df34696818",
    "0d99507b7ecac720c73bf197a0e7366a5ed80c1c1b0afe8ff8c6ecc7b5a7aefe",
    "0eb50b367fb754d3a7d1238bfc105cc9b391a02e187be69038876ae9a502e877",
    "16f917edd8e333013e5bb0633f7f484725bd19403854d6112992dccef4961e32",
    "1cea539e01abaa5db980e7ff52ef0d2a7772310306ac625783ae435756ee326d",
    "268b77cfa59397698ab19812d17573156d9a964fae96ab2d80929882f4a93837",
];

/// Whether a state with the genesis `has` serves a node that implies `wanted`.
pub fn is_same(has: &Genesis, wanted: &Genesis) -> bool {
    has.seed.is_none()
        && has.aztec_padding
        && has.trees.len() == wanted.trees.len()
        && wanted.trees.iter().all(|tree| has.trees.contains(tree))
}

type ByTree = BTreeMap<usize, u64>;

#[derive(clap::Args)]
#[group(id = "aztec_genesis")]
pub struct Args {
    /// By Aztec's tree id, such as {0:42,1:42}
    #[arg(long, value_parser = by_tree)]
    tree_heights: ByTree,
    /// The sizes of the indexed trees at genesis, likewise
    #[arg(long, value_parser = by_tree)]
    tree_prefill: ByTree,
    /// The separator of a block header's hash
    #[arg(long)]
    initial_header_generator_point: u64,
    #[arg(long, default_value_t = 0)]
    genesis_timestamp: u64,
    /// JSON: pairs of a slot and its value, in hex
    #[arg(long, default_value = "[]")]
    prefilled_public_data: String,
    /// JSON: keys in hex
    #[arg(long, default_value = "[]")]
    prefilled_nullifiers: String,
    /// Which Aztec's block header the genesis has [default: as the node shows, if it does]
    #[arg(long, env = "FORKWOOD_AZTEC_HEADER", value_name = "VERSION")]
    aztec_header: Option<HeaderLayout>,
}

impl Args {
    pub fn derive(&self) -> Result<Geneses> {
        let nullifiers = self.nullifiers().context("--prefilled-nullifiers")?;
        let is_prefilled = |key| field(key).is_ok_and(|key| nullifiers.contains(&key.into()));
        let (layout, grounds) = match self.aztec_header {
            Some(named) => (named, Grounds::Named),
            None if nullifiers.is_empty() => (HeaderLayout::Aztec5, Grounds::NoNullifiers),
            None if NULLIFIERS_OF_6.into_iter().all(is_prefilled) => {
                (HeaderLayout::Aztec6, Grounds::KnownNullifiers)
            }
            None => (HeaderLayout::Aztec6, Grounds::OtherNullifiers),
        };
        let (five, six) = (self.with_header::<23>()?, self.with_header::<24>()?);
        Ok(match layout {
            HeaderLayout::Aztec5 => Geneses { wanted: five, other: six, grounds },
            HeaderLayout::Aztec6 => Geneses { wanted: six, other: five, grounds },
        })
    }

    /// The hash of a header has this many inputs, its separator included.
    fn with_header<const INPUTS: usize>(&self) -> Result<Genesis> {
        let mut genesis = Genesis::profile("aztec-5")?;
        genesis.name = "aztec-6".into();
        for (id, name) in TREES.into_iter().enumerate() {
            let tree = genesis.tree_named(name)?;
            let spec = &mut genesis.trees[tree.at()];
            let height = self.tree_heights.get(&id);
            let height = height.with_context(|| format!("--tree-heights lacks tree {id}"))?;
            spec.height = (*height).try_into().context("--tree-heights")?;
            if spec.kind.is_indexed() {
                let prefill = self.tree_prefill.get(&id);
                spec.prefill =
                    *prefill.with_context(|| format!("--tree-prefill lacks tree {id}"))?;
            }
        }
        genesis.trees[TreeId::NULLIFIERS.at()].leaves = self.nullifiers()?;
        genesis.trees[TreeId::PUBLIC_DATA.at()].leaves =
            self.slots().context("--prefilled-public-data")?;
        genesis.validate()?;
        genesis.trees[TreeId::ARCHIVE.at()].leaves =
            vec![self.header_hash::<INPUTS>(&genesis.trees).into()];
        Ok(genesis)
    }

    fn nullifiers(&self) -> Result<Vec<Item>> {
        let keys: Vec<String> = serde_json::from_str(&self.prefilled_nullifiers)?;
        keys.iter().map(|key| Ok(field(key)?.into())).collect()
    }

    fn slots(&self) -> Result<Vec<Item>> {
        let pairs: Vec<(String, String)> = serde_json::from_str(&self.prefilled_public_data)?;
        pairs
            .iter()
            .map(|(key, value)| Ok(Item { key: field(key)?, value: field(value)? }))
            .collect()
    }

    fn header_hash<const INPUTS: usize>(&self, trees: &[TreeSpec]) -> Field {
        let mut header = [Field::ZERO; INPUTS];
        header[0] = self.initial_header_generator_point.into();
        header[INPUTS - HEADER_TIMESTAMP_FROM_END] = self.genesis_timestamp.into();
        let in_header = [TreeId::MESSAGES, TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
        for (tree, fields) in in_header.into_iter().zip(header[HEADER_TREES_AT..].chunks_mut(2)) {
            let spec = &trees[tree.at()];
            fields.copy_from_slice(&[spec.prefilled_root(), spec.prefill.into()]);
        }
        Field::new(forkwood_hash::hash(&header.map(Field::to_bytes)))
    }
}

fn field(hex: &str) -> Result<Field> {
    Ok(format!("0x{}", hex.trim_start_matches("0x")).parse()?)
}

fn by_tree(text: &str) -> Result<ByTree> {
    let form = "must be like {0:42,1:42}";
    let pairs = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).context(form)?;
    let pair = |pair: &str| {
        let (tree, number) = pair.split_once(':').context(form)?;
        Ok((tree.trim().parse()?, number.trim().parse()?))
    };
    pairs.split(',').map(pair).collect()
}
