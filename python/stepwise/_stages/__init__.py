"""Users' own code as operations: how it is packed, added to a graph, and run beside a task."""
