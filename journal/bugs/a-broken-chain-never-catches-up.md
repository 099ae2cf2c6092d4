# A chain of overlapping writes never caught up after it had broken

Reports: none. Harm: broken promise. State: fixed.

**Found by** the seeded test of [blind writes beside turns](blind-updates-starve-beside-a-hot-rewriter.md), once the leader was mended.

**How it showed.** A process typed steadily, and a slow rival's turn had one link denied now and then. After the first such denial each later call took two attempts, after the second three, and so on, though nothing was in their way. The text fell ever further behind.

**Cause.** The links behind a denied one must fail, but they still counted as under way until their own denials came. A new call followed the last of them, and was followed in its turn. So the failure went on for as long as calls kept coming, and each break added another.

**Fix.** When an attempt fails, none of the links behind it can be followed any more. Later calls wait until the chain that is sent again reaches them, and then go together. Waiting is always safe, so the argument for the order is unchanged. Both clients do this.

**Cost.** The first denial of a chain walks along it once.

**Test.** Five of the eight seeds of `BlindWritesBesideTurnsTest.allKeystrokesCommitInOrderAndNoRewriterStarves` failed with only the leader's fix. `broken-chain.test.ts` failed without this one.
