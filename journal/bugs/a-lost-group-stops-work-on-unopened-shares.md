# A process whose open shares are all lost cannot use healthy ones that are not open

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of a Java service.

**How it showed.** A service had one share open, whose group was lost. Its transactions on an unopened, healthy share were refused as `STALE_VIEW`, or committed and waited out their deadlines.

**Cause.** A process that can reach none of its open shares holds its view still, as it seemed to have nothing to gain. But transactions on unopened shares use that view too.

**Test.** `LostGroupTest.orUntilItUsesAHealthyOneThatIsNotOpen` is expected to fail.

**For users.** While all of a connection's open shares are unavailable, its transactions on healthy shares that are not open fail too.
