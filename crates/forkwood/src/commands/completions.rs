//! `forkwood completions`.

use clap::CommandFactory;
use std::io::Write;

#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        // The generator panics if it cannot write, so it gets a buffer and not a pipe.
        let mut script = Vec::new();
        let mut command = crate::CommandLine::command();
        clap_complete::generate(self.shell, &mut command, "forkwood", &mut script);
        Ok(std::io::stdout().write_all(&script)?)
    }
}
