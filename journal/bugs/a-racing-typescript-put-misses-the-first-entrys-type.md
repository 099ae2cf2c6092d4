# A TypeScript put under a new key misses a type that the first entry has just been given

Reports: a review. Harm: broken promise. State: open.

**Found by** a review of [the fix for racing writes](a-blind-typescript-write-races-a-change-of-type.md).

**For users.** A TypeScript put under a new key can store a float or a string just as another program gives that field of the first entry a decimal or another type.

**How it showed.** A newer program stores a decimal in a map's first entry. Before that commit reaches an older program, the older puts 0.25 under a new key. It stores a float, where a moment later it would have stored a decimal.

**Cause.** The client takes the types from the first entry of its snapshot, which does not count as read. The leader compares a write only with the object that it replaces.

**What it does not do.** Nothing that was stored is changed or lost. The result is that of the put coming first, so the newer program meets one more entry of the kind that it must convert anyway.

**What a fix takes.** None has been tried. Counting the first entry as read would make all blind puts and appends conflict with its writers. Otherwise the leader must find and compare the first entry for each new key.

**Test.** "So does a put under a new key, if that decimal is in the first entry" in `edits.test.ts` is expected to fail.
