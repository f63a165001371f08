# These manifests have never been launched. See docs/launching.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: stepwise
data:
  stepwise.toml: |
    [node]
    credentials = "/etc/stepwise/node"

    [master]
    listen = "0.0.0.0:7400"
    peers = ["stepwise-master-0.stepwise:7400", "stepwise-master-1.stepwise:7400", "stepwise-master-2.stepwise:7400"]
    data = "/var/lib/stepwise/master"
    store = "/store/checkpoints"

    [agent]
    join = ["stepwise-master-0.stepwise:7400", "stepwise-master-1.stepwise:7400", "stepwise-master-2.stepwise:7400"]
    listen = "0.0.0.0:7401"
