# One doubt freezes or empties the map of the console

Reports: T2. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** With one slot in doubt, a confirmed move jumped back, or the map showed no containers, while the page said that it was live.

**Cause.** One query scanned all shares, and a scan fails if any key is in doubt.

**Fix.** `survey` reads such a share slot by slot, and the map marks the slots in doubt. It also skips unavailable shares within the same query. A crane's schedule that cannot be read says so.

**Cost.** None.

**Test.** `console.test.ts`, "a slot in doubt is drawn as that", in Chromium, which failed before the fix. Both first reproductions are gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
