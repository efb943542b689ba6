//! What a backup or a restore does about the old blocks and the witnesses that it lacks.

use crate::output;
use anyhow::{Result, bail};
use forkwood_store::{Shortfall, Stock};

#[derive(Clone, Copy, clap::Args)]
pub struct WitnessesArg {
    /// Succeed without the witnesses that the sources have damaged, or cannot give just now
    #[arg(long)]
    allow_missing_witnesses: bool,
}

impl WitnessesArg {
    /// Fails if a copy lacks a witness that a source may have, unless that is allowed.
    pub fn check(self, left: &Shortfall) -> Result<()> {
        let withheld = left.withheld();
        let why = match (&left.failure, left.silent.first()) {
            _ if withheld.is_empty() || self.allow_missing_witnesses => return Ok(()),
            (Some(failure), _) => failure.message.clone(),
            (None, Some(silent)) => format!("server {silent} does not say which it has"),
            (None, None) => "an archive or a backup has had them".into(),
        };
        bail!(
            "the witnesses of {withheld} could not be copied ({why}); to go on without them, add \
             --allow-missing-witnesses"
        )
    }
}

pub fn tell_left_out(Stock { blocks, orders }: &Stock) -> Result<()> {
    if !blocks.is_empty() {
        output::line(format_args!("It leaves out the archives' {blocks}."))?;
    }
    if !orders.is_empty() {
        output::line(format_args!("It has no witness of {orders}."))?;
    }
    Ok(())
}
