//! What Sentinel's subscribers are told, and keeping up with the owners that clients have asked for.
//!
//! Most libraries ask for an owner once, and then only listen. So a server that has answered owes them the next owner,
//! even from outside the group, and owes them word if it can no longer tell.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Name, Time};

use crate::client::client_address;
use crate::feed::{Kind, SWITCH_MASTER, Sink, Topics};
use crate::net::{GroupId, Net};
use crate::timing::{DOWN_IS_ANNOUNCED_EVERY, OLD_DOWN_IS_ANNOUNCED_EVERY, TICK, TIMEOUT};

const OWNER_DOWN_HERE: &[u8] = b"+sdown";
/// node-redis's pattern for that.
const OWNER_DOWN_OR_UP_HERE: &[u8] = b"[-+]sdown";

#[derive(Default)]
pub struct Announcer {
    /// The owner that each group's clients were last told of.
    owners: BTreeMap<GroupId, Name>,
    looks_at: Time,
    /// The followed groups that had no owner at the last look, and when the latest of them lost it.
    down: BTreeSet<GroupId>,
    went_down_at: Time,
    told_of_down_at: Option<Time>,
    is_seeking: bool,
}

fn address(net: &Net, server: &Name) -> Option<String> {
    client_address(net, server).map(|it| it.join(" "))
}

fn has_subscribers(topics: &Topics) -> bool {
    topics.all(Kind::Channel).contains_key(SWITCH_MASTER)
        || topics.all(Kind::Pattern).contains_key(OWNER_DOWN_OR_UP_HERE)
}

impl Announcer {
    /// Unless they have been told already.
    pub fn tell_of_owner(
        &mut self,
        net: &Net,
        id: GroupId,
        owner: &Name,
        topics: &Topics,
        sink: Sink,
    ) {
        let old = self.owners.insert(id, owner.clone()).filter(|old| old != owner);
        let addresses = old.and_then(|old| address(net, &old).zip(address(net, owner)));
        let (group, Some((old, new))) = (&net.groups[id].name, addresses) else { return };
        let down = format!("master {group} {old} #quorum 1/1");
        topics.announce(Topics::OWNER_DOWN, down.as_bytes(), sink);
        let switch = format!("{group} {old} {new}");
        topics.announce(SWITCH_MASTER, switch.as_bytes(), sink);
    }

    /// node-redis then asks each sentinel in turn, and stays with the first that names an owner. It tries only once.
    fn tell_of_down(&self, net: &Net, id: GroupId, topics: &Topics, sink: Sink) {
        let last = self.owners.get(&id).unwrap_or(&net.config.server);
        let Some(last) = address(net, last) else { return };
        let down = format!("master {} {last}", net.groups[id].name);
        topics.announce(OWNER_DOWN_HERE, down.as_bytes(), sink);
    }

    pub fn poll(&mut self, net: &mut Net, topics: &Topics, sink: Sink) {
        let has_subscribers = has_subscribers(topics);
        if net.clock.running >= self.looks_at {
            self.looks_at = net.clock.running + TICK;
            self.look(net, has_subscribers, topics, sink);
        }
        if has_subscribers || self.is_seeking {
            net.clock.has_reached(self.looks_at);
        }
    }

    fn look(&mut self, net: &mut Net, has_subscribers: bool, topics: &Topics, sink: Sink) {
        let now = net.clock.now;
        let was_down = std::mem::take(&mut self.down);
        self.is_seeking = false;
        for id in net.groups.holders().to_vec() {
            let group = &net.groups[id];
            let is_followed = has_subscribers && group.referrals.is_named;
            if group.referrals.is_named
                && let Some(placement) = group.placement()
            {
                self.tell_of_owner(net, id, placement.owner(), topics, sink);
            } else if is_followed && net.is_down(id) {
                self.down.insert(id);
            }
            let is_unconfirmed = |at: Time| now - at < TIMEOUT && group.confirmed_at < Some(at);
            if group.is_outside()
                && !net.is_fresh(group.confirmed_at)
                && (is_followed || group.referrals.guessed_at.is_some_and(is_unconfirmed))
            {
                self.is_seeking = true;
                net.seek_owner(id);
            }
        }
        let running = net.clock.running;
        if !self.down.is_subset(&was_down) {
            self.went_down_at = running;
        }
        if let Some(&id) = self.down.first()
            && running >= self.tells_of_down_at()
        {
            self.told_of_down_at = Some(running);
            self.tell_of_down(net, id, topics, sink);
        }
    }

    /// node-redis holds its commands while it asks the sentinels, whichever group it uses, and begins again if more has
    /// been said meanwhile. A dead sentinel makes that slow, so each pause is as long as the outage has lasted.
    fn tells_of_down_at(&self) -> Time {
        self.told_of_down_at.map_or_else(Time::default, |at| {
            at + (at - self.went_down_at)
                .clamp(DOWN_IS_ANNOUNCED_EVERY, OLD_DOWN_IS_ANNOUNCED_EVERY)
        })
    }
}
