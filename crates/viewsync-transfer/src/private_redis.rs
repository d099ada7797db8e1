//! A `redis-server` of this process's own, which reads or writes an RDB file. It listens only on a private socket.

use std::fs::{File, Permissions};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use redis::ConnectionLike;
use tempfile::{TempDir, TempPath};
use viewsync_ops::print_error;

const LOOK_EVERY: Duration = Duration::from_millis(10);
const SHOW_EVERY: Duration = Duration::from_secs(1);
/// An append-only file begins as an RDB file does, but has one of these fields set to 1 in its header.
const APPEND_ONLY_MARKS: [&[u8]; 2] =
    [b"\xfa\x0caof-preamble\xc0\x01", b"\xfa\x08aof-base\xc0\x01"];
const HEADER_BYTES: u64 = 512;
const FILE: &str = "dump.rdb";

/// Becomes the server. However this process ends, the pipe on the script's input closes, and it then removes the two
/// directories and kills its own process group.
const SCRIPT: &str =
    r#"exec 3<&0 </dev/null; (read -r _ <&3; rm -rf "$0" "$1"; kill -9 0) & shift; exec "$@""#;

pub struct PrivateRedis {
    child: Child,
    /// Its socket and its log, where the path is short.
    run_dir: TempDir,
    data_dir: TempDir,
}

impl PrivateRedis {
    /// Returns once it has loaded the file, if there is one. It can save only under `dir`.
    pub fn start(
        program: &Path,
        loaded: Option<&Path>,
        dir: &Path,
    ) -> anyhow::Result<PrivateRedis> {
        let mut private = tempfile::Builder::new();
        private.prefix(".viewsync-").permissions(Permissions::from_mode(0o700));
        let (run_dir, data_dir) = (private.tempdir()?, private.tempdir_in(dir)?);
        if let Some(path) = loaded {
            let mut start = Vec::new();
            File::open(path)?.take(HEADER_BYTES).read_to_end(&mut start)?;
            ensure!(
                start.starts_with(b"REDIS") || start.starts_with(b"VALKEY"),
                "it is not an RDB file"
            );
            ensure!(
                !APPEND_ONLY_MARKS
                    .iter()
                    .any(|mark| start.windows(mark.len()).any(|it| it == *mark)),
                "it is an append-only file, or the first part of one, so its latest writes would be missed: \
                 import from the running Redis, or from the file that SAVE writes"
            );
            std::os::unix::fs::symlink(path.canonicalize()?, data_dir.path().join(FILE))?;
        }
        let log = File::create(run_dir.path().join("log"))?;
        let child = Command::new("sh")
            .args(["-c", SCRIPT])
            .args([run_dir.path(), data_dir.path(), program])
            .args(["--port", "0", "--save", "", "--databases", "1024", "--dbfilename", FILE])
            .args([Path::new("--dir"), data_dir.path()])
            .args([Path::new("--unixsocket"), &run_dir.path().join("socket")])
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .context("cannot run sh")?;
        let mut server = PrivateRedis { child, run_dir, data_dir };
        server.await_loading(program).map(|()| server)
    }

    fn await_loading(&mut self, program: &Path) -> anyhow::Result<()> {
        let (client, mut shown_at) = (redis::Client::open(self.url())?, Instant::now());
        while !client.get_connection().is_ok_and(|mut it| it.check_connection()) {
            if self.child.try_wait()?.is_some() {
                let log = std::fs::read(self.path("log"))?;
                let log = String::from_utf8_lossy(&log);
                let lines = Vec::from_iter(log.lines().filter(|it| !it.is_empty()));
                ensure!(
                    !lines
                        .iter()
                        .any(|it| it.contains("RDB file contains") && it.contains("module")),
                    "it has a module's data: load it in a Redis that has the module, and import from that"
                );
                bail!(
                    "{} has failed. Name one that is as new as the file's own with --redis-server. It said:\n{}",
                    program.display(),
                    lines[lines.len().saturating_sub(8)..].join("\n")
                );
            } else if shown_at.elapsed() >= SHOW_EVERY {
                shown_at = Instant::now();
                print_error(format!("waiting for {} to load the file", program.display()));
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.run_dir.path().join(name)
    }

    pub fn url(&self) -> String {
        format!("unix://{}", self.path("socket").display())
    }

    /// Ends the server. Gives its synced file, under a hidden name in the `dir` that it was started with.
    pub fn save(self, dir: &Path) -> anyhow::Result<TempPath> {
        print_error("saving the file");
        let mut connection = redis::Client::open(self.url())?.get_connection()?;
        redis::cmd("SAVE").exec(&mut connection).context("cannot save it: is the disk full?")?;
        let draft =
            tempfile::Builder::new().prefix(".viewsync-").tempfile_in(dir)?.into_temp_path();
        let saved = self.data_dir.path().join(FILE);
        std::fs::set_permissions(&saved, Permissions::from_mode(0o600))?;
        Ok(std::fs::rename(saved, &draft).map(|()| draft)?)
    }
}

impl Drop for PrivateRedis {
    fn drop(&mut self) {
        // This closes the script's input first.
        let _ = self.child.wait();
    }
}
