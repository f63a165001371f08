# These manifests have never been launched. See docs/launching.md.
apiVersion: v1
kind: Service
metadata:
  name: stepwise
spec:
  clusterIP: None
  # Masters must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: stepwise, role: master}
  ports:
    - {name: stepwise, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stepwise-master
spec:
  serviceName: stepwise
  replicas: 3
  podManagementPolicy: Parallel
  # Nodes are upgraded by hand, as docs/runbook.md says.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: stepwise, role: master}
  template:
    metadata:
      labels: {app: stepwise, role: master}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A master ends within a quarter of a second of SIGTERM, and is safe to kill at any moment.
      terminationGracePeriodSeconds: 1
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: stepwise, role: master}
      containers:
        - name: master
          image: stepwise:0.3.0
          args:
            - master
            - --config=/etc/stepwise/config/stepwise.toml
            - --advertise=$(POD_NAME).stepwise:7400
          envFrom:
            - secretRef: {name: stepwise-s3, optional: true}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          readinessProbe:
            httpGet: {path: /readyz, port: 7400}
          livenessProbe:
            httpGet: {path: /healthz, port: 7400}
            failureThreshold: 12
          # After a lost log, a master needs about 100 bytes for each step in the history.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: config, mountPath: /etc/stepwise/config, readOnly: true}
            - {name: credentials, mountPath: /etc/stepwise/node, readOnly: true}
            - {name: store, mountPath: /store}
            - {name: log, mountPath: /var/lib/stepwise}
      volumes:
        - {name: config, configMap: {name: stepwise}}
        - {name: credentials, secret: {secretName: stepwise-node, defaultMode: 288}} # 0440
        - {name: store, persistentVolumeClaim: {claimName: stepwise-store}}
  volumeClaimTemplates:
    - metadata:
        name: log
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 10Gi
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: stepwise-master
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: stepwise, role: master}
