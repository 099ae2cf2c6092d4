# Abandoned copies fill a leader's table

Reports: K27, seed 1051002349. Harm: hang. State: fixed.

**Found by** the last sweep of the simulation, on e5824b91, once in 60,000 seeds.

**How it showed.** After all faults were healed, a leader left a gateway's `AskCopy` unanswered for 8 s, and a new process could not open its shares.

**Cause.** That seed's leader kept restarting the hub's feed, and the hub then began its copies anew without ending the old ones. The leader had opened 280 in its term. `Copies` keeps at most 256, each until nobody has asked for it for 10 s, and silently drops further requests. We read this off the messages and the code, and did not count the table.

**Fix.** A hub pulls at most two copies from a group at a time. So a full table drops the copy that has been silent longest, among those of hubs that have more. Replacing a hub's earlier copy of the same share was not built, since a late request could then end the newer one.

**Cost.** None. It would take 128 gateways that each abandon two copies to fill the table now.

**Test.** `CopiesTest.copiesThatAHubHasAbandonedKeepNoneFromBeginningOrGoingOn`, in which copy 257 got no answer before. The seed takes another course on today's code.
