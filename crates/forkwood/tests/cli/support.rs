//! Runs the built `forkwood` binary as a user would.

use serde_json::Value;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const FORKWOOD: &str = env!("CARGO_BIN_EXE_forkwood");
/// Names the cluster of [`Shell::with_cluster`].
pub const CLUSTER: &str = "--cluster c/client.toml";

/// The limit only ends a test that would otherwise hang.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let limit = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < limit, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// No permission binds root, unless it gives this up. That lasts for this thread's children only.
pub fn give_up_roots_access() {
    #[cfg(target_os = "linux")]
    if rustix::process::geteuid().is_root() {
        use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
        remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE).unwrap();
        remove_capability_from_bounding_set(CapabilitySet::DAC_READ_SEARCH).unwrap();
    }
}

/// The whole response of a server's monitor.
pub fn http_get(monitor: &str, path: &str) -> String {
    let mut page = std::net::TcpStream::connect(monitor).unwrap();
    page.write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes()).unwrap();
    std::io::read_to_string(page).unwrap()
}

pub fn free_addresses<const N: usize>() -> [String; N] {
    [(); N].map(|()| forkwood_cluster::local::free_address().unwrap().to_string())
}

/// A scratch directory in which commands run. Dropping it stops the clusters that they started.
pub struct Shell {
    dir: TempDir,
    program: std::sync::Mutex<PathBuf>,
}

impl Shell {
    pub fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), program: PathBuf::from(FORKWOOD).into() }
    }

    /// Has this program run the commands from now on.
    pub fn using(&self, program: PathBuf) -> &Self {
        *self.program.lock().unwrap() = program;
        self
    }

    /// With a cluster in `c/`.
    pub fn with_cluster(options: &str) -> Self {
        let shell = Self::new();
        shell.ok(&format!("cluster up --dir c {options}"));
        shell
    }

    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(relative)
    }

    /// That of the server whose config is in `dir`.
    pub fn voters_file(&self, dir: &str) -> PathBuf {
        let config = forkwood_server::ServerConfig::load(self.path(dir).join("server.toml"));
        config.unwrap().voters_file.unwrap()
    }

    pub fn write(&self, file: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.path(file), content).unwrap();
    }

    pub fn read(&self, file: &str) -> String {
        std::fs::read_to_string(self.path(file)).unwrap()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&*self.program.lock().unwrap());
        command.args(line.split_whitespace()).current_dir(&self.dir).env_remove("FORKWOOD_CLUSTER");
        command.env_remove("FORKWOOD_KEEP_GOING");
        // Or `issue` would dial the hosts that tests make up.
        command.env("FORKWOOD_OFFLINE", "1");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn output(&self, line: &str, input: &[u8]) -> Output {
        let mut child = self.command(line).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        std::thread::scope(|scope| {
            // A command that fails early closes its input, and its output then says why.
            scope.spawn(move || stdin.write_all(input));
            child.wait_with_output().unwrap()
        })
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.ok_with(line, b"")
    }

    #[track_caller]
    pub fn ok_with(&self, line: &str, input: &[u8]) -> String {
        let Output { status, stdout, stderr } = self.output(line, input);
        assert!(status.success(), "`{line}`: {status}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(line)).unwrap()
    }

    /// Asserts that the command fails without crashing, and that its error has all of `words`.
    #[track_caller]
    pub fn fails(&self, line: &str, words: &[&str]) {
        let Output { status, stderr, .. } = self.output(line, b"");
        let error = String::from_utf8_lossy(&stderr);
        assert!(matches!(status.code(), Some(1 | 2)), "`{line}`: {status}: {error}");
        assert!(words.iter().all(|word| error.contains(word)), "`{line}` lacks {words:?}: {error}");
    }

    #[track_caller]
    pub fn sh(&self, dir: &str, steps: &str) {
        let done = Command::new("sh").args(["-c", steps]).current_dir(self.path(dir)).status();
        assert!(done.unwrap().success(), "{steps}");
    }

    /// Takes the step that `refusal` gives an operator who knows the volumes to be the right ones.
    #[track_caller]
    pub fn vouch_for_volumes(&self, refusal: &str) {
        let step = refusal.split('`').find_map(|it| it.strip_prefix("forkwood adopt --volumes"));
        self.ok(&format!("adopt --volumes {}", step.expect(refusal)));
    }

    /// Puts a stopped archive's history inside its data directory, where releases up to 0.4.0 had it.
    pub fn move_history_in(&self, dir: &str) {
        self.sh(dir, "rm data/archive && mv history-of-* data/archive");
    }

    /// Starts the server of this directory by hand. It stops when the child is dropped.
    pub fn serve(&self, dir: &str) -> Child {
        let log = std::fs::File::create(self.path(dir).join("log")).unwrap();
        let line = format!("serve --config {dir}/server.toml --stop-with-stdin");
        self.command(&line).stderr(log).spawn().unwrap()
    }

    /// Does on each of three hosts what `init` says to, and waits until they serve.
    pub fn found_and_serve(&self, dir: &str) -> [Child; 3] {
        let servers = [1, 2, 3].map(|id| {
            self.ok(&format!("found --config {dir}/node-{id}/server.toml"));
            self.serve(&format!("{dir}/node-{id}"))
        });
        let status = || self.output(&format!("status --cluster {dir}/client.toml --json"), b"");
        let ready =
            || String::from_utf8(status().stdout).unwrap().matches("\"ready\":true").count();
        eventually("all three serve", || ready() == 3);
        servers
    }

    /// Returns once the process has let go of its files and ports, so that it can be started again.
    pub fn kill(&self, pid_file: &str) {
        let pid = self.read(pid_file);
        let kill = format!("kill -KILL {pid}");
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        eventually("the killed process has ended", || {
            let status = std::fs::read_to_string(format!("/proc/{}/status", pid.trim()));
            status.map_or(true, |it| it.contains("State:\tZ") && it.contains("Threads:\t1\n"))
        });
    }

    /// Runs a command, and kills it once `file` exists.
    pub fn kill_at(&self, line: &str, file: &str) {
        let mut child = self.command(line).spawn().unwrap();
        while !self.path(file).exists() && child.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// The answers of `forkwood run OPTIONS`.
    #[track_caller]
    pub fn script(&self, options: &str, lines: &[Value]) -> Vec<Value> {
        let script: String = lines.iter().map(|line| format!("{line}\n")).collect();
        let answers = self.ok_with(&format!("run {options}"), script.as_bytes());
        let answers: Vec<_> = answers.lines().map(|l| serde_json::from_str(l).unwrap()).collect();
        assert_eq!(answers.len(), lines.len(), "one answer a line");
        answers
    }

    /// Commits one block for each of `blocks`, with leaves that depend on that number.
    #[track_caller]
    pub fn commit_blocks(&self, options: &str, blocks: std::ops::RangeInclusive<u64>) {
        let lines = blocks.flat_map(|n| {
            let keys: Vec<_> = (0..20).map(|i| format!("{:#x}", 0x1000 * (i + 1) + n)).collect();
            let slots = [["0x77".to_owned(), format!("{n:#x}")], [keys[0].clone(), "0x1".into()]];
            let leaves =
                serde_json::json!({"notes": keys, "nullifiers": keys, "public_data": slots});
            [
                serde_json::json!({"op": "fork", "name": "f"}),
                serde_json::json!({"op": "write", "fork": "f", "leaves": leaves}),
                serde_json::json!({"op": "commit", "fork": "f"}),
            ]
        });
        for answer in self.script(options, &lines.collect::<Vec<_>>()) {
            assert!(answer.get("error").is_none(), "{answer}");
        }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        for entry in std::fs::read_dir(&self.dir).unwrap().flatten() {
            if entry.path().join("node-1").exists() {
                self.output(&format!("cluster down --dir {}", entry.file_name().display()), b"");
            }
        }
    }
}
