"""The rules that workloads share. They need no cluster, but only a record."""
