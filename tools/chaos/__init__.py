"""`./run chaos`: the five promises, checked on real processes under faults.

Three parts share nothing but a folder of `records`:

- `load` runs `client` processes, which put the `workload` on any cluster and write down every call.
- `storms` strikes a cluster of the `harness` with `faults`.
- `check` reads the folder, and replays it through `sw.serial()`.
"""
