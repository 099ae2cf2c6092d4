# A planned restart aborted a long call

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** a recorded run with three groups, in which two Java calls that were declared long were aborted as `CONFLICT`.

**How it showed.** A thread ran one long call after another, beside quick writers of the same entry, and a server was stopped. The simulation gives the same abort if the call's gateway stops late in its turn, and its leader stays.

**Cause.** After a slow turn, its keys rest from slow turns for twice as long. The call had waited for the rest of the call before it, lost its turn with its gateway, and was then put off by the rest for that very turn. The two rests outlasted its deadline.

**Fix.** A rest does not put off the long call that caused it, unless that call overran its turn, or has just been spared another rest.

**Cost.** A long call that loses once can have two turns in a row, and so half of an object's time where it had a third.

**Test.** `LongCallsInRestartsTest`, which failed without the fix.
