# These manifests have never been launched. See docs/launching.md.
# Agents keep only temporary files. They are StatefulSets so that a replacement has the name of the one it replaces.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stepwise-parameter
spec:
  serviceName: stepwise-agents
  replicas: 2
  podManagementPolicy: Parallel
  # Nodes are upgraded by hand, as docs/runbook.md says.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: stepwise, role: parameter}
  template:
    metadata:
      labels: {app: stepwise, role: parameter}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # SIGTERM drains the machine, which stops as soon as that is done. This is a little over its --notice.
      terminationGracePeriodSeconds: 310
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: stepwise, role: parameter}
      containers:
        - name: agent
          image: stepwise:0.3.0
          args:
            - agent
            - --config=/etc/stepwise/config/stepwise.toml
            - --parameter-tasks=8
            - --advertise=$(POD_IP)
            - --notice=300
            - --ready-file=/tmp/ready
          # A new pod is ready once no shard lacks a copy, so a node upgrade waits for that.
          readinessProbe:
            exec: {command: [test, -e, /tmp/ready]}
            periodSeconds: 2
          envFrom:
            - secretRef: {name: stepwise-s3, optional: true}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          volumeMounts:
            - {name: config, mountPath: /etc/stepwise/config, readOnly: true}
            - {name: credentials, mountPath: /etc/stepwise/node, readOnly: true}
            - {name: store, mountPath: /store}
      volumes:
        - {name: config, configMap: {name: stepwise}}
        - {name: credentials, secret: {secretName: stepwise-node, defaultMode: 288}} # 0440
        - {name: store, persistentVolumeClaim: {claimName: stepwise-store}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: stepwise-parameter
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: stepwise, role: parameter}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stepwise-compute
spec:
  serviceName: stepwise-agents
  replicas: 4
  podManagementPolicy: Parallel
  # Nodes are upgraded by hand, as docs/runbook.md says.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: stepwise, role: compute}
  template:
    metadata:
      labels: {app: stepwise, role: compute}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # SIGTERM drains the machine, which stops as soon as that is done. This is a little over its --notice.
      terminationGracePeriodSeconds: 310
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: agent
          image: stepwise:0.3.0
          args:
            - agent
            - --config=/etc/stepwise/config/stepwise.toml
            - --compute-tasks=8
            - --advertise=$(POD_IP)
            - --notice=300
            - --ready-file=/tmp/ready
          # A new pod is ready once no shard lacks a copy, so a node upgrade waits for that.
          readinessProbe:
            exec: {command: [test, -e, /tmp/ready]}
            periodSeconds: 2
          envFrom:
            - secretRef: {name: stepwise-s3, optional: true}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            requests: {cpu: "8", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: config, mountPath: /etc/stepwise/config, readOnly: true}
            - {name: credentials, mountPath: /etc/stepwise/node, readOnly: true}
            - {name: store, mountPath: /store}
      volumes:
        - {name: config, configMap: {name: stepwise}}
        - {name: credentials, secret: {secretName: stepwise-node, defaultMode: 288}} # 0440
        - {name: store, persistentVolumeClaim: {claimName: stepwise-store}}
