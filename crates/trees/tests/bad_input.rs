//! A malformed field or genesis is refused with a message that says what is wrong.

use forkwood_trees::{Code, Field, Genesis, HashFunction, Item, Seed};

const MODULUS: &str = "0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001";

#[test]
fn a_field_is_1_to_64_hex_digits() {
    let largest = format!("{}0", &MODULUS[..65]);
    assert_eq!(largest.parse::<Field>().unwrap().to_string(), largest);
    assert_eq!("0xAbC".parse(), Ok(Field::from(0xabc)));
    let (too_long, all_ones) = (format!("0x{}", "0".repeat(65)), format!("0x{}", "f".repeat(64)));
    for text in [MODULUS, &all_ones] {
        let word: Field = text.parse().unwrap();
        assert_eq!(Field::from_bytes(word.to_bytes()).unwrap_err().code, Code::InvalidArgument);
        assert_eq!(HashFunction::ALL.map(|hash| hash.takes(&word)), [false, true, true, true]);
    }
    for text in ["", "0x", "12", "0X1", "0x-1", "0xg", "0xé", " 0x1", &too_long] {
        assert_eq!(text.parse::<Field>().unwrap_err().code, Code::InvalidArgument, "{text}");
    }
}

#[test]
fn a_genesis_survives_being_written_out() {
    for name in Genesis::PROFILES {
        let mut genesis = Genesis::profile(name).unwrap();
        genesis.trees[1].leaf_separator = Some(u64::from(u32::MAX));
        genesis.trees[1].node_separator = Some(u64::MAX);
        for genesis in HashFunction::ALL.map(|hash| genesis.clone().with_hash(hash)) {
            assert_eq!(genesis.to_toml().contains("hash = "), genesis.hash() != <_>::default());
            assert_eq!(Genesis::from_toml(&genesis.to_toml()), Ok(genesis));
        }
    }
}

#[test]
fn only_a_file_with_a_built_in_name_pads_unasked() {
    for (name, pads_unasked) in [("own", false), ("ledgerline", true), ("aztec-6", true)] {
        for aztec_padding in [false, true] {
            let genesis = Genesis { name: name.into(), aztec_padding, ..Genesis::default() };
            let unasked = Genesis::from_toml(&genesis.to_shared_toml()).unwrap();
            assert_eq!(unasked.aztec_padding, pads_unasked);
            assert_eq!(Genesis::from_toml(&genesis.to_toml()), Ok(genesis));
        }
    }
}

#[test]
fn no_match_stands_for_padding_that_a_server_would_refuse() {
    for (aztec_padding, tree) in [(true, 1), (true, 2), (false, 0), (false, 1), (false, 2)] {
        let genesis = Genesis { aztec_padding, ..Genesis::default() };
        let base = vec![forkwood_trees::TreeState { root: Field::ZERO, size: 128 }; 5];
        let write =
            forkwood_trees::Write::default().with(forkwood_trees::TreeId(tree), [Item::EMPTY]);
        let matched = forkwood_trees::ForkHasher::new(&genesis, &base).match_for([&write]);
        assert_eq!(matched.is_some(), tree == 0 || aztec_padding && tree == 1);
    }
}

/// The digest by which a cluster's founders know each other covers this text.
#[test]
fn a_genesis_is_written_as_earlier_releases_wrote_it() {
    for (leaves, seed) in [(0, None), (1, None), (3, None), (3, Some(Seed { seed: 1, leaves: 9 }))]
    {
        let mut genesis = Genesis { name: "a \"name\"\n".into(), seed, ..Genesis::default() };
        let item = |key: u64| Item { key: Field::from(1000 + key), value: Field::from(key) };
        for tree in genesis.trees.iter_mut().step_by(2) {
            tree.leaves = (0..leaves).map(item).collect();
        }
        assert_eq!(genesis.to_toml(), toml::to_string(&genesis).unwrap());
        let shared = genesis.to_shared_toml();
        assert_eq!(shared, genesis.to_toml().replace("aztec_padding = true\n", ""));
    }
}

#[test]
fn a_bad_genesis_is_refused_for_its_own_reason() {
    let tree = |kind: &str, rest: &str| format!("[[trees]]\nname = 't'\nkind = '{kind}'\n{rest}\n");
    let list = |rest: &str| tree("append_only", &format!("height = 4\n{rest}"));
    let set = |rest: &str| tree("indexed_set", &format!("height = 4\n{rest}"));
    let cases = [
        ("trees = []".into(), "1 to 16 trees"),
        (format!("hash = 'sha3'\n{}", list("")), "keccak256"),
        (list("hash = 'blake3'"), "unknown field"),
        (list("").repeat(17), "1 to 16 trees"),
        (list("").repeat(2), "two trees are named"),
        (tree("sparse", "height = 4"), "unknown variant"),
        (tree("append_only", ""), "missing field"),
        (tree("append_only", "height = 2"), "height must be"),
        (tree("append_only", "height = 64"), "height must be"),
        (tree("append_only", "height = 40\nprefill = 2000000"), "prefill must be at most"),
        (list("hieght = 5"), "unknown field"),
        (list("prefill = 17"), "prefill must be at most"),
        (list("leaves = [{ key = '0x1' }]"), "at least the number of leaves"),
        (list("leaf_separator = 1"), "no leaf_separator"),
        (list(&format!("prefill = 1\nleaves = [{{ key = '{MODULUS}' }}]")), "outside the field"),
        (list("prefill = 2\nleaves = [['0x1', '0x0', '0x2', '0x0']]"), "too many entries"),
        (set("prefill = 1"), "at least 2"),
        (set("prefill = 2\nleaves = [{ key = '0x1' }, { key = '0x2' }]"), "start at 0"),
        (set("prefill = 3\nleaves = [{ key = '0x1' }]"), "ascend"),
        (set("prefill = 2\nleaves = [{ key = '0x5', value = '0x1' }]"), "only an indexed_map"),
    ];
    for (trees, reason) in cases {
        let error = Genesis::from_toml(&format!("name = 'test'\n{trees}")).unwrap_err();
        assert_eq!(error.code, Code::InvalidArgument);
        assert!(error.message.contains(reason), "{trees}: {error}");
    }
    assert!(Genesis::profile("mainnet").unwrap_err().message.contains("ledgerline"));
}
