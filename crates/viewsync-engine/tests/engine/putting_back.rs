//! A pop that is put back leaves the data as it was.

use viewsync_engine::{Category, Command, MAX_LOAN_BYTES, Protocol, Receipt, Rules, Wait};

use crate::support::{Member, NOW_MS};

struct Taken(Receipt, Vec<Vec<Vec<u8>>>);

impl Member {
    fn take(&mut self, line: &str) -> Taken {
        let words = Vec::from_iter(line.split(' ').map(str::as_bytes));
        let wait = Wait::of(Command::resolve(&words).unwrap(), &words).unwrap();
        self.context.term = Some(1);
        let mut reply = self.engine.execute(&self.context, &words);
        let receipt = Receipt::take(&mut reply).unwrap();
        assert!(wait.pops(), "{line}");
        Taken(receipt, wait.undoing(reply))
    }

    fn put_back(&mut self, Taken(receipt, commands): &Taken) -> Result<(), String> {
        commands.iter().rev().try_for_each(|words| {
            let words = Vec::from_iter(words.iter().map(Vec::as_slice));
            let reply = self.engine.put_back(&self.context, &words, *receipt);
            if reply[0] == b'-' { Err(reply.escape_ascii().to_string()) } else { Ok(()) }
        })
    }

    fn with_jobs() -> Member {
        let mut owner = Member::new();
        owner.say("RPUSH left a $1\r\n  d e");
        owner.say("ZADD z -inf a 0.1 *2\r\n 1e300 c");
        for key in ["s", "t"] {
            owner.say(&format!("XGROUP CREATE {key} g 0 MKSTREAM"));
            (1..=5).for_each(|id| _ = owner.say(&format!("XADD {key} {id} *1\r\n {id}")));
        }
        owner
    }

    /// What a plain `XREADGROUP` gets next, and how many entries are then pending.
    fn unread(&mut self, key: &str) -> (String, String) {
        let entries = self.say(&format!("XREADGROUP GROUP g other NOACK STREAMS {key} >"));
        (entries, self.ask(&["XPENDING", key, "g"]).items[0].to_string())
    }
}

#[rustfmt::skip]
const POPS: [&str; 8] = [
    "BLPOP none left 0", "BRPOP left 0", "BLMPOP 0 2 none left LEFT COUNT 3", "BLMPOP 0 1 left RIGHT COUNT 9",
    "BZPOPMIN z 0", "BZPOPMAX none z 0", "BZMPOP 0 1 z MIN COUNT 2", "BZMPOP 0 1 z MAX COUNT 9",
];

#[test]
fn whatever_a_pop_takes_can_be_put_back_as_it_was() {
    for (pop, protocol) in POPS.iter().flat_map(|it| [(it, Protocol::Resp2), (it, Protocol::Resp3)])
    {
        let mut owner = Member::with_jobs();
        owner.context.protocol = protocol;
        let before = owner.contents();
        let taken = owner.take(pop);
        assert_ne!(owner.contents(), before);
        owner.put_back(&taken).unwrap();
        assert!(owner.ask(&taken.1[0]).to_string().contains("only for servers"));
        assert_eq!(owner.contents(), before, "{pop}");

        ["left", "z"].iter().for_each(|key| _ = owner.say(&format!("EXPIRE {key} 5")));
        let before = owner.contents();
        let taken = owner.take(pop);
        owner.put_back(&taken).unwrap();
        assert_eq!(owner.contents(), before, "{pop}");
        let mut follower = Member::new();
        follower.engine.apply(&owner.decide()).unwrap();
        assert_eq!(follower.contents(), before, "{pop}");
    }
}

#[test]
fn a_named_users_import_ends_only_the_loans_of_its_own_keys() {
    let mut owner = Member::with_jobs();
    let (others, own) = (owner.take("BLPOP left 0"), owner.take("BZPOPMIN z 0"));
    let rules = Rules::encode("cart", [Category::Write], &["*z".into()], &[]);
    owner.engine.act_as(Some(Rules(&rules)));
    owner.say("VOIDSTAMPS");
    owner.engine.act_as(None);
    assert_eq!(owner.put_back(&others), Ok(()));
    assert!(owner.put_back(&own).is_err());
}

#[test]
fn nothing_is_put_back_in_a_key_whose_time_would_be_up() {
    let mut owner = Member::with_jobs();
    owner.say("PEXPIRE left 5");
    let taken = owner.take("BLMPOP 0 1 left LEFT COUNT 9");
    (owner.context.now_ms, owner.context.expired_before_ms) = (NOW_MS + 6, NOW_MS + 6);
    owner.put_back(&taken).unwrap_err();
    assert_eq!(owner.engine.key_count(), 3);
}

#[test]
fn pops_leave_their_queue_in_order_whichever_is_put_back_first() {
    let pops = [POPS[0], POPS[1], "BLMPOP 0 1 left LEFT COUNT 2", "BLMPOP 0 1 left RIGHT COUNT 2"];
    for seed in 0..500 {
        let (dice, mut owner) = (&mut fastrand::Rng::with_seed(seed), Member::new());
        (0..16).for_each(|job| _ = owner.say(&format!("RPUSH left {job}")));
        let before = owner.contents();
        let mut all = Vec::from_iter((0..8).map(|_| owner.take(dice.choice(pops).unwrap())));
        dice.shuffle(&mut all);
        all.iter().for_each(|taken| owner.put_back(taken).unwrap());
        assert_eq!(owner.contents(), before, "{seed}");
    }
}

#[test]
fn a_later_pop_goes_ahead_of_what_was_back_before_it() {
    for pop in [POPS[0], POPS[1]] {
        let mut owner = Member::with_jobs();
        for count in [3, 1, 2] {
            let before = owner.contents();
            let all = Vec::from_iter((0..count).map(|_| owner.take(pop)));
            for taken in &all {
                owner.put_back(taken).unwrap();
            }
            assert_eq!(owner.contents(), before, "{pop}");
        }
    }
}

#[test]
fn nothing_is_put_back_after_a_delete_even_if_that_found_nothing() {
    #[rustfmt::skip]
    let deletes: [&[&str]; 11] = [
        &["DEL K"], &["UNLINK K"], &["FLUSHALL"], &["PEXPIRE K 0"], &["RENAME other K"], &["COPY other K REPLACE"],
        &["SET K x", "GETDEL K"], &["ZUNIONSTORE K 1 none"], &["EVAL redis.call('del','K') 0"],
        &["LREM left 0 a", "ZREM z a"], &["DEL K", "RPUSH left a b", "ZADD z 1 a 2 b", "BLPOP left 0", "BZPOPMIN z 0"],
    ];
    for (pop, lines) in POPS.iter().flat_map(|pop| deletes.map(|it| (pop, it))) {
        let (mut owner, key) =
            (Member::with_jobs(), if pop.starts_with("BZ") { "z" } else { "left" });
        owner.say(&format!("COPY {key} other"));
        let taken = owner.take(pop);
        for line in lines {
            if line.starts_with('B') {
                owner.take(line);
                continue;
            }
            owner.say(&line.replace(" K", &format!(" {key}")).replace("'K'", &format!("'{key}'")));
        }
        let before = owner.contents();
        assert!(owner.put_back(&taken).unwrap_err().contains("cannot rule out"));
        assert_eq!(owner.contents(), before, "{pop}, {lines:?}");
    }
}

#[test]
fn nor_by_an_owner_that_lacks_the_loan_nor_after_a_group_has_been_set_back() {
    let mut owner = Member::with_jobs();
    let taken =
        [POPS[0], "XREADGROUP GROUP g w BLOCK 0 NOACK STREAMS s >"].map(|it| owner.take(it));
    owner.say("XGROUP SETID s g 0");
    owner.unread("s");
    let before = owner.engine.version();
    owner.put_back(&taken[1]).unwrap_err();
    owner.engine.take_loans_over(false);
    owner.put_back(&taken[0]).unwrap_err();
    assert_eq!(owner.engine.version(), before);
}

#[test]
fn a_member_that_has_been_added_and_popped_again_stays_away() {
    let mut owner = Member::new();
    owner.say("ZADD z 1 a 2 b 3 c");
    let taken = owner.take("BZMPOP 0 1 z MIN COUNT 2");
    owner.say("ZADD z NX 1 a 4 d");
    owner.take("BZPOPMIN z 0");
    let limit = std::mem::replace(&mut owner.context.max_memory_bytes, 1);
    assert!(owner.put_back(&taken).unwrap_err().contains("OOM"));
    owner.context.max_memory_bytes = limit;
    owner.put_back(&taken).unwrap();
    let ranks = ["a", "b", "d"].map(|it| owner.ask(&["ZRANK", "z", it]).integer());
    assert_eq!(ranks, [None, Some(0), Some(2)]);
}

#[test]
fn other_work_on_a_queue_does_not_keep_a_pop_from_going_back() {
    let mut owner = Member::new();
    owner.say("RPUSH left a");
    let taken = owner.take(POPS[0]);
    for line in ["RPUSH left b", "LPOP left", "RPUSH left c", "EXPIRE left 9", "DEL other"] {
        owner.say(line);
    }
    owner.put_back(&taken).unwrap();
    assert_eq!(owner.ask(&["LPOS", "left", "c"]).integer(), Some(1));
}

#[test]
fn a_pop_of_more_than_one_request_may_write_goes_back_in_parts() {
    for (count, element) in [(1400, "x".repeat(10_000)), (5000, String::new())] {
        let mut owner = Member::new();
        (0..count).for_each(|job| _ = owner.say(&format!("RPUSH left {job}{element}")));
        let before = owner.contents();
        let taken = owner.take("BLMPOP 0 1 left LEFT COUNT 9999");
        owner.put_back(&taken).unwrap();
        assert!(owner.contents() == before);
    }
}

#[test]
fn a_full_group_has_room_for_it_once_every_member_allows_that() {
    let mut owner = Member::with_jobs();
    let taken = owner.take(POPS[0]);
    owner.context.max_memory_bytes = owner.engine.memory_bytes();
    assert!(owner.say("LPUSH left a").contains("OOM"));
    owner.context.has_reserve = false;
    assert!(owner.put_back(&taken).unwrap_err().contains("OOM"));
    owner.context.has_reserve = true;
    owner.put_back(&taken).unwrap();
}

#[test]
fn entries_that_needed_no_acknowledgement_are_read_again() {
    let read = "XREADGROUP GROUP g w COUNT 2 BLOCK 0 NOACK STREAMS s t > >";
    let whole = ["s", "t"].map(|key| Member::with_jobs().unread(key));
    for (protocol, order) in [(Protocol::Resp2, [0, 1]), (Protocol::Resp3, [1, 0])] {
        let mut owner = Member::with_jobs();
        owner.context.protocol = protocol;
        let taken = [owner.take(read), owner.take(read)];
        order.iter().for_each(|&it| owner.put_back(&taken[it]).unwrap());
        owner.context.protocol = Protocol::Resp2;
        assert_eq!(owner.ask(&["XINFO", "GROUPS", "s"]).items[0].items[11].integer(), Some(5));
        assert_eq!(["s", "t"].map(|key| owner.unread(key)), whole);
    }
}

#[test]
fn or_stay_pending_if_a_later_entry_has_been_delivered() {
    let mut owner = Member::with_jobs();
    let taken = owner.take("XREADGROUP GROUP g w COUNT 2 BLOCK 0 NOACK STREAMS s >");
    owner.unread("s");
    owner.put_back(&taken).unwrap();
    assert_eq!(owner.ask(&["XPENDING", "s", "g", "-", "+", "9", "w"]).items.len(), 2);
    assert!(owner.ask(&["XREADGROUP", "GROUP", "g", "w", "STREAMS", "s", ">"]).items.is_empty());
}

#[test]
fn the_latest_pops_keep_their_loans_within_a_limit_and_a_busy_queue_adds_nothing_to_decisions() {
    let (mut owner, mut follower) = (Member::new(), Member::new());
    let mut take = |owner: &mut Member, key: String| {
        owner.say(&format!("RPUSH {key} job"));
        let taken = owner.take(&format!("BLPOP {key} 0"));
        let changes = owner.engine.seal_loans();
        changes.iter().for_each(|it| follower.engine.apply_loans(it).unwrap());
        (taken, changes.is_some())
    };
    assert_eq!([(); 3].map(|()| take(&mut owner, "left".into()).1), [true, false, false]);
    let all = Vec::from_iter((0..60_000).map(|it| take(&mut owner, format!("{it:040}")).0));
    assert!(follower.engine.loans_for_snapshot().unwrap().len() < MAX_LOAN_BYTES / 2);
    follower.engine.take_loans_over(true);
    follower.put_back(&all[0]).unwrap_err();
    all[52_000..].iter().for_each(|it| follower.put_back(it).unwrap());
}

#[test]
fn what_goes_back_has_its_keys_latest_deadline_unless_that_has_passed() {
    // `T` is the moment at which the pop's deadline passes. Then come whether `a` is back, and the key's deadline.
    let stories = [
        ("PERSIST left; LPOP left; T", true, -1),
        ("PEXPIRE left 20; LPOP left; T", true, 14),
        ("PEXPIRE left 1; LPOP left; T", false, -2),
        ("LPOP left; RPUSH left c; PEXPIRE left 20; T", true, 14),
        (
            "PERSIST left; EVAL redis.call('pexpire','left',1)while(1)do(type)(1)end 0; LPOP left; T",
            true,
            -1,
        ),
        ("LPOP left; T; RPUSH left c", false, -1),
        ("LPOP left; T; RPUSH left c; PEXPIRE left 20", false, 20),
        ("LPOP left; RPUSH left c; BLPOP left 0; T", true, -1),
        ("LPOP left; RPUSH left c; BLPOP left 0", true, -1),
    ];
    for (story, is_back, left_ms) in stories {
        let mut owner = Member::new();
        ["RPUSH left a b", "PEXPIRE left 5"].iter().for_each(|it| _ = owner.say(it));
        let taken = owner.take(POPS[0]);
        for line in story.split("; ") {
            match line {
                "T" => {
                    (owner.context.now_ms, owner.context.expired_before_ms) =
                        (NOW_MS + 6, NOW_MS + 6)
                }
                "BLPOP left 0" => _ = owner.take(line),
                _ => _ = owner.say(line),
            }
        }
        let _ = owner.put_back(&taken);
        let found = ["LPOS left a", "PTTL left"]
            .map(|it| owner.ask(&Vec::from_iter(it.split(' '))).integer());
        assert_eq!(found, [is_back.then_some(0), Some(left_ms)], "{story}");
    }
}

/// A queue to which a put-back is a push. Once it is empty, it remembers its deadline until the next push.
#[derive(Default)]
struct Model {
    jobs: Vec<u64>,
    deadline_ms: Option<u64>,
    /// Those that have been popped, and neither deleted nor expired since.
    lent: Vec<u64>,
}

#[test]
fn a_put_back_changes_no_deadline_and_is_refused_only_after_a_delete_or_an_expiry() {
    for seed in 0..2000 {
        let (dice, mut owner) = (&mut fastrand::Rng::with_seed(seed), Member::new());
        let (mut model, mut pops, mut story) = (Model::default(), Vec::new(), Vec::new());
        let (push, pop, wait, list) = match seed % 2 {
            0 => ("RPUSH q J", "LPOP q", "BLPOP q 0", "LRANGE q 0 -1"),
            _ => ("ZADD q J J", "ZPOPMIN q", "BZPOPMIN q 0", "ZRANGE q 0 -1"),
        };
        for job in 0..60 {
            let (now_ms, exists) = (owner.context.now_ms, !model.jobs.is_empty());
            let (push, life_ms) = (push.replace('J', &job.to_string()), dice.u64(1..12));
            let expire = format!("PEXPIRE q {life_ms}");
            let mut line = "";
            match dice.u8(..20) {
                0..4 => {
                    line = &push;
                    model.deadline_ms.take_if(|_| !exists);
                    model.jobs.push(job);
                }
                4..6 if exists => (line, _) = (pop, model.jobs.remove(0)),
                6..9 if exists => {
                    pops.push((model.jobs[0], owner.take(wait)));
                    story.push(wait.into());
                    model.lent.push(model.jobs.remove(0));
                }
                9..12 if exists => (line, model.deadline_ms) = (&expire, Some(now_ms + life_ms)),
                12 if exists => (line, model.deadline_ms) = ("PERSIST q", None),
                13 if !exists => {
                    owner.transact(&[], &[&push, "PERSIST q", pop]);
                    story.push("push, persist and pop".into());
                    model.deadline_ms = None;
                }
                14 if dice.u8(..4) == 0 => (line, model) = ("DEL q", Model::default()),
                15..17 if !pops.is_empty() => {
                    let (job, taken) = pops.swap_remove(dice.usize(..pops.len()));
                    story.push(format!("put back {job}"));
                    let is_lent = model.lent.contains(&job);
                    assert_eq!(owner.put_back(&taken).is_ok(), is_lent, "{seed}: {story:?}");
                    model.jobs.extend(is_lent.then_some(job));
                }
                17 => {
                    story.push("the loans are taken over".into());
                    if let Some(changes) = owner.engine.seal_loans() {
                        owner.engine.apply_loans(&changes).unwrap();
                    }
                    owner.engine.take_loans_over(true);
                }
                18.. => {
                    story.push("3 ms pass".into());
                    let later_ms = now_ms + 3;
                    (owner.context.now_ms, owner.context.expired_before_ms) = (later_ms, later_ms);
                    if model.deadline_ms.is_some_and(|it| it < later_ms) {
                        model = Model::default();
                    }
                    // To look would delete an expired key.
                    continue;
                }
                _ => continue,
            }
            if !line.is_empty() {
                story.push(line.into());
                owner.say(line);
            }
            let found = owner.ask(&Vec::from_iter(list.split(' '))).items;
            let jobs = found.iter().map(|it| str::from_utf8(&it.text).unwrap().parse().unwrap());
            // Other tests see to the order. The model takes the queue's.
            let jobs: Vec<u64> = jobs.collect();
            let mut sorted = jobs.clone();
            sorted.sort_unstable();
            model.jobs.sort_unstable();
            assert_eq!(sorted, model.jobs, "{seed}: {story:?}");
            model.jobs = jobs;
            let left_ms = model.deadline_ms.map_or(-1, |it| (it - now_ms) as i64);
            let expected = if model.jobs.is_empty() { -2 } else { left_ms };
            assert_eq!(owner.ask(&["PTTL", "q"]).integer(), Some(expected), "{seed}: {story:?}");
        }
    }
}
