# A TypeScript put under a new key misses a type that the first entry has just been given

Reports: a review. Harm: broken promise. State: fixed.

**Found by** a review of [the fix for racing writes](a-blind-typescript-write-races-a-change-of-type.md).

**How it showed.** A newer program stores a decimal in a map's first entry. Before that commit reaches an older program, the older puts 0.25 under a new key. It stores a float, where a moment later it would have stored a decimal.

**Cause.** The client takes the types from the first entry of its snapshot, which does not count as read. The leader compares a write only with the object that it replaces.

**What it does not do.** Nothing that was stored is changed or lost. The result is that of the put coming first, so the newer program meets one more entry of the kind that it must convert anyway.

**Fix.** From version 10, an attempt declares each collection that it has sampled, with the types that it saw there (`Guard.SampledTypes`). The leader denies it as a conflict if the first entry has been written since the snapshot, and has a further type that one of the writes may have lost. The next run samples again, also in a share that is not open.

Counting the first entry as read would have made all blind puts and appends conflict with its writers. Leaving out the types that were seen would have starved a program whose shape allows the difference.

**Cost.** TypeScript's appends and puts under new keys carry a guard, and so leave the leader's quickest path. The leader looks up the first key for each. A deliberate change of type runs once more if it races such a write.

**Test.** "So does a put under a new key, if that decimal is in the first entry" and the two after it in `edits.test.ts`.
