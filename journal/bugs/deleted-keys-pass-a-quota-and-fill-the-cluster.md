# Deleted keys took a share sixty times past its quota

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of running a cluster.

**How it showed.** A job replaced its 400 results under new keys in each commit. Its share took 60 MB of a quota of 1 MB, and the cluster was full for everybody.

**Cause.** The quota left out the deletes that a share remembers for a minute.

**Fix.** They count beyond a quarter of the quota. That allowance lets objects move within a share that is at its limit, and lets a delete make room at once.

**Cost.** A busy queue needs a quota that has room for a minute of its keys.

**Test.** `QuotasTest.theKeysThatAShareHasLatelyLostCountBeyondAQuarterOfItsSize`.
