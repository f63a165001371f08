# The checkpoints' volume. It is in a folder of its own, so that deleting the cluster's manifests leaves it.
# For S3, drop this claim and its mounts, change `store` in ../config.yaml, and put the keys in a Secret named stepwise-s3.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: stepwise-store
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests:
      storage: 100Gi
