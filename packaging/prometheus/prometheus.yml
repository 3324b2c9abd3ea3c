# A Prometheus configuration for one cluster. List the admin_listen address of every origin, edge,
# scheduler and packager. Do not scrape fog nodes or players: the servers export their totals.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: fogrelay
    static_configs:
      - targets: ["127.0.0.1:7100", "127.0.0.1:7101", "127.0.0.1:7102"]
