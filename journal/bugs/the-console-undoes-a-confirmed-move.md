# The console calls a move visible, and draws it in its old slot

Reports: T4. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** The link broke between a move's verdict and its frame. The log said "Durable and visible", and the container went back to its old slot.

**Cause.** The console ignored `outcome.visible`, and took the answer of `resolve` for visible too.

**Fix.** A confirmed move is drawn at its target until the snapshot's time has reached the commit's. From then on no snapshot has the container in its old slot. The log says "visible" only if the outcome does.

**Cost.** None.

**Test.** `console.test.ts`, "a confirmed move that the page has not received stays at its target", in Chromium, which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
