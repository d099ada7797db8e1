//! `viewsync show`: a managed fleet's record, as a fleet file.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Error, ensure};
use viewsync::Fleet;
use viewsync::directory::Certainty;
use viewsync_ops::managed::{ManagedFleet, edit_of, local_settings, to_text};
use viewsync_ops::print_error;

use super::target::{RunningFleet, TROUBLE};
use super::text::{few, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    // Gains: one step, where `>` would empty the file before it is read. Off because the file's comments are lost.
    // Turn it on to edit the file in place. Nothing was measured. See journal/2027-01-10-a-managed-fleet.md.
    /// Replace the fleet file with it, and print nothing. It is refused if the file may be the newer
    #[arg(long)]
    save: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(Args { save, target }: Args) -> anyhow::Result<ExitCode> {
    let (fleet, path) = (target.managed().await?, &target.file.fleet);
    let (local, shown) = (Fleet::load_local(path)?, path.display());
    let old = std::fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
    let settings = local_settings(&old).map_err(Error::msg)?;
    let text = to_text(&local, settings, fleet.record()).map_err(Error::msg)?;
    if save {
        check_nothing_is_forgotten(&fleet, &local, &old)
            .with_context(|| format!("{shown} may be newer than the record, and stays as it is"))?;
        replace(path, &text).with_context(|| format!("cannot write {shown}"))?;
    } else {
        say(text.trim_end());
    }
    let trouble = match (fleet.certainty(), fleet.summary()) {
        (Certainty::Behind(why), _) => Some(why.to_string()),
        (_, Some(summary)) => summary.trouble.clone(),
        (_, None) => Some(format!("this is one server's copy, since {}", fleet.why_down())),
    };
    trouble.iter().for_each(|it| print_error(format!("# {it}")));
    Ok(trouble.map_or(ExitCode::SUCCESS, |_| TROUBLE.into()))
}

/// The file may be all that is left of an edit, and a later recovery goes by it.
fn check_nothing_is_forgotten(
    fleet: &ManagedFleet,
    local: &Fleet,
    file: &str,
) -> anyhow::Result<()> {
    fleet.check_not_behind()?;
    if !fleet.certainty().has_every_edit() {
        let edit = edit_of(local, fleet.record(), file).map_err(Error::msg)?;
        let missed = few(fleet.record().may_have_missed(&edit), 8);
        ensure!(
            missed.is_empty(),
            "it differs in {missed}, and the copies that answer may have missed that: start the silent servers, \
             or compare it with what `viewsync show` prints"
        );
    }
    Ok(())
}

fn replace(path: &Path, text: &str) -> std::io::Result<()> {
    let path = path.canonicalize()?;
    let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().set_permissions(path.metadata()?.permissions())?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(&path).map(drop)?)
}
