//! What needs a member whose application is slow, which a whole cache process cannot be made into.

use std::future::poll_fn;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::time::timeout;
use viewsync::Fleet;

use super::*;

fn fleet_of_three() -> Arc<Fleet> {
    let mut text = String::from(
        "cluster = 'test'\nauto_init = true\n\
         settings.evict_after_ms = 20000\ngroups.g.roster = ['a', 'b', 'c']\n\
         groups.g.app.answer_at = 'stable'\n",
    );
    for (name, port) in ["a", "b", "c"].iter().zip(viewsync_ops::free_ports(3).unwrap()..) {
        text += &format!("servers.{name}.address = '127.0.0.1:{port}'\n");
    }
    Arc::new(Fleet::from_toml(&text).unwrap())
}

struct Member(Replica, Server);

impl Member {
    async fn join(fleet: Arc<Fleet>, name: &str) -> Member {
        let server = Server::start(fleet, name).await.unwrap();
        Member(Replica::join(&server, &"g".parse().unwrap()).unwrap(), server)
    }

    async fn run_until(&mut self, done: impl Fn(&Member) -> bool) {
        while !done(self) {
            let update =
                timeout(Duration::from_millis(10), poll_fn(|cx| self.0.poll_next(cx))).await;
            update.into_iter().for_each(|update| self.0.handle(update.unwrap()).unwrap());
        }
    }

    fn delivered(&self) -> u64 {
        self.1.status().groups[0].counters.delivered
    }

    async fn run(&mut self) {
        self.run_until(|_| false).await;
    }

    /// A key that it owns, and its term.
    fn own_key(&self) -> (Term, Bytes) {
        let keys = (0..).map(|key| Bytes::from(format!("{key}")));
        let mut keys = keys.map(|key| (self.0.term_of(&key).unwrap(), key));
        keys.find(|(term, _)| self.0.owners.owns(*term)).unwrap()
    }
}

fn has_members(count: usize) -> impl Fn(&Member) -> bool {
    move |member| member.0.view().is_some_and(|view| view.members.len() == count)
}

#[test]
fn at_stable_a_dead_owners_write_is_not_shown_until_every_survivor_has_applied_it() {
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
        let (old_term, key) = c.own_key();
        let id = BatchId { origin: 7, partition: old_term.partition, number: 1 };
        let requests = vec![Request { key, op: Op::Incr { by: 1 }, by_operator: false }];
        drop(c.0.answer(Question::Execute(old_term, Batch { id: Some(id), requests })));
        a.run_until(|member| member.delivered() == 1).await;
        doomed.shutdown_background();
        a.run_until(has_members(2)).await;
        assert_eq!(a.0.state.store.keys(), 1);

        let (term, key) = a.own_key();
        let requests = vec![Request { key, op: Op::Get, by_operator: false }];
        let mut read = a.0.answer(Question::Execute(term, Batch { id: None, requests }));
        let mut fate = a.0.answer(Question::Fate(old_term, id));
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
