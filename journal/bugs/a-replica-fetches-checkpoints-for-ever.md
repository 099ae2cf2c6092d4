# A replica fetches checkpoints for ever

Reports: K16. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** With tiny sizes, 2 MB of data and one writer of small commits, an empty replica was not ready after a minute. It was ready 1.3 s after the writer had stopped.

**Cause.** A checkpoint is of use only until the log after it has filled. If a fetch took longer than that, the leader offered a newer one, and the follower began again.

**Fix.** The log cannot simply be kept, as it is in the heap, and the library trims its own by count. So the leader gives the follower time (`CatchUp`). If a hurried fetch is overtaken although pieces were arriving, the leader spaces its entries
so that the log takes twice as long to fill, and adds half to that at each further failure. It stops when a rejoining follower is admitted, or another has installed its checkpoint, and when the follower falls silent or gets no pieces.
The first version went on until every follower had caught up. A server that was merely slow then held its group back, which `SlowLeaderTest` and `HotHandoffTest` showed.

**Cost.** While a replica is in that state, its group's commits wait for their turn: by the shipped numbers some milliseconds for each batch, and 100 ms at most. A fetch that outlasts 100,000 entries at that slowest pace, which is nearly three hours, or a
log of four times the usual size at 5 MB/s, still never ends.

**Test.** `OvertakenCheckpointTest`, the first reproduction, which failed before the fix.

**Review.** The leader also slowed its log for a follower that was only 10 ms late, if that got through a checkpoint and needed the next between two ticks. `HotHandoffTest.aSlowGroupBesideItDoesNotSlowTheHandoff` then failed for about half of six
seeds that were tried. The leader now also looks when it makes an offer, and all six give what they gave before the fix.
Another person tried the shipped limits of the log, with 4,000 small commits a second and a checkpoint of 20 MB that took 80 s to fetch. The group slowed to 2,000 and then 1,000 commits a second, and the replica was admitted after three minutes.
