# A server whose disk hangs answers no admin command

Reports: H5. Harm: hang. State: fixed.

**Found by** the reviewer of the host.

**How it showed.** A server's fsync hung while it saved the directory. `status` and `drain` through it timed out, and through another server `status` said that it did not answer.

**Cause.** Admin commands, reports and the planner used the loop that saves the directory for their slow work.

**Fix.** They have a loop of their own, which never touches the disk.

**Cost.** One more thread in each server.

**Test.** `AilingDiskTest.aServerWhoseDiskHangsStillTellsTheStatus`, which is the first reproduction, and failed before the fix. On a real server whose fsync hangs, `status` and `drain` now answer.

**Review.** A second person reran the case on real servers. `status` named the disk through that server and through another, and `drain` answered. Nothing else was tried.
