# The soak's rare failures, hung files and tiny variables

This continues [the check of release 0.2](checking-the-round.md), which ended with one failing seed that nobody understood.

## An import that a task kept for ever

In `uploads` 91719883 a task restarted just as the leader ordered it to copy a range of a warm start. The order reached the new process, and the news of
the restart reached the leader afterwards. The leader took the attempt for dead and ordered another, under other names. The store then failed both. A task
keeps an import that the store has failed, so as to go on when it is asked again, and nobody ever asked for the first.

The same happened if a range was moved away from a frozen task. Both places raised the number of the attempt, so they now share one function, which also tells
the task to drop the old attempt. Loads and saves do not have the flaw, since an order that is repeated has the same name as the first and takes up its work.

## Saves that failed on a store that was well

In `flaky-stores` 100285539, three sessions kept eight saves waiting, on a slow store where each took 3 to 5 s. Those at the back failed after 25 s, for two
minutes after the last fault, and the clients did not finish in time.

| Option | Why it was chosen or not |
|---|---|
| Let each confirmed save renew the others' patience | [That was tried](waiting-for-the-store.md), and overran the bound |
| Always let one save answer all that wait | `start_save` among steps in flight holds exactly the earlier steps, and users may count on that |
| Do that only once the first has waited 10 s (chosen) | A short queue behaves as before, and a long one cannot grow |

The waiting saves all take the latest of their cuts. The first writes it, and the others find nothing changed, so no save has two callers. The seed meets the same faults and now passes.

## A data file that hangs

A call into a hung file system cannot be interrupted, so a read now runs on a thread that can be left behind (`data::watchdog`). A thread for each call would have
been simpler, but it costs two wake-ups for each page. Instead the reading thread counts its calls, and a second thread gives up when one of them has lasted 12 s. Decoding may
take any time. Three things were not obvious.

- A step used to be failed only by a load that was made for it. When one session's step fails, the epoch ends and the others' are launched again as new askers, so two
  sessions could each have kept the other from ever failing. A hang now fails whichever step is waiting when it is found.
- `sw.fit` tries again all night, and each try would have left threads behind. After 16 in one folder, its reads fail at once, but for one every five minutes.
- Checking that a file is under a root resolved the roots in order, so one hung root would have held up reads under all the later ones.

The test hangs a real `open`, by taking a lease on the file. With a load of 200 on 32 cores, three sessions of one workspace each got `Unavailable` after 12.0 s, twice running, and so did a
warm start. Another warm start on the same tasks took 0.3 s meanwhile, and `sw.fit` outlasted a hang of 28 s and equalled its serial run. Listing a dataset's
files, in the user's own process, is not watched.

## A warm start of 15,000 tiny variables

It timed out, for three reasons. The leader went through every range whenever one ended. A task parsed the file's whole header for each tensor. And a workspace of under a
mebibyte was held to have no long work to do with the store, so its progress renewed nobody's patience, in saves and loads too.

The leader now keeps a queue for each task, and gives it 32 small ranges at once. The reads of one warm start share a header. A later one reads it afresh, since a file can be
replaced by another of the same size and time. Each shard counts as 4 kB of work. With a load of 200 on 32 cores, compiling then took 8 s from a checkpoint and 20 s from a file, where
a save of the same variables took 6 to 10 s. Those are single runs.

Each variable is still one object in the store, as it is in a checkpoint, so the cost follows the number of shards as well as their bytes. Packing several into one part would change the stored format, and was not tried.

## Slices in the simulator

Its shards are tiny, so it never wrote, undid or folded in slices, spilled a write, or ran a kernel on another thread. The sizes that decide those are now `worker::Thresholds`, and the
family `slices` lowers them to about one row. Its first 3,000 seeds staged 446,000 slices, paused 9,400 undos and spilled 9,500 writes, and found nothing wrong. A shard that was broken
so as to show half a write failed 65 of 300 seeds of it, and none of 300 of `uploads`.

The simulator still never spills pinned rows, and never has tasks route or sum for their agent, since its machines have two cores.

## Two steps that race to create a variable

The leader planned a step again if its first value's parts had been forgotten meanwhile. No test could reach that, because a workspace plans one step at a time and only a finished
plan creates a variable. It is now an assertion. A scripted test has two steps write their own values, and shows that the loser's are swept and that it writes them again when it later needs them.

## A harsher mix

About 180,000 more seeds ran on a copy of the simulator that struck up to eight times as often, and gave lanes and slices to three seeds in ten of every family. That is half as many faults again for each seed. `links`
failed in three ways.

- A drained copy's replacement could go only to an evacuated machine, and was then dropped as the surplus one, for ever. A scripted test now has that case.
- A drain never ended if the other copy was on an evacuated machine and only a compute task had room. The ordinary soak found these two as well, and both are mended.
- One step, with slices on a slow task, was launched at once behind 22 steps of other sessions that took 1.4 s each, and committed after 30.2 s. There was no fault meanwhile, so no promise was broken, but the
  judge excuses only a session's own backlog.

`slices` 820005293 then met the last case in the ordinary mix. Our first answer (d2afa04) was to make that family's slowest processes ten times quicker. That was wrong: it changed a test's timing to
make it pass, and left slices on slow processes untested. The pace is as it was, and [the judge now knows of long steps](judging-the-time-bound.md#steps-that-compute-for-long).
