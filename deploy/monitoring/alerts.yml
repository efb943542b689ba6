# Prometheus alert rules. They take one scrape job to be one cluster, and a slot to be 6 s.
groups:
  - name: forkwood
    rules:
      - alert: ForkwoodServerDown
        expr: up{job=~"forkwood.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: Start it. With three voters, a second one that restarts must wait for it.
      - alert: ForkwoodNoLeader
        expr: >
          count by (job) (up{job=~"forkwood.*"})
          unless max by (job) (forkwood_is_leader) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has no leader, so nothing can be committed"
          action: Bring back a majority of the voters. `forkwood status` says what each waits for.
      - alert: ForkwoodChainStalled
        # A cluster that had few blocks in the last half hour is idle, not stalled.
        expr: >
          max by (job) (changes(forkwood_tip_block[1m])) == 0
          and max by (job) (changes(forkwood_tip_block[30m])) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has stopped getting blocks"
          action: Check the builders, the leader and the voters' disks.
      - alert: ForkwoodServerNotReady
        expr: forkwood_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not in service"
          action: Its /ready says why. Copying a large state can take longer than this.
      - alert: ForkwoodServerLagging
        # Servers are scraped at different moments, so a few entries mean nothing.
        expr: >
          max by (job) (forkwood_applied_entries)
          - on (job) group_right forkwood_applied_entries > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} log entries behind"
          action: Check its disk, its CPU and its link to the other servers.
      - alert: ForkwoodLeaderUnstable
        expr: max by (job) (changes(forkwood_term[15m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} keeps electing leaders"
          action: Check the voters' network and disks, or raise leader_lease_ms.
      - alert: ForkwoodSlotsSlow
        expr: >
          histogram_quantile(0.99, sum by (job, le) (rate(forkwood_slot_seconds_bucket[10m]))) > 4
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} needs most of its 6 s for some slots"
          action: Compare CPU use with the cores, and add followers if it is near.
      - alert: ForkwoodReadsSlow
        expr: histogram_quantile(0.99, rate(forkwood_read_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms for one read in a hundred"
          action: Check its CPU, and how much of the base its page cache holds.
      - alert: ForkwoodForksLost
        expr: rate(forkwood_forks_lost_total[5m]) > 0.05 * rate(forkwood_forks_opened_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} ends forks that their clients have not closed"
          action: Clients abandon forks or pass a budget. `forkwood forks` lists the owners.
      - alert: ForkwoodBlocksRehashed
        expr: increase(forkwood_blocks_rehashed_total[10m]) > 5 and forkwood_uptime_seconds > 900
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} hashes blocks again, as no peer gives it their layers"
          action: Check its link to the other servers.
      - alert: ForkwoodBlocksNotShared
        expr: increase(forkwood_publications_refused_total[10m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no memory for published blocks, so its validators repeat their work"
          action: Raise `forks_budget_bytes`, or add memory. `forkwood forks` lists who holds it.
      - alert: ForkwoodDiskDamaged
        expr: increase(forkwood_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data, and repaired it from a peer"
          action: Check its disk and memory, and replace the server if it happens again.
      - alert: ForkwoodFoldingBehind
        # Dropped blocks and pins may each keep about as many layers again as the window.
        expr: forkwood_layers > 3 * forkwood_history_blocks + 128
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps {{ $value }} layers"
          action: Its disk is too slow for folding, or folding fails. See its log.
      - alert: ForkwoodWindowTooShort
        expr: forkwood_finality_lag_blocks > 0.8 * forkwood_history_blocks
        labels: { severity: warning }
        annotations:
          summary: "Blocks are finalized {{ $value }} blocks late, near the window's end or past it"
          action: Lengthen the window with `forkwood admin history`, or it makes blocks final before the chain does.
      - alert: ForkwoodWindowOutgrowsMemory
        # The series exists only while the budget is going to fill, as does the next.
        expr: forkwood_blocks_left_for_keys
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has memory for the keys of {{ $value }} more blocks like the newest"
          action: Add memory, raise `window_budget_bytes`, or shorten the window with `forkwood admin history`.
      - alert: ForkwoodWindowOutgrowsDisk
        expr: forkwood_blocks_left_for_disk
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has disk for {{ $value }} more blocks like the newest"
          action: Add disk, or shorten the window with `forkwood admin history`.
      - alert: ForkwoodMemoryShort
        expr: >
          forkwood_memory_bytes / forkwood_memory_limit_bytes > 0.75
          or forkwood_fork_bytes / forkwood_fork_limit_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is close to refusing or ending forks"
          action: Add followers or memory. `forkwood forks` lists the largest forks' owners.
      - alert: ForkwoodLimitsDoNotFit
        expr: forkwood_limits_misfit > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has too little memory for the cluster's limits"
          action: Give it more, or lower the size that `forkwood admin settings` names.
      - alert: ForkwoodExtentsUnreadable
        expr: max by (job) (forkwood_extents_unreadable) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has {{ $value }} extents with no copy that answers"
          action: Start the holders that `forkwood status` lists as silent, and keep their disks.
      - alert: ForkwoodExtentsShort
        # By default a silent holder is made up for after 10 minutes.
        expr: max by (job) (max_over_time(forkwood_extents_short[1m])) > 0
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} has {{ $value }} extents that lack a copy"
          action: If `forkwood status` shows none moving, start the silent holders or new ones.
      - alert: ForkwoodHoldersLowOnRoom
        expr: max by (job) (forkwood_holders_lacking_bytes) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} has no room for every copy of a state that is a tenth larger"
          action: Start more holders before commits are refused. `forkwood status` says how much disk.
      - alert: ForkwoodHoldersFillingUp
        expr: min by (job) (forkwood_holders_room_days) < 7
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.job }} has room on its holders for {{ printf "%.1f" $value }} days of growth'
          action: Start more holders, or larger ones and then remove the small ones.
      - alert: ForkwoodCopiesTooWide
        expr: max by (job) (forkwood_width) > 30
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} spreads a copy over {{ $value }} holders, which slows every request"
          action: Start holders with larger disks, and keep `width` at 30 or less.
      - alert: ForkwoodDiskFilling
        # A holder fills quickly up to three quarters, and then gets no more.
        expr: >
          forkwood_disk_free_bytes < 2e9
          or predict_linear(forkwood_disk_free_bytes[6h], 24 * 3600) < 0
          and forkwood_uptime_seconds > 6 * 3600
          unless forkwood_held_extents
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} will soon have a full disk"
          action: The state only grows. Enlarge the disk before commits are refused.
      - alert: ForkwoodBackupBehind
        # The freshest counts, so that one which a newer backup has replaced raises nothing.
        expr: min by (job) (forkwood_backup_lag_seconds) > 60
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The newest backup of {{ $labels.job }} is {{ $value | humanizeDuration }} old"
          action: Start `forkwood backup --follow` again, before the voters' logs have moved past it.
      - alert: ForkwoodBackupSilent
        # A voter that restarts forgets the backups that no longer report.
        expr: >
          count by (job) (last_over_time(forkwood_backup_lag_seconds[1d]))
          unless count by (job) (forkwood_backup_lag_seconds)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No backup follows {{ $labels.job }} any more"
          action: Start `forkwood backup --follow` again. If it cannot catch up, begin a new backup.
      - alert: ForkwoodCertificateExpiring
        expr: forkwood_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or an authority in its `ca`, expires within 30 days"
          action: Run `forkwood issue renewal`, and copy the file over the server's. Renew or replace an authority, and then take the old one out of `ca`. Neither needs a restart.
