"""What every check on real processes shares: one way to start a cluster, and one way to harm it.

- `cluster` starts masters and machines under TLS, each as a host on a `network`.
- `inject` is all that can be done to them, to their links and to their store.
- `folders` looks into a store or a disk while the cluster changes it.
- `seaweed` is a real S3 server, and a `gate` can stand in front of it.
- `threads` keeps clients at work while a block runs.
- `memory` measures every process, and gives it a ceiling.

The tests use these, and so does the `judge`.
"""
