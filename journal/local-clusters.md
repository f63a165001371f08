# Local clusters: one launcher, and nothing left behind

This is reasoning, checked by `tests/client/test_local.py`; none of the options was measured against another.

**One launcher.** `sw.local` runs `stepwise up` and steers it through a pipe. Starting nodes straight from Python would
have meant two launchers, and a trap: the kernel's parent-death signal follows the *thread* that started a process, so a
cluster made on a short-lived thread would die with it. `up` starts every node from its main thread, where the signal is
safe and kills even a frozen node. `up` itself polls its parent's id, since a forked child can hold its pipe open.

**Stopping is killing.** Every node must survive a crash anyway, so `down` kills each node's process group, masters first,
and waits. `up` adopts orphaned tasks, because a container's first process may never reap them.

**Ports.** Masters need each other's addresses before any listens, and a restarted node needs its old one. Binding port 0 and
letting go loses the port to any outgoing connection or other test cluster. Ports come from below the kernel's ephemeral range
instead, and `up` holds the UDP port of the same number as a lock that ends with it. While a whole cluster is down its ports are
not held, so starting it again can fail, and says so.
