# Example Prometheus alert rules. They assume a scrape job named "farlink" with one target for each relay.
# An alert about a run that has a name carries it in the label "run".
groups:
  - name: farlink
    rules:
      - alert: FarlinkRunFailed
        expr: max by (run) (farlink_verdicts) > 0
        labels: { severity: critical }
        annotations:
          summary: The run has a permanent failure. `farlink status` names the cause.
      - alert: FarlinkDeadlock
        expr: max by (run) (farlink_deadlock_seconds) > 0
        labels: { severity: critical }
        annotations:
          summary: Every rank is blocked, and no message is in flight. `farlink status --ranks` shows who waits for whom.
      - alert: FarlinkLinkStalled
        expr: >
          min by (local_site, site) (
            farlink_link_stall_seconds / ignoring(local_site, site) group_left farlink_failure_timeout_seconds
          ) > 0.05
          or max by (local_site, site) (
            farlink_link_payload_stall_seconds / ignoring(local_site, site) group_left farlink_failure_timeout_seconds
          ) > 0.05
        labels: { severity: critical }
        annotations:
          summary: The link from {{ $labels.local_site }} to {{ $labels.site }} has been down for {{ $value | humanizePercentage }} of failure_timeout.
      - alert: FarlinkLocalStall
        expr: max by (run) (farlink_local_stall_seconds / ignoring(run) group_left farlink_failure_timeout_seconds) > 0.05
        labels: { severity: critical }
        annotations:
          summary: Messages between two ranks of one site wait. `farlink status` names the ranks.
      - alert: FarlinkStartFailed
        # A restarted relay has forgotten the failure, and one that hears no peer may have missed a later run. To one that
        # has lost its LAN, the ranks that other relays reach seem to have ended.
        expr: >
          (
            max by (run) (
              farlink_start_failed
              and on (instance) (farlink_peer_up == 1)
              and on (instance, run)
                (farlink_reachable_ranks > bool 0) == on (run) group_left () (max by (run) (farlink_reachable_ranks) > bool 0)
            )
            or min by (run) (farlink_start_failed)
          ) > 0
        labels: { severity: critical }
        annotations:
          summary: Ranks ended before they joined. `farlink status` names them.
      - alert: FarlinkRanksSilent
        # A relay that hears no peer may know only an earlier run.
        expr: >
          (
            min by (run) (farlink_silent_ranks and on (instance, run) (farlink_run_known == 1) and on (instance) (farlink_peer_up == 1))
            or min by (run) (farlink_silent_ranks and on (instance, run) (farlink_run_known == 1))
          ) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No relay hears {{ $value }} ranks.
      - alert: FarlinkRanksUnrouted
        # Each relay has the whole route table, unless a cut hides some relays from it.
        expr: max by (run) (farlink_unrouted_ranks) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The payload of {{ $value }} ranks has no route. `farlink status` names the paths.
      - alert: FarlinkPathFaulty
        expr: max(farlink_faulty_paths) > 0 or min(farlink_route_table_complete) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A path loses large packets, is missing or is untested. `farlink status` names it.
      - alert: FarlinkRelayDown
        expr: up{job="farlink"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Relay {{ $labels.instance }} does not answer.
      - alert: FarlinkPeerSilent
        expr: farlink_peer_up == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Relay {{ $labels.instance }} does not hear relay {{ $labels.peer }}.
      - alert: FarlinkSensorAlarm
        expr: farlink_sensor_alarm > 0
        labels: { severity: warning }
        annotations:
          summary: Sensor {{ $labels.sensor }} has drained relay {{ $labels.instance }}.
      - alert: FarlinkSensorUnreadable
        expr: farlink_sensor_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Relay {{ $labels.instance }} has no valid reading of sensor {{ $labels.sensor }}.
      - alert: FarlinkCorruptFrames
        expr: increase(farlink_corrupt_frames_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Relay {{ $labels.instance }} saw corrupt frames. Test the memory of the gateways.
      - alert: FarlinkAuthenticationFailures
        expr: increase(farlink_authentication_failures_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A process with another secret is dialing relay {{ $labels.instance }}.
