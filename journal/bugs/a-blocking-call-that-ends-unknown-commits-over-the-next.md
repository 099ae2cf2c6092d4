# A blocking call that had ended as unknown committed over the thread's next

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the new order of writes.

**How it showed.** A Java thread made only blocking calls. Its put ended as unknown while the connection's bytes were held up. Its next put of the entry was confirmed, and then the first arrived and replaced it.

**Cause.** Such a thread kept no order, since its calls were thought never to overlap. An unknown one does.

**Fix.** Every call takes a place.

**Cost.** Blocking calls now mark what they write, as asynchronous ones do. That has not been timed. They also share [the wait for a lost group](an-unknown-call-blocks-its-entry-while-another-group-is-lost.md).

**Test.** `WriteOrderTest.soIsABlockingOne`.
