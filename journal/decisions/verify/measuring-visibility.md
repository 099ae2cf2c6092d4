# Measuring "confirmed and visible"

**Status: current.**

The headline is a percentile of the *later* of two moments in two processes: the writer's confirmation and a watcher's
sighting. Two separate histograms do not give it, so the two must be joined for each commit. And the watchers of a
quarter-scale `peak` get over a million deliveries a second, so whatever they do for each one lands on the machine that
is being measured.

Only the last of these options was built. The others were ruled out by argument, not by measurement.

| Option | Why not |
|---|---|
| Carry the intended start in the objects, and let watchers decode it | A decode for each delivery. The watcher cannot know when the writer was confirmed. An object that is overwritten within a frame loses its sample |
| Join on the transaction ids in `Changes.commits()` | A watcher that has fallen behind gets a catch-up with no ids, so exactly the slow samples go missing |
| Join on cluster time | Chosen |

A snapshot holds exactly the commits up to its time. So a watcher only posts that time and `nanoTime` for each callback,
to a ring in memory that the machine's JVMs share. The writer's driver draws one watcher for each commit, and searches its
ring. Every commit gets a sample, a catch-up counts at its true lateness, and it works with one process to a JVM.

This trusts `Snapshot.time()`. A system that lied about it and delivered late would look fast here; the simulation's
checker is what tests that.

## Checking without a history

Each transaction adds a random amount to a tally in what it writes, and the sum of all tallies must grow by the amounts of
the transactions that committed. That costs one number for each driver, where a history of `peak` would take 60,000 records a
second. It tells that a commit was lost, but not which. A test undoes one commit behind the writers' backs, and sees the
run fail.

## Staying in a steady state

"Pick a container, move it elsewhere" drains the shares of weight 4, and a fair coin for the direction lets a berth of 500
containers wander by about 270 in six minutes (the root of 72,000 moves). Instead a move draws a slot in each share, and goes
from the full one to the empty one, so a fuller share loses more. Between yard and berth, moves towards the berth are
thinned by the ratio of the two odds of being full, which puts the balance at their starting levels.

## What the first runs found

The first runs of `peak --scale 0.25` shared the machine with builds and simulations (load average 50 to 100 on 32 cores),
and got about 12 cores. They found no violation, but once behind, the cluster stayed at **0 commits a second**, even at 30% of
the rate. A profile of the servers showed two loops that feed on backlog:

- The leader looked for turns to grant after every message, and for each waiting turn went through the whole queue for the
  log. That was the top stack of the profile.
- Tens of thousands of unknown outcomes were being resolved, and each repeated its fence to every group five times a second.
  Every repeat went into that same queue.

With one pass for all turns, one recheck for a burst of messages, no logging of a repeated fence, and 64 ids pursued at a time
by a lane, the same run at 30% climbed out, to 6,090 commits a second while it worked off its backlog (one run, machine as busy). At the
full rate on that busy machine it still collapsed, with over 100 leader changes. The warm-up now also raises the rate gradually, as
cold JVMs fell behind in their first second.
