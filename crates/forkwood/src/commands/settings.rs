//! `forkwood admin set` and `forkwood admin settings`.

use crate::{arguments::Confirmation, output};
use anyhow::{Context, Result, ensure};
use forkwood_access::progress;
use forkwood_client::proto::{ClusterOverview, Losses, ServerLimits, ServerRow, Settings};
use forkwood_client::{AdminCommand, Client};
use forkwood_control::Limit;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A holder hears of a change at one heartbeat, and reports it at the next.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_PAUSE: Duration = Duration::from_millis(100);
const MOST_NAMED_SERVERS: usize = 8;

pub fn key_and_value(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').with_context(|| format!("write `{text}=VALUE`"))?;
    Ok((key.trim().into(), value.trim().into()))
}

/// Returns what to tell the operator.
pub async fn set(
    client: &Client,
    settings: Vec<(String, String)>,
    confirmation: &Confirmation,
) -> Result<String> {
    let listed = Vec::from_iter(settings.iter().map(|(key, value)| format!("{key}={value}")));
    let mut values = BTreeMap::new();
    for (key, value) in settings {
        ensure!(values.insert(key.clone(), value).is_none(), "`{key}` is given twice");
    }
    let losses = confirm_losses(&client.leaders_overview().await?, &values, confirmation)?;
    let limits = Vec::from_iter(values.keys().filter_map(|key| key.parse::<Limit>().ok()));
    let _waiting = progress::spinner("Waiting for the cluster");
    client.administer_accepting(AdminCommand::Set(Settings { values }), losses).await?;
    let mut lines = vec![format!("The cluster has {}.", listed.join(" "))];
    if !limits.is_empty() {
        lines.extend(exceptions(&once_spread(client, &limits).await, &limits));
    }
    Ok(lines.join("\n"))
}

fn confirm_losses(
    overview: &ClusterOverview,
    values: &BTreeMap<String, String>,
    confirmation: &Confirmation,
) -> Result<Losses> {
    let copies = |values: &BTreeMap<String, String>| values.get("copies")?.parse::<u8>().ok();
    let voters = overview.servers.iter().filter(|row| row.voter).count();
    let mut losses = Losses::default();
    if let (Some(from), Some(to @ 1..)) = (copies(&overview.settings), copies(values))
        && to < from
        && (overview.spread.is_some() || usize::from(to) < voters)
    {
        let consequence =
            format!("Each extent goes from {from} copies to {to}. The others are deleted.");
        confirmation.ask(&consequence, "delete")?;
        losses.copies = true;
    }
    Ok(losses)
}

/// The cluster once every server that is in service has these limits, or after a while.
async fn once_spread(client: &Client, limits: &[Limit]) -> ClusterOverview {
    let start = Instant::now();
    loop {
        let overview = client.overview().await;
        let is_awaited =
            |row| lags(&overview, row, limits) && row.status.iter().any(|it| it.serves());
        if !overview.servers.iter().any(is_awaited) || start.elapsed() > SPREAD_TIMEOUT {
            return overview;
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

fn limits_of(row: &ServerRow) -> Option<&ServerLimits> {
    row.status.as_ref()?.limits.as_ref()
}

/// Whether a server is not known to have heard of the cluster's values of these limits.
fn lags(overview: &ClusterOverview, row: &ServerRow, limits: &[Limit]) -> bool {
    let mut binding = limits.iter().filter(|it| it.binds_holders() || !row.only_holds);
    binding.any(|limit| {
        let key = limit.to_string();
        limits_of(row).is_none_or(|own| own.logged.get(&key) != overview.settings.get(&key))
    })
}

/// What the cluster's values of these limits do not tell of its servers.
fn exceptions(overview: &ClusterOverview, limits: &[Limit]) -> Vec<String> {
    let mut servers = BTreeMap::<String, Vec<u64>>::new();
    for row in &overview.servers {
        let mut note = |what| servers.entry(what).or_default().push(row.id);
        if lags(overview, row, limits) {
            note("not known to have the cluster's limits yet, which come with the log".into());
        }
        let Some(own) = limits_of(row) else { continue };
        if !own.misfit.is_empty() {
            note(own.misfit.clone());
        }
        for key in limits.iter().map(Limit::to_string) {
            match (own.configured.get(&key), overview.settings.get(&key)) {
                (Some(own), Some(set)) if own != set => {
                    note(format!("the config's {key}={own} is overridden"))
                }
                (Some(own), None) => note(format!("the config has {key}={own}")),
                _ => {}
            }
        }
    }
    servers.into_iter().map(|(what, ids)| format!("On {}: {what}.", named(&ids))).collect()
}

fn named(ids: &[u64]) -> String {
    match ids {
        [id] => format!("server {id}"),
        _ if ids.len() > MOST_NAMED_SERVERS => format!("{} servers", ids.len()),
        _ => format!("servers {}", Vec::from_iter(ids.iter().map(u64::to_string)).join(", ")),
    }
}

pub async fn show(client: &Client, as_json: bool) -> Result<()> {
    let overview = client.leaders_overview().await?;
    let leader = overview.leader.and_then(|id| overview.server(id)?.status.as_ref());
    let mut planners = overview.settings.clone();
    planners.retain(|key, _| key.parse::<Limit>().is_err());
    planners.extend(leader.map(|it| ("history_blocks".into(), it.history_blocks.to_string())));
    let logged = |limit: &Limit| overview.settings.get(&limit.to_string());
    if as_json {
        let limits = Limit::ALL.iter().map(|limit| (limit.to_string(), logged(limit)));
        let all = planners.iter().map(|(key, value)| (key.clone(), Some(value))).chain(limits);
        let in_effect = |own: &ServerLimits| {
            numbers(own.in_effect.iter().map(|(key, value)| (key.clone(), Some(value))))
        };
        let servers = overview.servers.iter().map(|row| (row.id, limits_of(row).map(in_effect)));
        return output::json(
            &json!({"settings": numbers(all), "servers": BTreeMap::from_iter(servers)}),
        );
    }
    let row = |limit: &Limit| {
        let value = logged(limit).map_or("default", String::as_str);
        vec![limit.to_string(), value.into(), in_effect(&overview, *limit)]
    };
    let planners = planners.into_iter().map(|(key, value)| vec![key, value.clone(), value]);
    output::table(&["KEY", "CLUSTER", "IN EFFECT"], planners.chain(Limit::ALL.iter().map(row)))?;
    exceptions(&overview, Limit::ALL).into_iter().try_for_each(output::line)
}

fn numbers<'a>(
    values: impl Iterator<Item = (String, Option<&'a String>)>,
) -> BTreeMap<String, Option<u64>> {
    values.map(|(key, value)| (key, value.and_then(|it| it.parse().ok()))).collect()
}

/// The values that the servers go by, each with its servers unless all agree.
fn in_effect(overview: &ClusterOverview, limit: Limit) -> String {
    let absent = if limit == Limit::FoldBatchBytes { "automatic" } else { "none" };
    let mut servers = BTreeMap::<&str, Vec<u64>>::new();
    for row in overview.servers.iter().filter(|row| limit.binds_holders() || !row.only_holds) {
        let Some(own) = limits_of(row) else { continue };
        let value = own.in_effect.get(&limit.to_string()).map_or(absent, String::as_str);
        servers.entry(value).or_default().push(row.id);
    }
    let with_servers = |(value, ids): (&&str, &Vec<u64>)| match servers.len() {
        1 => (*value).to_owned(),
        _ => format!("{value} on {}", named(ids)),
    };
    Vec::from_iter(servers.iter().map(with_servers)).join("; ")
}
