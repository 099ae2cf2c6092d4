# A delete does nothing while its answers are cut off

Reports: K36. Harm: hang. State: no bug.

**Found by** [the ninth check of the promises](../runs/0.4.0/checking-the-promises-9.md), whose scenario `repeated-delete` did not finish in six runs.

**Cause.** A delete takes effect only once its caller has confirmed it with a ticket, so that [an order whose giver has gone](late-orders.md) does nothing. The gateway gives that ticket after the share's group has noted the order. The scenario freezes that group's leader, and cuts the answers off before it thaws it. So the ticket never arrives, and the scenario waits for a deletion that must not happen yet.

**Evidence.** Seed 8402 stopped at the same line on real processes. In a copy of the scenario that heals the cut there, the call was still waiting, then returned true, and the share was gone.

**Test.** `UnansweredDeleteTest` cuts the answers off after each step. Its second story demands what the scenario was written for: a delete whose last answer is lost returns true, and spares a later share of that name.
