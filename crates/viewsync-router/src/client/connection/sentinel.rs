//! Sentinel's discovery, with which stock clients find a group's owner, and its other members as replicas.
//! Every server is a sentinel for every group.

use std::time::Duration;

use viewsync_proto::{Name, Time};
use viewsync_resp::{Library, Protocol, Value};

use super::{Connection, Context, Halt, Outcome, Stage, Words, fail};
use crate::net::{GroupId, Net};
use crate::timing::{LOOKUP_WAIT, STRANDED_AFTER};

/// Some libraries connect to every sentinel that they are told of.
const MOST_SENTINELS: usize = 4;

/// An unbroken run of `CLUSTERDOWN`s.
#[derive(Clone, Copy)]
pub struct Refusals {
    last_at: Time,
    last_group: GroupId,
    /// A pause between two counts only so far, since it may be in the middle of a pipeline.
    lasted: Duration,
}

impl Connection {
    pub(super) fn count_refusals(&mut self, net: &Net, id: GroupId, reply: &[u8]) {
        let now = net.clock.running;
        let so_far = |it: Refusals| it.lasted + (now - it.last_at).min(STRANDED_AFTER / 5);
        let lasted = self.refusals.map(so_far).unwrap_or_default();
        let refusals = Refusals { last_at: now, last_group: id, lasted };
        self.refusals = reply.starts_with(b"-CLUSTERDOWN").then_some(refusals);
    }

    /// Sentinel clients look for the owner again only when their connection ends. A library may then resend a whole
    /// pipeline, so it is ended only while nothing is under way, and long after anything that can have had an effect.
    pub fn close_if_stranded(&mut self, net: &Net) {
        if let Some(Refusals { last_group, lasted, .. }) = self.refusals
            && lasted >= STRANDED_AFTER
            && may_have_been_referred(net, last_group)
            && self.is_at_rest()
        {
            self.stage = Stage::Finishing;
        }
    }

    fn is_at_rest(&self) -> bool {
        self.stage == Stage::Open
            && self.outbox.is_settled()
            && self.has_started_all_input()
            && self.renewals.is_empty()
            && !self.listening.has_subscriptions()
            && !self.would_lose_tracking()
    }

    /// Only a pool that tracks on each of its connections is sure to track on the next. Redisson and Lettuce do not, and
    /// their near caches would stay stale for good.
    fn would_lose_tracking(&self) -> bool {
        self.listening.is_tracking()
            && (self.handshake.library != Library::Pooling || self.listening.is_redirected())
    }

    /// Redisson's near cache reads at any replica that it is shown, and hears of changes only to what it has read at
    /// the master. That needs RESP3, and Redisson is the one such library that does not give its name.
    pub(super) fn may_read_at_replicas(&self) -> bool {
        self.handshake.protocol == Protocol::Resp2
            || self.handshake.library != Library::MaybeRedisson
    }

    pub(super) fn sentinel(
        &mut self,
        cx: &mut Context,
        verb: &[u8],
        args: &Words,
    ) -> Outcome<Value> {
        let named = args.first().and_then(|name| cx.net.groups.named(name));
        Ok(match (&verb.to_ascii_lowercase()[..], args.len(), named) {
            (b"masters", 0, _) => {
                let groups = cx.net.groups.holders().to_vec();
                self.refer_to_owners(cx, &groups)?;
                Value::array(groups.into_iter().filter_map(|id| master(cx.net, id)))
            }
            (b"master", 1, Some(id)) => {
                cx.net.groups[id].referrals.is_named = true;
                self.refer_to_owners(cx, &[id])?;
                master(cx.net, id).map_or_else(|| fail(cx.net.groups[id].unavailable()), Ok)?
            }
            (b"get-master-addr-by-name", 1, Some(id)) => {
                cx.net.groups[id].referrals.is_named = true;
                self.refer_to_owners(cx, &[id])?;
                let Some(address) = owner_address(cx.net, id) else {
                    return fail(cx.net.groups[id].unavailable());
                };
                Value::array(address.map(Value::bulk))
            }
            (b"get-master-addr-by-name", 1, None) => Value::Null,
            (b"replicas" | b"slaves", 1, Some(id)) => {
                self.confirm_owners(cx, &[id])?;
                let mut replicas = replicas(cx.net, id);
                replicas.retain(|_| self.may_read_at_replicas());
                cx.net.refer_to_replicas(id, &replicas);
                Value::array(replicas.iter().filter_map(|it| replica(cx.net, id, it)))
            }
            (b"sentinels", 1, Some(id)) => Value::array(other_sentinels(cx.net, id)),
            (b"master" | b"replicas" | b"slaves" | b"sentinels", 1, None) => {
                return fail("ERR No such master with that name");
            }
            _ => {
                return fail(
                    "ERR SENTINEL takes GET-MASTER-ADDR-BY-NAME, MASTERS, MASTER, REPLICAS or SENTINELS",
                );
            }
        })
    }

    fn refer_to_owners(&self, cx: &mut Context, groups: &[GroupId]) -> Outcome {
        groups.iter().for_each(|id| cx.net.refer_a_client(*id));
        self.confirm_owners(cx, groups)
    }

    /// A server outside a group hears of a new owner only by asking. If that is slow, it says what it last knew,
    /// and [goes on asking](crate::announcer).
    pub(super) fn confirm_owners(&self, cx: &mut Context, groups: &[GroupId]) -> Outcome {
        let mut is_known = true;
        for &id in groups {
            if cx.net.groups[id].is_outside() && !cx.net.is_fresh(cx.net.groups[id].confirmed_at) {
                cx.net.seek_owner(id);
                cx.net.groups[id].referrals.guessed_at = Some(cx.net.clock.now);
                is_known = false;
            }
        }
        let waited = cx.net.clock.running - self.held_since.unwrap_or(cx.net.clock.running);
        if is_known || waited >= LOOKUP_WAIT { Ok(()) } else { Err(Halt::Later) }
    }
}

/// A client that was sent here for one group uses the keys of any, as it must once its own have moved.
fn may_have_been_referred(net: &Net, refused: GroupId) -> bool {
    let mut groups = net.groups.holders().iter().filter(|id| net.is_down(**id)).chain([&refused]);
    groups.any(|id| net.groups[*id].referrals.are_received)
}

/// A host and a port.
pub fn client_address(net: &Net, server: &Name) -> Option<[String; 2]> {
    let filed = net.servers.get(server)?;
    let (host, port) = filed.dialled(filed.client?)?;
    Some([host.into(), port.into()])
}

/// An owner that the file lacks is reached through this server.
fn owner_address(net: &Net, id: GroupId) -> Option<[String; 2]> {
    client_address(net, net.groups[id].placement()?.owner())
        .or_else(|| client_address(net, &net.config.server))
}

fn instance(
    name: &Name,
    [host, port]: [String; 2],
    flags: &str,
    more: impl IntoIterator<Item = (&'static str, String)>,
) -> Value {
    let fields =
        [("name", name.to_string()), ("ip", host), ("port", port), ("flags", flags.into())];
    Value::map(fields.into_iter().chain(more).map(|(field, text)| (field, Value::bulk(text))))
}

fn master(net: &Net, id: GroupId) -> Option<Value> {
    let counts = [
        ("num-slaves", replicas(net, id).len()),
        ("num-other-sentinels", other_sentinels(net, id).count()),
        ("quorum", 1),
    ];
    let counts = counts.map(|(field, number)| (field, number.to_string()));
    Some(instance(&net.groups[id].name, owner_address(net, id)?, "master", counts))
}

/// The members that answer reads beside the owner, and whose address is known.
fn replicas(net: &Net, id: GroupId) -> Vec<Name> {
    let Some(placement) = net.groups[id].placement().filter(|it| it.has_marks()) else {
        return Vec::new();
    };
    let members = placement.view().members.iter().map(|it| &it.server);
    let others = members.filter(|it| *it != placement.owner());
    others.filter(|it| client_address(net, it).is_some()).cloned().collect()
}

fn replica(net: &Net, id: GroupId, server: &Name) -> Option<Value> {
    let [host, port] = owner_address(net, id)?;
    let link = [("master-link-status", "ok".into()), ("master-host", host), ("master-port", port)];
    Some(instance(server, client_address(net, server)?, "slave", link))
}

fn other_sentinels(net: &Net, id: GroupId) -> impl Iterator<Item = Value> {
    let others = net.groups[id].likely_members().into_iter().filter(|it| *it != net.config.server);
    others
        .filter_map(|it| Some(instance(&it, client_address(net, &it)?, "sentinel", [])))
        .take(MOST_SENTINELS)
}
