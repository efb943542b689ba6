//! The status for people.

use crate::{output, window};
use anyhow::Result;
use forkwood_client::ServerStatus;
use forkwood_client::proto::{
    ClusterOverview, ExtentCounts, Floor, HeldHead, HolderRole, ServerRow, Spread, TreeExtents,
    Zone, tree_extents::State,
};
use indicatif::HumanBytes;

/// A tree with more extents than this gets one mark for several.
const MARKS: usize = 64;

pub fn print(overview: &ClusterOverview, all: bool) -> Result<()> {
    let columns = [
        "SERVER", "ADDRESS", "ROLE", "TIP", "FINAL", "LAG", "FORKS", "PINS", "MEMORY", "DISK",
        "STATE",
    ];
    output::table(&columns, overview.servers.iter().filter(|it| !it.only_holds).map(fork_server))?;
    if let Some(spread) = &overview.spread {
        print_holders(overview, all)?;
        print_spread(spread)?;
    }
    print_held_heads(overview)?;
    super::programs::describe(overview)
        .map_or(Ok(()), |it| output::line(format_args!("\n{it}")))?;
    let settings = overview.settings.iter().map(|(key, value)| format!(" {key}={value}"));
    if !overview.settings.is_empty() {
        output::line(format_args!("\nSettings:{}", String::from_iter(settings)))?;
    }
    let of_holders = overview.spread.iter().flat_map(|spread| spread.warnings.clone());
    let mut warnings = of_holders.chain(window::warnings(overview));
    warnings.try_for_each(|warning| output::line(format_args!("Warning: {warning}.")))
}

fn fork_server(row: &ServerRow) -> Vec<String> {
    let mut cells = vec![row.id.to_string(), row.address.clone()];
    if let Some(status) = &row.status {
        let counts = [status.tip, status.finalized, status.lag, status.forks, status.pins];
        cells.push(status.role.clone());
        cells.extend(counts.map(|count| count.to_string()));
    } else {
        cells.push(if row.voter { "voter" } else { "follower" }.into());
        cells.extend(["-"; 5].map(String::from));
    }
    cells.extend(sizes_and_state(row));
    cells
}

fn holder(row: &ServerRow) -> Vec<String> {
    let role = row.holder.clone().unwrap_or_default();
    let cells = [row.id.to_string(), row.address.clone(), role.zone, role.extents.to_string()];
    cells.into_iter().chain(sizes_and_state(row)).collect()
}

fn sizes_and_state(row: &ServerRow) -> [String; 3] {
    let size = |bytes| HumanBytes(bytes).to_string();
    let [memory, disk, state] = match &row.status {
        Some(status) => [size(status.memory_bytes), size(status.disk_bytes), state(status)],
        None => ["-".into(), "-".into(), row.error.clone()],
    };
    let removal = match &row.holder {
        Some(HolderRole { stranded: count @ 1.., .. }) => {
            &format!("; being removed, but {count} extent(s) have nowhere to go")
        }
        Some(HolderRole { retiring: true, .. }) => "; being removed",
        _ => "",
    };
    [memory, disk, state + removal]
}

fn state(status: &ServerStatus) -> String {
    let ready = match (status.archived.first(), status.takes_clients) {
        (Some(blocks), _) => &format!("ready (an archive from block {})", blocks.first),
        (None, Some(false)) => "ready (takes no clients)",
        (None, _) => "ready",
    };
    match (status.draining, status.ready, status.waiting_for.as_str()) {
        (true, ..) => "draining".into(),
        (_, true, "") => ready.into(),
        (_, true, fault) => format!("{ready}, but {fault}"),
        (_, false, reason) => format!("not ready: {reason}"),
    }
}

/// As the server that is furthest ahead has them.
fn print_held_heads(overview: &ClusterOverview) -> Result<()> {
    let fork_servers = overview.servers.iter().filter(|row| !row.only_holds);
    let furthest = fork_servers.flat_map(|row| &row.status).max_by_key(|it| it.applied_entries);
    let Some(status) = furthest.filter(|it| !it.held_heads.is_empty()) else { return Ok(()) };
    let row = |held: &HeldHead| {
        let (block, height) = (held.head.to_string(), held.height.to_string());
        vec![block, height, held.identity.clone(), held.name.clone()]
    };
    output::line("")?;
    output::table(&["HELD", "HEIGHT", "IDENTITY", "NODE"], status.held_heads.iter().map(row))?;
    output::line(
        "A reorg waits for these nodes. `forkwood rewind` overrules one that is stuck or gone.",
    )
}

fn print_holders(overview: &ClusterOverview, all: bool) -> Result<()> {
    let listed = if all { overview.holders().collect() } else { overview.notable_holders() };
    let left_out = overview.holders().count() - listed.len();
    if !listed.is_empty() {
        output::line("")?;
        let columns = ["HOLDER", "ADDRESS", "ZONE", "EXTENTS", "MEMORY", "DISK", "STATE"];
        output::table(&columns, listed.into_iter().map(holder))?;
    }
    match left_out {
        0 => Ok(()),
        _ => output::line(format_args!("\n{left_out} holder(s) are listed only with --all.")),
    }
}

fn print_spread(spread: &Spread) -> Result<()> {
    output::line("")?;
    if let Some(ExtentCounts { total, short, unreadable, moving }) = spread.extents {
        let columns = ["ZONE", "HOLDERS", "DOWN", "SPARES", "ASSIGNED", "ROOM"];
        output::table(&columns, spread.zones.iter().map(zone))?;
        output::line("")?;
        let columns =
            ["TREE", "EXTENTS", ". sound  > moving  + short, healing  - short  X unreadable"];
        output::table(&columns, spread.trees.iter().map(tree))?;
        output::line(format_args!(
            "\nExtents: {total}, of which {short} short, {unreadable} unreadable and {moving} \
             moving. A copy takes {} on {} holder(s).",
            HumanBytes(spread.copy_bytes),
            spread.width
        ))?;
    }
    if let Some(days) = spread.days_of_room {
        output::line(format_args!("Room: {days:.1} days, at the last hour's growth."))?;
    }
    let Floor { fold_to, drop_to, quorum } = spread.floor.unwrap_or_default();
    let needs = match quorum {
        0 => "The fork servers keep the leaves that they have until no extent is short",
        _ => &format!("The chain needs {quorum} holder(s) of each extent"),
    };
    output::line(format_args!(
        "Floor: holders fold up to block {fold_to}, and layers are deleted up to block \
         {drop_to}. {needs}."
    ))
}

fn zone(zone: &Zone) -> Vec<String> {
    let counts = [zone.holders, zone.down, zone.spares].map(|count| count.to_string());
    let sizes = [zone.used_bytes, zone.room_bytes].map(|bytes| HumanBytes(bytes).to_string());
    [zone.name.clone()].into_iter().chain(counts).chain(sizes).collect()
}

/// A mark shows the worst of its extents.
fn tree(tree: &TreeExtents) -> Vec<String> {
    let mark = |states: &[State]| match states.iter().max() {
        None | Some(State::Sound) => '.',
        Some(State::Moving) => '>',
        Some(State::Healing) => '+',
        Some(State::Short) => '-',
        Some(State::Unreadable) => 'X',
    };
    let states = Vec::from_iter(tree.states());
    let marks = states.chunks(states.len().div_ceil(MARKS).max(1)).map(mark).collect();
    vec![tree.name.clone(), states.len().to_string(), marks]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_unreadable_extent_shows_among_thousands() {
        let mut states = vec![State::Sound.into(); 6400];
        (states[150], states[151]) = (State::Unreadable.into(), State::Moving.into());
        states[6399] = State::Healing.into();
        let marks = tree(&TreeExtents { name: "notes".into(), states }).remove(2);
        assert_eq!(marks, format!(".X{}+", ".".repeat(61)));
    }
}
