# What HTTP needs for a client with live copies

**The problem.** Python could not take a job or reorder a schedule, a commit held 50 safe moves, and a mirror could not tell when it was whole.

**A watch reads the history.** The other design opens the shares in the gateway's inner client. That would cost the stores nothing, but each watcher would keep a whole copy in the gateway's heap, where all HTTP requests together have at most 128 MB. It could not go on at another gateway either. `LiveScan` holds one page, and resumes from a position. The price is that the stores read all commits for each watcher, and that a watch stands still while a group is down. The other design was not built.

**Conditions** each took a round trip and a run, and kept their object. They are now assumptions, which are checked in batches as the objects pass. Only the first that is false is kept.

**A take names the version** of the value that it takes. Returning the value would lose the job with the answer, since an outcome keeps only small numbers and times. Rival workers therefore abort each other, and Python runs its body again.

**Leases** need no state at a gateway, as the leader already asks all gateways what they have heard.

**A Python body cannot scan.** A version of a whole collection would have the gateway fetch all of it for each commit.

**What the shared table of writes found.** The first `take` had its own check for lost fields, and so refused a job that the same commit stored again. It now goes through `Removals`.

| Python, median of one run, on an overloaded machine | 1,000 objects, on a cold server | 500,000 |
|---|---|---|
| Get the whole copy | 0.3 s | 10 s |
| Read and put one, until the copy has it | 72 ms | 16 ms |
| Move 1,000, or 2,000, in one commit | 1.0 s | 0.5 s |
| `poll`, looking through the whole queue | 36 ms | 295 ms |

A copy now keeps each bucket of a queue in order, so `poll` looks at 1,024 heads at most. The example optimiser took 0.6 s from its start to its end, behind nginx 1.22 with its defaults.

The package has about 800 lines, and the aim was 500.
