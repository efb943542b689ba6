use super::*;
use forkwood_state::base::PartId;
use forkwood_state::keys::Search;
use forkwood_trees::LeafIndex;

/// The settled queries, and the leaves that were found for any.
fn summary(answers: Answers) -> (Vec<bool>, Vec<(usize, u64)>) {
    (answers.settled, answers.found.iter().map(|it| (it.query, it.leaf.0)).collect())
}

#[test]
fn a_prefetch_reports_each_query_once_and_with_all_that_any_holder_has_found_for_it() {
    let (tree, cut) = (TreeId(0), Cut::Strided(3));
    let layouts = Arc::from([Layout { tree, kind: TreeKind::IndexedSet, cut }]);
    let own = Manifest::new(PartId::TOP, cut, Default::default(), vec![100]);
    let queries = [1, 2, 3].map(|key: u64| Query::key(tree, Search::Low, key.into()));
    let (early, mut reports) = tokio::sync::mpsc::unbounded_channel();
    let round =
        Round::new(&queries, layouts, cut, &own, Effort::Prefetch).reporting_to(Some(early));
    round.expect_replies(3);
    let deliver = |part: u64, hits: &[(u32, u64, bool)]| {
        let parts = PartSet::from_iter([PartId(part)]);
        let end = queries[0].hit_bytes(TreeKind::IndexedSet) as u32;
        let hit = |&(query, leaf, is_proof)| Hit {
            query,
            leaf: LeafIndex(leaf),
            is_proof,
            bytes: 0..end,
        };
        let (hits, records) = (hits.iter().map(hit).collect(), vec![0; end as usize].into());
        let reply = Reply { searched: parts.clone(), hits, records, ..Reply::default() };
        let errand = Errand { trees: Trees::of(&parts), parts };
        assert!(round.deliver(ServerId(1), &errand, Ok(&reply), 0, Duration::ZERO));
    };

    deliver(1, &[(0, 10, true), (1, 11, false), (2, 12, false)]);
    assert_eq!(summary(reports.try_recv().unwrap()), (vec![true, false, false], vec![(0, 10)]));
    deliver(2, &[(0, 20, true), (1, 21, true)]);
    let second = (vec![false, true, false], vec![(1, 11), (1, 21)]);
    assert_eq!(summary(reports.try_recv().unwrap()), second);
    deliver(3, &[]);
    assert!(reports.try_recv().is_err() && !round.is_open());
    assert_eq!(summary(round.finish().0), (vec![false, false, true], vec![(2, 12)]));
}

#[test]
fn a_hit_of_the_wrong_length_fails_its_holder_and_settles_nothing() {
    let (tree, cut) = (TreeId(0), Cut::Strided(1));
    let layouts = Arc::from([Layout { tree, kind: TreeKind::IndexedSet, cut }]);
    let own = Manifest::new(PartId::TOP, cut, Default::default(), vec![100]);
    let queries = [Query { with_path: true, ..Query::key(tree, Search::Low, 1.into()) }];
    let round = Round::new(&queries, layouts, cut, &own, Effort::Prefetch);
    round.expect_replies(1);
    let parts = PartSet::from_iter([PartId(1)]);
    let end = queries[0].hit_bytes(TreeKind::IndexedSet) - 1;
    let hits = vec![Hit { query: 0, leaf: LeafIndex(0), is_proof: true, bytes: 0..end as u32 }];
    let records = vec![0; end].into();
    let reply = Reply { searched: parts.clone(), hits, records, ..Reply::default() };
    let errand = Errand { trees: Trees::of(&parts), parts };
    assert!(!round.deliver(ServerId(1), &errand, Ok(&reply), 0, Duration::ZERO));
    assert_eq!(summary(round.finish().0), (vec![false], vec![]));
}
