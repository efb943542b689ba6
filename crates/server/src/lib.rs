//! A Forkwood server: forks and reads over gRPC, on top of a replica.

// The replica's futures nest deeper than the default allows.
#![recursion_limit = "256"]

// The modules are listed lowest first. None imports from a later one.

mod settings;

mod gauges;

mod admission;

mod transport;

mod state;

mod monitor;

mod api;

mod running;

pub use forkwood_replica::{Member, Role, authority_name, newest_voters};
pub use running::serve::{found, found_with, serve};
pub use running::stopping::unfinished_stop;
pub use settings::authority::{cluster_in_uri, cluster_uri};
pub use settings::config::{HolderSettings, Limits, Post, ServerConfig};
pub use settings::config_upgrade::{PARTS_PER_HOLDER, upgrade_config};
pub use settings::credentials;
