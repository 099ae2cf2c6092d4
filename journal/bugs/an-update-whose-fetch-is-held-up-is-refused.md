# An update whose fetch was held up was refused

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the new order of writes, in a test that had become weaker.

**How it showed.** In TypeScript, two updates of one field in an unopened share overlapped, and the first one's fetch was held for a second. The second committed, and the first was refused. On 0.6.0 both committed in order.

**Cause.** The first run was stopped to fetch a sample of the map's keys, and took its seat at that sample. Its leader answered other questions, so later calls took it for stuck.

**Fix.** A run that a fetch stops also takes a seat at the entry that it was about to write. Later writes of that entry then wait for as long as it takes.

**Cost.** None that we could measure.

**Test.** "And the one whose fetch is held up commits too" in `write-order.test.ts`, which failed without the fix.
