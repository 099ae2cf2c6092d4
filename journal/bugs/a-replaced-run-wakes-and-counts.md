# A frozen server wakes beside its stand-in, and both sides of a split confirm commits

Reports: K1 P1. Harm: lost data. State: partly fixed.

**How it showed.** A server froze, and a stand-in with its id caught up. The network split, with one of the two on each side, and the old one woke. Each side had a majority, and two clients got the same free slot.

**Cause.** A replica was trusted if it said that it was not rejoining. The old run had never restarted, and nothing recorded that it had been replaced.

**Fix.** The fresh entry by which a replica rejoins now names its server (`Operation.Admit`). The log and the checkpoint keep the last such index for each server, and each message carries the index that admitted its sender.
Leaders and candidates count nothing from a run with an earlier index, and tell it so. It then becomes a new, rejoining incarnation, as it also does when it finds the later entry in its own log. So it can come back if its stand-in is gone.

A unanimous election was a second way in, as its rejoining voters counted at once. Now the entry that opens the term admits them, and nothing is committed until the voters that were not rejoining hold it (`Electors`).

**Cost.** A new kind of entry, a new field in a checkpoint's header, and a changed message between replicas. If a voter that was not rejoining fails in the moment between a unanimous election and its first entry, the group waits for it,
as it would have done a moment earlier. A late message of a dead run can make the living one rejoin once more. Half or more of the voters running twice is still outside the promise, as is a sole voter that runs twice.
A replica that an operator's order did not reach does not count the forced ones. A group that loses its leader before they are admitted may need one more force.

**Test.** `TwinTest`, of which four stories failed before the fix, and `StormTest.noConfirmedCommandIsLostWhileAServerRunsBesideItsStandIn`, of which 31 seeds in 400 did.
On real servers, with an empty and with a copied folder for the stand-in, only one side now confirms commits, and the old run exits once the network has healed.
`LeadingTest` and `DecoderFuzzerTest` build their messages and headers with the new fields.

**Review.** A second person broke this in two ways, each with lost commits. A run that was forced, or was waiting with the order, counted for ever, also beside its stand-in. Now each replica notes its log's admissions when the order reaches it, and counts a forced run only until there is a later one.
And after a force had dropped the entry that admitted an old run, that run's vote elected a second leader. A replica now starts over when a candidate's log shows that it has missed a force.
Four more stories in `TwinTest` failed before that, as did one seed in 400 of the new `StormTest.noConfirmedCommandIsLostIfOnlySoundReplicasAreForced`. The same hole for founders was [closed with their own fix](new-group-never-starts.md). The first reproduction on real servers, `WokenTwinTest`, passes.
Two stories in `RaftTest` and one in `RejoiningTest` forced one replica alone, which `force-rejoin` never does. They now give the order to both that run, and assert the same.

**Review.** A third person broke the rule for forced runs with a second force. Each order makes a replica trust every forced run anew, up to the admissions that its log has then, and so also a run of an earlier force that a stand-in has replaced since.
If that run wakes on one side of a split, it elects a second leader, and commits that were confirmed after the second force are lost. `TwinTest.suchARunElectsNobodyAfterASecondForce` is expected to fail, and the same story without the second order passes. It was not tried on real servers.
No fix has been tried. Next, give each order a number, let a forced run's messages carry it, and count only the runs of the latest order.
By reading only: a replica tells that it has missed a force by a gap of 1,000 terms, and two histories that were each forced can lie closer than that.

**For users.** If a server freezes during a `force-rejoin`, gets a stand-in, and wakes during a network split after a second `force-rejoin`, confirmed commits can be lost; so end the old process before starting a stand-in.
