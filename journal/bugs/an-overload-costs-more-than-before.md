# An overload costs more than in 0.5.0

Reports: none. Harm: broken promise. State: open, without a test.

**Found by** [the comparison with 0.5.0](../runs/0.6.0/against-0.5.0.md#the-port), on quiet cores.

**For users.** Under twice the load that a cluster can carry, it commits only 55 to 82% of its capacity, and is normal 11 to 13 s after the overload ends.

**What is known.** In the same runs 0.5.0 kept 92% or more, and was normal after 2 to 3 s. The cause is not traced. A queue now keeps each call for as long as its deadline allows, so that [a change of leader refuses none](../decisions/client/refusing-by-the-queue.md), and on a busy machine the collector spent much time on those calls. The runs include `4b0d62c38`, which throttles less, but a busy machine had kept only 68% before it.

`peak --scale 0.25 --gateways 3 --fault overload` shows it. It has no test, since it takes real processor time and a real collector.
