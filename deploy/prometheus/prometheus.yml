# Needs authority.pem, alerts.yml and a reader's token beside it:
#   gridwise user add prometheus --role reader --keys keys -o prometheus.toml
#   sed -n 's/^token = "\(.*\)"/\1/p' prometheus.toml > token
# Name one peer of each site below. Each lists the whole fleet, and Prometheus drops the duplicates.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: gridwise
    scheme: https
    tls_config: &tls {ca_file: authority.pem, server_name: gridwise}
    # Discovery in Prometheus 2.42 needs the type spelled out.
    authorization: &token {type: Bearer, credentials_file: token}
    http_sd_configs:
      - {url: "https://n1:7401/v1/targets", tls_config: *tls, authorization: *token, refresh_interval: 30s}
      - {url: "https://s1:7401/v1/targets", tls_config: *tls, authorization: *token, refresh_interval: 30s}
      - {url: "https://w1:7401/v1/targets", tls_config: *tls, authorization: *token, refresh_interval: 30s}
