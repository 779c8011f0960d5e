# promtool test rules alerts_test.yml
# Each alert has a case that must fire it, beside a near miss that must not.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: an election is no outage, but a group without a majority is
    interval: 30s
    input_series:
      - {series: 'roamtree_group_serving{group="1", instance="a"}', values: 1 0 0 0}
      - {series: 'roamtree_group_serving{group="1", instance="b"}', values: 0 0 1 1}
      - {series: 'roamtree_group_serving{group="2", instance="a"}', values: 1 0 0 0}
    alert_rule_test:
      - {alertname: RoamtreeGroupUnavailable, eval_time: 30s}
      - alertname: RoamtreeGroupUnavailable
        eval_time: 90s
        exp_alerts:
          - exp_labels: {group: "2", severity: page}
            exp_annotations: {summary: "Group 2 has no leader. `roamtree status` says whom it waits for."}

  - name: a cluster with no server left pages, whatever its job's name, and one that restarts does not
    interval: 30s
    input_series:
      - {series: 'up{job="roamtree-standby", instance="a"}', values: 1 0x9}
      - {series: 'up{job="roamtree", instance="b"}', values: 1x8 0 0}
      - {series: 'up{job="roamtree-gateway", instance="c"}', values: 1 0x9}
      - {series: 'up{job="another", instance="d"}', values: 1 0x9}
    alert_rule_test:
      - alertname: RoamtreeClusterDown
        eval_time: 270s
        exp_alerts:
          - exp_labels: {job: roamtree-standby, severity: page}
            exp_annotations: {summary: No server of roamtree-standby answers.}
      - alertname: RoamtreeServerDown
        eval_time: 270s
        exp_alerts:
          - exp_labels: {job: roamtree-standby, instance: a, severity: ticket}
            exp_annotations: {summary: "a is down, or its event loop is stuck."}

  - name: a group with no server left pages, and one that has retired does not
    interval: 30s
    input_series:
      - {series: 'roamtree_cluster_groups{job="lost"}', values: 2x9}
      - {series: 'roamtree_group_serving{job="lost", group="0", instance="a"}', values: 1x9}
      - {series: 'roamtree_group_serving{job="lost", group="0", instance="b"}', values: 0x9}
      - {series: 'roamtree_group_serving{job="lost", group="1"}', values: 1 stale}
      - {series: 'roamtree_cluster_groups{job="shrunk"}', values: 2 2 1x7}
      - {series: 'roamtree_group_serving{job="shrunk", group="0"}', values: 1x9}
      - {series: 'roamtree_group_serving{job="shrunk", group="1"}', values: 1 stale}
    alert_rule_test:
      - alertname: RoamtreeGroupsMissing
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: lost, severity: page}
            exp_annotations: {summary: "Groups of which no member answers: 1. `roamtree status` names them."}

  - name: an outage that lasts is reported with its cause, whichever server leads the group
    interval: 30s
    input_series:
      - {series: 'roamtree_group_outage_seconds{group="1", cause="log_stalled", instance="a"}', values: 3 stale}
      - {series: 'roamtree_group_outage_seconds{group="1", cause="none", instance="b"}', values: 0 0 0 0}
      - {series: 'roamtree_group_outage_seconds{group="2", cause="move_stuck", instance="a"}', values: _ 20 stale}
      - {series: 'roamtree_group_outage_seconds{group="2", cause="move_stuck", instance="b"}', values: _ _ 50 stale}
    alert_rule_test:
      - {alertname: RoamtreeKeysNotServed, eval_time: 0s}
      - alertname: RoamtreeKeysNotServed
        eval_time: 60s
        exp_alerts:
          - exp_labels: {group: "2", cause: move_stuck, severity: page}
            exp_annotations: {summary: "Group 2 refuses some keys: move_stuck. `roamtree status` names them, and the remedy."}
      - {alertname: RoamtreeKeysNotServed, eval_time: 90s}

  - name: calls are judged over the cluster, whichever server was told of them
    interval: 1m
    input_series:
      - {series: 'roamtree_failed_calls_total{job="well", instance="a"}', values: 0+60x10}
      - {series: 'roamtree_call_duration_seconds_count{job="well", instance="a"}', values: 0+60x10}
      - {series: 'roamtree_call_duration_seconds_count{job="well", instance="b"}', values: 0+600000x10}
      - {series: 'roamtree_failed_calls_total{job="ill"}', values: 0+60x10}
      - {series: 'roamtree_call_duration_seconds_count{job="ill"}', values: 0+6000x10}
      - {series: 'roamtree_call_duration_seconds_bucket{kind="scan", le="0.05"}', values: 0+995x10}
      - {series: 'roamtree_call_duration_seconds_bucket{kind="scan", le="0.07"}', values: 0+1000x10}
      - {series: 'roamtree_call_duration_seconds_bucket{kind="scan", le="+Inf"}', values: 0+1000x10}
      - {series: 'roamtree_call_duration_seconds_bucket{kind="write", le="0.05"}', values: 0+980x10}
      - {series: 'roamtree_call_duration_seconds_bucket{kind="write", le="0.07"}', values: 0+1000x10}
      - {series: 'roamtree_call_duration_seconds_bucket{kind="write", le="+Inf"}', values: 0+1000x10}
    alert_rule_test:
      - alertname: RoamtreeCallsFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: ill, severity: page}
            exp_annotations: {summary: 1% of calls are refused or get no answer.}
      - alertname: RoamtreeCallsSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {kind: write, severity: page}
            exp_annotations: {summary: The p99 of writes is 60ms.}

  - name: restarts, drains and repairs raise nothing unless they last
    interval: 1m
    input_series:
      - {series: 'up{job="roamtree", instance="restarted"}', values: 1x18 0 0}
      - {series: 'up{job="roamtree", instance="dead"}', values: 0x20}
      - {series: 'roamtree_ready{instance="waiting"}', values: 0x20}
      - {series: 'roamtree_ready{instance="drained"}', values: 0x20}
      - {series: 'roamtree_draining{instance="drained"}', values: 1x20}
      - {series: 'roamtree_group_serving{group="1", instance="leader"}', values: 1x20}
      - {series: 'roamtree_group_replicas_in_step{group="1", instance="leader"}', values: 2x20}
      - {series: 'roamtree_replicas_per_group{instance="leader"}', values: 3x20}
      - {series: 'roamtree_group_serving{group="3", instance="of five"}', values: 1x20}
      - {series: 'roamtree_group_replicas_in_step{group="3", instance="of five"}', values: 4x20}
      - {series: 'roamtree_replicas_per_group{instance="of five"}', values: 5x20}
      - {series: 'roamtree_group_serving{group="1", instance="follower"}', values: 0x20}
      - {series: 'roamtree_group_replicas_in_step{group="1", instance="follower"}', values: 0x20}
      - {series: 'roamtree_group_term{group="1", instance="leader"}', values: 500x20}
      - {series: 'roamtree_group_term{group="1", instance="new"}', values: 0x15 500x4}
      - {series: 'roamtree_group_term{group="2", instance="leader"}', values: 1+2x20}
    alert_rule_test:
      - {alertname: RoamtreeUnderReplicated, eval_time: 10m}
      - alertname: RoamtreeUnderReplicated
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Groups that have too few healthy replicas: 2."}
      - alertname: RoamtreeServerDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: roamtree, instance: dead, severity: ticket}
            exp_annotations: {summary: "dead is down, or its event loop is stuck."}
      - alertname: RoamtreeServerNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: waiting, severity: ticket}
            exp_annotations: {summary: waiting runs but is not ready. Its /readyz says why.}
      - alertname: RoamtreeLeadersFlapping
        eval_time: 20m
        exp_alerts:
          - exp_labels: {group: "2", severity: ticket}
            exp_annotations: {summary: Group 2 keeps changing leader. Look for stalls or a bad link.}

  - name: one server is short of everything, and another is merely busy
    interval: 1m
    input_series:
      - {series: 'roamtree_busy_seconds_total{instance="short"}', values: 0+58x15}
      - {series: 'roamtree_busy_seconds_total{instance="busy"}', values: 0+50x15}
      - {series: 'roamtree_commit_duration_seconds_bucket{instance="short", le="0.03"}', values: 0+40x15}
      - {series: 'roamtree_commit_duration_seconds_bucket{instance="short", le="0.05"}', values: 0+100x15}
      - {series: 'roamtree_commit_duration_seconds_bucket{instance="short", le="+Inf"}', values: 0+100x15}
      - {series: 'roamtree_commit_duration_seconds_bucket{instance="busy", le="0.03"}', values: 0+60x15}
      - {series: 'roamtree_commit_duration_seconds_bucket{instance="busy", le="+Inf"}', values: 0+100x15}
      - {series: 'roamtree_disk_free_bytes{instance="short"}', values: 10x15}
      - {series: 'roamtree_disk_size_bytes{instance="short"}', values: 100x15}
      - {series: 'roamtree_disk_free_bytes{instance="busy"}', values: 20x15}
      - {series: 'roamtree_disk_size_bytes{instance="busy"}', values: 100x15}
    alert_rule_test:
      - alertname: RoamtreeServerSaturated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: short, severity: ticket}
            exp_annotations: {summary: short has no time to spare. See the status page.}
      - alertname: RoamtreeCommitsSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: short, severity: ticket}
            exp_annotations: {summary: "Writes at short commit slowly. Look at its groups' disks and links."}
      - alertname: RoamtreeDiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: short, severity: ticket}
            exp_annotations: {summary: The disk of short has 10% left.}

  - name: damage is reported though it was repaired between two scrapes
    interval: 1m
    input_series:
      - {series: 'roamtree_set_aside_replicas_total{instance="rotting"}', values: 0x5 1x5}
      - {series: 'roamtree_set_aside_replicas_total{instance="sound"}', values: 0x10}
      - {series: 'roamtree_quarantined_replicas{instance="sound"}', values: 0x10}
    alert_rule_test:
      - alertname: RoamtreeDiskDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: rotting, severity: ticket}
            exp_annotations: {summary: rotting has set a replica aside. Its log says why; check its disk.}

  - name: a certificate's end is announced a month ahead
    interval: 1m
    input_series:
      # The test's clock starts at zero, so these are 29 and 31 days away.
      - {series: 'roamtree_certificate_expiry_timestamp_seconds{instance="old",flag="tls"}', values: 2505600x5}
      - {series: 'roamtree_certificate_expiry_timestamp_seconds{instance="new",flag="tls"}', values: 2678400x5}
    alert_rule_test:
      - alertname: RoamtreeCertificateEnding
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: old, flag: tls, severity: ticket}
            exp_annotations: {summary: "The certificate in --tls of old ends within 30 days. Renew it, and restart the process."}

  - name: a follower that stops is noticed, and a single backup is not taken for one
    interval: 1m
    input_series:
      - {series: 'roamtree_last_instant_age_seconds{job="followed"}', values: 2x90 2+60x10}
      - {series: 'roamtree_last_instant_age_seconds{job="nightly"}', values: 0x90 2+60x10}
      - {series: 'roamtree_standby_lag_seconds{job="starved"}', values: 3x90 3+60x10}
      - {series: 'roamtree_standby_lag_seconds{job="fed"}', values: 3x101}
    alert_rule_test:
      - alertname: RoamtreeInstantsStopped
        eval_time: 95m
        exp_alerts:
          - exp_labels: {job: followed, severity: ticket}
            exp_annotations: {summary: "No instant has been taken for over a minute. See whether `roamtree backup --follow` runs, whether it is of the servers' release, and what it says."}
      - alertname: RoamtreeStandbyBehind
        eval_time: 95m
        exp_alerts:
          - exp_labels: {job: starved, severity: ticket}
            exp_annotations: {summary: "The standby is over 30 s behind. See whether `backup --follow` and `restore --follow` run, and what they say."}

  - name: a gateway that is cut off pages, and one that missed a single check does not
    interval: 30s
    input_series:
      - {series: 'roamtree_gateway_ready{instance="cut"}', values: 1x5 0x5}
      - {series: 'roamtree_gateway_ready{instance="sound"}', values: 1x9 0}
    alert_rule_test:
      - alertname: RoamtreeGatewayNotServing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: cut, severity: page}
            exp_annotations: {summary: "The gateway cut is down, or cannot reach its cluster. Its /readyz says why."}
