//! The saved file, through power cuts, failures and damage.

use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::panic::Location;
use std::sync::Arc;

use viewsync_store::{Dir, Found, MAX_RECORD_BYTES, MemoryDir, RealDir, SavedFile, small_file};

/// Which save the disk holds, and whether it is spent.
type Holds = Option<(u8, bool)>;

#[derive(Clone, Copy)]
enum Act {
    Save(u8),
    Spend,
    Delete,
    SetAside,
}

fn file(dir: &MemoryDir) -> SavedFile {
    SavedFile::new(Arc::new(dir.clone()), "g")
}

fn records(save: u8) -> Vec<Vec<u8>> {
    [1, 0, 70_000, 5, 4_096].map(|length| vec![save; length]).into()
}

fn save(file: &SavedFile, records: &[Vec<u8>]) -> io::Result<()> {
    let mut saving = file.begin()?;
    records.iter().try_for_each(|record| saving.append(record))?;
    saving.finish()
}

fn holds(file: &SavedFile) -> Result<Holds, String> {
    match file.find().unwrap() {
        Found::Nothing => Ok(None),
        Found::Damaged { why, .. } => Err(why),
        Found::Whole { head, is_spent } => {
            let all: Vec<_> = file.read().unwrap().map(Result::unwrap).collect();
            assert!(all == records(head[0]));
            Ok(Some((head[0], is_spent)))
        }
    }
}

/// Plays acts until one fails. Returns what the disk held before the last one tried, or holds after it.
fn play(file: &SavedFile, acts: &[Act]) -> [Holds; 2] {
    let mut before: Holds = None;
    for act in acts {
        let (done, after) = match *act {
            Act::Save(number) => (save(file, &records(number)), Some((number, false))),
            Act::Spend => (file.spend(), before.map(|(number, _)| (number, true))),
            Act::Delete => (file.delete(), None),
            Act::SetAside => (file.set_aside().map(drop), None),
        };
        if done.is_err() {
            return [before, after];
        }
        before = after;
    }
    [before; 2]
}

const STORY: [Act; 6] =
    [Act::Save(1), Act::Spend, Act::Save(2), Act::Delete, Act::Save(3), Act::SetAside];

/// The disk after the whole story, with no fault.
fn rehearsal() -> MemoryDir {
    let dir = MemoryDir::default();
    play(&file(&dir), &STORY);
    dir
}

fn cut_the_power_at_every_step(skipped_sync: Option<&'static Location>) -> Result<(), String> {
    let between_acts = (1..=STORY.len()).map(|acts| (&STORY[..acts], u64::MAX));
    for (acts, step) in (0..rehearsal().steps()).map(|it| (&STORY[..], it)).chain(between_acts) {
        for seed in 0..64 {
            let dir = MemoryDir::default();
            skipped_sync.inspect(|&which| dir.skip_sync(which));
            dir.kill_at(step);
            let allowed = play(&file(&dir), acts);
            dir.cut_power(seed);
            let found = holds(&file(&dir))?;
            if !allowed.contains(&found) {
                return Err(format!("step {step}, seed {seed}: {found:?} is not in {allowed:?}"));
            }
        }
    }
    Ok(())
}

#[test]
fn a_power_cut_at_any_step_undoes_at_most_the_act_that_it_interrupts() {
    cut_the_power_at_every_step(None).unwrap();
}

#[test]
fn leaving_out_any_one_sync_is_caught() {
    assert_eq!(rehearsal().syncs().len(), 5);
    for sync in rehearsal().syncs() {
        assert!(cut_the_power_at_every_step(Some(sync)).is_err(), "sync {sync} is not needed");
    }
}

#[test]
fn what_a_start_finds_after_a_kill_survives_a_later_power_cut() {
    for step in 0..=rehearsal().steps() {
        for seed in 0..16 {
            let dir = MemoryDir::default();
            dir.kill_at(step);
            play(&file(&dir), &STORY);
            dir.fail_steps(0..0);
            let found = holds(&file(&dir)).unwrap();
            dir.cut_power(seed);
            assert_eq!(holds(&file(&dir)), Ok(found), "step {step}, seed {seed}");
        }
    }
}

#[test]
fn one_failed_step_never_passes_for_success() {
    for step in 0..rehearsal().steps() {
        for seed in 0..16 {
            let dir = MemoryDir::default();
            dir.fail_steps(step..step + 1);
            let allowed = play(&file(&dir), &STORY);
            dir.cut_power(seed);
            assert!(allowed.contains(&holds(&file(&dir)).unwrap()), "step {step}, seed {seed}");
        }
    }
}

#[test]
fn a_damaged_file_counts_as_absent_and_is_kept_and_uncovers_no_older_one() {
    let dir = MemoryDir::default();
    save(&file(&dir), &[b"head".into(), Vec::new(), b"more".into()]).unwrap();
    let good = dir.image()["g.saved"].clone();
    for at in 0..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 1 << (at % 8);
        for damaged in [flipped, good[..at].into(), vec![0; at]] {
            let older = ("g.spent".into(), good.clone());
            dir.restore([("g.saved".into(), damaged.clone()), older].into());
            let Found::Damaged { kept_as, .. } = file(&dir).find().unwrap() else {
                panic!("damage at byte {at} went unnoticed");
            };
            assert_eq!(holds(&file(&dir)), Ok(None));
            play(&file(&dir), &STORY);
            assert_eq!(dir.image()[&kept_as], damaged);
        }
    }
}

#[test]
fn damage_after_the_start_is_an_error_and_never_a_wrong_record() {
    for seed in 0..100 {
        let dir = MemoryDir::default();
        save(&file(&dir), &records(1)).unwrap();
        dir.corrupt(seed).unwrap();
        let read = file(&dir).read().and_then(Iterator::collect::<io::Result<Vec<_>>>);
        assert_eq!(read.err().map(|it| it.kind()), Some(ErrorKind::InvalidData));
    }
}

#[test]
fn a_full_disk_fails_the_save_keeps_the_old_file_and_gets_its_room_back() {
    let dir = MemoryDir::default();
    play(&file(&dir), &[Act::Save(1), Act::Spend]);
    let used = dir.used_bytes();
    dir.set_capacity(Some(used + 1_000));

    let mut saving = file(&dir).begin().unwrap();
    assert_eq!(saving.append(&[2; 70_000]).unwrap_err().kind(), ErrorKind::StorageFull);
    dir.set_capacity(None);
    assert!(saving.finish().is_err());
    assert_eq!((dir.used_bytes(), holds(&file(&dir))), (used, Ok(Some((1, true)))));

    save(&file(&dir), &records(2)).unwrap();
    assert_eq!((dir.used_bytes(), holds(&file(&dir))), (used, Ok(Some((2, false)))));
}

#[test]
fn a_record_that_could_not_be_read_back_is_refused() {
    let refused = save(&file(&MemoryDir::default()), &[vec![0; MAX_RECORD_BYTES + 1]]);
    assert_eq!(refused.unwrap_err().kind(), ErrorKind::InvalidInput);
}

#[test]
fn another_groups_file_is_not_taken_for_ones_own() {
    let dir = MemoryDir::default();
    save(&SavedFile::new(Arc::new(dir.clone()), "g.saved"), &records(1)).unwrap();
    assert_eq!(SavedFile::groups(&dir).unwrap(), ["g.saved".to_owned()].into());
    file(&dir).delete().unwrap();

    dir.rename("g.saved.saved", "g.saved").unwrap();
    assert_eq!(holds(&file(&dir)), Err("it is not this group's file".into()));
}

#[test]
fn a_later_format_is_an_error_and_is_left_where_it_is() {
    let label = b"viewsync 2 g";
    let length = (label.len() as u32).to_le_bytes();
    let mut checksum = crc32fast::Hasher::new_with_initial(u32::from_le_bytes(*b"view"));
    checksum.update(&[&length[..], label].concat());
    let bytes = [&length[..], &checksum.finalize().to_le_bytes(), label].concat();
    let dir = MemoryDir::default();
    dir.restore([("g.saved".into(), bytes)].into());

    assert_eq!(file(&dir).find().unwrap_err().kind(), ErrorKind::Unsupported);
    assert_eq!(dir.list().unwrap(), ["g.saved"]);
}

#[test]
fn on_a_real_disk_only_the_owner_can_read_it() {
    let temp = tempfile::tempdir().unwrap();
    let path = temp.path().join("made/later");
    let file = SavedFile::new(Arc::new(RealDir::new(&path)), "g");
    assert_eq!(holds(&file), Ok(None));

    play(&file, &[Act::Save(1), Act::Spend]);
    assert_eq!(holds(&file), Ok(Some((1, true))));
    let mode = |name| path.join(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(""), mode("g.spent")), (0o700, 0o600));

    assert_eq!(play(&file, &STORY), [None; 2]);
    assert_eq!(RealDir::new(&path).list().unwrap(), ["g.saved-aside-1"]);
}

#[test]
fn a_copy_is_no_vote_however_much_of_its_end_is_lost() {
    let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [file, copied] =
        [&original, &copy].map(|it| SavedFile::new(Arc::new(RealDir::new(it.path())), "g"));
    play(&file, &[Act::Save(1)]);
    assert_eq!(holds(&file), Ok(Some((1, false))));
    // Birth times go by a coarse clock.
    std::thread::sleep(std::time::Duration::from_millis(20));
    let bytes = std::fs::read(original.path().join("g.saved")).unwrap();
    for lost in 0..40 {
        std::fs::write(copy.path().join("g.saved"), &bytes[..bytes.len() - lost]).unwrap();
        match copied.find().unwrap() {
            Found::Whole { is_spent: true, .. } if lost == 0 => {}
            Found::Damaged { .. } if lost > 0 => {}
            other => panic!("{other:?} without {lost} bytes"),
        }
    }
}

#[test]
fn a_file_is_no_copy_because_birth_times_have_appeared_or_vanished() {
    let (home, without) = (tempfile::tempdir().unwrap(), MemoryDir::default());
    let dirs: [Arc<dyn Dir>; 2] = [Arc::new(RealDir::new(home.path())), Arc::new(without)];
    for [earlier, later] in [[&dirs[0], &dirs[1]], [&dirs[1], &dirs[0]]] {
        play(&SavedFile::new(earlier.clone(), "g"), &[Act::Save(1)]);
        let mut born = 0;
        let stamp = |birth| {
            born = birth;
            Ok(Vec::new())
        };
        small_file::replace_stamped(&**earlier, "note", stamp).unwrap();
        for name in ["g.saved", "note"] {
            let bytes = small_file::read(&**earlier, name, u64::MAX).unwrap();
            small_file::replace(&**later, name, &bytes).unwrap();
        }
        assert_eq!(holds(&SavedFile::new(later.clone(), "g")), Ok(Some((1, false))));
        assert!(!small_file::is_copy(&**later, "note", born).unwrap());
    }
}
