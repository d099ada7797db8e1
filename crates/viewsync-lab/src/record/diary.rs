//! What the lab itself did and saw on one machine, and where it keeps each process's records.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::lines;
use super::timeline::Fault;
use crate::clock::Micros;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Jotting {
    Born {
        server: usize,
        at: Micros,
    },
    Fault(Fault),
    Undo {
        id: usize,
        at: Micros,
    },
    /// A process ended that no fault had hit.
    Crashed {
        server: usize,
        born: Micros,
        how: String,
    },
    Sample(Sample),
    /// Something that the scenario asked for did not happen as written.
    Remark(String),
}

/// What this machine's servers used between two moments.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub from: Micros,
    pub to: Micros,
    pub cpu: Micros,
    pub delivered: i64,
    pub stable: i64,
    pub median_rss_kib: i64,
    pub max_rss_kib: i64,
}

pub struct Diary {
    folder: PathBuf,
    file: File,
}

impl Diary {
    /// Opens the diary in a folder, to go on from whatever it already holds.
    pub fn open(folder: &Path) -> io::Result<Diary> {
        std::fs::create_dir_all(folder)?;
        let path = folder.join("diary.jsonl");
        let diary = Diary { folder: folder.to_owned(), file: lines::open_to_append(&path)? };
        // A power loss can leave half a line.
        let mut whole = 0;
        lines::read_from::<Jotting>(&path, &mut whole)?;
        diary.file.set_len(whole)?;
        Ok(diary)
    }

    pub fn jot(&self, jotting: &Jotting) -> io::Result<()> {
        lines::append(&self.file, jotting)
    }

    pub fn read(&self) -> io::Result<Vec<Jotting>> {
        lines::read_from(&self.folder.join("diary.jsonl"), &mut 0)
    }

    /// The folder of one process.
    pub fn folder_of(&self, server_name: &str, born: Micros) -> PathBuf {
        self.folder.join(format!("{server_name}-{born}"))
    }
}
