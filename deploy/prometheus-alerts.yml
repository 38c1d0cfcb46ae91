# Alerts on a master's metrics. Name this file under rule_files in prometheus.yml.
groups:
  - name: reshuffle
    rules:
      - alert: ReshuffleHasNoLeader
        expr: absent(reshuffle_node_leads == 1)
        for: 1m
        annotations:
          summary: No master leads, so no epoch can be released.
      - alert: ReshuffleLacksARole
        expr: reshuffle_live_nodes == 0
        for: 1m
        annotations:
          summary: The job has no live {{ $labels.role }}.
      - alert: ReshuffleIsBlocked
        expr: reshuffle_blocked == 1
        annotations:
          summary: The job waits for somebody to act; `reshuffle status` gives the cause and the remedy.
      - alert: ReshuffleCannotReadTakedowns
        expr: reshuffle_unread_takedowns == 1
        for: 1m
        annotations:
          summary: The master cannot read beside the job's manifest, so no further epoch begins; `reshuffle status` says why.
      - alert: ReshuffleStraggler
        expr: reshuffle_worker_straggling == 1
        for: 2m
        annotations:
          summary: Worker {{ $labels.worker }} holds the others up; `reshuffle status` says why.
      - alert: ReshuffleDiskIsDamagingSamples
        expr: delta(reshuffle_worker_damaged_samples[15m]) > 0
        annotations:
          summary: Samples on {{ $labels.worker }} failed their hash and were sent again; unless it has just crashed, check its disk.
