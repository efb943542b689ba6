//! The subcommands, one file each.

mod completions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Completions(args) => args.run(),
        }
    }

    pub fn default_log_filter(&self) -> &'static str {
        "warn"
    }
}
