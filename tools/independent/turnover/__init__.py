"""A check of workspaces that come and go, on a store that goes back or passes to another cluster.

It was written from the documents. Hundreds of workspaces are saved, dropped and made again under the same
names, while a crowd saves one more at once. Each step leaves a mark of its own and fetches all earlier marks,
so every answer says exactly which steps stand.
"""
