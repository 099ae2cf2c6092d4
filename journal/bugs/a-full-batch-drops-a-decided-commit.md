# A full batch drops a decided commit, and its shares stand still

Reports: none. Harm: hang. State: fixed.

**Found by** a stress check, by reading, and then shown on real servers.

**Cause.** What was due at an appointment went into a local queue, of which one batch was proposed. The rest was lost.

**Fix.** Batches are proposed until that queue is empty. An invariant compares the count of unproposed items with the queues. `status` names an attempt that stays undecided for 5 s.

**Test.** `BatcherTest.everyAppointmentIsKeptThoughMoreAreDueThanABatchTakes` and the test after it, and `LongUndecidedTest`. The [simulation finds it](../decisions/store/leaders-term.md) too.
