//! What a wallet asks for: a block by its hash, and proofs at that block.

use crate::support::*;
use forkwood_server::credentials::Access;
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_finds_a_block_by_its_hash_or_root_until_it_is_dropped() {
    let cluster = Cluster::of(3).await;
    let (admin, wallet) = (cluster.admin().await, cluster.client("w", Access::Reader).await);
    let mut blocks = Vec::new();
    for (hash, values) in [(1, 1..5), (2, 0..0), (3, 5..9)] {
        let fork = admin.fork(None).await.unwrap();
        fork.write(notes(values)).await.unwrap();
        blocks.push(fork.commit(vec![hash; 40]).await.unwrap());
    }
    let metadata = |byte, length| HeaderKey::Metadata(vec![byte; length]);
    let root = |block: usize| HeaderKey::Root(TreeId::NOTES, blocks[block].trees[0].root);
    for server in [1, 2, 3].map(|id| wallet.on(id)) {
        for (key, block) in [(metadata(1, 32), 0), (metadata(3, 40), 2), (root(0), 1)] {
            assert_eq!(server.find_header(&key).await.unwrap(), blocks[block]);
        }
    }
    admin.rewind(blocks[2].number, blocks[0].number).await.unwrap();
    assert_eq!(wallet.find_header(&root(0)).await.unwrap(), blocks[0]);
    for key in [metadata(1, 31), metadata(1, 33), metadata(2, 32), root(2)] {
        assert_eq!(wallet.find_header(&key).await.unwrap_err().code, Code::BlockNotFound);
    }
    for key in [metadata(1, 4097), HeaderKey::Root(TreeId(9), Field::ZERO)] {
        assert_eq!(wallet.find_header(&key).await.unwrap_err().code, Code::InvalidArgument);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_multiproof_proves_what_the_single_proofs_do_and_no_altered_one_holds() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    for tree in [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
        fork.write(Write::default().with(tree, (0..300).map(Field::from_noise))).await.unwrap();
        let numbers = [7, 6, 7, 100, 150, 299, 300, 301];
        let keys = numbers.map(Field::from_noise).to_vec();
        let hasher = TreeHasher::new(client.genesis().tree(tree).unwrap());
        let root = fork.roots().await.unwrap()[tree.at()].root;
        let proof = fork.multiproof(tree, keys.clone()).await.unwrap();
        let proved = proof.verify(&hasher, root).unwrap();
        for (number, entry) in numbers.into_iter().zip(fork.get(tree, keys, true).await.unwrap()) {
            let (key, is_held) = (Field::from_noise(number), number < 300);
            assert_eq!((entry.present, proved.proves_membership(key)), (is_held, is_held));
            assert_eq!(proved.proves_non_membership(key), !is_held && tree != TreeId::NOTES);
            let single = Witness::from(entry.clone());
            assert_eq!(single.proves_membership(&hasher, root, key), is_held);
            assert_eq!(proved.witness(key), (entry != Entry::NONE).then_some(single));
        }
        assert!((0..300).all(|number| !proved.proves_non_membership(Field::from_noise(number))));

        let fails = |alter: &dyn Fn(&mut Multiproof)| {
            let mut altered = proof.clone();
            alter(&mut altered);
            altered.verify(&hasher, root).is_none()
        };
        assert!((0..proof.siblings.len()).all(|at| fails(&|it| it.siblings[at] = 5.into())));
        for at in 0..proof.leaves.len() {
            assert!(fails(&|it| it.leaves[at].0.0 ^= 1));
            assert!(fails(&|it| it.leaves[at].0.0 += 1 << hasher.height()));
            assert!(fails(&|it| it.leaves[at].1.key = 5.into()));
            assert!(fails(&|it| it.leaves[at].1.value = 5.into()));
            assert!(fails(&|it| it.leaves[at].1.next_key = 5.into()));
            assert!(fails(&|it| it.leaves.insert(at, it.leaves[at])));
        }
        assert!(fails(&|it| it.siblings.push(Field::ZERO)) && fails(&|it| _ = it.siblings.pop()));
        assert!(fails(&|it| it.size = 0) && fails(&|it| it.size = u64::MAX));
        let of_nothing = fork.multiproof(tree, Vec::new()).await.unwrap();
        assert_eq!(of_nothing.verify(&hasher, root).unwrap().witness(Field::ZERO), None);
    }
    for (tree, count) in [(TreeId(9), 1), (TreeId::NOTES, 65_537)] {
        let refusal = fork.multiproof(tree, vec![1.into(); count]).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
    }
}
