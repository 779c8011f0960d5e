# A page means that callers are being hurt now. A ticket means that they will be if nobody acts.
groups:
  - name: roamtree-callers
    rules:
      # Every other page needs a server that answers.
      - alert: RoamtreeClusterDown
        expr: max by (job) (up{job=~"roamtree.*", job!~"roamtree-gateway.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No server of {{ $labels.job }} answers."

      # A group whose members are all down has no series, so the groups are counted.
      - alert: RoamtreeGroupsMissing
        expr: |
          min by (job) (roamtree_cluster_groups > 0)
            - (count by (job) (group by (job, group) (roamtree_group_serving))
               or 0 * group by (job) (roamtree_cluster_groups)) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Groups of which no member answers: {{ $value }}. `roamtree status` names them."

      # Every replica reports its group, so this fires as long as any one of them is scraped.
      - alert: RoamtreeGroupUnavailable
        expr: max by (job, group) (roamtree_group_serving) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has no leader. `roamtree status` says whom it waits for."

      # The series is a duration already, and survives a change of leader, so there is no `for`.
      - alert: RoamtreeKeysNotServed
        expr: max by (job, group, cause) (roamtree_group_outage_seconds) > 5
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} refuses some keys: {{ $labels.cause }}. `roamtree status` names them, and the remedy."

      - alert: RoamtreeCallsFailing
        expr: |
          sum by (job) (rate(roamtree_failed_calls_total[2m]))
            / sum by (job) (rate(roamtree_call_duration_seconds_count[2m])) > 0.001
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls are refused or get no answer."

      - alert: RoamtreeCallsSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, kind, le) (rate(roamtree_call_duration_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The p99 of {{ $labels.kind }}s is {{ $value | humanizeDuration }}."

  - name: roamtree-servers
    rules:
      - alert: RoamtreeServerDown
        expr: up{job=~"roamtree.*", job!~"roamtree-gateway.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, or its event loop is stuck."

      - alert: RoamtreeServerNotReady
        expr: roamtree_ready == 0 unless roamtree_draining == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready. Its /readyz says why."

      # A repair begins by itself after 30 s, if there is a machine to put the replica on.
      - alert: RoamtreeUnderReplicated
        expr: |
          count by (job) (
            roamtree_group_replicas_in_step < ignoring (group) group_left roamtree_replicas_per_group
            and roamtree_group_serving == 1)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Groups that have too few healthy replicas: {{ $value }}."

      # Of the group, since a new replica's term jumps as it catches up.
      - alert: RoamtreeLeadersFlapping
        expr: |
          max by (job, group) (roamtree_group_term)
            - max by (job, group) (roamtree_group_term offset 10m) > 10
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} keeps changing leader. Look for stalls or a bad link."

      # Hot keys are given away within seconds, so this is one hot key, or too few servers.
      - alert: RoamtreeServerSaturated
        expr: rate(roamtree_busy_seconds_total[2m]) > 0.9
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no time to spare. See the status page."

      - alert: RoamtreeCommitsSlow
        expr: histogram_quantile(0.5, rate(roamtree_commit_duration_seconds_bucket[2m])) > 0.03
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Writes at {{ $labels.instance }} commit slowly. Look at its groups' disks and links."

      # A server stops when its disk is full.
      - alert: RoamtreeDiskFilling
        expr: roamtree_disk_free_bytes / roamtree_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left."

      # The replica is rebuilt by itself, but disks that go bad once tend to do so again.
      - alert: RoamtreeDiskDamaged
        expr: increase(roamtree_set_aside_replicas_total[1h]) > 0 or roamtree_quarantined_replicas > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has set a replica aside. Its log says why; check its disk."

      # The figure is of the certificate that the process loaded, so a renewal counts once it restarts.
      - alert: RoamtreeCertificateEnding
        expr: roamtree_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate in --{{ $labels.flag }} of {{ $labels.instance }} ends within 30 days. Renew it, and restart the process."

  - name: roamtree-backups
    rules:
      # It fires only where instants were fresh for over an hour of the last day, as `backup --follow` keeps them.
      - alert: RoamtreeInstantsStopped
        expr: |
          max by (job) (roamtree_last_instant_age_seconds) > 60
            and count_over_time((max by (job) (roamtree_last_instant_age_seconds) > 0 < 30)[1d:1m]) > 60
        labels: {severity: ticket}
        annotations:
          summary: "No instant has been taken for over a minute. See whether `roamtree backup --follow` runs, whether it is of the servers' release, and what it says."

      - alert: RoamtreeStandbyBehind
        expr: max by (job) (roamtree_standby_lag_seconds) > 30
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The standby is over 30 s behind. See whether `backup --follow` and `restore --follow` run, and what they say."

  - name: roamtree-gateways
    rules:
      - alert: RoamtreeGatewayNotServing
        expr: roamtree_gateway_ready == 0 or up{job=~"roamtree-gateway.*"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} is down, or cannot reach its cluster. Its /readyz says why."
