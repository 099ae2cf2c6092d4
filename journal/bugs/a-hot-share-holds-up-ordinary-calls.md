# A process's calls on a hot share got its ordinary calls refused

Reports: none. Harm: broken promise. State: fixed.

**Found by** a run of full `peak` on 500 machines.

**How it showed.** In five calm minutes, 97,000 ordinary calls were refused as overloaded, though their median took 47 ms. Only the 40 services that also write the hot berth had hundreds of failed calls. One made 55 commits a second, of the 375 that it was offered.

**Cause.** Calls that await turns count against a process's limit, up to three quarters of it, so that new work does not feed a convoy. After a slow moment that limit is about 50 for such a service, and its five hot calls a second each waited for 4 to 9 s. So they left a dozen places for all else. The rate fell, and with it the limit's minimum.

**Fix.** In both clients, up to 100 calls that await turns in one share no longer count. A convoy of ordinary keys spreads over many shares, or is longer, and still does.

**What is left.** The run has not been repeated, and neither has `peak --fault overload`.

**Test.** `BesideAHotShareTest`, in which 895 of 1,700 ordinary calls failed, and now the slowest takes 0.5 s. `limiter.test.ts` has the rule.
