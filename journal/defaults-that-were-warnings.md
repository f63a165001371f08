# Four defaults that the guides only warned of

Each could lose a model or serve a wrong one, and each had a sentence in a guide in place of a fix.

## A local cluster admitted every account

Without TLS, whoever could connect was an operator, and every account on a machine can connect to its loopback. Users' own code in a step would have made that a way to run code as the cluster's owner.

| Option | Why not |
|---|---|
| TLS by default | `sw.connect(cluster.address)` has no credentials, so every such program would break. Users' limits also begin with TLS, and a browser could no longer open a master |
| Unix sockets | Addresses are `host:port` everywhere, and the fault harness cuts links by them |
| A secret in the first bytes | It needs the same plumbing as credentials |
| The account in `/proc/net/tcp` | Each reading goes through every socket, and the main job on one box makes thousands |
| **The account from the kernel's `sock_diag`** | Chosen. One exact lookup for each connection, and no program changes |

It applies to any listener at the loopback without TLS, so nodes that are started by hand have it too. A forwarded port works, since `sshd` makes that connection as the user.

Two traps were seen before any test. A socket that its process has closed is reported as root's, so a caller could send a request and close at once. And a lookup that finds no connection gives a *listener* at that port.
So a socket counts only if it has an inode and is not listening. An agent also checks its master's account, or another account could take the port of a master that is down.

The first version had only `sock_diag`, and so would have refused every connection under gVisor, in which rented GPU machines often run. Where it is missing, the account comes from `/proc/net/tcp`.

## Both copies on one host

The plan was for launchers to pass `--zone HOST`. That would have missed agents that are started by hand, and made every machine a zone of its own, which turns off the remedy for a slow standby, since a standby in another zone may be slow for being far.
The log already has the host of each machine's address. So when no labels differ, and some hosts are shared and others differ, the host is the zone. Every other cluster behaves as before.
Pods have addresses of their own, and the manifests keep parameter pods apart by affinity.

## The Kubernetes teardown

The claim for the checkpoints was beside the nodes' manifests. It is now in a folder below, which `kubectl delete -f` does not enter. The manifests have still never been launched.

## A delta on any base

`sw.serving.read` cannot see what its caller holds, so the caller declares it with `onto=`. The digest alone was not enough: two exports of one checkpoint share it, though one may be in bfloat16 or have fewer variables. Shapes and types are compared too.
