//! Which parts new holders get. Pure.

use anyhow::{Context, Result, ensure};
use forkwood_store::{Spread, base::PartId};
use forkwood_trees::ServerId;
use std::collections::{BTreeMap, BTreeSet};

/// The holders of a spread base, and the servers that hold nothing of it.
pub type Places = BTreeMap<ServerId, Spread>;

/// The places of `count` holders that are to take over from a whole base on each of `voters`.
pub fn first_holders(count: u64, voters: u64) -> Result<Vec<Spread>> {
    ensure!(
        count > 0 && count.is_multiple_of(voters),
        "each of the {voters} copies needs the same number of holders, so give a multiple of {voters}"
    );
    let copies = voters.try_into()?;
    let per_copy = (count / voters).try_into()?;
    let place = |turn| Spread { from_whole_base: true, ..Spread::dealt(turn, copies, per_copy) };
    let places: Vec<Spread> = (1..=count).map(place).collect();
    places[0].validate()?;
    Ok(places)
}

/// The places of `count` more holders. They join the copies with the fewest holders, and each takes
/// the parts that have no holder there, and then some from the fullest. `places` is left with what the older ones keep.
pub fn more_holders(count: u64, places: &mut Places) -> Result<Vec<Spread>> {
    drop_overridden_claims(places);
    let template = places.values().next().context("the cluster has no holder")?.clone();
    let mut all: Vec<Spread> = places.values().cloned().collect();
    for _ in 0..count {
        let holders_in =
            |copy| all.iter().filter(|it| it.copy == copy && !it.holds.is_empty()).count();
        let copy =
            (1..=template.copies).min_by_key(|&copy| holders_in(copy)).context("no copies")?;
        let is_held =
            |part: &PartId| all.iter().any(|it| it.copy == copy && it.holds.contains(part));
        let holds = (1..=template.parts).map(PartId::from).filter(|part| !is_held(part)).collect();
        all.push(Spread { copy, holds, ..template.clone() });
        while level_once(&mut all, copy, places.len()) {}
        ensure!(
            all[places.len()..].iter().all(|new| !new.holds.is_empty()),
            "the base has {} parts, so a copy cannot have more holders than that",
            template.parts
        );
    }
    let new = all.split_off(places.len());
    for (place, kept) in places.values_mut().zip(all) {
        *place = kept;
    }
    Ok(new)
}

/// Moves a part of `copy` from its fullest holder to the emptiest of those from `first_new` on,
/// if that makes them more even.
fn level_once(all: &mut [Spread], copy: u16, first_new: usize) -> bool {
    let in_copy = || (0..all.len()).filter(|&at| all[at].copy == copy);
    let load = |at: &usize| all[*at].holds.len();
    let fullest = in_copy().max_by_key(load);
    let emptiest = in_copy().filter(|&at| at >= first_new).min_by_key(load);
    let Some((from, to)) = fullest.zip(emptiest).filter(|(from, to)| load(from) > load(to) + 1)
    else {
        return false;
    };
    let part = all[from].holds.pop_last();
    all[to].holds.extend(part);
    true
}

/// Of two servers of one copy that list a part, the higher id has it.
pub fn drop_overridden_claims(places: &mut Places) {
    let mut claimed = BTreeSet::new();
    for place in places.values_mut().rev() {
        place.holds.retain(|&part| claimed.insert((place.copy, part)));
    }
}

#[test]
fn new_holders_even_out_each_copy_and_leave_every_part_with_one_holder_in_it() {
    let mut places: Places = (1..=7).map(|id| (ServerId(id), Spread::dealt(id, 3, 2))).collect();
    let new = more_holders(6, &mut places).unwrap();
    assert_eq!(new.iter().map(|place| place.copy).collect::<Vec<_>>(), [1, 2, 3, 1, 2, 3]);
    assert!(places[&ServerId(7)].holds.is_empty());
    places.extend((8..).map(ServerId).zip(new));
    for copy in 1..=3 {
        let holders = places.values().filter(|it| it.copy == copy && !it.holds.is_empty());
        assert!(holders.clone().all(|holder| holder.holds.len() == 2));
        let mut parts: Vec<u16> =
            holders.flat_map(|it| it.holds.iter().map(|part| part.number())).collect();
        parts.sort_unstable();
        assert_eq!(parts, [1, 2, 3, 4, 5, 6, 7, 8]);
    }
    assert!(more_holders(12, &mut places.clone()).is_ok());
    assert!(more_holders(13, &mut places).is_err());
}
