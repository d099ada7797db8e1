//! Fleet files and the builder.

use viewsync::{Auth, Delivery, Fleet, Settings};

const SMALL: &str = r#"cluster = "tidewell"
[servers.a]
address = "a.example:7001"
[servers.b]
address = "[::1]:7002"
[groups.seats]
roster = ["a", "b"]
"#;

#[test]
fn every_mistake_is_reported_with_its_line_and_key() {
    for (from, to, expected) in [
        ("address = \"a", "adress = \"a", "line 3: servers.a.adress: unknown field `adress`"),
        (
            "[servers.a]",
            "[settings]\nevict_after = 5\n[servers.a]",
            "line 3: settings.evict_after: unknown field",
        ),
        (
            "[servers.a]",
            "settings.evict_after_ms = 0\n[servers.a]",
            "line 2: settings.evict_after_ms: must be from 10",
        ),
        ("[servers.a]", "insecure = \"yes\"\n[servers.a]", "line 2: insecure: invalid type"),
        (
            "a.example:7001",
            "a.example",
            "line 3: servers.a.address: \"a.example\" is not host:port",
        ),
        ("[::1]:7002", "::1:7002", "line 5: servers.b.address: \"::1:7002\" is not host:port"),
        ("[::1]:7002", "a.example:7001", "line 5: servers.b.address: server a has it too"),
        ("\"b\"]", "\"z\"]", "line 7: groups.seats.roster: there is no server z"),
        ("\"b\"]", "\"a\"]", "line 7: groups.seats.roster: lists a twice"),
        ("[\"a\", \"b\"]", "[]", "line 7: groups.seats.roster: must list from 1 to 128"),
        ("\"b\"]", "\"b\"]\ndelivery = \"fast\"", "line 8: groups.seats.delivery: unknown variant"),
        ("groups.seats", "groups.\"../x\"", "line 6: groups.../x: \"../x\" is not a name"),
        ("cluster = \"tidewell\"", "", "missing field `cluster`"),
        ("[servers.b]", "rack = ' '\n[servers.b]", "line 4: servers.a.rack: must be one line"),
        ("[servers.b]", "[servers.b", "line 4: "),
    ] {
        let error = Fleet::from_toml(&SMALL.replace(from, to)).unwrap_err().to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn the_builder_makes_the_same_checks() {
    let fleet = || Fleet::builder("tidewell").server("a", "a.example:7001");
    for (builder, expected) in [
        (Fleet::builder("tidewell"), "servers: there are none"),
        (fleet().group("seats", ["a", "z"]), "groups.seats.roster: there is no server z"),
        (fleet().group("no good", ["a"]), "groups: \"no good\" is not a name"),
        (fleet().http("typo", "a.example:9100"), "servers.typo.address"),
        (fleet().server("ca", "b.example:1").tls_dir("certs"), "servers.ca: its certificate"),
    ] {
        let error = builder.build().unwrap_err().to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn a_fleet_with_every_key_survives_being_written_and_read() {
    let app: viewsync::toml::Table = "slots = [0, 99]\n[nested]\nkey = 1".parse().unwrap();
    let fleet = Fleet::builder("tidewell")
        .insecure(true)
        .settings(Settings { evict_after_ms: 200, group_budget_mib: 8 })
        .tls_dir("certs")
        .auth(Auth { client_token_file: Some("c".into()), operator_token_file: Some("o".into()) })
        .server("a.1", "a.example:7001")
        .listen("a.1", "0.0.0.0:7001")
        .client("a.1", "a.example:6379")
        .http("a.1", "[::1]:9100")
        .rack("a.1", "Hall 2, row B")
        .group("seats", ["a.1"])
        .delivery("seats", Delivery::Safe)
        .group_app("seats", app.clone())
        .app(app)
        .build()
        .unwrap();
    assert_eq!(Fleet::from_toml(&fleet.to_toml()).unwrap(), fleet);
}

#[test]
fn paths_are_relative_to_the_fleet_file() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("fleet.toml");
    assert!(Fleet::load(&path).unwrap_err().to_string().contains("fleet.toml: cannot be read"));

    let extra = "[tls]\ndir = \"certs\"\n[auth]\nclient_token_file = \"token\"";
    std::fs::write(&path, format!("{SMALL}{extra}")).unwrap();
    let fleet = Fleet::load(&path).unwrap();
    assert_eq!(fleet.tls_dir().unwrap(), dir.path().join("certs"));
    assert!(fleet.auth().operator_token().unwrap().is_none());

    std::fs::write(dir.path().join("token"), " \n").unwrap();
    assert!(fleet.auth().client_token().is_err());
    std::fs::write(dir.path().join("token"), "sesame\n").unwrap();
    let token = fleet.auth().client_token().unwrap().unwrap();
    assert!(token.matches(b"sesame") && !token.matches(b"sesam") && !token.matches(b""));
    assert!(!format!("{token:?}").contains("sesame"));
    std::fs::write(dir.path().join("token"), "\u{feff}sesame\r\n").unwrap();
    assert!(fleet.auth().client_token().unwrap().unwrap().matches(b"sesame"));
}

#[test]
fn groups_wait_for_init_unless_the_file_says_otherwise_even_on_loopback() {
    let fleet = || Fleet::builder("tidewell").server("a", "127.0.0.1:7001").group("g", ["a"]);
    assert!(!fleet().build().unwrap().auto_init());
    assert!(fleet().auto_init(true).build().unwrap().auto_init());
}

#[test]
fn a_file_that_is_nested_too_deeply_for_the_stack_is_refused() {
    let nested = |depth: usize| {
        let open = format!("{{y{}=", ".y".repeat(depth)).repeat(depth);
        format!("app{} = {open}1{}\n{SMALL}", ".x".repeat(depth), "}".repeat(depth))
    };
    Fleet::from_toml(&nested(4)).unwrap();
    let error = Fleet::from_toml(&nested(70)).unwrap_err().to_string();
    assert!(error.starts_with("line 1: tables and lists are nested more than"), "{error}");

    let wide = format!("app.a = [{}]\napp.b = '{}'\n", "1.5, [1], ".repeat(200), "{.[".repeat(200));
    Fleet::from_toml(&(wide + SMALL)).unwrap();
}

#[test]
fn brackets_of_the_wrong_kind_do_not_hide_how_deeply_a_file_is_nested() {
    let level = format!("{{]\n{} = ", ["k"; 55].join("."));
    let text = format!("cluster = 'c'\n[app]\nx = {}1", level.repeat(78));
    let error = Fleet::from_toml(&text).unwrap_err().to_string();
    assert!(error.contains("nested more than 64 deep"), "{error}");
}

#[test]
fn a_comma_after_a_key_does_not_hide_how_deeply_a_file_is_nested() {
    let level = format!("{{{}, = ", ["k"; 30].join("."));
    let text = format!("cluster = 'c'\n[app]\nx = {}1", level.repeat(33));
    let parse = move || Fleet::from_toml(&text).unwrap_err();
    let error = std::thread::Builder::new().stack_size(128 << 10).spawn(parse).unwrap().join();
    assert_eq!(error.unwrap().line(), Some(3));
}

#[test]
fn a_file_as_an_editor_saves_it_reads_like_a_clean_one() {
    let clean = Fleet::from_toml(SMALL).unwrap();
    for saved in
        [format!("\u{feff}{SMALL}"), SMALL.replace('\n', " \t\r\n\r\n"), SMALL.trim().into()]
    {
        assert_eq!(Fleet::from_toml(&saved).unwrap(), clean);
    }
}

#[test]
fn a_packed_fleet_and_an_excerpt_ask_the_same_of_a_group() {
    let more = "app.rows = [1, 2]\n[groups.other]\nroster = ['c']\n[servers.c]\naddress = 'c:1'";
    let fleet = Fleet::from_toml(&format!("{SMALL}{more}")).unwrap();
    let packed = fleet.clone().packed();
    assert_eq!(Fleet::from_toml(&packed.to_toml()).unwrap(), fleet);
    assert_eq!(packed.with_group_apps(|_, _| ()).unwrap(), fleet);

    let excerpt = packed.excerpt(&"a".parse().unwrap(), &[&"seats".parse().unwrap()].into());
    let excerpt = Fleet::from_toml(&excerpt.to_toml()).unwrap();
    assert_eq!((excerpt.servers().len(), excerpt.groups().len()), (2, 1));
    assert_eq!(excerpt.configuration("seats"), fleet.configuration("seats"));
}

#[test]
fn a_file_may_name_only_a_format_that_this_build_has() {
    let with =
        |line: &str| Fleet::from_toml(&format!("{line}\ncluster = 'c'\nservers.a.address = 'a:1'"));
    assert_eq!(with("format = 6").unwrap().format(), with("").unwrap().format());
    for (format, advice) in
        [(viewsync::Format::NEWEST.0 + 1, "upgrade every server"), (5, "the first is 6")]
    {
        let error = with(&format!("format = {format}")).unwrap_err().to_string();
        assert!(error.contains("line 1: format") && error.contains(advice), "{error}");
    }
}

#[test]
fn a_user_survives_a_round_trip_and_unsafe_or_useless_rules_are_refused() {
    let file = |top: &str, name: &str, rules: &str| {
        Fleet::from_toml(&format!(
            "cluster = 'c'\nservers.a.address = '127.0.0.1:1'\n{top}\n[users.{name}]\ntoken_file = 't'\n{rules}"
        ))
    };
    let (guarded, reads) =
        ("auth.operator_token_file = 'o'", "allow = ['read']\nkeys = ['seat:*']");
    let fleet = file(guarded, "shop", reads).unwrap();
    assert!(fleet.authenticates_clients());
    assert_eq!(Fleet::from_toml(&fleet.to_toml()).unwrap(), fleet);
    assert!(!file(guarded, "shop", "allow = ['metrics']").unwrap().authenticates_clients());
    let long = format!("allow = ['read']\nkeys = ['{}']", "x".repeat(256));
    for (top, name, rules, hint) in [
        ("", "shop", reads, "operator_token_file"),
        (&format!("format = 7\n{guarded}"), "shop", reads, "format = 8"),
        (guarded, "operator", reads, "choose another"),
        (guarded, "default", reads, "choose another"),
        (guarded, "shop", "allow = []", "is empty"),
        (guarded, "shop", "allow = ['admin']", "expected one of"),
        (guarded, "shop", "allow = ['write']", "add `keys`"),
        (guarded, "shop", "allow = ['flush']\nkeys = ['seat:*']", "removes every key"),
        (guarded, "shop", &long, "255 bytes"),
    ] {
        let error = file(top, name, rules).unwrap_err().to_string();
        assert!(error.contains(hint), "{error}");
    }
}
