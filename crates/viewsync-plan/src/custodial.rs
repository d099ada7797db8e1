//! What a roll call needs to know of a cache group's settings.

use viewsync::Configuration;
use viewsync::owners::Stage;
use viewsync::toml::{Table, Value};
use viewsync_ops::Custodial;
use viewsync_replica::{GroupSettings, OnLoss};

use crate::settings;

pub struct Cache;

fn settings_in(table: &Table) -> Option<GroupSettings> {
    table.get("app").cloned().unwrap_or(Table::new().into()).try_into().ok()
}

impl Custodial for Cache {
    fn strengthen(&self, table: &mut Table, agreed: &Configuration) {
        if agreed.durable && table.get("durable") == Some(&false.into()) {
            table.insert("durable".into(), true.into());
        }
        let Some((ours, theirs)) = settings_in(table).zip(settings::agreed(agreed).ok()) else {
            return;
        };
        let most_mib = i64::try_from(theirs.max_memory_mib).unwrap_or(i64::MAX);
        let stronger: [(_, Value, _); 5] = [
            (
                "on_loss",
                "halt".into(),
                theirs.on_loss == OnLoss::Halt && ours.on_loss != OnLoss::Halt,
            ),
            ("when_full", "refuse".into(), ours.evicts() && !theirs.evicts()),
            (
                "answer_at",
                "stable".into(),
                theirs.answer_at == Stage::Stable && ours.answer_at != Stage::Stable,
            ),
            ("max_memory_mib", most_mib.into(), theirs.max_memory_mib > ours.max_memory_mib),
            ("movable", true.into(), theirs.is_movable && !ours.is_movable),
        ];
        for (key, value, _) in stronger.into_iter().filter(|it| it.2) {
            if let Value::Table(app) = table.entry("app").or_insert(Table::new().into()) {
                app.insert(key.into(), value);
            }
        }
    }

    fn as_written(&self, app: &mut Table) {
        app.remove("share");
    }

    fn is_same_group(&self, began: &[u8], agreed: &[u8]) -> bool {
        let [began, agreed] = [began, agreed].map(|it| settings::from_agreed(it).ok());
        began.zip(agreed).is_none_or(|(began, agreed)| began.share == agreed.share)
    }

    fn waits_to_be_told(&self, table: &Table) -> bool {
        settings_in(table).is_none_or(|it| it.is_movable)
    }
}
