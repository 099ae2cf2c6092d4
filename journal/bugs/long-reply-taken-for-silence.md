# A long list of shares costs a slow process its session

Reports: K19. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A list of 3,000 names needs 3.5 s on a link of 256 kbit/s. The process dropped its session five times, and failed at the deadline.

**Cause.** The reply was one packet, and a client hears nothing of a packet until it is whole.

**Fix.** A packet whose replies are long for its link leaves as `PacketPart`s, and both clients take each as a sign of life. That holds for any kind of reply. The parts all leave at once, so the order of messages is as it was. Verdicts and frames still wait behind them.

**Cost.** A new message in the client's protocol, and one more copy of such packets at each end.

**Test.** `SlowLinkLimitsTest.aLongListOfSharesIsNotTakenForSilence`, which is the first reproduction, and "a long list of shares is not taken for silence" in `slow-link.test.ts`. Both failed before the fix.

**Review.** A second person read both ends for receipts, order and torn parts, and found nothing. Parts belong to their session, receipts count them as they were sent, and the gateway's record of packets is bounded. A process puts no bound on the parts that it joins, as on the frames of its gateway. The browser tests pass.
