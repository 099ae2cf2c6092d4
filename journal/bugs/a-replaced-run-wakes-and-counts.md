# A frozen server wakes beside its stand-in, and both sides of a split confirm commits

Reports: K1 P1. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the independent checker of the promises.

**How it showed.** A server froze, and a stand-in with its id caught up. The network split, with one of the two on each side, and the old one woke. Each side had a majority, and two clients got the same free slot.

**Cause.** A replica was trusted if it said that it was not rejoining. The old run had never restarted, and nothing recorded that it had been replaced.

**Fix.** The fresh entry by which a replica rejoins now names its server (`Operation.Admit`). The log and the checkpoint keep the last such index for each server, and each message carries the index that admitted its sender.
Leaders and candidates count nothing from a run with an earlier index, and tell it so. It then becomes a new, rejoining incarnation, as it also does when it finds the later entry in its own log. So it can come back if its stand-in is gone.

A unanimous election was a second way in, as its rejoining voters counted at once. Now the entry that opens the term admits them, and nothing is committed until the voters that were not rejoining hold it (`Electors`).

**Cost.** A new kind of entry, a new field in a checkpoint's header, and a changed message between replicas. If a voter that was not rejoining fails in the moment between a unanimous election and its first entry, the group waits for it,
as it would have done a moment earlier. A late message of a dead run can make the living one rejoin once more. Half or more of the voters running twice is still outside the promise, as is a sole voter that runs twice.
An order to force a group, and each message between replicas, carry a position in the log. Each force adds one version to the directory.

**Test.** `TwinTest`, of which four stories failed before the fix, and `StormTest.noConfirmedCommandIsLostWhileAServerRunsBesideItsStandIn`, of which 31 seeds in 400 did.
On real servers, with an empty and with a copied folder for the stand-in, only one side now confirms commits, and the old run exits once the network has healed.
`LeadingTest` and `DecoderFuzzerTest` build their messages and headers with the new fields.

**Review.** A second person broke this in two ways, each with lost commits. A run that was forced, or was waiting with the order, counted for ever, also beside its stand-in. Each replica then noted its log's admissions when the order reached it, and counted a forced run only until there was a later one.
And after a force had dropped the entry that admitted an old run, that run's vote elected a second leader. A replica now starts over when a candidate's log shows that it has missed a force.
Four more stories in `TwinTest` failed before that, as did one seed in 400 of the new `StormTest.noConfirmedCommandIsLostIfOnlySoundReplicasAreForced`. The same hole for founders was [closed with their own fix](new-group-never-starts.md). The first reproduction on real servers, `WokenTwinTest`, passes.
Two stories in `RaftTest` and one in `RejoiningTest` forced one replica alone, which `force-rejoin` never does. They now give the order to both that run, and assert the same.

**Review.** A third person broke the rule for forced runs with a second force. Each order made a replica trust every forced run anew, and so also a run of an earlier force that a stand-in had replaced since.
Now the order carries the end of the furthest log that the operator's survey found, and a forced run's messages repeat it (`Credential`). The run counts until a log admits its server beyond there, so a later order gives it nothing.
Admissions are compared by term and then by index, as a force uses indexes again. `TwinTest.suchARunElectsNobodyAfterASecondForce` failed before that. It was not tried on real servers.

A new storm, which goes on forcing while a server runs twice, then found two more ways in. A forced replica that had never heard of the stand-in voted for the old run, so the order now also carries the admissions of the surveyed logs (`Reach`).
And an entry that was only beginning to admit a rejoining run made it count, once an old order had forced it. Only a run that is forced already is now covered by such an entry. Each has a story in `TwinTest` that failed before, and 6,000 seeds of that storm pass.

That person also suspected that two forced histories can lie within 1,000 terms of each other. They could, and the later one could even have the lower terms, if no replica had kept the first one's log.
A leader now raises the directory's floor after a force, and an order goes on beyond the floor (`ForcingTest.eachForceGoesOnFarBeyondTheLastThoughNoLogIsLeft`, which failed before).
That leaves a second force that loses every log of the group before the first one's floor has reached a directory that survives. A force also accepts the loss of what no surveyed replica knows, which may be that a run has been replaced. And an operator who forces a run while another run of that server is admitted has made both count.

**Review.** A fourth person ran the focused storms with forces, which had been left out. Their failures were [a bug of its own](a-force-passes-over-the-best-log.md), and they now run too.
The cases that are left all need a force on one side of a split, while the stand-in and a majority serve on the other. The forced replicas then hold the same bytes, and get the same messages, as if the other side had burnt, and there a force must start the group.
So no rule can refuse it. It is what the operator asserts with the order, and the operators' guide now says to make sure of it first. Without a force these cases do not arise.

**Review.** A fifth person ran 17,500 seeds of the focused storm with forces, and found [one more way in](an-order-strikes-after-an-election.md). The first reproduction was run again on real servers, with an empty and with a copied folder for the stand-in, and broke no promise.
