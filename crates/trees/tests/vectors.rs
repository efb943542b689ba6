//! Hashes and genesis roots that Aztec's world state 4.1.2 computes, and the manual's digests.

use forkwood_trees::{
    Field, Genesis, Item, Leaf, StepsHasher, TreeHasher, TreeId, TreeSpec, TreeState,
};

fn field(text: &str) -> Field {
    text.parse().unwrap()
}

fn hash<const K: usize>(inputs: [Field; K]) -> Field {
    Field::from_bytes(forkwood_hash::hash(&inputs.map(Field::to_bytes))).unwrap()
}

#[test]
fn the_sponge_gives_the_known_hashes() {
    let hashes = [
        hash([Field::ZERO; 2]),
        hash([1, 2, 3].map(Field::from)),
        hash([1, 2, 3, 4].map(Field::from)),
    ];
    let known = [
        "0x0b63a53787021a4a962a452c2921b3663aff1ffd8d5510540f8e659e782956f1",
        "0x23864adb160dddf590f1d3303683ebcb914f828e2635f6e85a32f0a1aecd3dd8",
        "0x130bf204a32cac1f0ace56c78b731aa3809f06df2731ebcf6b3464a15788b1b9",
    ];
    assert_eq!(hashes, known.map(field));
}

#[test]
fn both_profiles_start_at_the_known_roots() {
    let public_data = "0x23c08a6b1297210c5e24c76b9a936250a1ce2721576c26ea797c7ec35f9e46a9";
    let messages = "0x0d582c10ff8115413aa5b70564fdd2f3cefe1f33a1e43a47bc495081e91e73e5";
    let aztec = [
        "0x2ac5dda169f6bb3b9ca09bbac34e14c94d1654597db740153a1288d859a8a30a",
        "0x1ec3788cd1c32e54d889d67fe29e481114f9d4afe9b44b229aa29d8ad528dd31",
        public_data,
        messages,
        "0x15684c8c3d2106918d3860f777e50555b7166adff47df13cc652e2e5a50bf5c7",
    ];
    let ledgerline = [
        "0x1fd848aa69e1633722fe249a5b7f53b094f1c9cef9f5c694b073fd1cc5850dfb",
        "0x0c499b373a1f0fe1b510a63563546d2d39e206895056a5af0143c5f30d639073",
        public_data,
        messages,
        "0x2f0cca73c45257423590c1f1f28d691f0a15466b16febe82b931527d58c082bb",
    ];
    for (name, known) in [("aztec", aztec), ("ledgerline", ledgerline)] {
        let roots: Vec<_> =
            Genesis::profile(name).unwrap().trees.iter().map(TreeSpec::prefilled_root).collect();
        assert_eq!(roots, known.map(field), "{name}");
    }
}

#[test]
fn the_aztec_5_profile_starts_at_the_archive_root_of_that_version() {
    let archive = Genesis::profile("aztec-5").unwrap().trees.swap_remove(TreeId::ARCHIVE.at());
    let known = "0x177a4955b31ecaafad999753938a44e526b54c5ba5d536688227f85f15cfbdf5";
    assert_eq!(archive.prefilled_root(), field(known));
}

#[test]
fn the_first_archive_leaf_is_the_hash_of_an_empty_header() {
    for name in Genesis::PROFILES {
        let genesis = Genesis::profile(name).unwrap();
        let mut header = [Field::ZERO; 23];
        header[0] = Field::from(4_195_546_849);
        let trees = [TreeId::MESSAGES, TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
        for (tree, fields) in trees.into_iter().zip(header[3..].chunks_mut(2)) {
            let spec = genesis.tree(tree).unwrap();
            fields.copy_from_slice(&[spec.prefilled_root(), Field::from(spec.prefill)]);
        }
        assert_eq!(genesis.tree(TreeId::ARCHIVE).unwrap().leaves[0].key, hash(header), "{name}");
    }
}

#[test]
fn separators_go_in_front_and_padding_still_hashes_to_zero() {
    let [node, leaf, key, value, next_key] = [7, 8, 1, 2, 3].map(Field::from);
    let hasher = |tree: TreeId| {
        let spec = Genesis::default().trees.swap_remove(tree.at());
        TreeHasher::new(&TreeSpec { node_separator: Some(7), leaf_separator: Some(8), ..spec })
    };
    let (set, map, zero) = (hasher(TreeId::NULLIFIERS), hasher(TreeId::PUBLIC_DATA), Field::ZERO);
    let leaves = [Leaf::EMPTY, Leaf { key, value, next_key, ..Leaf::EMPTY }];
    assert_eq!(set.node(key, value), hash([node, key, value]));
    assert_eq!(set.zero(1), hash([node, zero, zero]));
    assert_eq!(set.leaves(&leaves), [zero, hash([leaf, key, next_key, zero])]);
    assert_eq!(map.leaves(&leaves), [zero, hash([leaf, key, value, next_key, zero])]);
}

#[test]
fn the_digests_are_those_of_the_protocol_s_manual() {
    let item = |key: u64, value: u64| Item { key: Field::from(key), value: Field::from(value) };
    let hash = |tree, steps: Vec<Item>| {
        let mut hasher = StepsHasher::new(TreeId(tree), TreeState { root: 7.into(), size: 128 });
        steps.chunks(1500).for_each(|steps| hasher.extend(steps.iter().copied()));
        hex::encode(hasher.digest().hash)
    };
    let hashes = [
        hash(0, vec![item(1, 0), Item::EMPTY, item(2, 0)]),
        hash(2, vec![item(1, 2), item(1, 3)]),
        hash(1, (1..=3000).map(|key| item(key, 0)).collect()),
    ];
    let expected = [
        "acab6da9d36f707b5075bbbcfcff0d4a6b6dafa19683aa24982bb99f6a70a411",
        "a05fd5b7ef8b87d7ee0e1e08ffa35398c7d6a5ae1096ae249263a2dc0ac4efef",
        "baef1121c80b1f079a9c9d7afdb3e520874be3635bbba272c3a7b386fe818b22",
    ];
    assert_eq!(hashes, expected);
}
