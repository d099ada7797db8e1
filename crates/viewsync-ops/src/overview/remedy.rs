//! What an operator can do for a group that is waiting, and what that risks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use viewsync::{Fleet, Name, Need, Why};

use super::group::{GroupOverview, Health, Role};
use crate::survey::Survey;
use crate::words::few;

/// Why a group is waiting, and how to end that. The terminal and the page show the same words.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remedy {
    /// What is wrong, and what to try first.
    pub advice: String,
    /// The command that would end the wait, if one would.
    pub command: Option<String>,
    /// What may be lost that way.
    pub risk: Option<String>,
}

impl Remedy {
    pub(super) fn of(group: &GroupOverview, fleet: &Fleet, survey: &Survey) -> Option<Remedy> {
        let case = Case { group, fleet, survey };
        if group.sides.len() > 1 {
            Some(case.choose_a_side())
        } else if let Some(founder) = &group.hung_founder {
            Some(wake_the_founder(founder))
        } else if group.has_primary || group.health == Health::Unknown {
            None
        } else if survey.remembering(&group.group).is_empty() {
            Some(case.start())
        } else {
            Some(case.recover())
        }
    }

    fn advice(advice: impl Into<String>) -> Remedy {
        Remedy { advice: advice.into(), command: None, risk: None }
    }
}

struct Case<'a> {
    group: &'a GroupOverview,
    fleet: &'a Fleet,
    survey: &'a Survey,
}

impl Case<'_> {
    fn needs(&self, need: Need) -> bool {
        self.survey.statuses(&self.group.group).any(|(_, status)| status.needs == Some(need))
    }

    fn force(&self, gone: &BTreeSet<Name>) -> String {
        let gone: Vec<&str> = gone.iter().map(|server| &**server).collect();
        let option = if gone.is_empty() { "" } else { " --gone " };
        format!("viewsync force {}{option}{}", self.group.group, gone.join(","))
    }

    /// A sentence about the servers on the roster that run without their application, if any do.
    fn not_joined(&self) -> String {
        let idle = self.group.servers.iter().filter(|it| it.role == Role::NotJoined);
        let idle = idle.filter(|it| !self.survey.is_bystander(&it.server, &self.group.group));
        match few(idle.map(|it| &it.server), 8) {
            servers if servers.is_empty() => servers,
            servers => format!(" No application has joined it at {servers}."),
        }
    }

    fn choose_a_side(&self) -> Remedy {
        let sides = self.group.sides.iter();
        let sides =
            sides.map(|it| format!("epoch {} on {}", it.epoch, few(&it.servers, usize::MAX)));
        Remedy {
            advice: format!(
                "It has had TWO PRIMARIES, which may have given conflicting answers: {}. Choose \
                 the side to keep, and leave it running. Stop every server of the other side, empty \
                 their data directories, and start them again.",
                sides.collect::<Vec<_>>().join("; ")
            ),
            command: None,
            risk: Some("All that only the discarded side holds is lost.".into()),
        }
    }

    fn start(&self) -> Remedy {
        let name = &self.group.group;
        if self.needs(Need::Admission) {
            return Remedy::advice(
                "It has run on servers that have not answered here. Put them under [servers] in \
                 this file, give it to them, and reload: they have to admit the new ones.",
            );
        } else if !self.group.in_file {
            return Remedy::advice("No server remembers it, and only their own files name it.");
        }
        let how = match self.fleet.auto_init() {
            true => {
                "It starts by itself once its whole roster has joined it, or with a majority by:"
            }
            false => "If it is new, start it once a majority of its roster has joined it:",
        };
        let force = self.force(&self.group.absent(self.fleet, self.survey));
        Remedy {
            advice: format!("No server that answers remembers it.{} {how}", self.not_joined()),
            command: Some(format!("viewsync init {name}")),
            risk: Some(format!(
                "It starts empty, and applications are told that it is new. If it has run before \
                 and every disk is lost, use `{force}`, which tells them of the loss. If it may be \
                 running on other servers, use neither."
            )),
        }
    }

    fn recover(&self) -> Remedy {
        let Case { group, fleet, survey } = *self;
        let gone = group.absent(fleet, survey);
        let servers = few(&gone, 8);
        let first = format!(
            "It waits for {servers}. Bring them back, even with empty disks.{}",
            self.not_joined()
        );
        if survey.statuses(&group.group).next().is_none() {
            Remedy::advice(first)
        } else if !gone.is_empty() {
            let differing = group.waiting_for.iter().filter(|blame| blame.why == Why::FileDiffers);
            let files = match few(differing.map(|blame| &blame.server), 8) {
                at if at.is_empty() => at,
                at => format!(
                    " The file at {at} adds servers to its roster: undo that if it is wrong."
                ),
            };
            Remedy {
                advice: format!("{first}{files} If they are gone for good:"),
                command: Some(self.force(&gone)),
                risk: Some(format!(
                    "Whatever only {servers} had is lost, even if it was stable. If they are still \
                     running out of reach, there will be two primaries."
                )),
            }
        } else if self.needs(Need::Force) || self.needs(Need::Init) {
            // Its servers ask for `init` if only a retired one remembers, since they do not hear from that.
            Remedy {
                advice: "Too few of its servers remember it to be sure that it has not moved to \
                         others. If it has not:"
                    .into(),
                command: Some(self.force(&gone)),
                risk: Some(
                    "It starts empty, and applications are told of the loss. If it is running on \
                     other servers, there will be two primaries."
                        .into(),
                ),
            }
        } else if group.roster.iter().all(|it| survey.is_bystander(it, &group.group)) {
            Remedy::advice(format!(
                "Only a server of its last roster can form it anew, and their files have dropped \
                 them. Put {} back on the roster, and reload. Move the group when it is running.",
                few(&group.roster, 8)
            ))
        } else {
            Remedy::advice(
                "All its servers answer here. If this lasts, mend the links between them, and \
                 restart none of them.",
            )
        }
    }
}

fn wake_the_founder(founder: &Name) -> Remedy {
    Remedy {
        advice: format!(
            "The application at {founder} is not taking its events. That server is the only member, \
             so nobody else can get the state. Get the application going again or, failing that, \
             restart it."
        ),
        command: None,
        risk: Some(format!("A restart loses whatever only {founder} holds.")),
    }
}
