//! The `migrate` subcommand.

use std::path::{Path, PathBuf};

use viewsync::{Migrated, Provenance};

use crate::error::Error;
use crate::files;
use crate::output::print_line;

/// The flags of a `migrate` subcommand.
#[derive(Debug, Clone, clap::Args)]
#[command(group = clap::ArgGroup::new("provenance").required(true))]
pub struct MigrateArgs {
    /// The fleet file
    #[arg(long, short, env = "VIEWSYNC_FLEET", default_value = "fleet.toml", value_name = "FILE")]
    pub fleet: PathBuf,
    /// Which of the fleet's servers the directory belongs to
    #[arg(long)]
    pub name: String,
    /// The directory, as given to `serve`. The default is data/NAME beside the fleet file
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    // This and `copy` have no default, because nothing in the files tells which is true. See
    // journal/2027-01-09-the-end-of-mixed-fleets.md.
    /// These are the files that the server last wrote, so they keep their votes. A wrong claim can lose writes in silence
    #[arg(long, group = "provenance")]
    original: bool,
    /// They may be older, as from a backup. They keep their data, and have no vote
    #[arg(long, group = "provenance")]
    copy: bool,
}

/// Where the cache keeps a server's files if it is given no directory.
pub fn default_data_dir(fleet_file: &Path, server: &str) -> PathBuf {
    fleet_file.with_file_name("data").join(server)
}

impl MigrateArgs {
    /// [Migrates](viewsync::migrate) the directory, and prints what became of each group.
    pub async fn run(self) -> Result<(), Error> {
        let dir = self.data_dir.unwrap_or_else(|| default_data_dir(&self.fleet, &self.name));
        let provenance = if self.original { Provenance::Original } else { Provenance::Copy };
        let fleet = files::read_fleet(self.fleet, false).await?;
        let migrated = viewsync::migrate(&fleet, &self.name, &dir, provenance)?;
        if migrated.is_empty() {
            print_line(format!("{} has nothing to migrate, and is unchanged", dir.display()));
        }
        for (group, outcome) in migrated {
            print_line(format!("{group}: migrated, {}", in_words(&outcome)));
        }
        Ok(())
    }
}

fn in_words(outcome: &Migrated) -> String {
    match outcome {
        Migrated::Whole => "with its state".into(),
        Migrated::WithoutVote => "with its state but no vote, since it may lack its last writes. \
            If too few servers have a vote, `viewsync status` will offer a `force`"
            .into(),
        Migrated::Damaged(why) => {
            format!("but its state is damaged, and has been set aside: {why}")
        }
        Migrated::NoState => "with no state, since this server had saved none".into(),
    }
}
