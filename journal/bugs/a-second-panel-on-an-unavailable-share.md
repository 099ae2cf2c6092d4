# A second panel on an unavailable share takes the page down

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A page had a share open whose group was down. A second component called `useShare` for it, waited 10 s and threw, which unmounted the panels of the healthy shares too.

**Cause.** `holdAgain` looked for the share in the latest snapshot, which leaves an unavailable share out, so the hook asked the cluster.

**Fix.** It looks among the shares of the session. The Java client has no such call: its `open` promises a current copy, and rightly waits.

**Cost.** None.

**Test.** "a component that mounts meanwhile gets a handle on it at once" in `lost-group.test.ts`, which failed before.

**Review.** A tester reran the first case in Chromium on five real servers. The second panel mounted during the outage, and the healthy panel stayed. It showed a new commit once the group was back, also in a page whose first panel had been unmounted meanwhile. The deletion of such a share was only read. Nothing was found.
