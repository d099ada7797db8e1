//! What voids a stamp, although its key has not changed.

use super::*;

impl Group {
    fn watch(&mut self, wants_stamps: Option<bool>) -> Watch {
        let run = encoded(|out| request::watch(out, &["seat"]));
        self.ask(Run { caller: Caller { wants_stamps, ..run.caller }, ..run });
        let Answer::Replies(replies, _) = &self.answers[&self.tokens] else { panic!("no reply") };
        Watch::from_reply(replies.bytes()).unwrap()
    }

    fn passes(&mut self, watch: Watch) -> bool {
        let run = encoded(|out| request::transaction(out, &[("seat", watch)], &[["PING"]]));
        self.ask(run) != "*-1"
    }
}

#[test]
fn an_import_a_flush_of_nothing_or_a_new_term_voids_stamps_and_no_other_watch() {
    let ways: [fn(&mut Group); 3] = [
        |group| assert_eq!(group.ask(run("VOIDSTAMPS")), "+OK"),
        |group| assert_eq!(group.ask(run("FLUSHALL")), "+OK"),
        // Another owner may have been sent either.
        Group::change_view,
    ];
    for way in ways {
        let mut group = Group::new();
        let watches = [group.watch(Some(true)), group.watch(None)];
        assert_eq!(watches.map(|it| group.passes(it)), [true, true]);
        way(&mut group);
        assert_eq!(watches.map(|it| group.passes(it)), [false, true]);
        let fresh = group.watch(Some(true));
        assert!(group.passes(fresh));
    }
}
