# A listing of over two minutes stopped all saves

**How it showed.** Once a healthy S3 store took over 120 s to list a workspace's parts, every save raised `SaveUnfinished`, and no sweep deleted
anything.

**Cause.** The master put one time limit around each call to the store, although a listing is a request for each page and a deletion is one for each
object.

**Fix.** Those two calls have no limit as a whole. The store still gives up on each request that is silent for 15 s, and S3's client on one that takes
120 s.

**Test.** `a_listing_or_a_deletion_may_take_any_time_while_it_gets_further`, in `crates/master/src/store.rs`, moves the clock past the limit while
each is under way.
