# `critical` means that answers are withheld or work is set aside. The fleet carries on through a `warning`.
# What all peers know is aggregated, so that one fault is one alert and not 900.

groups:
  - name: gridwise
    rules:
      - alert: GridwiseUnreachable
        expr: absent(up{job="gridwise"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No peer can be scraped
          description: The fleet is down, or Prometheus's token is revoked, or the peers that list the targets are gone.

      - alert: GridwiseNoQuorum
        expr: max(gridwise_keepers_quorum) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No peer sees a quorum of the keepers, so reads and submissions are refused
          description: Bring the keepers back with their disks. If they are gone for good, run `gridwise recover`.

      - alert: GridwiseJobFailed
        expr: max(gridwise_jobs{status="failed"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} jobs are set aside, since no peer could do their work"
          description: "`gridwise status` says why. Mend the machines and resume the job. Forgetting the failed one ends this alert."

      - alert: GridwiseFilesGone
        expr: max(gridwise_files_nowhere) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No disk within reach has the files of {{ $value }} jobs"
          description: "`gridwise status` marks them. Bring back a machine that has them. Forgetting them ends this alert, or `gridwise recover` if their records are lost too."

      - alert: GridwiseFilesInOneSite
        expr: max(gridwise_files_in_one_site) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The files of {{ $value }} jobs are in one site only"
          description: "`gridwise status` marks them. Wipe nothing until they are copied. That takes a peer in another site, with the disk and the memory for them."

      - alert: GridwiseJobStalled
        expr: max(gridwise_running_jobs) > 0 and sum(rate(gridwise_busy_seconds_total[1m])) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Jobs are running, but no thread works on them
          description: Perhaps the only peers with the memory for them are down.

      - alert: GridwiseKeepersAtRisk
        expr: max(gridwise_keepers_margin) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: One more death could cost the keepers their quorum
          description: Take no peer down. Unless some are still catching up, start more, in the site that has the fewest.

      - alert: GridwiseSiteOutOfReach
        expr: quantile by (site) (0.5, gridwise_live_peers) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Most peers hear nothing from site {{ $labels.site }}
          description: It is down or cut off. Its work is done again elsewhere. If it is lost for good, run `gridwise site retire`.

      - alert: GridwisePeersDown
        expr: count by (home) (up{job="gridwise"} == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} peers of site {{ $labels.home }} cannot be scraped"
          description: '`up{job="gridwise"} == 0` lists them, and `gridwise peers` names them. `gridwise peers remove` retires one.'

      - alert: GridwisePeersUnreachable
        expr: max by (site) (gridwise_ailing_peers{health="unreachable"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} peers of site {{ $labels.site }} are heard, but do not answer at their addresses"
          description: "`gridwise peers` names them. Check their --advertise, and the firewall."

      - alert: GridwisePeersNotReady
        expr: sum by (home, reason) (gridwise_not_ready{reason!="disk"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} peers of site {{ $labels.home }} are not ready: {{ $labels.reason }}"
          description: Their /readyz says what is missing. Take no peer down meanwhile.

      - alert: GridwiseDiskFailing
        expr: gridwise_disk_failing == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
          description: It goes on searching, but stores nothing and is no keeper.

      - alert: GridwisePeerSick
        # A disk remembers 64 deaths, so from there the count of a peer that keeps dying is level.
        expr: >-
          increase(gridwise_setbacks_total[2m]) > 1
          or (gridwise_setbacks_total >= 64 and resets(gridwise_sent_messages_total[2m]) > 1)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps failing at its work"
          description: Its log has the errors. Its work is done again elsewhere.

      - alert: GridwiseShortOfMemory
        expr: increase(gridwise_memory_shortages_total[2m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ran short of memory, and stopped workers"
          description: Give it more --memory, or fewer --threads.

      - alert: GridwiseRequestsRefused
        expr: sum(rate(gridwise_http_requests_total{status=~"401|403"}[1m])) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Someone keeps asking without the right to
          description: The audit log says who, and from where.

      - alert: GridwiseRevokedMachine
        expr: sum(increase(gridwise_revoked_connections_total[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A revoked machine is still running
          description: The peers' logs have its name and address.
