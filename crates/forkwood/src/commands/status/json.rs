//! The status for programs.

use super::Versions;
use forkwood_client::ServerStatus;
use forkwood_client::proto::{ClusterOverview, ExtentCounts, HolderRole, ServerRow, Spread};
use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeMap;

#[derive(Serialize)]
pub struct Report {
    leader: Option<u64>,
    #[serde(flatten)]
    versions: Versions,
    servers: Vec<Row>,
    settings: BTreeMap<String, Value>,
    #[serde(flatten)]
    spread: Spread,
}

#[derive(Serialize)]
struct Row {
    address: String,
    voter: bool,
    reachable: bool,
    #[serde(flatten)]
    holder: Option<HolderRole>,
    #[serde(flatten)]
    state: State,
}

#[derive(Serialize)]
#[serde(untagged)]
enum State {
    Known(Box<ServerStatus>),
    Unknown {
        id: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        role: Option<&'static str>,
        ready: bool,
        error: String,
    },
}

impl Report {
    pub fn of(overview: ClusterOverview) -> Self {
        let versions = Versions::of(&overview);
        let warnings = Vec::from_iter(crate::window::warnings(&overview));
        let ClusterOverview { leader, servers, settings, spread, .. } = overview;
        let typed = |(key, text): (_, String)| (key, text.parse().unwrap_or(Value::String(text)));
        let whole = || Spread { extents: Some(ExtentCounts::default()), ..Spread::default() };
        let mut spread = spread.unwrap_or_else(whole);
        spread.warnings.extend(warnings);
        Self {
            leader,
            versions,
            servers: servers.into_iter().map(Row::of).collect(),
            settings: settings.into_iter().map(typed).collect(),
            spread,
        }
    }
}

impl Row {
    fn of(ServerRow { id, address, voter, status, error, holder, only_holds }: ServerRow) -> Self {
        let reachable = status.is_some();
        let state = match status {
            Some(status) => State::Known(status.into()),
            None => {
                State::Unknown { id, role: only_holds.then_some("holder"), ready: false, error }
            }
        };
        Self { address, voter, reachable, holder, state }
    }
}
