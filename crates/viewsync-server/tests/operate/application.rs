//! A Rust service that has a say in its fleet file, under the real commands.

use std::collections::BTreeMap;
use std::sync::Arc;

use viewsync::{Fleet, Name, Server};
use viewsync_ops::{Application, Census, Operations};

use crate::cluster::{Cluster, TOLD_TO_START, group};

/// Has every group agree on how many groups there are, and allows two at most. Only `g` may start.
struct Counting;

impl Application for Counting {
    fn prepare(&self, file: &Fleet, _: &Census) -> Result<Fleet, String> {
        let groups = file.groups().len() as i64;
        if groups > 2 {
            return Err("too many groups".into());
        }
        Ok(file.with_group_apps(|_, app| _ = app.insert("groups".into(), groups.into())).unwrap())
    }

    fn start_vetoes(
        &self,
        file: &Fleet,
        _: &Fleet,
        _: &Census,
    ) -> Result<BTreeMap<Name, String>, String> {
        let others = file.groups().iter().filter(|spec| &*spec.name != "g");
        Ok(others.map(|spec| (spec.name.clone(), "only g may start".into())).collect())
    }
}

#[tokio::test]
async fn an_application_adds_to_the_file_and_can_refuse_it_or_an_init() {
    let cluster = Cluster::new("ab", &[TOLD_TO_START, &group("g", "a")]);
    let path = cluster.path("fleet.toml");
    let fleet = Counting.prepare(&Fleet::load(&path).unwrap(), &Census::default()).unwrap();
    let server = Server::start(fleet, "a").await.unwrap();
    let operations = Operations::builder(&server).fleet_file(path).application(Arc::new(Counting));
    let _operations = operations.start().unwrap();
    let (_group, mut events) = server.join("g").unwrap();
    tokio::spawn(async move { while events.next().await.is_some() {} });

    let operate = move || {
        let mut cluster = cluster;
        cluster.run("init --absent b --wait 0").expect(0, &["started g"]);
        cluster.run("check").expect(0, &["no group will change"]);

        let h = group("h", "b") + "groups.h.app.channel = true\n";
        cluster.write_fleet("ab", &[TOLD_TO_START, &group("g", "a"), &h, &group("i", "b")]);
        cluster.run("check").expect(1, &["refused by a: too many groups"]);
        cluster.run("reload").expect(1, &["too many groups", "no server was told"]);
        // Server a is not on the roster of h, and b would have no objection.
        cluster.start('b');
        cluster.run("init h").expect(1, &["a refuses: too many groups"]);

        cluster.write_fleet("ab", &[TOLD_TO_START, &group("g", "a"), &h]);
        cluster.run("reload b --no-wait").expect(0, &[]);
        cluster.run("init h").expect(1, &["a refuses: only g may start"]);
        cluster.run("force h --yes").expect(1, &["a refuses: only g may start"]);
        cluster.run("reload a").expect(0, &["g: will change app.groups", "as the file says: g"]);
    };
    tokio::task::spawn_blocking(operate).await.unwrap();
}
