//! The interface, and what follows from each input.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{Configuration, Name, Time};
use viewsync_replica::{
    Answer, Batch, Claim, Instruction, Operator, Output, Position, Route, Serial, Summary,
};
use viewsync_resp::{CommandSpec, Flow, Handshake};

use crate::announcer::Announcer;
use crate::client::{self, Clients};
use crate::courier::Courier;
use crate::feed::{Audience, Feeds, Sources};
use crate::lane::Lane;
use crate::limits::IN_HAND_BYTES;
use crate::net::{Asker, Extent, GroupId, Membership, Net, Purpose, Reach};
use crate::timing::{CENSUS_EVERY, TICK};
use crate::wire::{Question, Reply, encode};
use crate::{Action, AskFailure, ClientId, Config, Layout, Stats};

/// Covers what the driver keeps for each question in hand.
const QUESTION_OVERHEAD_BYTES: usize = 1 << 10;

/// One server's router.
///
/// Give it any number of inputs, call [`Router::poll`], and then carry out every [action](Router::poll_action).
/// Poll it again at its [deadline](Router::deadline).
pub struct Router {
    net: Net,
    feeds: Feeds,
    clients: Clients,
    lanes: BTreeMap<GroupId, Lane>,
    busy_lanes: BTreeSet<GroupId>,
    courier: Courier,
    sources: Sources,
    announcer: Announcer,
    in_hand: BTreeMap<u64, InHand>,
    /// Where its group was when each first attempt among those was submitted.
    submitted_at: BTreeMap<u64, Position>,
    in_hand_bytes: BTreeMap<Option<GroupId>, usize>,
}

/// A question that waits for a replica of this group or, with none, for the server that it was relayed to.
struct InHand {
    asker: Asker,
    group: Option<GroupId>,
    bytes: usize,
    since: Time,
}

impl Router {
    /// It knows of no group until it is given a [layout](Router::set_layout).
    pub fn new(config: Config) -> Router {
        let (feeds, clients, lanes, busy_lanes, sources, announcer, in_hand, in_hand_bytes) =
            Default::default();
        Router {
            net: Net::new(config),
            feeds,
            clients,
            lanes,
            busy_lanes,
            courier: Courier::default(),
            sources,
            announcer,
            in_hand,
            in_hand_bytes,
            submitted_at: BTreeMap::new(),
        }
    }

    /// Every command that is not the [`Handshake`]'s own.
    pub fn commands() -> &'static [CommandSpec] {
        client::specs()
    }

    /// What the fleet file says, at the start and after each reload.
    pub fn set_layout(&mut self, layout: Layout) {
        self.net.file(layout);
    }

    /// How to read the time in the middle of a poll, so that work for a crowd is charged what it really takes.
    pub fn with_stopwatch(mut self, read: fn() -> Time) -> Router {
        self.net.clock.stopwatch = Some(read);
        self
    }

    /// How late other servers are, for want of CPU or network. Every pause grows with it.
    pub fn set_slowness(&mut self, lateness: Duration) {
        self.net.clock.slowness = lateness;
    }

    /// How late most of this server's wake-ups are. While they are, it sends fewer and larger batches.
    pub fn set_steady_lateness(&mut self, lateness: Duration) {
        self.net.clock.is_short_of_cpu = !lateness.is_zero();
    }

    /// What a group had agreed on, by this server's note of it.
    pub fn handle_note(&mut self, group: &Name, configuration: &Arc<Configuration>) {
        let id = self.net.groups.add(group);
        self.net.learn(id, configuration);
    }

    /// This group is being started on these servers, or was [remembered](Router::poll_groups_to_remember) by an earlier process.
    pub fn hear_of(&mut self, group: &Name, roster: Vec<Name>) {
        self.net.hear_at_first_hand(group, roster);
    }

    /// An operator has removed this group.
    pub fn hear_of_removal(&mut self, group: &Name) {
        self.net.hear_of_removal(group);
    }

    /// The groups that must count after a restart with any file, with their servers, if they may have changed.
    pub fn poll_groups_to_remember(&mut self) -> Option<BTreeMap<Name, Vec<Name>>> {
        self.net.take_news_to_remember().then_some(())?;
        let groups = self.net.groups_to_remember().map(|id| &self.net.groups[id]);
        Some(groups.map(|it| (it.name.clone(), it.likely_members())).collect())
    }

    /// Asks the group's servers, and these, for its members' addresses and its share.
    pub fn look_up(&mut self, now: Time, group: &Name, also: Vec<Name>) {
        self.net.clock.set(now);
        let id = self.net.groups.add(group);
        self.net.look_up_roster(id, also);
    }

    /// Counts for the metrics.
    pub fn stats(&self) -> &Stats {
        &self.clients.stats
    }

    /// What `INFO` says that the process holds.
    pub fn set_resident_bytes(&mut self, bytes: usize) {
        self.clients.stats.resident_bytes = bytes;
    }

    /// The time since 1970, which only `INFO` and `SLOWLOG` use.
    pub fn set_time_of_day(&mut self, now: Duration) {
        self.clients.stats.time_of_day = now;
        self.clients.stats.started_at.get_or_insert(now);
    }

    /// How many connections are open.
    pub fn connections(&self) -> usize {
        self.clients.len()
    }
}

/// Clients.
impl Router {
    /// A client has connected. If this server has been paused, that may have been long ago.
    pub fn open(&mut self, connected_at: Time, handshake: Handshake) -> ClientId {
        self.clients.open(handshake, connected_at)
    }

    /// One read of its socket. `is_behind` says that more was waiting there.
    pub fn handle_input(&mut self, now: Time, client: ClientId, input: &[u8], is_behind: bool) {
        self.net.clock.set(now);
        self.clients.handle_input(&mut self.net, &mut self.feeds, client, input, is_behind);
    }

    /// It has closed its side.
    pub fn handle_end_of_input(&mut self, client: ClientId) {
        self.clients.end_input(client);
    }

    /// The next bytes to write to it. They count as unread until they are [written](Router::handle_written).
    pub fn poll_output(&mut self, client: ClientId) -> Option<Bytes> {
        self.clients.take_output(client)
    }

    /// Its socket has taken this many more bytes.
    pub fn handle_written(&mut self, client: ClientId, bytes: usize) {
        self.clients.handle_written(client, bytes, self.net.clock.running);
    }

    /// What to do with its socket, besides writing. An [`Action::Wake`] follows when that changes, or there is output.
    pub fn flow(&mut self, client: ClientId) -> Flow {
        self.clients.flow(&self.net, client)
    }

    /// The most that the next read may bring, just after [`Flow::Read`].
    pub fn read_bytes(&self, client: ClientId) -> usize {
        self.clients.read_bytes(&self.net, client)
    }

    /// What follows [`Flow::Measure`]: how much is waiting in its socket, and whether its client has closed its side.
    pub fn handle_unread(&mut self, client: ClientId, bytes: usize, has_hung_up: bool) {
        self.clients.handle_unread(self.net.clock.running, client, bytes, has_hung_up);
    }

    /// Whether to close it unread, if it has hung up while this server was too busy to look.
    pub fn may_be_dropped(&self, client: ClientId) -> bool {
        self.clients.may_be_dropped(client)
    }

    /// Whether it waits for a group that has answered nobody since it asked.
    pub fn is_stalled(&self, client: ClientId) -> bool {
        self.clients.is_stalled(client)
    }

    /// Its connection has ended.
    pub fn close(&mut self, client: ClientId) {
        self.feeds.forget(client);
        self.clients.close(client);
    }

    /// Starts no more blocking pops, for good. Returns whether all that the earlier ones took is written or put back.
    pub fn end_pops(&mut self) -> bool {
        self.clients.end_pops()
    }

    /// Whether the calls for clients have left anything for [`Router::poll`] to do.
    pub fn needs_poll(&self) -> bool {
        self.clients.needs_poll
    }
}

/// The fleet's directory.
impl Router {
    /// Where this version of the record has the pieces of all movable groups.
    pub fn hear_of_record(&mut self, now: Time, version: Serial, claims: &[Claim]) {
        self.net.clock.set(now);
        claims.iter().for_each(|it| _ = self.net.groups.add(&it.group));
        self.net.groups.forget_other_pieces(version, claims);
        self.net.hear_of_pieces(claims);
    }

    /// Takes this to the group's owner, in place of the last. An [`Action::Report`] may follow. Repeat it until one
    /// shows that it has been obeyed.
    pub fn instruct(&mut self, now: Time, group: &Name, instruction: Instruction) {
        self.net.clock.set(now);
        let id = self.net.groups.add(group);
        self.courier.take(&mut self.net, None, id, instruction);
    }
}

/// This server's replicas.
impl Router {
    /// Whether one group has all the fleet's keys.
    pub fn has_one_group(&self) -> bool {
        self.net.groups.holders().len() == 1 && !self.net.may_lack_a_group()
    }

    /// What a replica of this group should answer `PUBLISH` with.
    pub fn audience(&mut self, group: &Name) -> Audience {
        self.sources.audience(self.net.groups.add(group))
    }

    /// A replica's figures: when it has been started, and each time that its outputs have been taken.
    pub fn handle_summary(&mut self, group: &Name, summary: Summary) {
        let id = self.net.groups.add(group);
        self.net.groups[id].membership.get_or_insert_with(Membership::default).summary = summary;
    }

    /// This server has left the group. Whatever its replica had yet to answer is in doubt.
    pub fn handle_departure(&mut self, group: &Name) {
        let id = self.net.groups.add(group);
        self.net.groups[id].membership = None;
        if self.net.groups[id].placement().is_none_or(|it| *it.owner() == self.net.config.server) {
            self.net.set_reach(id, Reach::Loading);
        }
        self.sources.forget(id);
        self.lanes.entry(id).and_modify(|it| it.handle_departure(&mut self.net, &mut self.clients));
        let tokens = self.in_hand.iter().filter(|(_, it)| it.group == Some(id)).map(|it| *it.0);
        for token in Vec::from_iter(tokens) {
            self.conclude(token, Answer::InDoubt);
        }
    }

    /// Something that a replica has said.
    pub fn handle_replica(&mut self, group: &Name, output: Output) {
        let id = self.net.groups.add(group);
        match output {
            Output::Answer(token, answer) => self.conclude(token, answer),
            Output::Local(token, answer) => {
                let lane = self.lanes.get_mut(&id).expect("a lane is never removed");
                lane.handle_local_answer(&mut self.net, &mut self.clients, token, answer);
            }
            Output::Changed(changes) => {
                self.sources.handle_changes(id, changes, self.net.clock.now)
            }
            Output::Pieces(claim) => self.net.hear_of_pieces(&[claim]),
            Output::Instruct(to, instruction) => {
                let to = self.net.groups.add(&to);
                self.courier.take(&mut self.net, Some(group.clone()), to, instruction);
            }
            Output::Gap => self.sources.forget(id),
            Output::Route(route) => {
                if let Route::Primary(placement) = &route {
                    let (topics, sink) = (&self.feeds.topics, &mut self.clients.sink());
                    self.announcer.tell_of_owner(&self.net, id, placement.owner(), topics, sink);
                    self.net.tell_of_first_start(id, placement.view());
                }
                self.net.set_route(id, route);
            }
        }
    }
}

/// Other servers.
impl Router {
    /// The question of the server that the connection is from. One [`Action::Reply`] with this ticket follows.
    pub fn handle_question(&mut self, now: Time, from: &Name, ticket: u64, question: &[u8]) {
        self.net.clock.set(now);
        match minicbor::decode(question) {
            Ok(Question::Relay(to, question)) => self.relay(from, ticket, to, question),
            Ok(mut question) => {
                self.mark_if_from_outside(from, &mut question);
                self.answer(Asker::Remote(ticket), question)
            }
            Err(_) => self.net.reply(Asker::Remote(ticket), Reply::Declined),
        }
    }

    /// Only a server on a group's roster may say that a request is the operator's. A relay judges that too, since
    /// the owner sees only the relay's name. Returns whether it has changed the question.
    fn mark_if_from_outside(&self, from: &Name, question: &mut Question) -> bool {
        let Question::Execute(group, batch, _) = question else { return false };
        let groups = &self.net.groups;
        let is_outside = || {
            let agreed = groups.named(group.as_bytes()).and_then(|id| groups[id].agreed.as_ref());
            agreed.is_none_or(|(configuration, _)| !configuration.lists(from))
        };
        let operators = batch.runs.iter_mut().filter_map(|run| run.caller.operator.as_mut());
        let mut operators = operators.peekable();
        let marks = operators.peek().is_some() && is_outside();
        if marks {
            operators.for_each(Operator::note_outsider);
        }
        marks
    }

    /// How an [`Action::Ask`] has ended.
    pub fn handle_reply(&mut self, now: Time, ticket: u64, reply: Result<Bytes, AskFailure>) {
        self.net.clock.set(now);
        match (self.take_from_hand(ticket), reply) {
            (Some((asker, true)), Ok(reply))
                if minicbor::decode(&reply).is_ok_and(|it: Reply| it.confirms()) =>
            {
                self.net.reply(asker, Reply::Answer(Answer::InDoubt))
            }
            (Some((Asker::Remote(asker), _)), Ok(reply)) => {
                self.net.actions.push_back(Action::Reply(asker, reply))
            }
            (Some((asker, _)), reply) => {
                self.net.reply(asker, Reply::Failed(reply.err().unwrap_or(AskFailure::NoReply)))
            }
            (None, reply) => {
                let decode = |reply: Bytes| minicbor::decode(&reply).or(Err(AskFailure::NoReply));
                self.take_reply(ticket, reply.and_then(decode));
            }
        }
    }

    fn answer(&mut self, asker: Asker, question: Question) {
        let named = |group: &Name| self.net.groups.named(group.as_bytes());
        let joined = |group| named(group).filter(|id| self.net.groups[*id].membership.is_some());
        let reply = match question {
            Question::Execute(group, batch, sender) => match joined(&group) {
                Some(id) => {
                    match sender.map(|it| self.net.passes.check(it, &mut self.net.random)) {
                        Some(Err(pass)) => Reply::ShowPass(pass),
                        Some(Ok(())) | None => return self.submit(asker, id, batch),
                    }
                }
                None => Reply::Declined,
            },
            Question::Follow(group, server, follow) => match joined(&group) {
                Some(id) => {
                    return self.sources.handle_follow(&mut self.net, id, server, asker, follow);
                }
                None => Reply::Declined,
            },
            Question::Locate { group, known, is_overdue } => {
                let reply = self.net.lead(named(&group), known);
                if let (Reply::SameTerm, Some(term), true) = (&reply, known, is_overdue) {
                    self.net.actions.push_back(Action::Suspect(group, term));
                }
                reply
            }
            Question::LocateKey(key) => {
                self.net.lead(self.net.groups.place(&key).map(|it| it.group), None)
            }
            Question::Groups(digest, version) => self.net.name_groups(digest, version),
            Question::Started(group, roster) => {
                self.net.hear_of(&group, roster);
                Reply::Declined
            }
            Question::Rival(group, roster) => {
                self.net.hear_of_rival(&group, roster);
                Reply::Declined
            }
            Question::Referred(group) => self.net.note_referral(joined(&group)),
            Question::Relay(..) => Reply::Declined,
        };
        self.net.reply(asker, reply);
    }

    fn submit(&mut self, asker: Asker, id: GroupId, batch: Batch) {
        let bytes = batch.runs.iter().map(|run| run.requests.len()).sum();
        if let Some(token) = self.take_in_hand(asker, Some(id), bytes) {
            let member = self.net.groups[id].membership.as_ref().filter(|_| batch.attempt == 0);
            self.submitted_at.extend(member.map(|it| (token, it.summary.position)));
            self.net.actions.push_back(Action::Submit(
                self.net.groups[id].name.clone(),
                token,
                batch,
            ));
        }
    }

    /// A question goes through one relay at most.
    fn relay(&mut self, from: &Name, ticket: u64, to: Name, mut encoded: Bytes) {
        let asker = Asker::Remote(ticket);
        let mut question = match minicbor::decode(&encoded) {
            Ok(Question::Relay(..)) | Err(_) => return self.net.reply(asker, Reply::Declined),
            Ok(question) => question,
        };
        if self.mark_if_from_outside(from, &mut question) {
            encoded = encode(&question);
        }
        if let Some(ticket) = self.take_in_hand(asker, None, encoded.len()) {
            self.net.actions.push_back(Action::Ask(ticket, to, encoded));
        }
    }

    fn take_in_hand(&mut self, asker: Asker, group: Option<GroupId>, bytes: usize) -> Option<u64> {
        let held = self.in_hand_bytes.entry(group).or_default();
        if *held >= IN_HAND_BYTES {
            self.net.reply(asker, Reply::Declined);
            return None;
        }
        let (token, bytes) = (self.net.new_ticket(), bytes + QUESTION_OVERHEAD_BYTES);
        *held += bytes;
        self.in_hand.insert(token, InHand { asker, group, bytes, since: self.net.clock.now });
        Some(token)
    }

    /// Also says whether this server has been paused meanwhile. A confirmation may then be older than a loss, which its
    /// asker could not tell. So that is made to ask again.
    fn take_from_hand(&mut self, token: u64) -> Option<(Asker, bool)> {
        let InHand { asker, group, bytes, since } = self.in_hand.remove(&token)?;
        *self.in_hand_bytes.entry(group).or_default() -= bytes;
        Some((asker, self.net.clock.has_paused_since(since)))
    }

    fn conclude(&mut self, token: u64, answer: Answer) {
        let has_turned_back = matches!(&answer, Answer::Replies(it, _) if it.has_turned_back());
        let group = self.in_hand.get(&token).and_then(|it| it.group).filter(|_| has_turned_back);
        let reply = match (self.submitted_at.remove(&token), group) {
            (position, Some(id)) => Reply::TurnedBack(answer, position, self.net.groups.claims(id)),
            (Some(position), None) => Reply::AnswerAfter(answer, position),
            (None, None) => Reply::Answer(answer),
        };
        match self.take_from_hand(token) {
            Some((asker @ Asker::Remote(_), true)) if reply.confirms() => {
                self.net.reply(asker, Reply::Answer(Answer::InDoubt))
            }
            Some((asker, _)) => self.net.reply(asker, reply),
            None => {}
        }
    }

    fn take_reply(&mut self, ticket: u64, reply: Result<Reply, AskFailure>) {
        let Router { net, feeds, clients, lanes, .. } = self;
        let (reply, is_after) = match reply {
            Ok(Reply::AnswerAfter(answer, position)) => (Ok(Reply::Answer(answer)), Some(position)),
            Ok(Reply::TurnedBack(answer, position, claims)) => {
                net.hear_of_pieces(&claims);
                (Ok(Reply::Answer(answer)), position)
            }
            other => (other, None),
        };
        let Some((asked, reply)) = net.handle_reply(ticket, reply) else { return };
        match asked.purpose {
            Purpose::Batch(id) => {
                let lane = lanes.get_mut(&id).expect("a lane is never removed");
                net.groups[id].answer_is_after = is_after;
                lane.handle_reply(net, clients, ticket, asked.at, reply);
                net.groups[id].answer_is_after = None;
            }
            Purpose::Instruction(_) => self.courier.handle_reply(net, ticket, asked.at, reply),
            Purpose::Feed(id) => feeds.handle_reply(net, id, ticket, reply),
            Purpose::Test(_)
            | Purpose::Search(_)
            | Purpose::Census(_)
            | Purpose::Inquiry(_)
            | Purpose::Rival(_)
            | Purpose::Notice
            | Purpose::Referral(_)
            | Purpose::Trial(_) => {}
        }
    }
}

/// Driving it.
impl Router {
    /// Works out what follows from the inputs so far.
    pub fn poll(&mut self, now: Time) {
        self.net.clock.set(now);
        self.net.clock.wake_at = None;
        if !self.in_hand.is_empty() {
            self.net.clock.wake_in(TICK);
        }
        loop {
            self.poll_parts();
            let Net { own_questions, own_replies, has_news, .. } = &self.net;
            if own_questions.is_empty()
                && own_replies.is_empty()
                && !has_news
                && !self.clients.has_work()
            {
                self.clients.needs_poll = false;
                return;
            }
        }
    }

    /// Its scripts may list and flush keys only until the fleet gets another group.
    fn owns_the_only_group_so_far(&self) -> bool {
        let [id] = *self.net.groups.holders() else { return false };
        let group = &self.net.groups[id];
        group.membership.as_ref().is_some_and(|it| it.summary.is_owner)
            && group.agreed_share().is_some_and(|it| !it.prefix.is_empty())
    }

    fn poll_parts(&mut self) {
        if self.owns_the_only_group_so_far() {
            self.net.repeat_census(Extent::Fleet, CENSUS_EVERY);
        }
        while let Some((ticket, question)) = self.net.own_questions.pop_front() {
            self.answer(Asker::Local(ticket), question);
        }
        while let Some((ticket, reply)) = self.net.own_replies.pop_front() {
            self.take_reply(ticket, Ok(reply));
        }
        let Router { net, feeds, clients, lanes, busy_lanes, sources, .. } = self;
        sources.poll(net);
        clients.poll(net, feeds);
        for (id, client) in clients.ready.drain(..) {
            lanes.entry(id).or_insert_with(|| Lane::new(id, net)).enlist(client);
            busy_lanes.insert(id);
        }
        for (id, doubt) in clients.doubts.drain(..) {
            lanes.get_mut(&id).expect("a lane is never removed").doubts.add(doubt);
            busy_lanes.insert(id);
        }
        feeds.poll(net, clients.are_catching_up(net.clock.running), &mut clients.sink());
        busy_lanes.retain(|id| lanes.get_mut(id).is_some_and(|lane| lane.poll(net, clients)));
        self.announcer.poll(net, &feeds.topics, &mut clients.sink());
        self.courier.poll(net);
        net.poll_inquiries();
        net.poll_rivals();
        net.poll_searches();
        net.poll_census();
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.net.actions.pop_front()
    }

    /// When to poll it again, if nothing happens before.
    pub fn deadline(&self) -> Option<Time> {
        self.net.clock.wake_at
    }
}
