//! An application's say in what operators do to its server.

use std::collections::BTreeMap;
use std::fmt;

use viewsync::{Configuration, Fleet, Name, Scope, toml};

use crate::census::Census;

/// Lets an application add to a fleet file or refuse it, and object to a group's start.
///
/// Its methods are called on the operator thread, and also for dry runs such as `viewsync check`.
/// So they must be quick, and must change nothing. A refusal is shown to the operator as it is, and
/// should say what to do instead.
///
/// `file` is a fleet file as it was written, and `running` is the fleet that this server has now. In
/// a dry run the [`Census`] is of the whole fleet. Otherwise it has only this server's own groups.
/// The answers must rest on those alone, since in a dry run eight servers judge for all that have the same program and fleet.
pub trait Application: Send + Sync + 'static {
    /// Turns a fleet file into the fleet that the server is given. It must give the same fleet at
    /// every server, and must accept its own result in place of a file.
    fn prepare(&self, file: &Fleet, census: &Census) -> Result<Fleet, String> {
        let _ = census;
        Ok(file.clone())
    }

    /// Whether a running server may take this file. A server that is starting is not asked, since to
    /// stop it would turn a bad edit into an outage.
    fn allow_reload(&self, file: &Fleet, running: &Fleet, census: &Census) -> Result<(), String> {
        let _ = (file, running, census);
        Ok(())
    }

    /// The groups that an operator may not start, each with the reason. `viewsync init` and
    /// `viewsync force` ask on behalf of every server, on the group's roster or not, and one veto is enough.
    fn start_vetoes(
        &self,
        file: &Fleet,
        running: &Fleet,
        census: &Census,
    ) -> Result<BTreeMap<Name, String>, String> {
        let _ = (file, running, census);
        Ok(BTreeMap::new())
    }

    /// Whether a `new` group may not start by itself, under `auto_init`, while some server of the fleet
    /// has a part in the `other`. This one is also called on the server's own runtime.
    /// An order must also account for every server to which an earlier file gave a rival.
    fn are_rivals(&self, new: &Configuration, other: &Configuration) -> bool {
        let _ = (new, other);
        false
    }

    /// A bound on the group's keys, so that it need not be compared with every other. Two groups are not
    /// [rivals](Application::are_rivals) if their scopes are [apart](Scope::is_apart_from), or either has none.
    fn scope(&self, group: &Configuration) -> Option<Scope> {
        let _ = group;
        Some(Scope::default())
    }

    /// The indices of each pair that [are rivals](Application::are_rivals). There may be hundreds on each
    /// side, so an application whose settings are slow to read should read each only once.
    fn rival_pairs(&self, new: &[&Configuration], others: &[Configuration]) -> Vec<(usize, usize)> {
        let pairs = (0..new.len()).flat_map(|it| (0..others.len()).map(move |other| (it, other)));
        pairs.filter(|&(it, other)| self.are_rivals(new[it], &others[other])).collect()
    }

    /// Of the groups in a census, which are all running, those that should not run side by side. Each
    /// comes with what is wrong and what to do. `viewsync status` asks one server, and fails if there are any.
    fn conflicts(&self, census: &Census) -> BTreeMap<Name, String> {
        let _ = census;
        BTreeMap::new()
    }

    /// Only for an application whose servers all run a [`Custodian`](crate::managed::Custodian), which must then end
    /// every roll call.
    fn custodial(&self) -> Option<&dyn Custodial> {
        None
    }
}

/// What a roll call needs of an application that keeps its own part of a managed fleet's record. `table` is a group's
/// in a fleet file.
pub trait Custodial {
    /// Changes each setting of the table that promises less than the group has agreed on, `durable` included.
    fn strengthen(&self, table: &mut toml::Table, agreed: &Configuration);

    /// Takes out of an agreed `app` table whatever [`Application::prepare`] has added.
    fn as_written(&self, app: &mut toml::Table);

    /// Whether a group that began with the first `app` table could have come to agree on the second.
    fn is_same_group(&self, began: &[u8], agreed: &[u8]) -> bool;

    /// Whether a group with this table, once forced, does nothing until the custodian has told it what it holds.
    fn waits_to_be_told(&self, table: &toml::Table) -> bool;
}

/// An application that takes every file as it is.
impl Application for () {
    fn scope(&self, _: &Configuration) -> Option<Scope> {
        None
    }
}

impl fmt::Debug for dyn Application {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Application")
    }
}
