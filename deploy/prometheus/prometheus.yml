# Scrapes every master of a cluster under TLS. Without TLS, leave out `scheme` and `tls_config`.
global:
  scrape_interval: 5s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: stepwise
    scheme: https
    tls_config:
      # A user's folder shows that user's workspaces. The nodes' folder shows them all.
      ca_file: /etc/stepwise/users/prometheus/ca.pem
      cert_file: /etc/stepwise/users/prometheus/cert.pem
      key_file: /etc/stepwise/users/prometheus/key.pem
      # Every node's certificate has this name, wherever the node is.
      server_name: node.stepwise.invalid
    static_configs:
      - targets: [a:7400, b:7400, c:7400]
