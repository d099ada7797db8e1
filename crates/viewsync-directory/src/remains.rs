//! What a saved fleet file keeps of each group besides its settings, so that it can stand in for a lost record.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use viewsync_proto::{Identity, Name};

use crate::codec::{decode, encode};
use crate::custody::Custody;
use crate::entry::Change;
use crate::life::Stage;
use crate::record::Record;
use crate::version::is_directory_group;

/// One group's. No setting shows which keys a cache group holds once some have moved, and this does.
/// Its text is one word.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Remains {
    #[n(0)]
    identity: Identity,
    /// The `app` table that it began with.
    #[n(1)]
    app: Option<ByteVec>,
    #[n(2)]
    custody: Option<Custody>,
}

impl Remains {
    /// For a group that a file lists, and that was created later if at all. It would have begun with this `app` table.
    pub fn unseen(app: Vec<u8>) -> Remains {
        Remains { identity: Identity::UNSEEN, app: Some(app.into()), custody: None }
    }

    /// The `app` table that it began with.
    pub fn app(&self) -> Option<&[u8]> {
        self.app.as_ref().map(|it| &it[..])
    }
}

impl Record {
    /// Those of a group that has been seen running. The directory needs none.
    pub fn remains_of(&self, group: &Name) -> Option<Remains> {
        let life = self.lives().get(group).filter(|_| !is_directory_group(group))?;
        let identity = *life.identities.last().filter(|_| life.stage == Stage::Started)?;
        Some(Remains {
            identity,
            app: life.app.clone(),
            custody: self.custody().get(group).cloned(),
        })
    }
}

/// What puts them into a new record.
pub(crate) fn restoring(remains: &BTreeMap<Name, Remains>) -> Vec<Change> {
    let run = |(group, it): (&Name, &Remains)| Change::Run {
        group: group.clone(),
        identity: it.identity,
        app: it.app.clone(),
    };
    let custody =
        remains.iter().filter_map(|(group, it)| Some((group.clone(), it.custody.clone()?)));
    remains.iter().map(run).chain([Change::Entrust(custody.collect())]).collect()
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxhash_rust::xxh3::xxh3_64(bytes) as u32).to_be_bytes()
}

impl fmt::Display for Remains {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = encode(self);
        checksum(&bytes).iter().chain(&bytes).try_for_each(|it| write!(f, "{it:02x}"))
    }
}

impl FromStr for Remains {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Remains, &'static str> {
        let parse = || {
            let byte = |at: usize| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
            let all = (0..text.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?;
            let (sum, bytes) = all.split_first_chunk()?;
            decode(bytes).ok().filter(|_| *sum == checksum(bytes))
        };
        parse().ok_or("it is not as `show` printed it")
    }
}
