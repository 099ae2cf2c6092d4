# A presence that ran out before its page had seen it never returned

Reports: two testers. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises, and the tester of the clients.

**How it showed.** A page's link broke for 7 s just after `usePresence` had sent its acquire. The page connected again, but had no entry until its component was mounted anew.

**Cause.** The hook tried again only after a failure, or when a render saw the key change. The entry had come and gone within one frame, and the call ended as committed.

**Fix.** After an acquire has returned, the hook tries again each second until a render has seen the key taken, by itself or another.

**Cost.** A render that is over a second late costs one more transaction.

**Test.** `presence.test.ts`, which failed before the fix.
