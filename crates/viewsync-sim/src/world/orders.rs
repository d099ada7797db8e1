//! What the operator's commands do: survey the running servers, judge their answers, and give the plan
//! to its founder.

use std::collections::BTreeSet;
use std::sync::Arc;

use viewsync_proto::{
    Answers, AreRivals, Attendance, Fences, Obstacle, Order, Origin, Plan, Quorum, SavedNote,
    Sighting, Standing,
};

use super::controls::DAWN;
use super::{Process, World, group_name};
use crate::disk::Disk;

impl World {
    /// What every running server says of a group.
    pub fn survey(&mut self, group: usize) -> Vec<Standing> {
        let running: Vec<_> = self.servers().filter(|it| self.is_running(*it)).collect();
        running.into_iter().map(|server| self.standing(server, group)).collect()
    }

    pub(super) fn standing(&mut self, server: usize, group: usize) -> Standing {
        let now = self.now();
        let process = self.process(server);
        process.node.standing(process.clock(now), &group_name(group))
    }

    /// What `status` would conclude, or a command with this order.
    pub fn judge(&mut self, group: usize, order: Option<&Order>) -> Result<Plan, Obstacle> {
        let mut plan = Answers::gather(&self.survey(group)).judge(order)?;
        let (running, silent): (Vec<_>, Vec<_>) =
            self.servers().partition(|it| self.is_running(*it));
        let statuses = Vec::from_iter(running.iter().map(|it| self.status(*it, group)));
        let (running, silent) = (self.names(&running), self.names(&silent));
        let statuses =
            running.iter().zip(&statuses).filter_map(|(at, it)| Some((at, it.as_ref()?)));
        let lists = |at: &_, other: &_| {
            self.servers[self.server_named(at)].process.iter().any(|it| it.node.is_in_fleet(other))
        };
        Attendance { answering: running.iter().collect(), silent: silent.iter().collect() }.weigh(
            &mut plan,
            &group_name(group),
            statuses,
            lists,
        );
        Ok(plan)
    }

    /// Gives a plan to its founder. Says whether that took it.
    pub fn give(&mut self, group: usize, plan: &Plan) -> bool {
        let (founder, mut taken) = (self.server_named(&plan.founder), false);
        self.operate(founder, group, format_args!("is given {plan:?}"), |app, at| {
            taken = at.node.found(at.clock, app.group, plan.clone()).is_ok();
        });
        if taken {
            let gone = plan.order.iter().flat_map(Order::excused).cloned().collect();
            self.process(founder).orders.insert(group, gone);
            let silent = Vec::from_iter(self.servers().filter(|it| !self.is_running(*it)));
            let silent = self.names(&silent);
            self.oracles[group].passed_over.insert(founder, silent);
            self.oracles[group].last_order_at = self.now();
            let is_given_up = |it| {
                !self.is_running(it)
                    && (self.has_saved_file(it, group) || self.app(it, group).is_some())
            };
            let gives_up_a_state = self.servers().any(is_given_up);
            self.oracles[group].is_harmed |= gives_up_a_state;
        }
        taken
    }

    /// `viewsync init GROUP --absent ...`, which also names every server that has crashed and that no
    /// answer puts in the group. Says whether a founder took the plan.
    pub fn init(&mut self, group: usize, absent: &[usize]) -> bool {
        self.init_without(group, absent, &[])
    }

    /// The same, vouching for these paused bystanders too.
    pub fn init_without(&mut self, group: usize, absent: &[usize], paused: &[usize]) -> bool {
        self.order(group, &Order::Init { absent: self.names(absent).into_iter().collect() }, paused)
    }

    /// `viewsync force GROUP --gone ...`, with every other server that has crashed as `--absent`. Says
    /// whether a founder took the plan.
    pub fn force(&mut self, group: usize, gone: &[usize]) -> bool {
        self.force_without(group, gone, &[])
    }

    /// The same, with these paused servers as `--absent` too.
    pub fn force_without(&mut self, group: usize, gone: &[usize], absent: &[usize]) -> bool {
        self.order(group, &Order::Force { gone: self.names(gone).into_iter().collect() }, absent)
    }

    /// Whether this server has been given a plan, and has neither carried it out nor dropped it.
    pub fn holds_order(&self, server: usize, group: usize) -> bool {
        self.servers[server].process.as_ref().is_some_and(|it| it.orders.contains_key(&group))
    }

    /// Whether an order that some server still holds names this one.
    pub(super) fn is_named_as_gone(&self, server: usize, group: usize) -> bool {
        let mut orders =
            self.servers.iter().filter_map(|it| it.process.as_ref()?.orders.get(&group));
        orders.any(|gone| gone.contains(&self.servers[server].name))
    }

    /// Starts a server with its disk, even if an order that is under way calls it gone.
    pub fn switch_on(&mut self, server: usize) {
        let name = self.servers[server].name.clone();
        let processes = self.servers.iter_mut().flat_map(|it| &mut it.process);
        processes.flat_map(|it| it.orders.values_mut()).for_each(|gone| _ = gone.remove(&name));
        self.start(server, Disk::Kept);
    }

    pub(super) fn forget_ended_orders(&mut self, server: usize) {
        let Process { node, apps, orders, .. } = self.process(server);
        orders.retain(|group, _| apps[*group].as_ref().is_some_and(|it| node.has_order(it.group)));
    }

    fn order(&mut self, group: usize, order: &Order, absent: &[usize]) -> bool {
        let answers = |server| self.is_running(self.server_named(server));
        !order.excused().iter().any(answers)
            && self.judge(group, Some(order)).is_ok_and(|plan| {
                self.all_are_accounted_for(&plan, absent) && {
                    let plan = self.fence(group, plan);
                    self.give(group, &plan)
                }
            })
    }

    /// A `force` that is cut short once its order has been recorded.
    pub fn record_force_only(&mut self, group: usize, gone: &[usize]) -> bool {
        let order = Order::Force { gone: self.names(gone).into_iter().collect() };
        self.judge(group, Some(&order)).map(|plan| self.fence(group, plan)).is_ok()
    }

    fn fence(&mut self, group: usize, mut plan: Plan) -> Plan {
        let (running, silent): (Vec<_>, Vec<_>) =
            self.servers().partition(|it| self.is_running(*it));
        let fence =
            plan.fence(&group_name(group), self.now(), self.names(&silent).into_iter().collect());
        let are_rivals: AreRivals = Arc::new(|_, _| false);
        for server in running {
            let now_ms = self.wall_clock_ms(server);
            self.servers[server].fences.add(fence.clone(), Some(now_ms), &are_rivals);
            let passed_over = &mut self.servers[server].passed_over;
            let earlier =
                Vec::from_iter(passed_over.iter().filter(|it| it.0 == group).map(|it| it.2));
            passed_over.retain(|it| it.0 != group);
            passed_over.extend(earlier.iter().chain(&silent).map(|it| (group, fence.mark, *it)));
            self.tell_of_fences(server);
        }
        plan
    }

    /// Takes a server out of `[servers]` wherever the first group is running.
    pub fn delete_from_fleet(&mut self, deleted: usize) {
        let rest = Vec::from_iter(self.servers().filter(|it| *it != deleted));
        let fleet = self.names(&rest);
        for server in rest {
            self.operate(server, 0, format_args!("has the fleet {fleet:?}"), |_, at| {
                at.node.set_fleet(at.clock, fleet.clone());
            });
        }
    }

    /// Takes a server's record of orders, as a new disk or a copied file does.
    pub fn forget_orders(&mut self, server: usize) {
        self.roll_back_orders(server);
        self.servers[server].fences.open_gap();
        if self.is_alive(server) {
            self.tell_of_fences(server);
        }
    }

    /// The same, but so that the server cannot tell.
    pub fn roll_back_orders(&mut self, server: usize) {
        self.servers[server].fences = Default::default();
        self.servers[server].passed_over.clear();
        if self.is_alive(server) {
            self.tell_of_fences(server);
        }
    }

    /// The promises assume that some record of each order is left.
    pub(super) fn others_remember_orders_of(&self, server: usize) -> bool {
        self.servers[server].passed_over.is_empty()
            || self.servers().any(|it| self.shares_orders_of(server, it))
    }

    /// They also assume that those who lack the record of an order, and do not know it, are no quorum.
    pub(super) fn may_roll_back_orders_of(&self, server: usize) -> bool {
        self.groups().all(|group| !self.is_quorum(group, |it| !self.shares_orders_of(server, it)))
    }

    /// Whether this server has recorded an order against one that has a file, and has not been seen back.
    pub(super) fn fences_a_state(&self, server: usize, group: usize) -> bool {
        let fences = self.servers[server].fences.outstanding().into_iter();
        let mut silent = fences.filter(|it| it.group == group_name(group)).flat_map(|it| it.silent);
        silent.any(|it| self.has_saved_file(self.server_named(&it), group))
    }

    fn wall_clock_ms(&self, server: usize) -> u64 {
        (DAWN + self.now()).saturating_add_signed(self.servers[server].clock_error) / 1000
    }

    fn shares_orders_of(&self, server: usize, other: usize) -> bool {
        let [own, theirs] = [server, other].map(|it| &self.servers[it].passed_over);
        other != server && own.iter().all(|it| theirs.contains(it))
    }

    /// What the library's servers do to keep their records up to date, in one step and without its messages.
    pub(super) fn tend_records(&mut self, group: usize) {
        let (name, are_rivals): (_, AreRivals) = (group_name(group), Arc::new(|_, _| false));
        let running = Vec::from_iter(self.servers().filter(|it| self.is_running(*it)));
        for &server in &running {
            let passes = |from, to| self.network.path(from, to).passes();
            let is_heard = |it: &usize| *it == server || passes(server, *it) && passes(*it, server);
            let heard = Vec::from_iter(running.iter().copied().filter(is_heard));
            let Some(file) = self.file(server, group).cloned() else { continue };
            let mut record = self.servers[server].fences.clone();
            let catches_up = record.has_gap() && file.durable;
            let me = self.servers[server].name.clone();
            let suspects = BTreeSet::from_iter(record.suspects(&name).cloned());
            let watches = !suspects.is_empty()
                || !record.passed_over_on(&name, &file, &are_rivals).is_empty();
            if !catches_up && !watches {
                continue;
            }
            let asked = BTreeSet::from_iter(
                file.roster.iter().chain(&suspects).map(|it| self.server_named(it)),
            );
            let asked = asked.into_iter().filter(|it| heard.contains(it));
            let answers = Vec::from_iter(asked.map(|it| self.standing(it, group)));
            if let Some(it) = record.false_order(&name, &me, &answers, self.wall_clock_ms(server)) {
                heard.iter().filter(|it| **it != server).for_each(|it| self.call(server, *it));
                let now = self.now();
                let process = self.process(server);
                process.node.tell_of_split(process.clock(now), it);
                self.touched(server);
                continue;
            }
            let sighting = Sighting::of(&name, &answers);
            if catches_up {
                let records = heard.iter().map(|it| &self.servers[*it].fences);
                record.catch_up(&Fences::pool(records, self.servers.len(), sighting.as_slice()));
                let all =
                    heard.iter().flat_map(|it| self.servers[*it].passed_over.clone()).collect();
                self.servers[server].passed_over = all;
            }
            if watches {
                sighting.iter().for_each(|it| record.see(it, &are_rivals));
                answers.iter().for_each(|it| record.welcome(&name, it));
            }
            self.servers[server].fences = record;
            self.tell_of_fences(server);
        }
    }

    /// Whether the disks and processes bear out that this plan's founder cannot get the fleet's consent.
    pub(crate) fn lacks_consent(&self, group: usize, plan: &Plan) -> bool {
        let founder = self.server_named(&plan.founder);
        let noted = |it| self.note(it, group).legible().map(|note| note.as_of);
        let is_missed = |mark| noted(founder).is_none_or(|it| it.epoch.nonce != mark);
        // An order that began no epoch holds against the whole roster, until it is repeated.
        let is_unfinished = |mark| self.history(group).all(|it| it.id.epoch.nonce != mark);
        let is_against = |mark, server: usize| {
            server == founder && is_missed(mark)
                || plan.configuration.lists(&self.servers[server].name) && is_unfinished(mark)
        };
        let has_a_fence = |it: usize| {
            let mut fences = self.servers[it].passed_over.iter();
            fences.any(|&(of, mark, server)| of == group && is_against(mark, server))
        };
        // A founder heeds its own record too.
        let consents = |it| (it == founder || self.is_running(it)) && !has_a_fence(it);
        let counts = |it| consents(it) && (it == founder || !self.servers[it].fences.has_gap());
        let is_garbled =
            |it| !plan.configuration.durable && *self.note(it, group) == SavedNote::Illegible;
        self.servers()
            .any(|it| self.is_running(it) && (noted(it) > noted(founder) || is_garbled(it)))
            || !self.is_quorum(group, counts) && !self.servers().all(consents)
            || self.may_lack_a_witness(group, plan) && !self.servers().all(consents)
    }

    /// Whether this plan reports a possible loss, and no majority of the last view has stayed up in it.
    pub(crate) fn may_lack_a_witness(&self, group: usize, plan: &Plan) -> bool {
        plan.origin == Origin::MayHaveLost
            && self.newest_decided(group).is_some_and(|view| {
                let apps = self.servers_of(view).into_iter().filter_map(|it| self.app(it, group));
                let stayed = apps.filter(|it| it.state_from == Some(view.id) && !it.is_from_a_file);
                stayed.count() < view.majority()
            })
    }

    fn is_quorum(&self, group: usize, test: impl Fn(usize) -> bool) -> bool {
        let quorum = Quorum::new(&group_name(group), self.servers.iter().map(|it| &it.name));
        quorum.is_met_by(|it| test(self.server_named(it)))
    }

    pub(super) fn tell_of_fences(&mut self, server: usize) {
        let fences = self.servers[server].fences.clone();
        self.process(server).node.set_fences(Some(fences));
    }

    /// Whether the plan of an order that is given now cannot be fenced, and so needs `--erased`.
    pub(crate) fn silent_are_a_quorum(&self, group: usize) -> bool {
        self.is_quorum(group, |it| !self.is_running(it))
    }

    fn all_are_accounted_for(&self, plan: &Plan, absent: &[usize]) -> bool {
        let silent = self.servers().filter(|it| !self.is_running(*it));
        let unheard = plan.unheard(silent.map(|server| &self.servers[server].name)).into_iter();
        unheard.map(|it| self.server_named(it)).all(|it| !self.is_alive(it) || absent.contains(&it))
    }
}
