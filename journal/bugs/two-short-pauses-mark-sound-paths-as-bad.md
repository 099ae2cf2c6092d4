# Two short pauses marked a server's sound paths as bad for a minute

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the core, in the fix for [a path that loses large packets](a-path-that-loses-large-packets-fails-every-commit.md).

**How it showed.** A gateway was paused twice for 1.2 s. The stores then held their paths to it for bad, so `status` told of a cut that did not exist. If all three did, the gateway had no way round, and a real cut ten seconds later failed every call on one leader's shares.

**Cause.** A connection that twice fell silent and was greeted again at once was taken for such a path. That was a guess, and nothing checked it for a minute.

**Fix.** The guess now only starts a check. Once a second, the server sends 64 KB over the suspected path on a connection of its own, and asks for a receipt. The first receipt ends the suspicion, and lost probes renew it. The log warns only once probes have been lost.
Servers of 0.6.0 already skip such a message and return the receipt.

**Cost.** A bad path is sent 64 KB a second, of which next to nothing leaves. Calls no longer wait each minute while such a path is tried again, and a mended path is used again within about a second.

**Test.** `NettyMeshTest.aSuspectedPathIsTrustedAsSoonAsItCarriesLargePackets` ran out of time without the fix. On real servers, eight pauses then left no warning and a sound status, and the later cut failed none of 475 calls. With a follower whose link really lost its large packets, all 688 calls committed.
