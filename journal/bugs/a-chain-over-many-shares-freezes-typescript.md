# A chain over many shares froze a TypeScript process

Reports: a tester. Harm: hang. State: fixed.

**Found by** a tester of the clients. No release had it.

**How it showed.** Thirty overlapping calls each put one entry in each of 400 shares. The event loop stood still for 10 s, and 29 calls ended as unknown or were refused.

**Cause.** For each part of an attempt and each of its links, the client searched all its shares for the part's name. That grows with the cube of their number.

**Fix.** It looks the name up once for each part, as Java does.

**Cost.** None. The same calls all commit, with 2.6 s of processor time where they took 10.7 s. Release 0.6.0 takes 2.1 s.

**Test.** "A link over many shares looks each of them up only a few times" in `write-order.test.ts`, which failed without the fix.
