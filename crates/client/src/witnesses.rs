//! Fetching a block's witness, and checking it before it is handed on.

use crate::{Client, connection::Failure, servers::Purpose, turns::Turn};
use forkwood_proto::wire::{self, Broken};
use forkwood_trees::{Code, Field, KeysDigest, Result, SharedKeys, TreeState, WitnessRequest};
use forkwood_witness::{MAX_MEMORY_BYTES, PartialState, longest_within};
use std::sync::{Arc, LazyLock};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

/// A shorter list is sent at once, since its digest could cost a round trip.
const LEAST_NAMED_KEYS: usize = 256;

/// What a verifier here may take for one witness: half the memory of the machine or the container,
/// and at least 1 GiB.
pub fn verifier_memory_bytes() -> u64 {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        let mut system = System::new();
        system.refresh_memory();
        // The limit may be on its own cgroup, as under systemd, or on the root, as in a container.
        let (own, no_details) = (Pid::from_u32(std::process::id()), ProcessRefreshKind::nothing());
        let only_own = ProcessesToUpdate::Some(&[own]);
        system.refresh_processes_specifics(only_own, false, no_details.without_tasks());
        let of_own = system.process(own).and_then(Process::cgroup_limits);
        let limits = of_own.into_iter().chain(system.cgroup_limits());
        let bytes = limits.map(|it| it.total_memory).fold(system.total_memory(), u64::min);
        MAX_MEMORY_BYTES.max(bytes / 2)
    });
    *BYTES
}

impl Client {
    /// A block's witness, as its server gave it: **nothing is checked**. The bytes can be saved or
    /// passed on, and [`forkwood_witness`] checks them with no server.
    pub async fn witness(&self, request: &WitnessRequest) -> Result<Vec<u8>> {
        self.witness_if(request, async |witness| Ok(witness)).await
    }

    /// The part of the block's parent that its witness proves, checked against `parent`, which must
    /// come from a source that you trust. If a server's witness is false or lacks one of the reads,
    /// the others are asked. It is `corrupt` if none has a true one.
    pub async fn verified_state(
        &self,
        request: &WitnessRequest,
        parent: &[TreeState],
    ) -> Result<PartialState> {
        let check = |witness: Vec<u8>| {
            let (client, parent, reads) = (self.clone(), parent.to_vec(), request.reads.clone());
            wire::off_thread_if_large(16 * witness.len(), move || {
                let state = PartialState::verify_within(
                    &witness,
                    client.genesis(),
                    &parent,
                    verifier_memory_bytes(),
                )?;
                for (tree, keys) in reads {
                    let lacking = keys.iter().find_map(|key| state.get(tree, *key).err());
                    lacking.map_or(Ok(()), |it| Err(Code::Corrupt.because(it.message)))?;
                }
                Ok(state)
            })
        };
        self.witness_if(request, check).await
    }

    /// A witness that fails `check` counts as its server's refusal.
    async fn witness_if<T, F: Future<Output = Result<T>>>(
        &self,
        request: &WitnessRequest,
        check: impl Fn(Vec<u8>) -> F,
    ) -> Result<T> {
        let encoded = |form: fn(&Arc<[Field]>) -> SharedKeys| {
            let reads = request.reads.iter().map(|(tree, keys)| (*tree, form(keys))).collect();
            let (of, with_writes) = (request.of.clone(), request.with_writes);
            wire::encode_witness_request(&WitnessRequest { of, reads, with_writes })
        };
        let named = encoded(|keys| match keys.len() {
            ..LEAST_NAMED_KEYS => SharedKeys::Listed(keys.clone()),
            _ => SharedKeys::Named(KeysDigest::of(keys)),
        });
        let (named, encoded, check) = (&named, &encoded, &check);
        let call = |turn: Turn| async move {
            let mut witness = fetch(&turn, named.clone()).await?;
            if witness.is_none() {
                witness = fetch(&turn, encoded(|keys| SharedKeys::Listed(keys.clone()))).await?;
            }
            let unknown = || Code::Unavailable.because("the server asks for keys that it was sent");
            let witness = witness.ok_or_else(unknown).map_err(Failure::Refused)?;
            check(witness).await.map_err(Failure::Refused)
        };
        self.on_first_with(Some(request.of.place()), Purpose::Fork, call).await
    }
}

/// `None` if the server does not know the keys that the request names.
async fn fetch(turn: &Turn, request: bytes::Bytes) -> Result<Option<Vec<u8>>, Failure> {
    let connection = turn.connection().await?;
    let broken = |why: &str| connection.cut(Broken::Protocol(why.into()));
    let mut call = connection.call(wire::WITNESS_PATH, request, true).await?;
    let (mut witness, mut knows_keys) = (Vec::new(), true);
    while let Some(piece) = call.receive().await? {
        call.unanswered_bytes = 0;
        match wire::decode_witness_piece(&piece).map_err(|error| broken(&error.message))? {
            None => knows_keys = false,
            Some((bytes, total_bytes)) => {
                let total_bytes = total_bytes.max((witness.len() + bytes.len()) as u64);
                let most = longest_within(verifier_memory_bytes());
                if total_bytes > most as u64 {
                    return Err(Failure::Refused(Code::Overloaded.because(format!(
                        "the witness has {total_bytes} bytes, and this machine can verify {most}"
                    ))));
                }
                witness.reserve_exact(total_bytes as usize - witness.len());
                witness.extend_from_slice(bytes);
            }
        }
    }
    Ok(knows_keys.then_some(witness))
}
