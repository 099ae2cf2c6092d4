# Balancing by load

**Status: replaced.** Balancing by load was deleted when [one group](../store/one-log.md) became the default. A strained group now splits ([one-log-splitting](one-log-splitting.md)).

## The problem

Placement counted replicas and leaders. New groups got only new shares, and the hot berth of `peak` shared its leader's thread with a sixth of the port. On separate machines that thread was about half busy, so
the header's handoffs waited behind other work. Once a share could move, something had to decide which, and when to stop.

## Measuring

A leader keeps a random sample of the operations that it is asked for. Each sample names a share, and one other share of the same attempt. We did not build a counter for each share and pair: that needs a lookup for every attempt, and a rule
for which of 100,000 shares to forget. The sample has a fixed size for the whole cluster, so planning does not get dearer with the traffic. Counting an attempt took 27 to 57 ns in a plain loop.

We count operations, and not CPU time. The simulation has no CPU, and a thread's time does not fall in step with its work, because batches then get smaller and more. Two factors are rough. A leader counts as 2.5 followers, from thread times
of 52% and 20% on separate machines. An operation of a commit across groups counts twice, which is an estimate.

The samples say nothing of groups. So after a move the planner knows the groups' new loads at once, and does not go on correcting what it has already corrected.

## Planning

We tried the planner on a model (`ModelCluster`) with the real meter and directory, and no servers. It makes fewer attempts than `peak` does, so its samples are fewer too.

**One sum.** A transfer of shares must lower the groups' squared distances from their level, plus a quarter of the work across groups. On paper, the plain sum of squared loads was worse: one more cut in the ring costs 4% of a group,
and would have outweighed a gap of 40% between two groups.

**Room for a hot share** is no rule of its own. The hot groups count as carrying a quarter of the cluster's work more. From five groups on that empties them, and with fewer the others never get over a quarter more than their part. Separate machines showed that this needs a second limit, which is below.
There is one special step: a hot share goes to a group that is under half as busy as its company. When the heat passes to the next berth, that takes one move in place of 130.

**Numbers come before load** for replicas and leaders, which only trade places. Weighing them by load alone would be undone by each new leader of the directory that has not heard the load yet. It would also put two leaders on one thread.
`SlowLeaders` stays as it was: it judges a server's health, not its work, and acts in 4 s.

**Groups are added** only while the cluster is busy, and there are fewer than stores or the stores are a quarter apart. The first version had only the second condition. Three groups on six stores then counted as even, with three stores leading nothing.

## What went wrong at first

The first version never came to rest where shares have no neighbours. It picked shares for their ties, and then took those same ties for evidence. With uniform pairs it took 39 steps in half an hour, and gained nothing.
Now a saving across groups counts only if the shares commit mostly with the receiver, by four standard errors. Samples are also at least 16 operations apart on average, as several from one attempt had passed for independent ones.

## What separate machines changed

The first default emptied the hot group of full `peak` whatever the other leaders had to spare, and **that made it worse**. Their threads went from about 50% busy to between 59 and 75%, where each collection stalled them for a second or two.
The ordinary classes' p99 was 880 ms. The hot leader's thread was still 58% busy, so our guess that it suffered mostly from its company was wrong too. The planner also went on moving berths for small savings a minute later.
In another run it moved shares while the data was being loaded. So:

- Leaders report how busy their threads are, and a hot group is emptied only while the others would stay under 40%. It is never sent shares either, so a noisy reading cannot make shares go to and fro. Full `peak` on six groups is left alone.
- A transfer that only saves work across groups must save 5% of a group's work.
- Nothing moves until the load has been steady for 45 s, in sum and share by share. Without that, the rising load of a warm-up makes leaders seem to have time to spare.

We do not add a group for a hot share. Twelve groups on six stores nearly doubled the time of a bare exchange of packets.

The simulation's eager balancing found one fault, in moving. After an outage a source could put its next seal off for far too long, because the rest was a multiple of its last round.

## In the model

These figures are from before those three changes, and so are those of the three local runs below.

Six stores and six groups unless noted. Loads are multiples of the mean. The model takes one step in 3 s, and a move takes no time.

| Load | Groups before | After 1 min | Steps by 1, 5 and 15 min | Commits across groups |
|---|---|---|---|---|
| `peak` | 0.81 to 1.05 | hot group 0.28, others 1.12 to 1.18 | 6, 14, 18 | 5.5% to 4.3% |
| `peak` with no hot key | 0.81 to 1.05 | 0.97 to 1.05 | 5, 13, 16 | 5.5% to 2.5% |
| `peak --scale 0.25`, 3 stores | 0.51 to 1.72 | hot group 0.83, others 1.00 to 1.06 | 6, 6, 6 | 14% to 14% |
| Zipf 0.9 over neighbours, 30% with a random second share | 0.26 to 3.53 | 0.94 to 1.06 | 5, 5, 5 | 17% to 25% |
| Uniform pairs | 0.97 to 1.01 | the same | 0, 0, 0 | 83% |
| One share with a quarter of all, 12 groups | 0.42 to 3.78 | 3.15, others 0.75 to 0.87 | 6, 9, 9 | none |

The late steps under `peak` each bring a few strays to their neighbours. The ring starts in 37 runs, 32 of them the first shares, which are dealt out in turn. With no hot key it ends in 7. With one it ends in 40: the hot group's run is cut
into pieces, and the first shares mostly stay scattered.

The hot share's store does less than the others on purpose: 0.67 of the mean in the model, which does not count its shortcuts. So by operations, **that one store is not within 25%**.

## On real servers

`bench peak --scale 0.1 --fault add-stores` grew from three stores to six, with two gateways. All ran on one machine of 32 cores, which other work kept at a load average of 30 to 115, so the latencies say nothing.

| Run | Groups | Last step, after the stores started | Furthest store from the mean, at the end | Failed transactions |
|---|---|---|---|---|
| 1, with 100 hot writers | 6 | about 10 s | 15% | 0 |
| 2 | 3, grown to 6 | about 55 s | 8% | **81,709** of 2 million |
| 3 | 3, grown to 6 | about 30 s | 8% | 0 |

In run 2 nearly all failures were refusals for overload, in the minute after the stores started. Other programs took nearly all of the machine's memory just then, and the stores got half their usual CPU time. We think that this was the cause, but one
run cannot separate it from the growth. Runs 1 and 2 also showed needless moves, which are mended: new servers took one group's replicas all at once, and stores traded a replica just before new groups made that pointless.

At this scale most of a store's CPU time goes on batches whatever their size, so evenness is easy. [Growth](../../runs/0.3.0/growth/figures.md) has the run on separate machines.

## Left open

- A replica keeps the thread on which it started. After some have moved away, two may share a thread while another is idle.
- New shares are dealt out by count, so an emptied hot group attracts them. They leave again once they are busy.
- A hot share costs its leader far more than its operations suggest.
- A load that swings between groups over minutes is followed, swing by swing.

## Removed

Balancing by load existed because a port was spread over many small groups. With one large group there is nothing to even out, so it was deleted, with about 1,400 lines of the servers.
Leaders no longer sample every attempt. What it costs: a cluster that keeps several groups must move shares by command, and `status` has lost each group's operations a second.
`PastBalancing` still replays its two records in old logs.
