# Gateways and processes go on with a history that their group has lost

Reports: V2 V3 V4 C9. Harm: lost data. State: fixed.

**Found by** the reviewer of views, and by the reviewer of the Java client.

**How it showed.** After a force, or after all disks were put back, a gateway served what the group had lost, and hid later commits or stood still for hours. A running process committed on its copy,
and the cluster then held a container in two slots.

**Cause.** A hub's place in a feed was a bare index, and a process's view a bare time. A group that has lost the end of its log uses both again.

**Fix.** Each leader logs an era under a random id, and hubs and processes hold bookmarks, which a leader can check against its log ([design.md](../../docs/design.md#why-nothing-is-built-on-a-lost-history)).
A gateway with a lost bookmark starts afresh. A process with one is closed, and its shares become unavailable. Attempts carry the bookmarks, so the leader's check does not depend on how soon a gateway notices.

Marking only forces would miss a rollback, which looks like a cold start. Comparing a view's time with the end of an era would miss the last 25 ms, which a pledge may have covered, or else close honest processes.

**Cost.** About 12 bytes for each group that has moved on in each frame, as many in each message from a gateway to a leader, and 16 in each piece of a feed. After an election, a process that reconnects with a bookmark of the
earlier era gets its next frame one round trip between gateway and leader later. A hello may now have 21 KiB. The clients' protocol, the peers' protocol, the groups' logs and their checkpoints have changed.
A group remembers 16,384 eras, and a process that last saw it before those is closed when it reconnects. A process is also closed if all that it saw of the loss were empty batches.

**Test.** `LostHistoryTest`, whose stories of a loss failed before the fix, and `lost-history.test.ts`. `-Dloss.seeds=N` runs more seeds of forces and rollbacks under load. The first reproductions on real servers no longer show.
That of C9 now needs a force, as a sole voter refuses a folder that was copied back. The wiretaps of the simulation and of torture look inside the message that carries the bookmarks, so that they pick out the same messages as before.

**Review.** A second person found four faults in stories and scripted tests, and mended them. Each test failed first.

- If the share moved after the loss, and its former group was out of reach, a process or a gateway that returned put a container into two slots. Now the former group must vouch for the bookmark, or the share is sent afresh.
  A process that reconnects with a share that has moved waits one more round trip between gateway and leader, and an attempt that it sends meanwhile is rerun. While the former group is down, each reconnection costs a whole copy of the share.
- The main session and a shortcut could bring two histories, of which the process remembered one. Now only the main session changes eras, in both clients, and the gateway first echoes the bookmark that it has checked. An election may cost a process with a shortcut a reconnection.
- A gateway whose clock was over an hour behind closed an honest process for good. It now asks all groups for the time first.
- With a made-up bookmark, one attempt across groups held back another group's views for 0.6 s. The group that lacks the bookmark now votes no at once.

The hostile fuzzer now sends bookmarks. The tests are in `LostHistoryTest`, `ShortcutTest` and `shortcuts.test.ts`.
