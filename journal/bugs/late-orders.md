# An order takes effect after it was refused, or a second time

Reports: K2, P4, P5, S10. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, by the independent checker of the promises, and by the reviewer of the store.

**How it showed.** A gateway was paused with a request in its socket, and another answered the repeat. When the first woke, a refused `force-rejoin` lost a confirmed commit, a `remove` that had been taken back was carried out, and a deleted share came back.
A repeat of a message between two servers did the same to `drain`, `move` and the planner's steps.

**Cause.** Orders had no identity, and named no state that they were meant for. Whoever read one judged it by the state at that time.

**Fix.** A gateway answers an order with a ticket, and the client repeats the order with it, so an old request in a socket does nothing. The ticket has a random id, the directory's version and an expiry.
`Orders` judges it where the log is applied: a copy gets the remembered answer, refusals included, and an order lapses once another on its subject has been decided. A client that still waits then gets a new ticket.
The planner's steps, and what servers say of themselves, have tickets too. The ticket of a force names each replica's present wait for a leader, and the replica checks that.
A caller that gets no answer after confirming is told that the order may take effect. It can only if the directory's leader gets it within 5 s of the ticket, and never after a later order on its subject. So a `delete` that finds no share is now an order too.

A `create` of a share that exists is no order, but a deletion whose caller has given up must not strike what it returns. So the directory notes that a deletion has been asked for before its ticket is drawn, and both clients begin every `create` with `Keep`, which reads the latest directory.
If there is no note, no earlier ticket is valid. If there is one, the deletion gets 2 s to be confirmed, so that frequent creations cannot keep it out, and is then called off by an order. If the deletion has begun, the `create` waits for its end and makes a new share.
The check of how many shares a session has open is still made by the gateway alone, after the shares have been created.

**Cost.** An order takes one more round trip to the gateway and one more entry in the directory's log, and always makes a new version of the directory. Of operators' commands that overlap, one wins each round, and the others are sent again. An `open` costs nothing more.
Every `create` takes one more round trip and a read of the directory's log. At first it therefore [failed while the directory had no leader](create-needs-the-directory.md), even if the share existed.
A `create` whose share is deleted before it could be opened now fails as unavailable, where it used to create the share a second time.
The clients' protocol has `Ticket`, `Confirm` and `Keep`, and `Delete` has a name. The directory's log, checkpoint and entries of shares, and `ForceRejoin` between servers, have changed.

**Test.** `LateOrdersTest`, all of whose stories failed before the fix, and `ForcingTest.aForceThatIsHeldUpForLongIsIgnored`, which did too. `OrdersTest` and `orders.test.ts` hold the rules. The simulation's echoes and stale servers now replay orders as well.
On real servers, the first reproductions of the late `remove`, `move` and `create` no longer show. Seeds 360557, 7104440, 7105914 and 7107619 pass, but any change to the messages makes a seed another run.
`aDeletionThatTimedOutSparesTheShareThatAnotherProcessHasCreatedSince` was the expected failure. The two stories beside it have a creator who holds the share open, and `CrowdedOrdersTest.frequentCreationsDoNotKeepADistantDeletionOut` holds the 2 s.
The simulation's planners are held to the same rule.
The hostile clients now confirm their orders, or those would no longer reach the directory.

**Review.** A second person found four faults, and mended them:

- A Java caller that was interrupted, or had cancelled its future, was no longer waiting, but its order took a new ticket and undid a later one. The order now learns of that first (`LateOrdersTest.anOrderWhoseCallerStoppedWaitingDoesNotUndoALaterOne`, and its twin for `create`).
- A deletion that had timed out struck the share that the same connection had been given by `create` since. `Keep` has since replaced the first remedy (`aDeletionThatTimedOutSparesTheShareThatItsCallerHasCreatedSince`, `orders.test.ts`).
- A second gateway could deny an order that the first carried out. Both clients now report a confirmed order as unavailable, and never as denied (the client's `OrdersTest`, `orders.test.ts`).
- Deletions of a name that no share had made each other lapse, and 38 of 100 distant processes timed out. They no longer do (`CrowdedOrdersTest`). The other stories there held: 200 processes that create or delete one share, hundreds of creations at once, and a round trip of a second.

A third person attacked `Keep` and the note. They found no late deletion that strikes a created share, by reading, and 100 creators got through beside a deletion that waited for a move (`CrowdedOrdersTest`). `Keep` shares its read of the directory with all other requests of the server, as `locate` does.
`Keep` cannot keep a deletion out, but an older road could: anybody with the write right could order the deletion of an existing share as absent, again and again, and each order made the admin's ticket lapse. Such an order now has a subject of its own, to which only creations give way (`CrowdedOrdersTest.ordersThatSayAShareIsAbsentDoNotKeepItsDeletionOut`, which failed before).
With `Keep` made to do nothing, four stories of `LateOrdersTest` fail, but 200 s of harsh seeds did not, so only the stories guard it.
They also found that no sample could start while the directory had no leader, which [has been mended since](create-needs-the-directory.md).

A fourth person read the subject for absent shares, and found no order that wrongly lapses or survives by it.
