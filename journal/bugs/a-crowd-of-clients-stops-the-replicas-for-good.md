# A burst of clients passes for a failed disk

Reports: none. Harm: hang. State: fixed.

**Found by** the tester of disks and outcomes.

**How it showed.** 15,000 clients came within three seconds to servers that could open 6,000 files. The replicas stopped for good with "Too many open files".

**Cause.** Sockets counted against the limits only once a busy lane got to them. The log's next open then failed, and any failure counted as the disk's.

**Fix.** The port stops accepting at 2,304 sockets beyond `limits.connections`. A file that cannot be opened for want of descriptors is waited for, with a warning.

**Cost.** In such a burst, newcomers wait in the system's backlog, other servers included. The lack is known by the system's English text, as the JDK gives no number.

**Test.** `PortTest.whileTheLanesAreBusyACrowdTakesOnlySoManyFiles` and `FileDescriptorsTest`.
