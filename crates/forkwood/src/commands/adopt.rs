//! `forkwood adopt`: the operator's word on a data directory that is refused or doubted.

use crate::{arguments::Confirmation, output};
use anyhow::{Result, ensure};
use forkwood_access::setup::check_may_serve;
use forkwood_store::{Claim, Options};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct Args {
    /// The data directory of a stopped server, or an embedded store
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The `base/` and `layers/` that are there now are its own, to use, repair or replace
    #[arg(long, group = "what")]
    volumes: bool,
    /// The history that it has had, or may have had, is gone for good
    #[arg(long, group = "what")]
    no_history: bool,
    /// Its history is the newest copy, so it has never had the blocks that it lacks. The witnesses
    /// before its oldest are given up
    #[arg(long, group = "what")]
    gaps: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let dir = &self.data;
        ensure!(dir.try_exists()?, "{} does not exist", dir.display());
        check_may_serve(dir)?;
        let consequence = "If a volume is only late, or another store's, this can lose its data.";
        self.confirmation.ask_at_a_terminal(consequence, "adopt")?;
        let claim = Claim::new(dir, &Options::default().disk)?;
        self.volumes.then(|| claim.adopt_volumes()).transpose()?;
        self.no_history.then(|| claim.end_history()).transpose()?;
        self.gaps.then(|| claim.accept_gaps()).transpose()?;
        output::line(format_args!("{} is adopted as it is.", dir.display()))
    }
}
