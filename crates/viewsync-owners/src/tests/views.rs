//! Views for tests that run no protocol. The replica's tests use this file too.

use std::sync::Arc;
use std::time::Duration;

use viewsync_proto::{
    Config, Configuration, Event, FirstStart, GroupConfig, Name, Node, View, ViewId,
};

pub(super) fn view_like(template: &View, id: ViewId, size: usize) -> Arc<View> {
    let member = |rank| viewsync_proto::Member {
        server: format!("s{rank}").parse().unwrap(),
        ..template.members[0].clone()
    };
    let mut view = template.clone();
    (view.id, view.members) = (id, (0..size).map(member).collect());
    Arc::new(view)
}

pub(super) fn group() -> Name {
    "g".parse().unwrap()
}

/// Only a node can make a view.
pub(super) fn template() -> Arc<View> {
    let (wall_clock, settings, note, mut now) = Default::default();
    let config = Config { cluster: group(), server: group(), seed: 1, wall_clock, settings };
    let mut node = Node::new(config, now);
    let wanted = Some(Configuration::new([group()]));
    let first_start = FirstStart::ByItself { neighbours: Vec::new() };
    let id = node
        .join(now, GroupConfig { name: group(), wanted, note, first_start, spill: None })
        .unwrap();
    loop {
        now = now + Duration::from_millis(10);
        node.start_question(now, id).into_iter().for_each(|it| node.permit_start(now, id, it));
        node.poll(now);
        match node.poll_event(id) {
            Some(Event::View { view, .. }) => return view,
            Some(_) => node.acknowledge(id, 1),
            None => assert!(now.as_micros() < 60_000_000, "no view"),
        }
    }
}
