# A batch as a function of its position

The requirement was that each example be trained on exactly once an epoch through any failure, with the same bits
as the serial run. A reader with state of its own (a queue, a shuffle buffer, a cursor in each task) would need its
own saving, rollback and hand-over when a task dies. So there is none: the position is an ordinary variable, the
operation names its files' exact contents, and `crates/data/src/order.rs` is arithmetic. What a task holds is a cache.

## Which shuffle (reasoned, not measured)

- **A permutation of all rows** would have every batch touch every row group.
- **Shuffling whole row groups** is the usual compromise. But pyarrow writes a million rows to a group, so 400 towers
  on a few groups would each decode and hold the same ones.
- **Windows of a lane's own stretch**, which we chose, bound memory whatever the writer did, and no row is decoded
  by two lanes except at the edges of pages. The price is that the order depends on the number of replicas. So a
  second variable holds a hash of all that decides the order, and a step refuses a position counted in another.

A short last batch would leave some replicas with no rows, and a `mean()` inside a tower would then be NaN. The
shortfall is spread over the epoch instead.

## What went wrong

The first cache kept a window's failure until a step had been told of it. With a frozen S3 server, three lanes
timed out together; the first failed the step, and the other two kept their errors and failed a later step after
the server was back. Now a step is failed only by a load that was made for that very launch, and anything older is
tried again. The same test showed that an outage should not be the step's own fault, which would end `sw.fit`, so a
`Failure` can now be transient and becomes `Unavailable`.

The `parquet` crate is used without Arrow. Its column reader gives levels and values, which is all that is needed.
It can panic on absurd input, so decoding is guarded, and a test damages a file 300 ways.
