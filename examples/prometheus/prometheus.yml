# Scrapes the cluster that `roamtree up --dir DIR --http-port 7480` starts.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # One job for each cluster, since the alerts add servers up by job. They expect its name to begin
  # with "roamtree", as in roamtree-standby.
  - job_name: roamtree
    static_configs:
      - targets: ["127.0.0.1:7480", "127.0.0.1:7481", "127.0.0.1:7482"]
    # For a cluster that uses TLS, with a read-only folder from `roamtree certs`:
    # scheme: https
    # tls_config: {ca_file: ca.pem, cert_file: cert.pem, key_file: key.pem, server_name: localhost}

  # For gateways that were started with --http:
  # - job_name: roamtree-gateway
  #   static_configs:
  #     - targets: ["127.0.0.1:7479"]
