# Scrapes three servers, each at its monitor.listen, which must be an address that Prometheus can reach.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hawser
    static_configs:
      - targets: ["port-1:7490", "port-2:7490", "port-3:7490"]
