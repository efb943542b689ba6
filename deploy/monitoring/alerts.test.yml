# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="forkwood",instance="a"}', values: 1x60 }
      - { series: 'up{job="other",instance="z"}', values: 0+0x60 }
      - { series: 'forkwood_is_leader{job="forkwood",instance="a"}', values: 1x60 }
      - { series: 'forkwood_ready{job="forkwood",instance="a"}', values: 1x60 }
      - { series: 'forkwood_applied_entries{job="forkwood",instance="a"}', values: 5+20x60 }
      - { series: 'forkwood_applied_entries{job="forkwood",instance="b"}', values: 0+20x60 }
      - { series: 'forkwood_tip_block{job="forkwood",instance="a"}', values: 0+10x60 }
      - { series: 'forkwood_extents_short{job="forkwood"}', values: 0+0x30 9+0x30 }
      - { series: 'forkwood_extents_unreadable{job="forkwood"}', values: 0+0x60 }
      - { series: 'forkwood_holders_lacking_bytes{job="forkwood"}', values: 0+0x60 }
      - { series: 'forkwood_holders_room_days{job="forkwood"}', values: 7x60 }
      - { series: 'forkwood_width{job="forkwood"}', values: 30x60 }
      - { series: 'forkwood_backup_lag_seconds{job="forkwood",backup="monday"}', values: 0+60x60 }
      - { series: 'forkwood_backup_lag_seconds{job="forkwood",backup="tuesday"}', values: 1x60 }
    promql_expr_test:
      - { expr: 'ALERTS unless ALERTS{alertname="ForkwoodExtentsShort",alertstate="pending"}', eval_time: 45m, exp_samples: [] }

  - name: a cluster that is wholly down has no leader
    interval: 1m
    input_series:
      - { series: 'up{job="forkwood",instance="a"}', values: 0+0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="ForkwoodServerDown"}', value: 1 }
          - { labels: '{alertname="ForkwoodNoLeader"}', value: 1 }

  - name: each other rule fires on its own symptom
    interval: 1m
    input_series:
      - { series: 'forkwood_tip_block{job="forkwood",instance="a"}', values: 0+10x40 400x20 }
      - { series: 'forkwood_ready{job="forkwood",instance="b"}', values: 0+0x60 }
      - { series: 'forkwood_applied_entries{job="forkwood",instance="a"}', values: 0+20x60 }
      - { series: 'forkwood_applied_entries{job="forkwood",instance="b"}', values: 0+0x60 }
      - { series: 'forkwood_term{job="forkwood",instance="a"}', values: 0+1x60 }
      - { series: 'forkwood_slot_seconds_bucket{job="forkwood",le="4.0"}', values: 0+5x60 }
      - { series: 'forkwood_slot_seconds_bucket{job="forkwood",le="6.0"}', values: 0+10x60 }
      - { series: 'forkwood_slot_seconds_bucket{job="forkwood",le="+Inf"}', values: 0+10x60 }
      - { series: 'forkwood_read_seconds_bucket{le="0.5"}', values: 0+10x60 }
      - { series: 'forkwood_read_seconds_bucket{le="+Inf"}', values: 0+10x60 }
      - { series: forkwood_forks_opened_total, values: 0+100x60 }
      - { series: forkwood_forks_lost_total, values: 0+10x60 }
      - { series: forkwood_blocks_rehashed_total, values: 0+10x60 }
      - { series: forkwood_publications_refused_total, values: 0+1x60 }
      - { series: forkwood_uptime_seconds, values: 0+60x60 }
      - { series: forkwood_repairs_total, values: 0+0x30 1+0x30 }
      - { series: forkwood_layers, values: 1000x60 }
      - { series: forkwood_history_blocks, values: 256x60 }
      - { series: forkwood_finality_lag_blocks, values: 240x60 }
      - { series: forkwood_blocks_left_for_keys, values: 0x60 }
      - { series: forkwood_blocks_left_for_disk, values: 90-1x60 }
      - { series: forkwood_fork_bytes, values: 90x60 }
      - { series: forkwood_fork_limit_bytes, values: 100x60 }
      - { series: forkwood_extents_unreadable, values: 1x60 }
      # The leader changes, and for a while there is none.
      - { series: 'forkwood_extents_short{instance="a"}', values: 2+0x40 stale }
      - { series: 'forkwood_extents_short{instance="b"}', values: _x42 2+0x20 }
      - { series: forkwood_holders_lacking_bytes, values: 1000x60 }
      - { series: forkwood_holders_room_days, values: 6x60 }
      - { series: forkwood_width, values: 31x60 }
      - { series: forkwood_backup_lag_seconds, values: 0+60x60 }
      - { series: 'forkwood_backup_lag_seconds{job="restarted"}', values: 1x10 stale }
      - { series: forkwood_limits_misfit, values: 1x60 }
      - { series: forkwood_disk_free_bytes, values: 1000x60 }
      - { series: forkwood_certificate_expiry_timestamp_seconds, values: 86400x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="ForkwoodChainStalled"}', value: 1 }
          - { labels: '{alertname="ForkwoodServerNotReady"}', value: 1 }
          - { labels: '{alertname="ForkwoodServerLagging"}', value: 1 }
          - { labels: '{alertname="ForkwoodLeaderUnstable"}', value: 1 }
          - { labels: '{alertname="ForkwoodSlotsSlow"}', value: 1 }
          - { labels: '{alertname="ForkwoodReadsSlow"}', value: 1 }
          - { labels: '{alertname="ForkwoodForksLost"}', value: 1 }
          - { labels: '{alertname="ForkwoodBlocksRehashed"}', value: 1 }
          - { labels: '{alertname="ForkwoodBlocksNotShared"}', value: 1 }
          - { labels: '{alertname="ForkwoodDiskDamaged"}', value: 1 }
          - { labels: '{alertname="ForkwoodFoldingBehind"}', value: 1 }
          - { labels: '{alertname="ForkwoodWindowTooShort"}', value: 1 }
          - { labels: '{alertname="ForkwoodWindowOutgrowsMemory"}', value: 1 }
          - { labels: '{alertname="ForkwoodWindowOutgrowsDisk"}', value: 1 }
          - { labels: '{alertname="ForkwoodMemoryShort"}', value: 1 }
          - { labels: '{alertname="ForkwoodLimitsDoNotFit"}', value: 1 }
          - { labels: '{alertname="ForkwoodExtentsUnreadable"}', value: 1 }
          - { labels: '{alertname="ForkwoodExtentsShort"}', value: 1 }
          - { labels: '{alertname="ForkwoodHoldersLowOnRoom"}', value: 1 }
          - { labels: '{alertname="ForkwoodHoldersFillingUp"}', value: 1 }
          - { labels: '{alertname="ForkwoodCopiesTooWide"}', value: 1 }
          - { labels: '{alertname="ForkwoodDiskFilling"}', value: 1 }
          - { labels: '{alertname="ForkwoodBackupBehind"}', value: 1 }
          - { labels: '{alertname="ForkwoodBackupSilent"}', value: 1 }
          - { labels: '{alertname="ForkwoodCertificateExpiring"}', value: 1 }
