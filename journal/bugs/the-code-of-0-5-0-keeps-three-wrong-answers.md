# Clients of 0.5.0 keep a wrong answer until they are upgraded

Reports: issue 78. Harm: wrong answer. State: open, without a test.

**For users.** A Java watcher of 0.5.0 may miss a deleted share's last commits without a catch-up. Upgrade its library.

**Found by** trials of the rolling upgrade, and a review of the journal's caveats.

**How it showed.** There were four cases, of which today's servers end three.

| Case | Where it lies | State |
|---|---|---|
| A consumer of 0.5.0 [stops for good at a note](a-note-stops-a-feeds-consumer.md) | In that client | A gateway leaves `$keys` and `$imports` out of its pages. It keeps them for operators' sessions, which backups have |
| A gateway of 0.5.0 calls a request over HTTP `refused` whose id has committed | That gateway makes the answer itself | Today's servers form no cluster with it |
| A leader of 0.5.0 takes 5 and 5.00 for distinct values of a unique index | That leader validates alone, and its followers must apply what it has decided | The same |
| A Java watcher of 0.5.0 [misses a deleted share's last commits](a-frozen-watcher-missed-commits.md) | That client does not read the notice's time | Open |

**Fix.** The manual allows a rolling upgrade only from the release before, but servers still took those of 0.5.0 as peers. They now refuse their greeting, and name the way to upgrade. A server of 0.6.0 is still a peer, also in a cluster that has yet to switch to its version. Servers of 0.5.0 that run among themselves answer as they always did, which nothing of ours can change.

**What else was tried.** Raising the oldest version of `Versions.CLUSTER` to 11 is shorter, and would let the code for version 10 go. But a folder of 0.5.0 would then run with the features of version 11 before its directory has switched, which no test covers. Thirteen simulations failed, among them the one in which the leaders take the time rounds over. It would also stop a rolling upgrade of a cluster of 0.6.0 that has yet to switch.

**What is left, and why no fix is possible.** The old client drops a deleted share by itself when it learns of the deletion from a denial or from its own `delete`, or while a doubt holds its view back. No message can make it report a catch-up then. A gateway could only refuse all clients of 0.5.0, and a cluster of 0.6.0 that serves them must keep working. A test would have to run that release.

**Cost.** A gateway copies each page for a client of 0.5.0. A cluster of 0.5.0 stops once for its upgrade, or goes by way of 0.6.0.

**Test.** `OlderConsumersTest`, and `GreetingTest`, which failed before the fix. With real servers, one of today's was refused by two of 0.5.0 and served beside two of 0.6.0. Both clusters then started with all three upgraded, and had their share.
