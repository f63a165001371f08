# A clock that slipped made a healthy link seem silent

**How it showed.** In a review of [the measure of a link's silences](tiny_steps_wait_on_a_lossy_link.md), and then in a test. Once all of a link's frames seemed 0.3 s late or more, every gap between
its pings counted as a silence. So each long step that used both its machines would fail with `Unavailable`, for about an hour for each second of that lateness.

**Cause.** A frame's lateness is measured against the best that its link has ever shown, and that is allowed to rise by only one part in 4,000. But a time service may slew a monotonic clock much faster, and a
virtual machine's clock may stand still while it is moved.

A sibling: a kernel that keeps no figures for its scheduler gives zeroes. Every wait for a core then passed for [a halt](very_short_freezes_go_unseen.md).

**Fix.** When four pings in a row are equally late, the link is bringing them at their own pace. Only what a frame takes beyond that lateness counts as silence. A file of zeroes is treated as a missing one.

At first only an idle link was pinged, so a step with light and steady traffic kept a slip from being learned, and could still fail. Now every link is, unless it has a backlog.

**Test.** `pings_that_all_seem_late_are_no_silence_and_hide_none`, in the trace crate's `downtime.rs`, and `a_kernel_that_keeps_no_figures_does_not_say_that_a_thread_never_waits`, in the node's `host.rs`.
`a_slip_of_the_clock_is_learned_under_light_and_steady_traffic`, in the fabric's `mesh.rs`.

**Cost.** A busy link carries two pings a second, as an idle one did.
