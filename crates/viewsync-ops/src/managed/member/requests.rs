//! What the controller answers: servers' reports, and operators' commands.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, watch};
use viewsync::Name;
use viewsync::directory::{Controller, Directory, Entry, Offer, Refusal, Version};

use super::{Member, NOT_CONTROLLER};
use crate::client::directory::{Command, Outcome, Shown};
use crate::files::Secrets;
use crate::managed::frames;
use crate::reload::Reloader;

/// The controller's end of one server's connection.
pub(crate) struct Reports {
    member: Arc<Member>,
    from: Name,
    secrets: watch::Receiver<Secrets>,
}

impl Reports {
    /// Ends if this member ceases to be the controller. It also ends at a reload, which may have changed the token.
    pub async fn serve(self, stream: impl AsyncRead + AsyncWrite) {
        let ((input, output), heard) = (tokio::io::split(stream), Notify::new());
        let mut secrets = self.secrets.clone();
        tokio::select! {
            _ = self.hear(input, &heard) => {}
            _ = self.answer(output, &heard) => {}
            _ = secrets.changed() => {}
        }
    }

    async fn hear(&self, mut input: impl AsyncRead + Unpin, heard: &Notify) -> io::Result<()> {
        let Reports { member, from, .. } = self;
        loop {
            let report = frames::read(&mut input).await?;
            member.check_known(from).map_err(io::Error::other)?;
            let take = |it: &mut Controller, directory: &_| {
                it.handle_report(member.now(), directory, from, report)
            };
            if member.as_controller(take).map_err(io::Error::other)? {
                member.work.notify_one();
            }
            heard.notify_one();
        }
    }

    async fn answer(&self, mut output: impl AsyncWrite + Unpin, heard: &Notify) -> io::Result<()> {
        let (mut news, mut last) = (self.member.news.subscribe(), Offer::default());
        loop {
            let is_reply = tokio::select! {
                () = heard.notified() => true,
                // The next version is offered once the server has said what it made of the last.
                _ = news.changed(), if !last.has_version() => false,
            };
            let offer = self.member.as_controller(|it, directory| it.offer(directory, &self.from));
            let offer = offer.map_err(io::Error::other)?;
            if is_reply || offer != last {
                frames::write(&mut output, &offer).await?;
                last = offer;
            }
        }
    }
}

impl Member {
    pub fn reports_of(
        self: Arc<Self>,
        from: Name,
        secrets: watch::Receiver<Secrets>,
    ) -> Result<Reports, String> {
        self.check_known(&from).map(|()| Reports { member: self, from, secrets })
    }

    fn check_known(&self, server: &Name) -> Result<(), String> {
        self.as_controller(|_, directory| match directory.record() {
            it if it.is_retired(server) => {
                Err(format!("{server} has been retired: stop it for good"))
            }
            it if it.description().servers.contains_key(server) => Ok(()),
            _ => Err(format!("the record has no server {server}: add it, or start it with --seed")),
        })?
    }

    pub async fn show(&self, known: Version) -> Result<Shown, String> {
        self.group.barrier(self.view()?).await.map_err(|_| NOT_CONTROLLER)?;
        self.as_controller(|it, directory| Shown {
            record: Some(&**directory.record()).filter(|it| it.version() != known).cloned(),
            summary: it.summary(self.now(), directory),
        })
    }

    pub async fn change(&self, command: &Command, reloader: &Reloader) -> Result<Outcome, String> {
        let _editing = self.editing.lock().await;
        let view = self.view()?;
        self.group.barrier(view).await.map_err(|_| NOT_CONTROLLER)?;
        let (entry, present) = self.as_controller(|it, directory| {
            (self.entry_for(command, it, directory, reloader), directory.record().version())
        })?;
        let entry = match entry {
            Ok(Some(entry)) if !matches!(command, Command::Check(_)) => entry,
            Ok(_) => return Ok(Outcome::Done(present)),
            Err(Refusal::NotYet(why)) => return Ok(Outcome::NotYet(why)),
            Err(why) => return Ok(Outcome::Refused(why.to_string())),
        };
        let version = entry.version();
        self.broadcast_entry(view, entry).await?;
        let is_made = self.as_controller(|_, directory| directory.record().extends(version))?;
        is_made.then_some(Outcome::Done(version)).ok_or_else(|| NOT_CONTROLLER.into())
    }

    fn entry_for(
        &self,
        command: &Command,
        controller: &Controller,
        directory: &Directory,
        reloader: &Reloader,
    ) -> Result<Option<Entry>, Refusal> {
        let (now, record) = (self.now(), directory.record());
        let judge = |result: &_| reloader.judge(record, controller.strays(now, record), result);
        match command {
            Command::Apply(edit) | Command::Check(edit) => {
                controller.edit(now, directory, edit, |it| judge(it).map(drop))
            }
            Command::Create(groups, mark) => {
                controller.create(now, directory, groups, *mark, |it| judge(it))
            }
            Command::Entrust(based_on, custody) => {
                controller.entrust(now, directory, *based_on, custody)
            }
            Command::Remove(group, mark, basis) => {
                controller.remove(now, directory, group, *mark, basis.as_ref())
            }
            Command::Join(server, entry) => {
                controller.join(now, directory, server, entry, |it| judge(it).map(drop))
            }
            Command::TakeBack(server, entry) => {
                controller.take_back(now, directory, server, entry, |it| judge(it).map(drop))
            }
            Command::Drain(servers, is_drained) => {
                controller.drain(now, directory, servers, *is_drained)
            }
            Command::Hold(is_held) => controller.hold(now, directory, *is_held),
            Command::Settle { based_on, custody, is_last } => {
                controller.settle(now, directory, *based_on, custody, *is_last)
            }
            Command::Doubt(based_on) => controller.doubt(now, directory, *based_on),
            Command::Gone(servers) => controller.call_gone(now, directory, servers),
            Command::Rebalance => controller.rebalance(now, directory),
            Command::Retire { server, is_erased } => {
                controller.retire(now, directory, server, *is_erased)
            }
        }
    }
}
