# promtool test rules deploy/alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: one server is cut off for a while, and then the group stops
    interval: 1m
    input_series:
      - { series: 'viewsync_group_primary{instance="a", group="g"}', values: 1x19 0x10 }
      - { series: 'viewsync_group_members{instance="a", group="g"}', values: 3x4 2x25 }
      - { series: 'viewsync_group_roster_servers{instance="a", group="g"}', values: 3x30 }
      - { series: 'viewsync_group_primary{instance="c", group="g"}', values: 1x4 0x25 }
      - series: 'viewsync_group_waited_seconds_total{instance="c", group="g", peer="a", why="silent"}'
        values: 0x4 0+60x25
    promql_expr_test:
      - { expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m }
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="ViewsyncServerOutOfGroup"}', value: 1 }
          - { labels: '{alertname="ViewsyncOneFailureFromStopping"}', value: 1 }
      - expr: *firing
        eval_time: 22m
        exp_samples: [{ labels: '{alertname="ViewsyncNoPrimary"}', value: 1 }]

  - name: a lagging member is named, and a donor is not
    interval: 1m
    input_series:
      - { series: 'viewsync_group_primary{instance="a", group="g"}', values: 1x10 }
      - series: 'viewsync_group_waited_seconds_total{instance="a", group="g", peer="b", why="lagging"}'
        values: 0+20x10
      - series: 'viewsync_group_waited_seconds_total{instance="a", group="g", peer="c", why="donating"}'
        values: 0+60x10
    alert_rule_test:
      - alertname: ViewsyncHeldUp
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page, group: g, peer: b, why: lagging }
            exp_annotations: { summary: g keeps waiting for b (lagging) }

  - name: each epoch that may have lost data is reported, and then left alone
    interval: 1m
    input_series:
      - { series: 'viewsync_group_epoch{instance="a", group="g"}', values: 1x19 2x19 3x39 4x20 }
      - { series: 'viewsync_group_may_have_lost{instance="a", group="g"}', values: 0x39 1x60 }
    promql_expr_test:
      - { expr: *firing, eval_time: 25m }
      - expr: *firing
        eval_time: 45m
        exp_samples: &loss [{ labels: '{alertname="ViewsyncFormedAnewWithLoss"}', value: 1 }]
      - { expr: *firing, eval_time: 70m }
      - { expr: *firing, eval_time: 85m, exp_samples: *loss }

  - name: a loss is reported in a group that has only just been seen
    interval: 1m
    input_series:
      - { series: 'viewsync_group_epoch{instance="a", group="g"}', values: 1x2 2x40 }
      - { series: 'viewsync_group_may_have_lost{instance="a", group="g"}', values: 0x2 1x40 }
    promql_expr_test:
      - { expr: *firing, eval_time: 2m }
      - { expr: *firing, eval_time: 5m, exp_samples: *loss }
      - { expr: *firing, eval_time: 30m }

  - name: housekeeping
    interval: 1m
    input_series:
      - { series: 'viewsync_views_total{instance="a", group="g"}', values: 0+2x3 6x16 6+2x20 }
      - { series: 'viewsync_group_roster_servers{instance="a", group="g"}', values: 3x40 }
      - { series: 'up{job="viewsync", instance="b"}', values: 1x19 0x20 }
      - { series: 'viewsync_reload_refused{instance="a"}', values: 0x19 1x20 }
      - { series: 'viewsync_certificate_expiry_timestamp_seconds{instance="a"}', values: 1210800x40 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m }
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="ViewsyncChurn"}', value: 1 }
          - { labels: '{alertname="ViewsyncServerDown"}', value: 1 }
          - { labels: '{alertname="ViewsyncReloadRefused"}', value: 1 }
          - { labels: '{alertname="ViewsyncCertificateExpiring"}', value: 1 }

  - name: a cache group fills up, and is halted until it is resumed; a server that is out of it does not count
    interval: 1m
    input_series:
      - { series: 'viewsync_group_primary{instance="a", group="g"}', values: 1x30 }
      - { series: 'viewsync_group_halted{instance="a", group="g"}', values: 0x19 1x4 0x5 }
      - { series: 'viewsync_group_primary{instance="c", group="g"}', values: 1x24 0x5 }
      - { series: 'viewsync_group_halted{instance="c", group="g"}', values: 0x19 1x10 }
      - { series: 'viewsync_group_app_degraded{instance="a", group="g"}', values: 0x9 1x9 0x10 }
      - { series: 'viewsync_cache_memory_bytes{instance="a", group="g"}', values: 85x9 95x9 0x10 }
      - { series: 'viewsync_cache_memory_limit_bytes{instance="a", group="g"}', values: 100x30 }
      - { series: 'viewsync_cache_evicts{instance="a", group="g"}', values: 0x30 }
      - { series: 'viewsync_cache_memory_bytes{instance="a", group="sessions"}', values: 100x30 }
      - { series: 'viewsync_cache_memory_limit_bytes{instance="a", group="sessions"}', values: 100x30 }
      - { series: 'viewsync_cache_evicts{instance="a", group="sessions"}', values: 1x30 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m }
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="ViewsyncApplicationDegraded"}', value: 1 }
          - { labels: '{alertname="ViewsyncCacheNearlyFull"}', value: 1 }
      - expr: *firing
        eval_time: 21m
        exp_samples: [{ labels: '{alertname="ViewsyncHalted"}', value: 1 }]
      - { expr: *firing, eval_time: 28m }

  - name: a cache group is full, with moments of room
    interval: 1m
    input_series:
      - { series: 'viewsync_group_primary{instance="a", group="g"}', values: 1x20 }
      - { series: 'viewsync_group_app_failing{instance="a", group="g"}', values: 0x4 1 0 1 0x12 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m }
      - expr: *firing
        eval_time: 6m
        exp_samples: [{ labels: '{alertname="ViewsyncFailing"}', value: 1 }]
      - { expr: *firing, eval_time: 11m }

  - name: one server's requests do not reach another that is up, nor one that is down
    interval: 1m
    input_series:
      - { series: 'viewsync_server_info{instance="b", server="b"}', values: 1x20 }
      - { series: 'viewsync_peer_undeliverable{instance="a", peer="b"}', values: 0x4 1x5 0x10 }
      - { series: 'viewsync_peer_undeliverable{instance="a", peer="c"}', values: 1x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 6m }
      - expr: *firing
        eval_time: 9m
        exp_samples: [{ labels: '{alertname="ViewsyncPathFailing"}', value: 1 }]
      - { expr: *firing, eval_time: 14m }

  - name: a forced epoch serves beside the old one, until they meet; an epoch that has ended does not count
    interval: 1m
    input_series:
      - { series: 'viewsync_group_primary{instance="a", group="g"}', values: 1x19 0x9 }
      - { series: 'viewsync_group_epoch_nonce{instance="a", group="g"}', values: 7x29 }
      - { series: 'viewsync_group_primary{instance="c", group="g"}', values: 1x4 0x4 1x9 0x9 }
      - { series: 'viewsync_group_epoch_nonce{instance="c", group="g"}', values: 7x4 3x4 9x19 }
      - { series: 'viewsync_group_two_primaries{instance="c", group="g"}', values: 0x19 1x9 }
    alert_rule_test:
      - { alertname: ViewsyncTwoPrimaries, eval_time: 4m }
      - { alertname: ViewsyncTwoPrimaries, eval_time: 9m }
      - alertname: ViewsyncTwoPrimaries
        eval_time: 12m
        exp_alerts: &two
          - exp_labels: { severity: page, group: g }
            exp_annotations: { summary: "g has had TWO PRIMARIES. Run: viewsync status g" }
      - { alertname: ViewsyncTwoPrimaries, eval_time: 28m, exp_alerts: *two }

  - name: a move that finishes is no news; then a stale file, a full disk and a hung founder
    interval: 1m
    input_series:
      - { series: 'viewsync_group_file_differs{instance="a", group="g"}', values: 1x9 0x9 1x40 }
      - { series: 'viewsync_group_note_unwritten{instance="a", group="g"}', values: 0x39 1x20 }
      - { series: 'viewsync_group_lag_seconds{instance="a", group="g"}', values: 60x60 }
      - { series: 'viewsync_group_members{instance="a", group="g"}', values: 3x39 1x20 }
      - { series: 'viewsync_group_roster_servers{instance="a", group="g"}', values: 3x60 }
    promql_expr_test:
      - { expr: *firing, eval_time: 35m }
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - { labels: '{alertname="ViewsyncFileDiffers"}', value: 1 }
          - { labels: '{alertname="ViewsyncNoteUnwritten"}', value: 1 }
          - { labels: '{alertname="ViewsyncFounderHung"}', value: 1 }

  - name: a group whose servers all go down pages for as long as that lasts; one that was removed before does not
    interval: 1m
    input_series:
      - { series: 'viewsync_group_primary{instance="a", group="g"}', values: 1x9 stale _x110 1x9 }
      - { series: 'viewsync_group_primary{instance="a", group="removed"}', values: 1x2 stale }
      - { series: 'viewsync_group_primary{instance="b", group="g"}', values: 1x4 stale }
      - { series: 'up{job="viewsync", instance="a"}', values: 1x9 stale _x110 1x9 }
      - { series: 'up{job="viewsync", instance="b"}', values: 1x4 0x125 }
    alert_rule_test:
      - { alertname: ViewsyncGroupUnseen, eval_time: 9m }
      - alertname: ViewsyncGroupUnseen
        eval_time: 12m
        exp_alerts: &unseen
          - exp_labels: { severity: page, group: g }
            exp_annotations: { summary: "No server of g can be scraped. Run: viewsync status g" }
      - { alertname: ViewsyncGroupUnseen, eval_time: 119m, exp_alerts: *unseen }
      - { alertname: ViewsyncGroupUnseen, eval_time: 125m }

  - name: a moment's trouble is no news, but a quota, a slow disk, a full port and errors that last are
    interval: 1m
    input_series:
      - { series: 'viewsync_stalled_seconds_total{instance="a"}', values: 0x2 5x6 5+40x10 }
      - { series: 'viewsync_clients_refused_total{instance="a"}', values: 0x2 5x6 5+40x10 }
      - { series: 'viewsync_cache_errors_total{instance="a", code="BUSY"}', values: 0x2 900x6 900+900x10 }
      - { series: 'viewsync_cache_errors_total{instance="a", code="WRONGTYPE"}', values: 0+900x20 }
      - { series: 'viewsync_disk_syncs_total{instance="a", group="g"}', values: 0+100x20 }
      - { series: 'viewsync_disk_sync_seconds_total{instance="a", group="g"}', values: 0+0.1x9 1+9x10 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5m }
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - { labels: '{alertname="ViewsyncStalling"}', value: 1 }
          - { labels: '{alertname="ViewsyncRefusingClients"}', value: 1 }
          - { labels: '{alertname="ViewsyncCacheErrors"}', value: 1 }
          - { labels: '{alertname="ViewsyncSlowDisk"}', value: 1 }
