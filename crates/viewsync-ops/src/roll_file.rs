//! What commands note beside the operator's fleet file: that the fleet is managed, and every server that it has had (D11).
//!
//! A recovery may hear only disks that have missed an edit. This is the one witness that it always has. Lines are only
//! ever added, so commands that run at once lose nothing of each other's.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use viewsync::directory::{Noted, Record, Seen};
use viewsync::{Fleet, Name};

use crate::error::Error;
use crate::record_files::{cluster_in, seen_in};

const HEADING: &str = "# viewsync's commands note the fleet's servers here, for `recover`. Keep it with the fleet file.";

/// The fleet file's name, with `.roll` after it.
#[derive(Debug, Clone)]
pub struct RollFile {
    fleet_file: PathBuf,
}

impl RollFile {
    /// That of this fleet file.
    pub fn beside(fleet_file: &Path) -> RollFile {
        RollFile { fleet_file: fleet_file.into() }
    }

    pub(crate) fn path(&self) -> PathBuf {
        let mut path = self.fleet_file.clone().into_os_string();
        path.push(".roll");
        path.into()
    }

    /// What the two files show of the record's past.
    pub fn seen(&self) -> Result<Seen, Error> {
        let wrong =
            |path: &Path, why: String| Error::Directory(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(&self.fleet_file).map_err(|it| it.to_string());
        let (cluster, seen) = text
            .and_then(|it| Ok((cluster_in(&it)?, seen_in(&it)?)))
            .map_err(|why| wrong(&self.fleet_file, why))?;
        let noted = self.read(&cluster).map_err(|why| wrong(&self.path(), why.to_string()))?;
        Ok(Seen { noted, ..seen })
    }

    /// Whether the fleet file has all that would be noted of this record.
    pub(crate) fn file_shows(&self, record: &Record) -> bool {
        let mut servers = record.description().servers.keys().filter(|it| !record.is_retired(it));
        Fleet::load(&self.fleet_file)
            .is_ok_and(|file| file.is_managed() && servers.all(|it| file.server(it).is_some()))
    }

    fn read(&self, cluster: &str) -> io::Result<Noted> {
        let bytes = match std::fs::read(self.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let mut noted = Noted::default();
        // A line that makes no sense was cut short, before its command changed anything.
        for line in String::from_utf8_lossy(&bytes).lines() {
            let words = Vec::from_iter(line.split_whitespace());
            let Some(words) = words.strip_prefix(&[cluster]) else { continue };
            match *words {
                ["generation", number] => {
                    noted.generation = noted.generation.max(number.parse().ok());
                }
                ["server", name, "at", http] => {
                    noted.servers.extend(name.parse().map(|it| (it, http.to_owned())));
                }
                ["server", name, "retired"] => _ = noted.servers.remove(name),
                ["begins", "anew"] => noted = Noted::default(),
                _ => {}
            }
        }
        Ok(noted)
    }

    /// Syncs whatever this record shows and the file lacks.
    pub(crate) fn note(&self, record: &Record) -> io::Result<()> {
        let (noted, number) = (self.read(record.cluster())?, record.version().generation.number);
        let servers = record.description().servers.iter().filter(|it| !record.is_retired(it.0));
        let mut new =
            BTreeMap::from_iter(servers.filter_map(|it| Some((it.0, it.1.http.as_ref()?))));
        new.retain(|name, http| noted.servers.get(*name) != Some(http));
        let retired = noted.servers.keys().filter(|it| record.is_retired(it));
        let lines = (noted.generation < Some(number)).then(|| format!("generation {number}"));
        let lines = (lines.into_iter())
            .chain(new.iter().map(|(name, http)| format!("server {name} at {http}")))
            .chain(retired.map(|name| format!("server {name} retired")));
        self.append(record.cluster(), lines.collect())
    }

    /// For a fleet that has never run, in the place of an earlier one.
    pub fn begin_anew(&self, cluster: &Name) -> io::Result<()> {
        let has_any = self.read(cluster)? != Noted::default();
        self.append(cluster, Vec::from_iter(has_any.then(|| "begins anew".to_owned())))
    }

    fn append(&self, cluster: &Name, lines: Vec<String>) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let mut file = OpenOptions::new().create(true).append(true).open(self.path())?;
        let mut text = if file.metadata()?.len() == 0 { HEADING.to_owned() } else { String::new() };
        lines.iter().for_each(|it| text += &format!("\n{cluster} {it}"));
        file.write_all((text + "\n").as_bytes())?;
        file.sync_all()?;
        let folder = self.fleet_file.parent().filter(|it| !it.as_os_str().is_empty());
        File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
    }
}
