//! The `forkwood` command: a server, its operator's tools and a script runner in one binary.

mod allocator;
mod arguments;
mod checking;
mod commands;
mod inquiry;
mod leaves;
mod left_out;
mod logging;
mod output;
mod recorded;
#[cfg(test)]
mod reference;
mod script;
mod share;
mod shares;
mod signals;
mod unfinished;
mod window;

use clap::Parser;
use std::process::ExitCode;

/// A replicated database of Merkle state trees that many clients fork, change and commit at once
#[derive(Parser)]
#[command(name = "forkwood", version = env!("FORKWOOD_VERSION"))]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Args,
}

fn main() -> ExitCode {
    match run(CommandLine::parse()) {
        Ok(()) => {
            logging::finish("");
            ExitCode::SUCCESS
        }
        Err(error) => {
            logging::finish(&format!("error: {error:#}\n"));
            ExitCode::FAILURE
        }
    }
}

fn run(line: CommandLine) -> anyhow::Result<()> {
    let is_server = matches!(line.command, commands::Command::Serve(_));
    allocator::keep_memory_between_slots(
        matches!(&line.command, commands::Command::Serve(serve) if !serve.only_holds()),
    );
    line.logging.start(line.command.default_log_filter(), is_server)?;
    raise_file_limit();
    if let commands::Command::Serve(serve) = &line.command {
        serve.put_reads_first();
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if let commands::Command::Serve(serve) = &line.command
        && let Some(most) = serve.most_threads()
        && most < std::thread::available_parallelism()?.get()
    {
        runtime.worker_threads(most);
        forkwood_store::use_cores(most);
    }
    if matches!(line.command, commands::Command::Msgpack(_)) {
        // Its requests come one at a time, and each further worker would be woken for nothing. The
        // store has threads of its own for large ones.
        runtime.worker_threads(1);
    }
    let runtime = runtime.enable_all().build()?;
    let result = runtime.block_on(async {
        signals::handle_if_process_one()?;
        if is_server {
            signals::outlive_hangups()?;
        }
        line.command.run().await
    });
    // Dropping it would wait for a thread that reads standard input. `shutdown_background` would
    // detach its threads as they end, which can crash glibc.
    std::mem::forget(runtime);
    result
}

/// Each connection takes a descriptor at both ends, and the usual soft limit of 1,024 is soon
/// reached by a server or a load generator.
fn raise_file_limit() {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Nofile).maximum;
    if let Err(error) = setrlimit(Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!("cannot raise the limit on open files: {error}");
    }
}
