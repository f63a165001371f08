# Knowing a cluster

Masters and clients knew their cluster only by addresses. So [a master founded a second one](bugs/first_master_on_an_empty_disk_founds_a_second_cluster.md), and
[clients followed a stranger](bugs/replaced_masters_address_leads_clients_to_another_cluster.md).

## A master with no log and no peers

Only the store can tell it anything.

| Option | Outcome |
|---|---|
| Agents refuse a new cluster | Too late: the store is fenced by then |
| A file of members beside the fences | It would be written outside the fence's rules, even to a store that must be left alone |
| A new field in the fence | It would do as well. It was passed over in the wrong belief that a longer address needs no new format |
| The fence's address lists all the masters, as a cluster's address does elsewhere | Kept. Such a fence is in format 8, and is written only from log version 12 on, so no older master meets one |

A fence cannot be rewritten, so the leader hands over to a new coordinator when its fence names none of its fellows. Doing that at every change would restart the steps twice in each
replacement. A master that is added while the store is away is named only once it is back.

## A client

The log's identity changes when the log is lost, which sessions must outlast. So a client goes by the store's. Refusing every other store was rejected: a cluster that is wiped and
started again in place would never tell its old sessions that their workspace is gone. A leader of another store is followed only if it has most of the known masters' addresses.

A client that has never reached its cluster knows no store, and believes the addresses that it was given.
