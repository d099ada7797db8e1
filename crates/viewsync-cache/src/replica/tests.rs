//! What needs a member whose application is slow, which a whole cache process cannot be made into.

use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::time::timeout;
use viewsync::{Events, Fleet, Server};

use super::*;

fn fleet_of_three() -> Arc<Fleet> {
    let mut text = String::from(
        "cluster = 'test'\nsettings.evict_after_ms = 20000\ngroups.g.roster = ['a', 'b', 'c']\n",
    );
    for (name, port) in ["a", "b", "c"].iter().zip(viewsync_ops::free_ports(3).unwrap()..) {
        text += &format!("servers.{name}.address = '127.0.0.1:{port}'\n");
    }
    Arc::new(Fleet::from_toml(&text).unwrap())
}

struct Member(Replica, Events);

impl Member {
    async fn join(fleet: Arc<Fleet>, name: &str) -> Member {
        let (group, events) = Server::start(fleet, name).await.unwrap().join("g").unwrap();
        Member(Replica::new(group), events)
    }

    async fn run_until(&mut self, done: impl Fn(&Replica) -> bool) {
        while !done(&self.0) {
            self.0.handle(self.1.next().await.unwrap()).unwrap();
        }
    }

    async fn run(&mut self) {
        self.run_until(|_| false).await;
    }

    /// The view, this member's rank, and a key that it owns.
    fn place(&self) -> (ViewId, usize, Bytes) {
        let (view, me) = self.0.view.as_ref().unwrap();
        let mut keys = (0..).map(|key| Bytes::from(format!("{key}")));
        (view.id, *me, keys.find(|key| self.0.owns(view.id, key)).unwrap())
    }
}

fn has_members(count: usize) -> impl Fn(&Replica) -> bool {
    move |replica| replica.view.as_ref().is_some_and(|(view, _)| view.members.len() == count)
}

#[test]
fn a_dead_owners_write_is_not_shown_until_every_survivor_has_applied_it() {
    let fleet = fleet_of_three();
    // A server crashes when its runtime is dropped.
    let (survivors, doomed) = (Runtime::new().unwrap(), Runtime::new().unwrap());
    let mut c = doomed.block_on(Member::join(fleet.clone(), "c"));
    let test = async {
        let mut a = Member::join(fleet.clone(), "a").await;
        let mut b = Member::join(fleet.clone(), "b").await;
        let all = has_members(3);
        tokio::join!(a.run_until(&all), b.run_until(&all), c.run_until(&all));

        // From here on b applies nothing.
        let (old_view, owner, key) = c.place();
        let id = BatchId { origin: 7, owner, number: 1 };
        let requests = vec![Request { key, op: Op::Incr { by: 1 }, by_operator: false }];
        drop(c.0.answer(Question::Execute(old_view, Batch { id: Some(id), requests })));
        a.run_until(|replica| replica.state.store.keys() == 1).await;
        doomed.shutdown_background();
        a.run_until(has_members(2)).await;

        let (view, _, key) = a.place();
        let requests = vec![Request { key, op: Op::Get, by_operator: false }];
        let mut read = a.0.answer(Question::Execute(view, Batch { id: None, requests }));
        let mut fate = a.0.answer(Question::Fate(old_view, id));
        tokio::select! {
            _ = &mut read => panic!("a read was answered"),
            _ = &mut fate => panic!("the write was confirmed"),
            _ = timeout(Duration::from_secs(1), a.run()) => {}
        }
        tokio::select! {
            answers = async { (read.await, fate.await) } => {
                assert!(matches!(answers, (Answer::Replies(_), Answer::Fate(Fate::Applied(_)))));
            }
            _ = async { tokio::join!(a.run(), b.run()) } => {}
        }
    };
    survivors.block_on(async { timeout(Duration::from_secs(60), test).await }).unwrap();
}
