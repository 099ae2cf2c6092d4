# Calls that wait for the executor have no deadline, and an overload then commits nothing

Reports: L2. Harm: hang. State: fixed.

**Found by** the tester of load.

**How it showed.** At twice the rate that the executor could run, nothing committed until 50 s after the overload had ended.

**Cause.** A new call went to the executor before the loop knew of it, and its body was run however late.

**Fix.** At most 256 new calls wait for the executor. The rest wait in the admission queue, which keeps deadlines and refuses an overload. No body is run after its deadline.

**Cost.** In a burst of over 256 calls, the later ones pass through the loop before they run.

**Test.** `BusyExecutorTest`, both of which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person offered about five times what two threads could run, for eight seconds on a real cluster, with a quarter of the calls on one key and a deadline of 2 s. Calls committed throughout and just afterwards. The latest ended 1.6 s after its deadline, as one that has been given to the executor waits for a thread first.
