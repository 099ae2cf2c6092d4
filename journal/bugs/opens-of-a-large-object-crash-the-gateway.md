# Many opens of a share with a large object crash the gateway

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of stress.

**How it showed.** 800 consoles opened a share with one object of 900 KB, and a server of 512 MB ran out of memory.

**Cause.** Each session copied the object into a section of its own, and kept that while it left in fragments. Nothing counted it in its first second.

**Fix.** A frame asks for room before it copies anything of over 16 KB, and otherwise waits. Its section counts from the start, in the account that `OldCopies` keeps for folds.

**Cost.** In such a burst, frames take turns, a beat apart.

**Test.** `CrowdsTest.opensOfALargeObject`.
