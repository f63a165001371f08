"""What every check on real processes shares: one way to start a cluster, and one way to harm it.

- `cluster` starts masters and machines under TLS, each as a host on a `network`.
- `inject` is all that can be done to them, to their links and to their store.
- `folders` looks into a store or a disk while the cluster changes it.
- `seaweed` is a real S3 server, and a `gate` can stand in front of it.
- `threads` keeps clients at work while a block runs.
- `report` prints a verdict.

The judges are `chaos` and the five in `independent`. Each has its own clients, its own schedule of faults and
its own checker, so that a mistake in one is not a mistake in all.
"""
