//! What an owner keeps for the servers that follow its groups.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use viewsync::Name;
use viewsync_engine::{Context, Engine, Host};
use viewsync_replica::{Changes, Output, Summary};
use viewsync_router::Action;
use viewsync_router::wire::{Follow, Interest, Question, encode};

use super::*;

struct NoHost;

impl Host for NoHost {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }

    fn serves(&self, _: &[u8]) -> bool {
        true
    }

    fn serves_all(&self, _: &[u8]) -> bool {
        true
    }
}

/// Each group's decisions write the same megabyte.
struct Owner {
    it: Outsider,
    decision: Bytes,
    /// For each group.
    edits: Vec<u64>,
}

fn name(group: usize) -> Name {
    format!("g{group}").parse().unwrap()
}

impl Owner {
    fn of(groups: usize) -> Owner {
        let mut engine = Engine::new(Arc::new(NoHost));
        engine.execute(&Context::at(0), &["SET", "map", &"x".repeat(1_000_000)]);
        let decision = engine.seal().unwrap().into();
        let mut owner = Owner { it: Outsider::new(), decision, edits: vec![0; groups] };
        (0..groups).for_each(|group| owner.write(group));
        owner
    }

    fn write(&mut self, group: usize) {
        let (from, to) = (position(self.edits[group]), position(self.edits[group] + 1));
        let changes = Changes { from, to, edits: self.decision.clone() };
        self.it.router.handle_replica(&name(group), Output::Changed(changes));
        let summary = Summary { is_owner: true, position: to, ..Summary::default() };
        self.it.router.handle_summary(&name(group), summary);
        self.edits[group] += 1;
    }

    /// With no prefix it is the same interest as before, and the question is held until there is news.
    fn ask(&mut self, group: usize, from: u64, prefix: Option<&'static str>) -> Option<News> {
        let interest =
            prefix.map(|it| Interest { prefixes: vec![it.into()], ..Interest::default() });
        let follow = Follow { from: Some(position(from)), version: 1, interest, pieces: None };
        let follower: Name = "y".parse().unwrap();
        let question = encode(&Question::Follow(name(group), follower.clone(), follow));
        self.it.router.handle_question(self.it.now, &follower, 1, &question);
        self.poll()
    }

    fn poll(&mut self) -> Option<News> {
        self.it.now = self.it.now + Duration::from_millis(1);
        self.it.router.poll(self.it.now);
        let replies = std::iter::from_fn(|| self.it.router.poll_action()).filter_map(|it| {
            let Action::Reply(_, reply) = it else { return None };
            if let Ok(Reply::News(news)) = minicbor::decode(&reply) { Some(news) } else { None }
        });
        replies.last()
    }
}

#[test]
fn changes_are_kept_until_the_follower_has_them_and_it_is_told_how_long_the_rest_have_waited() {
    let mut owner = Owner::of(1);
    owner.ask(0, 1, Some("map"));
    (0..20).for_each(|_| owner.write(0));
    owner.it.wait(500);
    for from in 1..21 {
        let news = owner.ask(0, from, None).unwrap();
        assert!(!news.has_gap && news.to == position(from + 1));
        assert_eq!(news.behind_ms.is_some_and(|it| it >= 500), from < 20);
    }
    assert!(owner.ask(0, 10, Some("map")).unwrap().has_gap, "what it has had is still kept");
}

#[test]
fn an_idle_follower_is_answered_early_so_that_it_never_falls_too_far_behind() {
    let (mut owner, mut has, mut answers) = (Owner::of(1), 1, 0);
    owner.ask(0, has, Some("seat"));
    owner.ask(0, has, None);
    for _ in 0..100 {
        owner.write(0);
        if let Some(news) = owner.poll() {
            (has, answers) = (news.to.edits, answers + 1);
            owner.ask(0, has, None);
        }
    }
    assert!((3..10).contains(&answers), "{answers}");
    assert!(!owner.ask(0, has, Some("other")).unwrap().has_gap);
}

#[test]
fn all_groups_share_one_allowance_and_the_oldest_changes_make_room() {
    let mut owner = Owner::of(10);
    for group in 0..10 {
        owner.ask(group, 1, Some("map"));
        (0..20).for_each(|_| owner.write(group));
        owner.poll();
    }
    let has_gap = Vec::from_iter((0..10).map(|group| owner.ask(group, 1, None).unwrap().has_gap));
    assert_eq!(has_gap, [[true; 4].as_slice(), &[false; 6]].concat());
}
