# Rehearsing the release

**The problem.** The runbook's upgrades had been tried only by restarting into the same build. The Dockerfile had never been followed, the systemd units
had never been started, and nobody had run the demo on a small machine.

## Upgrades

`scripts/rehearse-upgrade` trains with an old build and its old client, upgrades as the runbook says, trains on with the new build, and compares the
variables with a serial run of all the steps. It uses three masters, four machines and two copies.

| From | To | Route | Result |
|---|---|---|---|
| `e8e7691` | `1affc38`, which changed 252 files and the names in a master's folder | While training went on | Equal, twice. The longest pauses were 2.2 and 2.0 s, on a very busy machine |
| `eaaa410`, which is 0.1 | `1affc38` | By an export | Equal |

**The wrong first try** lost the masters' log. The script waited for two followers before it restarted the next master, and just after the leader has
been killed there are two followers. It thus restarted two masters at once, and the new build could not read their old folders. The client was told of
the loss, as promised. The runbook says to wait for a leader too, and the script now does.

## The image and the units

We had no container engine. `scripts/check-deployment` reads the Dockerfile and carries out its steps in two trees made by `debootstrap`, and then boots
the second under QEMU with systemd as its first process. The commands that install and start the units are taken from the guide's own text. Everything
worked as written: the demo ran as the image's user, systemd restarted a killed master and a killed agent, three runs equalled their serial replays, and
both units stopped cleanly. It took 8 minutes on a busy machine.

That does not test the real base images, Docker's own handling of the file, or Kubernetes.

## The demo on two cores

A fresh clone, held to two cores, ran `./run demo` in 13.5 minutes, of which all but half a minute was compiling. It then made 13,878 steps a minute.
Four of those minutes were silent, since the installer hides the compiling of the Python extension. `./run` now compiles that in view first.
