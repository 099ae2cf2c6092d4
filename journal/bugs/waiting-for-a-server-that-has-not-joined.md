# The steps for adding a server do not wait for it to join

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A script started a new server and ran `status --wait`, as the guide said. That ended at once with "3 servers. All is well", before the fourth had joined.

**Cause.** The steps were wrong. No cluster can know of a server that has yet to reach it.

**Fix.** The steps now wait for the new server's `/ready` first, as those for replacing a server do.

**Cost.** None.

**Test.** None, as no code has changed. The tester ran the new steps twice, and the command waited for the moves.

**Review.** A tester read the new steps beside the report, and found no fault. They were not run again.
