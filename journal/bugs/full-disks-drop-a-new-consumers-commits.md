# Full disks drop a new consumer's commits

Reports: full-disks-drop-a-new-consumers-commits. Harm: lost data. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** A consumer was created while no disk had any room for history. It got none of the commits that followed, and an error.

**Cause.** The stores went on dropping blocks for the half second until they heard of it. So it was lost from the start, and held nothing back.

**Fix.** The gateway answers a new consumer only once a holder of each group keeps new blocks, and first moves it to where those begin.

**Cost.** Creating a consumer asks the stores once more, and takes up to half a second longer on such disks. If the gateway dies within that time, or the stores do not answer, the consumer starts with the error of a gap.

**Test.** `FullDisksTest.aConsumerThatIsCreatedOnFullDisksGetsAllLaterCommits`.
