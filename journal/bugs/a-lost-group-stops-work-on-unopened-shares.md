# A process whose open shares are all lost cannot use healthy ones that are not open

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A service had one share open, whose group was lost. Its transactions on an unopened, healthy share were refused as `STALE_VIEW`, or committed and waited out their deadlines.

**Cause.** A process that can reach none of its open shares holds its view still, as it seemed to have nothing to gain. But transactions on unopened shares use that view too.

**Fix.** In both clients, the lost shares leave the view once a group has confirmed a commit, or has answered a fetch while a transaction is in progress. Only such an answer shows that there is something to gain, so in an outage of the whole cluster a process still keeps its snapshot.

**Cost.** The first such transaction waits for the next pulse, a quarter of a second at most. The lost shares can then be read only in `lastWholeSnapshot`.

**Test.** `LostGroupTest.orUntilItUsesAHealthyOneThatIsNotOpen` failed before the fix. `lost-group.test.ts` has the same for TypeScript.
