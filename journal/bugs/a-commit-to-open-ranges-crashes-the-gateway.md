# One large commit crashes a gateway whose clients have opened ranges

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of stress.

**How it showed.** A commit of 5 MB to a range that 100 consoles had open made a server of 512 MB run out of memory.

**Cause.** Each session kept its own filtered copy of the log entry, as with [opens](opens-of-a-large-object-crash-the-gateway.md).

**Fix.** The copy needs room first, by the same rule. An entry that lies wholly within the ranges is shared.

**Cost.** In such a burst, frames take turns, a beat apart.

**Test.** `CrowdsTest.aLargeCommitToOpenRanges`.
