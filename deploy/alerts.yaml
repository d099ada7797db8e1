# Prometheus alert rules for one viewsync cluster, scraped as job "viewsync".
# docs/monitoring.md says what to do about each; alerts.test.yaml tests them.
groups:
  - name: viewsync
    rules:
      - alert: ViewsyncNoPrimary
        expr: max by (group) (viewsync_group_primary) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} refuses sends. Run: viewsync status {{ $labels.group }}"

      - record: viewsync:group_seen:timestamp
        expr: max by (instance, group) (timestamp(viewsync_group_primary))
      - record: viewsync:server_seen:timestamp
        expr: max by (instance) (timestamp(up{job="viewsync"}) and up == 1)

      - alert: ViewsyncGroupUnseen
        # A failed scrape ends all of a server's series, so the rule above is blind once all of a group's are down.
        # The gauge counts only if it was in its server's last scrape: otherwise the group had moved, or been removed.
        expr: |
          count by (group) (
            last_over_time(viewsync:group_seen:timestamp[1d])
            == on (instance) group_left last_over_time(viewsync:server_seen:timestamp[1d])
          ) unless count by (group) (viewsync_group_primary)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No server of {{ $labels.group }} can be scraped. Run: viewsync status {{ $labels.group }}"

      - alert: ViewsyncTwoPrimaries
        # They have met and stopped, or two epochs are still serving out of each other's reach.
        expr: |
          max by (group) (viewsync_group_two_primaries) == 1
          or count by (group) (
            count_values by (group) ("nonce", viewsync_group_epoch_nonce and viewsync_group_primary == 1)
          ) > 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} has had TWO PRIMARIES. Run: viewsync status {{ $labels.group }}"

      - alert: ViewsyncFounderHung
        # The only member cannot be evicted, and nobody else can get the state from it.
        expr: |
          viewsync_group_lag_seconds > 30 and viewsync_group_members == 1
          and viewsync_group_roster_servers > 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} waits for the application at {{ $labels.instance }}, its only member"

      - alert: ViewsyncHalted
        expr: max by (group) (viewsync_group_halted == 1 and viewsync_group_primary == 1)
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} is halted by its application. Run: viewsync status {{ $labels.group }}"

      - alert: ViewsyncFailing
        # A full cache whose keys expire goes in and out of this state, and should page only once.
        expr: max by (group) (max_over_time(viewsync_group_app_failing[2m]) == 1 and viewsync_group_primary == 1)
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} fails some requests, and may be full. Run: viewsync status {{ $labels.group }}"

      - alert: ViewsyncHeldUp
        # Only a primary's members count: a server that is cut off blames everybody else.
        expr: |
          max by (group, peer, why) (
            rate(viewsync_group_waited_seconds_total{why!="donating"}[2m])
            and on (instance, group) min_over_time(viewsync_group_primary[2m]) == 1
          ) > 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} keeps waiting for {{ $labels.peer }} ({{ $labels.why }})"

      - alert: ViewsyncStalling
        expr: rate(viewsync_stalled_seconds_total[2m]) > 0.2
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps stalling, and its groups wait for it. Look for a CPU quota or swap"

      - alert: ViewsyncSlowDisk
        expr: max by (instance) (rate(viewsync_disk_sync_seconds_total[2m]) / rate(viewsync_disk_syncs_total[2m]) > 0.025)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow to sync, and its groups wait for it"

      - alert: ViewsyncRefusingClients
        expr: increase(viewsync_clients_refused_total[2m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no place for new clients"

      - alert: ViewsyncCacheErrors
        expr: |
          sum(rate(viewsync_cache_errors_total{code=~"BUSY|CLUSTERDOWN|HALTED|INDOUBT|LOADING|MISCONF|OOM|TRYAGAIN"}[2m])) > 1
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The cache keeps failing requests. Run: viewsync status"

      - alert: ViewsyncFormedAnewWithLoss
        # Fires for a while after each such epoch begins, though the gauge stays up throughout it.
        # With no earlier sample to compare, the epoch counts as new.
        expr: |
          max by (group) (viewsync_group_epoch and viewsync_group_may_have_lost == 1)
          > max by (group) (max_over_time(viewsync_group_epoch[1d] offset 15m))
          or max by (group) (viewsync_group_may_have_lost)
          > max by (group) (max_over_time(viewsync_group_may_have_lost[1h] offset 15m))
          or max by (group) (viewsync_group_may_have_lost) == 1
          unless max by (group) (max_over_time(viewsync_group_may_have_lost[1d] offset 15m))
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} was formed anew, and may have lost stable messages"

      - alert: ViewsyncServerOutOfGroup
        expr: viewsync_group_primary == 0 and on (group) max by (group) (viewsync_group_primary) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is running but is not in {{ $labels.group }}"

      - alert: ViewsyncOneFailureFromStopping
        expr: |
          max by (group) (
            viewsync_group_members < 3 and viewsync_group_roster_servers >= 3
            and viewsync_group_primary == 1
          )
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "One more failure would stop {{ $labels.group }}"

      - alert: ViewsyncChurn
        # A rolling restart makes two views for each server.
        expr: max by (group) (increase(viewsync_views_total[15m]) > 4 * viewsync_group_roster_servers)
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }} keeps changing view. Run: viewsync views {{ $labels.group }}"

      - alert: ViewsyncServerDown
        expr: up{job="viewsync"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: ViewsyncPathFailing
        # A peer that is down has an alert of its own, and no server_info.
        expr: |
          max_over_time(viewsync_peer_undeliverable[1m]) == 1
          and on (peer) label_replace(viewsync_server_info, "peer", "$1", "server", "(.*)")
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot get requests to {{ $labels.peer }}. Run: viewsync status"

      - alert: ViewsyncReloadRefused
        expr: viewsync_reload_refused == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refused its fleet file, and may not start with it"

      - alert: ViewsyncFileDiffers
        expr: viewsync_group_file_differs == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The file at {{ $labels.instance }} is not what {{ $labels.group }} has agreed. Run: viewsync check"

      - alert: ViewsyncNoteUnwritten
        expr: max by (instance) (viewsync_group_note_unwritten) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its data directory, and would forget its groups if restarted"

      - alert: ViewsyncCertificateExpiring
        expr: viewsync_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out within 14 days"

      - alert: ViewsyncApplicationDegraded
        expr: viewsync_group_app_degraded == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reports trouble. Run: viewsync status {{ $labels.group }}"

      - alert: ViewsyncCacheNearlyFull
        expr: max by (group) (viewsync_cache_memory_bytes / viewsync_cache_memory_limit_bytes) > 0.9 unless on (group) viewsync_cache_evicts == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }} is within a tenth of max_memory_mib, beyond which it refuses writes"
