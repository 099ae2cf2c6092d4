# Some calls go on failing after an outage at full load

Reports: K11. Harm: hang. State: fixed.

**Found by** [the run on 500 machines](../decisions/verify/crowd.md#on-500-machines).

**How it showed.** Of the 315 processes that had been cut off, 64 still had stale views 37 s after the heal, and 3 to 4% of all calls failed. Every copy became current once the load had stopped. The members' logs were not kept, and the rehearsal on 45 machines did not show it.

**What was found.** The simulation shows two mechanisms that fit, and both are fixed.

- [The cut scatters processes](a-cut-scatters-processes.md) over gateways that must copy their shares. For 315 processes that is up to 3 GB. A busy group hands out 32 MB a second, and lifts that limit when the load stops, which is when the views became current. With a fifth of the port's data, that kept views stale for 16 s.
- [A session whose way gets longer](a-longer-way-leaves-a-view-behind.md) carried only 8 KB in each round trip from then on.

**What does not fit.** Slow copies should have freed a few processes each second, but the count only fell from about 70 to 64. All stores lost power meanwhile, which accounts for 15 of those 37 s. So we do not claim to have found the cause. No real processes were run behind delaying proxies.

**The run was repeated** with those fixes and [faster copies](../decisions/gateway/fast-copies.md), on 500 machines at full load. Of the 308 processes that had been cut off for 34 s, 15 were stale a second after the heal, and at most 4 a second later. That is one run, and it does not say which change did it.

Shorter stalls remain, and we have not found their causes. When processes were referred back to the two healed gateways, 16 and 28 s after the heal, up to 64 views were stale at a time, for 1 to 4 s. And 5 s after a store had returned as a follower, about 130 were stale for 5 s. The host of one healed gateway withheld half of its three cores meanwhile, and each move costs it two handshakes. The logs cannot tell whether that was all.

Two runs on one machine that did not recover from an overload have [their own page](overloaded-stores-leave-outcomes-unknown.md).
