//! Which cluster the configured addresses lead to, and which of its voters.

use super::{Cluster, Freshness, describe};
use crate::{Server, connection::Dialer, distance, proto::Description, servers::Link};
use forkwood_trees::{Code, Result};
use futures::future::{join_all, select_ok};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// Between two questions to an address that has yet to answer. It doubles up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// The ways to the configured addresses, which are dialled anew each time.
pub(super) fn seeds(dialer: &Arc<Dialer>) -> Vec<Arc<Link>> {
    let link = |address: &String| {
        Link::new(Server { address: address.clone(), ..Server::default() }, dialer.clone())
    };
    dialer.config.servers.iter().map(link).collect()
}

/// Voters that have gone back in time do not know those that came later, which may even have an
/// address that they list. So every configured address is asked, and the latest membership then bars
/// the earlier voters. Gives the description to go by, and the seeds that have given none.
pub(super) async fn compare_seeds(
    dialer: &Dialer,
    seeds: &[Arc<Link>],
    first: Description,
) -> Result<(Description, Vec<Server>)> {
    let (before, mut answers) = (dialer.membership(), Vec::new());
    if seeds.len() > 1 {
        // Some may be silent.
        let hear = async |seed| timeout(dialer.liveness(), hear_seed(seed)).await.ok();
        answers = join_all(seeds.iter().map(hear)).await;
    }
    let described = if dialer.membership() == before {
        first
    } else {
        let later = select_ok(seeds.iter().map(|seed| Box::pin(describe_once(seed.clone()))));
        later.await.map_or(first, |(described, _)| described)
    };
    let unheard = seeds.iter().zip(&answers).filter(|(_, answer)| !matches!(answer, Some(Ok(_))));
    let unheard = unheard.map(|(seed, _)| seed.server.clone()).collect();
    let heard = dialer.config.servers.iter().zip(answers);
    match dialer.config.cluster.is_none().then(|| doubt(&described, heard)).flatten() {
        Some(why) => Err(Code::InvalidArgument.because(format!(
            "{why}; set `cluster` to the one you mean, as in its servers' configs"
        ))),
        None => Ok((described, unheard)),
    }
}

/// A seed that was slow or down at the start may be the only one of the later voters, and the
/// earlier ones will never name it. So it is asked until it answers, for as long as the client lives.
pub(super) async fn hear_late_seed(cluster: Weak<Cluster>, seed: Server) {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        let Some(dialer) = cluster.upgrade().map(|it| it.dialer.clone()) else { return };
        let before = dialer.membership();
        if let Ok(described) = describe_once(Link::new(seed.clone(), dialer.clone())).await {
            if let Some(cluster) = cluster.upgrade().filter(|_| dialer.membership() > before) {
                distance::find_local(cluster.list(described)).await;
            }
            return;
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Why a config that names no cluster may mean another than the one described.
fn doubt<'a>(
    described: &Description,
    mut heard: impl Iterator<Item = (&'a String, Option<Result<Description>>)>,
) -> Option<String> {
    let cluster = &described.cluster_id;
    let is_member = |address: &str| described.servers.iter().any(|it| it.address == address);
    let of_seeds = heard.find_map(|(address, answer)| match answer {
        Some(Ok(other)) => (other.cluster_id != *cluster)
            .then(|| format!("`servers` lead to two clusters, {cluster} and {}", other.cluster_id)),
        // The code alone would also be that of a member whose own certificate has run out.
        Some(Err(error)) if error.message.contains("is revoked") => {
            Some(format!("{address} has revoked this client, and the cluster {cluster} has not"))
        }
        _ => (!is_member(address))
            .then(|| format!("{address} does not answer, and is no member of {cluster}")),
    });
    let restored = || format!("the cluster {cluster} was restored from one that may still run");
    of_seeds.or_else(|| described.is_restored.then(restored))
}

async fn hear_seed(seed: &Arc<Link>) -> Result<Description> {
    let (answer, config) = (describe_once(seed.clone()).await, &seed.dialer.config);
    if answer.is_ok() || config.cluster.is_some() {
        return answer;
    }
    // Another cluster answers only a call that does not name this one.
    describe_once(Link::new(seed.server.clone(), Dialer::new(config)?)).await
}

async fn describe_once(link: Arc<Link>) -> Result<Description> {
    describe(vec![link], Duration::ZERO, Freshness::Any).await
}
