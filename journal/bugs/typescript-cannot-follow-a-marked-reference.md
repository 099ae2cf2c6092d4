# TypeScript throws a RangeError for a dead reference that was imported or restored

Reports: none. Harm: broken promise. State: fixed.

**Found by** a rerun of the script for [a revived reference](a-share-restore-revives-a-dead-reference.md).

**How it showed.** `follow` threw "9007199254740992 is no whole number from 0 to 2^53", and not a `ShareDeletedError`, if the target's share was not open.

**Cause.** Such a reference may have the generation 2^53 - 1. A fetch sends the generation plus one, which is no safe integer.

**Fix.** The sum is written as a `bigint`.

**Cost.** None. The bytes are the same.

**Test.** "a reference that an import has marked as dead leads to a deleted share" in `remote.test.ts`, which failed before the fix.
