//! A cache's members answer their own clients by the owner's marks. The seeds check that such answers are current.
//! These are the cases that need exact timing, a long stall or a wrong clock.

use viewsync_owners::{Stage as AnswerAt, likely_owner};
use viewsync_proto::{Delivery, Format};
use viewsync_sim::{Disk, Layout, MS, Micros, Path, SECOND};

use crate::stage::Stage;

const BY_MARK: &str = "answered requests by a mark";
/// Many round trips.
const A_WHILE: Micros = 50 * MS;

/// The owner comes first. Nobody is evicted for a pause.
pub fn cache<const N: usize>(answer_at: AnswerAt, format: Format) -> (Stage, [usize; N]) {
    let plain = Layout::plain(N, Delivery::OnReceipt);
    cast(Layout { cache: Some(answer_at), format, timeouts: vec![60 * SECOND], ..plain })
}

fn cast<const N: usize>(layout: Layout) -> (Stage, [usize; N]) {
    let (stage, _) = Stage::from::<N>(layout);
    let cast = owner_first(&stage);
    (stage, cast)
}

fn owner_first<const N: usize>(stage: &Stage) -> [usize; N] {
    let (view, group) = (stage.view(), "g0".parse().unwrap());
    let owner = likely_owner(&group, view.members.iter().map(|it| &it.server)).unwrap();
    let mut ranked = stage.servers_of(&view);
    ranked.rotate_left(view.members.iter().position(|it| it.server == *owner).unwrap());
    ranked.try_into().unwrap()
}

fn hear(stage: &mut Stage, console: (usize, usize)) -> String {
    stage.wait(A_WHILE);
    stage.heard(console).trim().replace("\r\n", " ")
}

fn ask(stage: &mut Stage, console: (usize, usize), lines: &str) -> String {
    stage.say(console, lines);
    hear(stage, console)
}

#[test]
fn a_member_answers_whatever_makes_no_edit_but_only_in_format_8() {
    let cases = [AnswerAt::Stable, AnswerAt::Committed].map(|it| (it, Format::V8));
    for (answer_at, format) in cases.into_iter().chain([(AnswerAt::Stable, Format::V7)]) {
        let (mut stage, [owner, member, _]) = cache(answer_at, format);
        let script = "EVAL \"return redis.call('SET', KEYS[1], 'eve', 'NX', 'GET')\" 1 seat";
        assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann PX 60000"), "+OK");
        let load = "SCRIPT LOAD \"return redis.call('SET', KEYS[1], 'eve', 'NX', 'GET')\"";
        assert!(ask(&mut stage, (owner, 0), load).starts_with("$40 "));
        // Its first write goes to the owner.
        assert_eq!(ask(&mut stage, (member, 0), "SETNX seat bob"), ":0");
        assert_eq!(ask(&mut stage, (member, 0), script), "$3 ann");
        for (request, reply) in [
            ("GET seat", "$3 ann"),
            ("SET seat bob NX GET PX 1000", "$3 ann"),
            (script, "$3 ann"),
            ("WATCH seat", "+OK"),
            ("MULTI\nSETNX seat bob\nEXEC", "+OK +QUEUED *1 :0"),
        ] {
            let before = stage.count(BY_MARK);
            assert_eq!(ask(&mut stage, (member, 0), request), reply);
            assert_eq!(stage.count(BY_MARK) - before, u64::from(format == Format::V8), "{request}");
        }
        assert_eq!(
            ask(&mut stage, (member, 0), "GET free\nSETNX free bob\nGET free"),
            "$-1 :1 $3 bob"
        );
    }
}

#[test]
fn a_passed_deadline_and_a_script_that_is_not_loaded_are_left_to_the_owner() {
    let (mut stage, [owner, member, _]) = cache(AnswerAt::Stable, Format::V8);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann EX 600"), "+OK");
    for (request, reply) in [("SET free bob NX GET PXAT 1", "$-1"), ("EVAL_RO return(1) 0", ":1")] {
        for _ in 0..3 {
            for _ in 0..8 {
                assert_eq!(ask(&mut stage, (member, 0), "SETNX seat bob"), ":0");
            }
            let before = stage.count(BY_MARK);
            assert_eq!(ask(&mut stage, (member, 0), request), reply);
            assert!(before > 0 && stage.count(BY_MARK) == before, "{request}");
        }
    }
}

#[test]
fn a_watch_at_a_member_guards_a_transaction_at_the_owner() {
    let (mut stage, [owner, member, _]) = cache(AnswerAt::Stable, Format::V8);
    for (meanwhile, reply) in [("INCR other", "*1 :1"), ("INCR n", "*-1")] {
        assert_eq!(ask(&mut stage, (member, 0), "WATCH n"), "+OK");
        assert!(ask(&mut stage, (owner, 0), meanwhile).starts_with(':'));
        assert_eq!(
            ask(&mut stage, (member, 0), "MULTI\nINCR n\nEXEC"),
            format!("+OK +QUEUED {reply}")
        );
    }
}

#[test]
fn reads_go_on_beside_a_paused_member_and_do_not_show_the_write_that_waits_for_it() {
    let (mut stage, [owner, member, paused]) = cache(AnswerAt::Stable, Format::V8);
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$-1");
    stage.pause(paused, false);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann"), "");
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$-1");
    stage.resume(paused);
    assert_eq!(hear(&mut stage, (owner, 0)), "+OK");
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$3 ann");
}

#[test]
fn a_mark_is_of_no_use_once_a_later_write_has_been_applied_on_delivery() {
    let (mut stage, [owner, member, paused]) = cache(AnswerAt::Stable, Format::V8);
    stage.say((member, 0), "GET seat");
    stage.wait(MS / 2);
    // So the owner's barrier takes longer than it holds writes back, and the member does not notice.
    stage.pause(member, true);
    stage.pause(paused, false);
    stage.wait(2 * SECOND);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann"), "");
    stage.resume(member);
    assert_ne!(hear(&mut stage, (member, 0)), "$3 ann", "it is not settled");
}

#[test]
fn a_tracked_read_is_no_older_than_the_invalidations_that_have_passed() {
    let (mut stage, [owner, member, _]) = cache(AnswerAt::Stable, Format::V8);
    ask(&mut stage, (member, 0), "HELLO 3\nCLIENT TRACKING ON");
    assert_eq!(ask(&mut stage, (member, 0), "GET other"), "_");
    stage.wait(2 * SECOND);
    stage.set_pace(member, 0, 3 * A_WHILE);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann"), "");
    stage.say((member, 0), "GET seat");
    stage.wait(SECOND);
    assert_eq!(hear(&mut stage, (member, 0)), "$3 ann");
}

#[test]
fn a_read_does_not_overtake_its_connections_write_that_was_left_in_doubt() {
    let (mut stage, [_, member, paused]) = cache(AnswerAt::Stable, Format::V8);
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$-1");
    stage.pause(paused, false);
    stage.say((member, 0), "SET seat ann");
    stage.wait(11 * SECOND);
    assert!(hear(&mut stage, (member, 0)).starts_with("-INDOUBT"));
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "");
    stage.resume(paused);
    stage.wait(SECOND);
    assert_eq!(hear(&mut stage, (member, 0)), "$3 ann");
}

#[test]
fn a_hold_ends_by_the_owners_time_and_only_once_its_removal_is_settled() {
    let (mut stage, [_, slow, _]) = cache(AnswerAt::Stable, Format::V8);
    stage.set_clock_error(slow, -600 * SECOND as i64);
    stage.restart(slow, Disk::Kept);
    stage.wait(100 * SECOND);
    let [owner, second, third] = owner_first(&stage);
    let (member, paused) = if second == slow { (second, third) } else { (third, second) };
    assert_eq!(member, slow);
    assert_eq!(ask(&mut stage, (owner, 0), "SET other bob EX 60\nSET seat ann PX 300"), "+OK +OK");
    let left: u64 = ask(&mut stage, (member, 0), "PTTL seat")[1..].parse().unwrap();
    assert!((200..=300).contains(&left) && stage.count(BY_MARK) == 1, "{left}");
    stage.pause(paused, false);
    stage.wait(300 * MS);
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "");
    stage.resume(paused);
    assert_eq!(hear(&mut stage, (member, 0)), "$-1");
}

#[test]
fn a_read_at_a_member_has_a_stalled_owner_replaced_at_committed() {
    let (mut stage, [owner, _, member]) = cache(AnswerAt::Committed, Format::V8);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann"), "+OK");
    stage.pause(owner, false);
    stage.say((member, 0), "GET seat");
    stage.wait(A_WHILE);
    assert_eq!(hear(&mut stage, (member, 0)), "$3 ann");
}

/// The owner and a member are frozen, and wake on their own after the others have gone on. The owner may then get the last
/// answer to a barrier that it began for an earlier question.
fn read_at_a_frozen_side(has_old_answers: bool) {
    let plain = Layout::plain(5, Delivery::OnReceipt);
    let (mut stage, [owner, member, a, b, c]) =
        cast(Layout { cache: Some(AnswerAt::Stable), ..plain });
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$-1");
    stage.pause(member, true);
    let wakes_at = stage.now() + 4 * SECOND;
    stage.mute(c, &[owner, member]);
    stage.set_path(b, owner, Path::Slow(4 * SECOND + 20 * MS));
    if has_old_answers {
        stage.say((a, 1), "GET seat");
    }
    stage.wait(20 * MS);
    stage.pause(owner, true);
    stage.mute(a, &[owner, member]);
    stage.mute(b, &[member]);
    stage.until_view_of(&[a, b, c]);
    assert_eq!(ask(&mut stage, (a, 0), "SET seat ann"), "+OK");
    let rest = wakes_at - stage.now();
    stage.wait(rest);
    stage.resume(member);
    stage.say((member, 0), "GET seat");
    stage.wait(5 * MS);
    stage.resume(owner);
    assert_ne!(hear(&mut stage, (member, 0)), "$-1");
}

#[test]
fn an_owner_whose_view_is_over_gives_no_mark() {
    read_at_a_frozen_side(false);
}

#[test]
fn a_barrier_that_began_before_a_question_proves_nothing_to_it() {
    read_at_a_frozen_side(true);
}

#[test]
fn an_owner_whose_term_is_over_gives_no_mark() {
    let (mut stage, [owner, successor, arbiter, member, _]) =
        cache(AnswerAt::Committed, Format::V8);
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$-1");
    stage.set_paths(&[owner, member], &[successor, arbiter], Path::Cut);
    stage.say((successor, 0), "SET seat ann");
    // A relay will soon tell the old owner.
    let is_sold = (0..100).any(|_| {
        stage.wait(MS);
        stage.heard((successor, 0)) == "+OK\r\n"
    });
    assert!(is_sold);
    assert_ne!(ask(&mut stage, (member, 0), "GET seat"), "$-1");
}

#[test]
fn a_member_that_has_yet_to_enter_the_owners_view_gets_no_mark() {
    let (mut stage, [owner, _, _, member, other]) = cache(AnswerAt::Committed, Format::V8);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat ann"), "+OK");
    assert_eq!(ask(&mut stage, (member, 0), "GET seat"), "$3 ann");
    stage.set_pace(member, 0, 2 * SECOND);
    stage.crash(other);
    stage.until(|stage| stage.view().members.len() == 4);
    assert_eq!(ask(&mut stage, (owner, 0), "SET seat bob"), "+OK");
    assert_ne!(ask(&mut stage, (member, 0), "GET seat"), "$3 ann");
}
