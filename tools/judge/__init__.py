"""The judge: it records what clients send and get back while nodes fail, and holds that to the promises.

- `workloads` are the clients. Each has a `meaning`: its model, and the rules that are its own.
- `faults` are the schedules by which nodes, links and the store fail, and `scenarios` are scripted ones.
- `runner` puts any workloads under any schedule, on a `site`.
- `record` is all that passes from a run to its verdict, and `checks.checker` holds that to the promises.

It was written from the documents, and not from the engine's code.
"""
