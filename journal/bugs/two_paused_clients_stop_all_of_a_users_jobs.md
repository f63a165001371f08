# Two paused clients stopped all of their user's large steps

**How it showed.** Two clients were paused in the middle of sending feeds. Every step of that user with over 256 KiB of feeds then failed,
for as long as they stayed paused.

**Cause.** Each held one of the user's two permits for large messages, and the leader waited for the rest with no limit.

**Fix.** A client is dropped when no more of a large request has come for 3 s. It connects again when it wakes, and sends its calls again. A
request that is refused for its size gives up its permit at once.

**Test.** `a_client_that_stops_in_the_middle_of_a_large_request_is_dropped`, in `crates/master/src/link.rs`.

**Cost.** Each pair of clients that are paused like this holds up their user's large requests once, for 3 s.
