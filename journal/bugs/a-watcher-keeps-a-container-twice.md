# A watcher's own copy has one container in two slots while a commit is in doubt

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A container went from the yard to a crane, and from there to a ship. The crane's group failed, and the yard parked the first move. A watcher of the yard and the ship, in Java or TypeScript, had the container in both, and so did one that started later.

**Cause.** `changes` read the stored objects and passed over doubts, and a doubt's beginning was no change. A view may show what followed from a parked commit, because it hides that commit's objects. Watchers were shown them.

**Fix.** To a watcher a key has a value, has none, or is in doubt, and each step between these is a change. `EntryChange` has no value on a side that is in doubt, and marks that side. `changedKeys`, `changedElements` and `changedIn` count such steps.
In Java a call is a catch-up if a doubt begins in it, or ends without its commit writing all that it hid (`DoubtsOnTrail`), so those who follow `commits()` miss nothing. Other late commits are still told as commits, and so is one for which the view waited. Indexes, `lastWholeSnapshot` and the console read through snapshots, which refuse such keys.

**Cost.** The commits that share a call with a doubt's beginning or abort are merged into that catch-up. So are late commits that leave part of a doubtful range alone, as most changes to a list's order do. A change may have neither value. A watcher that reads each of `changedKeys` from its snapshot now meets
`InDoubtException` when a doubt begins, and must catch it. `EntryChange` has two more components. A commit so large that its whole share is in doubt marks only the keys that have an object, and one that another commit deletes meanwhile keeps its mark.

**Test.** `WatchingDoubtsTest` and `watching-doubts.test.ts`. The simulation's watchers keep two copies (`Mirror`), which must agree with their snapshots.

**Review.** A tester reran the first case on real processes, and both clients were right. Three runs of 70 to 170 seconds then moved containers between six shares while servers were paused, cut off and killed, links broke, and shares were closed and moved.
Fast and slow watchers in Java and TypeScript kept copies of maps, sets, lists, queues and counters, and were told of about 1,100 entries going into doubt. Every copy agreed with its snapshot, and no commit was missed or repeated. A doubt on a whole share was only read.
A directed run found a gap in Java, 5 times of 5. A commit's doubt began and ended while the view waited, and the share in which it was on time was closed or set aside before a busy watcher got its call. `commits()` then had it after a commit that followed from it, with no mark, so the container was in two slots between the two.

That is mended: a commit keeps the place that it had in a share which has gone since. `WatchingDoubtsTest.itKeepsItsPlaceThoughTheShareInWhichItWasOnTimeIsClosedBeforeTheCall` failed before.

**Review.** A tester reran the directed case on real processes, once with the share closed and once with its server killed, and the commits came in their order. A minute of pauses, cuts and kills left every watcher's copy right.
