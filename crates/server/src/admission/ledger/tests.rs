use super::{stalls::*, *};
use crate::Limits;
use std::time::Duration;

const MIB: u64 = 1 << 20;
const FIRST: ClientId = ClientId { number: 1, is_reader: true };
const SECOND: ClientId = ClientId { number: 2, is_reader: true };
const THIRD: ClientId = ClientId { number: 3, is_reader: true };
const BUILDER: ClientId = ClientId { number: 4, is_reader: false };

fn ledger() -> Ledger {
    Ledger::new(Sizes::new(&Limits::default(), 8 << 30, u64::MAX))
}

fn response(client: ClientId, class: Class, bytes: u64) -> Claim {
    Claim { client, class, usage: Use::Message, bytes, growth_bytes: 0, later_bytes: 0 }
}

fn write(client: ClientId, bytes: u64) -> Claim {
    Claim {
        client,
        class: Class::Large,
        usage: Use::Work,
        bytes,
        growth_bytes: bytes,
        later_bytes: 0,
    }
}

fn ask(ledger: &mut Ledger, claim: Claim) -> (Ticket, Claim) {
    let ticket = ledger.enqueue(claim, Waker::noop().clone());
    ledger.grant();
    (ticket, claim)
}

fn answer(ledger: &mut Ledger, (ticket, claim): (Ticket, Claim)) -> Option<Result<(), Level>> {
    ledger.decision(ticket, &claim, Waker::noop())
}

fn is_granted_at_once(ledger: &mut Ledger, claim: Claim) -> bool {
    let asked = ask(ledger, claim);
    answer(ledger, asked) == Some(Ok(()))
}

/// Takes responses of one class until the next must wait, and leaves that one waiting.
fn freeze(ledger: &mut Ledger, client: ClientId, class: Class) {
    while is_granted_at_once(ledger, response(client, class, 10 * MIB)) {}
}

fn grow_to_the_limit(ledger: &mut Ledger, client: ClientId) {
    while ledger.take(&write(client, MIB)).is_ok() {
        ledger.subtract(client, Use::Work, MIB);
        let all_bytes = ledger.held(Level::Everyone).changes_bytes + MIB;
        ledger.note_growth(client, MIB, all_bytes);
    }
}

#[test]
fn a_frozen_client_holds_up_nobody_else() {
    let mut ledger = ledger();
    freeze(&mut ledger, FIRST, Class::Large);
    freeze(&mut ledger, FIRST, Class::Small);
    assert!(is_granted_at_once(&mut ledger, response(SECOND, Class::Large, 500 * MIB)));
    assert!(is_granted_at_once(&mut ledger, response(SECOND, Class::Small, MIB)));
}

#[test]
fn small_claims_pass_large_ones_that_wait_even_of_their_own_client() {
    let mut ledger = ledger();
    for client in [FIRST, SECOND, BUILDER] {
        freeze(&mut ledger, client, Class::Large);
    }
    for client in [FIRST, THIRD, BUILDER] {
        assert!(is_granted_at_once(&mut ledger, response(client, Class::Small, 4 * MIB)));
    }
}

#[test]
fn large_claims_are_granted_in_order() {
    let mut ledger = ledger();
    ledger.add(FIRST, Use::Work, ledger.ceiling_bytes(Level::Readers, Class::Large) - 100 * MIB);
    let larger = ask(&mut ledger, response(SECOND, Class::Large, 400 * MIB));
    let smaller = ask(&mut ledger, response(THIRD, Class::Large, 50 * MIB));
    assert_eq!(answer(&mut ledger, smaller), None);
    assert_eq!(ledger.review(Instant::now() + 2 * LARGE_STALL_TIMEOUT), [], "work ends by itself");
    ledger.subtract(FIRST, Use::Work, 400 * MIB);
    ledger.grant();
    assert_eq!([larger, smaller].map(|asked| answer(&mut ledger, asked)), [Some(Ok(())); 2]);
}

#[test]
fn no_later_large_claim_passes_a_commit_that_waits() {
    let mut ledger = ledger();
    let other = ClientId { number: 5, is_reader: false };
    ledger.add(other, Use::Work, ledger.ceiling_bytes(Level::Everyone, Class::Commit) - 100 * MIB);
    let commit = ask(&mut ledger, response(BUILDER, Class::Commit, 200 * MIB));
    assert!(!is_granted_at_once(&mut ledger, response(FIRST, Class::Large, 50 * MIB)));
    assert!(is_granted_at_once(&mut ledger, response(FIRST, Class::Small, MIB)));
    ledger.subtract(other, Use::Work, 101 * MIB);
    ledger.grant();
    assert_eq!(answer(&mut ledger, commit), Some(Ok(())));
}

#[test]
fn readers_cannot_take_the_reserve() {
    let mut ledger = ledger();
    for client in [FIRST, SECOND, THIRD] {
        grow_to_the_limit(&mut ledger, client);
        freeze(&mut ledger, client, Class::Large);
        freeze(&mut ledger, client, Class::Small);
    }
    let reserve_bytes = ledger.sizes.reserve_bytes;
    assert!(is_granted_at_once(&mut ledger, write(BUILDER, reserve_bytes)));
}

#[test]
fn the_client_that_holds_the_most_gives_way() {
    let mut ledger = ledger();
    grow_to_the_limit(&mut ledger, FIRST);
    grow_to_the_limit(&mut ledger, SECOND);
    let modest = ask(&mut ledger, write(THIRD, 100 * MIB));
    let greedy = ask(&mut ledger, write(FIRST, 100 * MIB));
    let shortages = ledger.review(Instant::now());
    assert_eq!(answer(&mut ledger, greedy), Some(Err(Level::Client(FIRST))));
    assert_eq!(answer(&mut ledger, modest), None);
    let [Shortage { client: FIRST, bytes, of: Wanted::WhatLasts }] = shortages[..] else {
        panic!("{shortages:?}");
    };

    let levels = [Level::Client(FIRST), Level::Readers, Level::Everyone];
    let mut changes = HashMap::from(levels.map(|at| (at, ledger.held(at).changes_bytes - bytes)));
    changes.insert(Level::Client(SECOND), ledger.held(Level::Client(SECOND)).changes_bytes);
    ledger.begin_count();
    ledger.set_changes(&changes);
    assert_eq!(ledger.review(Instant::now()), []);
    assert_eq!(answer(&mut ledger, modest), Some(Ok(())));
}

#[test]
fn stuck_messages_are_taken_back_only_after_a_pause_that_is_too_long() {
    let mut ledger = ledger();
    let started = Instant::now();
    freeze(&mut ledger, FIRST, Class::Large);
    freeze(&mut ledger, SECOND, Class::Large);
    assert_eq!(ledger.review(started + Duration::from_secs(5)), []);
    let shortages = ledger.review(Instant::now() + LARGE_STALL_TIMEOUT);
    assert!(!shortages.is_empty());
    assert!(
        shortages.iter().all(|it| it.client == FIRST && it.of == Wanted::AnyMessages),
        "{shortages:?}"
    );
}

/// Six identities whose responses fill the readers' memory, each with more claims in line.
fn freeze_six(ledger: &mut Ledger, class: Class, bytes: u64) {
    for _ in 0..200 {
        for number in 10..16 {
            ask(ledger, response(ClientId { number, is_reader: true }, class, bytes));
        }
    }
}

/// A review whose shortages are met.
fn take_back(ledger: &mut Ledger, now: Instant) {
    let mut taken = HashMap::<_, u64>::new();
    for Shortage { client, bytes, .. } in ledger.review(now) {
        taken.entry(client).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
    }
    taken.iter().for_each(|(client, bytes)| ledger.subtract(*client, Use::Message, *bytes));
    ledger.grant();
}

#[test]
fn a_claim_waits_out_one_timeout_however_many_stick_ahead_of_it() {
    let mut ledger = ledger();
    freeze_six(&mut ledger, Class::Large, 100 * MIB);
    let claim = Claim { usage: Use::Work, ..response(FIRST, Class::Large, 100 * MIB) };
    let own = [(); 3].map(|()| ask(&mut ledger, claim));
    for waiter in ledger.waiting.values_mut().flatten() {
        waiter.asked_at -= LARGE_STALL_TIMEOUT;
        waiter.blocked = waiter.blocked.map(|(level, since)| (level, since - LARGE_STALL_TIMEOUT));
    }
    let all_of = |(client, held): (&ClientId, &Held)| (*client, held.message_bytes());
    for asked in own {
        let is_granted = |_| {
            ledger.set_stuck(ledger.clients.iter().map(all_of).collect());
            take_back(&mut ledger, Instant::now());
            answer(&mut ledger, asked) == Some(Ok(()))
        };
        assert!((0..7).any(is_granted), "it has not had its turn after the six others");
        ledger.subtract(FIRST, Use::Work, claim.bytes);
        ledger.grant();
    }
}

#[test]
fn what_is_taken_back_goes_to_a_small_claim_and_not_to_the_frozen_ones_ahead_of_it() {
    let mut ledger = ledger();
    freeze_six(&mut ledger, Class::Small, 30 * MIB);
    let asked = ask(&mut ledger, response(FIRST, Class::Small, 30 * MIB));
    ledger.subtract(ClientId { number: 10, is_reader: true }, Use::Message, 30 * MIB);
    ledger.grant();
    assert_eq!(answer(&mut ledger, asked), Some(Ok(())));
}

#[test]
fn a_long_queue_that_moves_by_itself_loses_no_message() {
    let mut ledger = ledger();
    freeze_six(&mut ledger, Class::Large, 100 * MIB);
    for waiter in ledger.waiting.values_mut().flatten() {
        waiter.asked_at -= 2 * LARGE_STALL_TIMEOUT;
    }
    assert_eq!(ledger.review(Instant::now()), []);
}

#[test]
fn a_late_claim_takes_back_only_what_is_stuck() {
    let mut ledger = ledger();
    freeze_six(&mut ledger, Class::Large, 100 * MIB);
    let client = ClientId { number: 12, is_reader: true };
    ledger.set_stuck([(client, MIB)].into());
    assert_eq!(ledger.review(Instant::now()), []);
    ledger.waiting.values_mut().flatten().for_each(|it| it.asked_at -= LARGE_STALL_TIMEOUT);
    let stuck = Shortage { client, bytes: MIB, of: Wanted::StuckMessages };
    assert_eq!(ledger.review(Instant::now()), [stuck]);
}

#[test]
fn one_review_takes_back_enough_and_spares_a_response_that_is_on_its_way() {
    let mut ledger = ledger();
    let room_bytes = ledger.ceiling_bytes(Level::Readers, Class::Large);
    for number in 10..110 {
        ledger.add(
            ClientId { number, is_reader: true },
            Use::Message,
            (room_bytes - 100 * MIB) / 100,
        );
    }
    let asked = ask(&mut ledger, response(FIRST, Class::Large, 300 * MIB));
    let due = Instant::now() + LARGE_STALL_TIMEOUT;
    ledger.review(due - Duration::from_millis(100));
    ledger.add(SECOND, Use::Message, 100 * MIB);
    take_back(&mut ledger, due);
    assert_eq!(answer(&mut ledger, asked), Some(Ok(())));
    assert_eq!(ledger.held(Level::Client(SECOND)).message_bytes(), 100 * MIB);
}

#[test]
fn following_another_fork_adds_nothing() {
    let mut ledger = ledger();
    ledger.note_growth(FIRST, 30 * MIB, 30 * MIB);
    ledger.note_growth(SECOND, 30 * MIB, 30 * MIB);
    assert_eq!(ledger.held(Level::Readers).changes_bytes, 30 * MIB);
}

#[test]
fn a_count_in_the_middle_of_a_write_loses_none_of_it() {
    for is_noted_first in [false, true] {
        let mut ledger = ledger();
        ledger.take(&write(FIRST, 30 * MIB)).unwrap();
        ledger.begin_count();
        let halfway = HashMap::from([(Level::Everyone, 15 * MIB)]);
        if is_noted_first {
            ledger.note_growth(FIRST, 30 * MIB, 30 * MIB);
            ledger.set_changes(&halfway);
        } else {
            ledger.set_changes(&halfway);
            ledger.note_growth(FIRST, 30 * MIB, 30 * MIB);
        }
        assert_eq!(ledger.held(Level::Client(FIRST)).changes_bytes, 30 * MIB);
    }
}

#[test]
fn a_withdrawn_claim_holds_nothing() {
    let mut ledger = ledger();
    let too_much = ledger.ceiling_bytes(Level::Everyone, Class::Large);
    for bytes in [MIB, too_much] {
        let (ticket, claim) = ask(&mut ledger, response(FIRST, Class::Large, bytes));
        ledger.withdraw(ticket, &claim);
    }
    assert_eq!((ledger.held(Level::Everyone), ledger.waiters()), (Held::default(), 0));
}

#[test]
fn four_thousand_validators_of_one_identity_fit_on_six_cores_of_4_gib() {
    for servers in [3, 6] {
        // The kernel keeps a little.
        let sizes = Sizes::new(&Limits::default(), (3900 << 20) * 6 / servers, 1 << 16);
        let mut ledger = Ledger::new(sizes);
        ledger.server_bytes = 300 * MIB;
        // Placement asks four servers. The last slot's fork and a subscription are held too.
        let connections = servers.min(4) * super::super::CONNECTION_BYTES;
        let each = connections + 2 * (super::super::FORK_BYTES + super::super::CALL_BYTES);
        let block_bytes = 100 * MIB;
        assert!(4000 * each / servers + block_bytes < ledger.limit_bytes(Level::Client(FIRST)));
    }
}

#[test]
fn a_write_that_is_both_noted_and_counted_gets_no_claim_refused() {
    let mut ledger = ledger();
    let own = Level::Client(FIRST);
    let bytes = ledger.limit_bytes(own) * 2 / 5;
    let counted = HashMap::from([own, Level::Readers, Level::Everyone].map(|at| (at, bytes)));
    ledger.begin_count();
    ledger.note_growth(FIRST, bytes, bytes);
    ledger.set_changes(&counted);
    let asked = ask(&mut ledger, write(FIRST, bytes));
    ledger.review(Instant::now());
    assert_eq!(answer(&mut ledger, asked), None);

    ledger.begin_count();
    ledger.set_changes(&counted);
    ledger.review(Instant::now());
    assert_eq!(answer(&mut ledger, asked), Some(Ok(())));
}

#[test]
fn windows_share_half_of_the_free_room_and_a_frozen_client_has_none() {
    let mut ledger = ledger();
    (0..999).for_each(|_| ledger.enter(FIRST, Use::Fork, 0).unwrap());
    assert_eq!(ledger.room_per_stream_bytes(SECOND), ledger.limit_bytes(Level::Readers) / 2000);
    freeze(&mut ledger, FIRST, Class::Small);
    assert_eq!(ledger.room_per_stream_bytes(FIRST), 0);
    assert!(ledger.room_per_stream_bytes(BUILDER) > MIB / 2);
}

#[test]
fn spare_memory_ends_at_half_of_a_limit_and_while_any_claim_waits() {
    let mut ledger = ledger();
    while ledger.take_spare(FIRST, Use::Message, MIB) {}
    let own = Level::Client(FIRST);
    assert_eq!(ledger.held(own).total_bytes() / MIB, ledger.limit_bytes(own) / 2 / MIB);

    assert!(ledger.take_spare(BUILDER, Use::Message, MIB));
    let upload = Claim { usage: Use::Upload, ..response(SECOND, Class::Upload, 300 * MIB) };
    assert_eq!([(); 2].map(|()| is_granted_at_once(&mut ledger, upload)), [true, false]);
    assert!(!ledger.take_spare(BUILDER, Use::Message, MIB));
}

#[test]
fn unread_requests_that_fill_a_share_are_read_one_at_a_time() {
    let mut ledger = ledger();
    let upload = |client| Claim { usage: Use::Upload, ..response(client, Class::Upload, 2 * MIB) };
    ledger.add(FIRST, Use::Message, ledger.limit_bytes(Level::Client(FIRST)));
    assert!(is_granted_at_once(&mut ledger, upload(FIRST)));
    let second = ask(&mut ledger, upload(FIRST));
    assert_eq!(answer(&mut ledger, second), None);
    assert!(is_granted_at_once(&mut ledger, upload(SECOND)));
    ledger.subtract(FIRST, Use::Upload, 2 * MIB);
    ledger.grant();
    assert_eq!(answer(&mut ledger, second), Some(Ok(())));
}

#[test]
fn an_upload_waits_for_room_to_run_only_behind_other_uploads_and_at_nobodys_cost() {
    let mut ledger = ledger();
    let upload = |client| Claim { usage: Use::Upload, ..response(client, Class::Upload, MIB) };
    let hungry = |client| Claim { later_bytes: 8000 * MIB, ..upload(client) };
    ledger.add(THIRD, Use::Message, ledger.limit_bytes(Level::Readers) / 2);
    assert!(is_granted_at_once(&mut ledger, hungry(FIRST)));
    let second = ask(&mut ledger, hungry(SECOND));
    assert_eq!(answer(&mut ledger, second), None);
    assert_eq!(ledger.review(Instant::now() + 10 * LARGE_STALL_TIMEOUT), []);
    assert!(is_granted_at_once(&mut ledger, upload(THIRD)));
    [FIRST, THIRD].into_iter().for_each(|client| ledger.subtract(client, Use::Upload, MIB));
    ledger.grant();
    assert_eq!(answer(&mut ledger, second), Some(Ok(())));
}

#[test]
fn forks_that_take_half_of_the_memory_make_no_upload_wait_for_a_small_one() {
    let mut ledger = ledger();
    let upload = |client| Claim { usage: Use::Upload, ..response(client, Class::Upload, MIB) };
    ledger.add(THIRD, Use::Fork, ledger.limit_bytes(Level::Readers) / 2);
    assert!(is_granted_at_once(&mut ledger, upload(FIRST)));
    assert!(is_granted_at_once(&mut ledger, Claim { later_bytes: 8000 * MIB, ..upload(SECOND) }));
}

#[test]
fn requests_that_wait_for_running_work_break_no_stream_whose_bytes_arrive() {
    for (usage, arrived_mib) in [(Use::Work, 128), (Use::Message, 0)] {
        let mut ledger = ledger();
        for (class, usage) in [(Class::Large, usage), (Class::Small, Use::Message)] {
            for client in [FIRST, SECOND] {
                let claim = Claim { usage, ..response(client, class, MIB) };
                while is_granted_at_once(&mut ledger, claim) {}
            }
        }
        let arrives = || ledger.take_arrived(&response(THIRD, Class::Small, MIB)).ok();
        assert_eq!(std::iter::from_fn(arrives).count(), arrived_mib);
    }
}

#[test]
fn a_large_publication_gives_way_before_the_fork_of_one_who_holds_more() {
    let (mut ledger, rival) = (ledger(), ClientId { number: 5, is_reader: false });
    let all_bytes = ledger.limit_bytes(Level::Everyone);
    grow_to_the_limit(&mut ledger, BUILDER);
    ledger.note_growth(BUILDER, MIB, all_bytes + 10 * MIB);
    let lacking = |bytes| ledger.excess_with(rival, &[(rival, bytes)].into()).1;
    assert_eq!(lacking(MIB), 0);
    assert!(lacking(all_bytes / 8) > 0);
}
