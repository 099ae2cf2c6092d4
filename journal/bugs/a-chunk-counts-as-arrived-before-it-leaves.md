# A chunk of a copy counts as arrived before it has left, and commits stop on a narrow link

Reports: none. Harm: hang. State: fixed.

**Found by** the full test suite, before any release had the change that exposed it.

**How it showed.** In the simulation, forty gateways copied two shares each over links of 2 MB a second. After ten seconds the leader sent 10 MB of chunks within one second. Commits then waited for seconds, and one ended as unknown. All three seeds that we tried failed, and all three had passed before.

**Cause.** [The bound for a narrow link](many-hubs-never-end-their-copies.md) takes a chunk to have arrived once the mesh is not carrying it. But a chunk first waits in the courier for the end of the loop's pass, and the mesh knows nothing of it then. If the link was looked at in between, the chunk seemed to have arrived in no time. That raised the bound, and excused all slower chunks that were really on their way.

While an idle group cut its chunks on its own thread, the next look came after the courier had sent them. The commit "Spare a group's thread its accounts, and find each key once" gave the cutting of every large share to the objects' thread, whose results come at any moment. A bisection led to it. We had suspected the moves of the lead and the followers' feeds, which have no part in it.

**Fix.** A large chunk is handed to the mesh before the link hears of it.

Our first guess was another gap: while no chunk was on its way, any number could be cut at once. That is closed too, but closing it alone changed nothing in the three runs.

**Cost.** Other messages for the same hub in the rest of that pass take a second parcel. In the simulation, the eighty copies take 51 or 52 s and the longest commit 0.2 s (four seeds), as they did before that commit. We did not time it on real machines.

**A lead.** A loop that is very busy has a helping loop write its messages, and the real mesh counts a message as carried only once that has written it. A chunk could pass for arrived in that moment too. We have not shown it.

**Test.** `ManyCopiesTest`, unchanged, and `CopyLinkTest.chunksThatAreBeingCutCountThoughNoneIsOnItsWay`.
