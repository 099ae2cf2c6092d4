# Shortcuts in the TypeScript client

**Status: current.**

## The problem

A TypeScript process lost an attempt before each turn on a hot key, and then held the turn for six hops where a Java process takes four. Everybody who queues for the key waits for the holder, so one such process slows the Java ones too.

## What we did

It now has the design of the [Java client](../client/shortcut.md), class for class: `HotKeys`, `Shortcut`, `Shortcuts` and `Intake`. The stories of `ShortcutTest` are told again in `shortcuts.test.ts`. Four things differ.

- **Which addresses may be dialled.** Java dials whatever the leader's server advertises. A browser logs each WebSocket that fails, and no script can stop that, so a page behind a balancer would print an error every few seconds.
  We thought of trying once and remembering the failure, which still prints one error for each leader, and of no shortcuts in browsers at all. Instead a browser dials only addresses that it was given, and Node any. The option `shortcuts` overrides both.
- **Hints are counted, not timed.** A key has cooled if a grant comes with no hint since the request. Browsers round their clocks, so "since" is a count of hints.
- **Patience grows with distance.** A shortcut that is silent for half a second is given up. A page may be 300 ms away, so two of the main session's least round trips are added.
- **Damaged entries end the main session.** Entries from a shortcut are staged where the main session's are. If one cannot be applied, the next main frame would publish those before it, so the process starts a new session.

## What we saw

`hot-key.test.ts` has six Node processes take numbers from one object on three real servers, and kills the object's leader. In its first run, on a busy machine, they made 397 commits, 62 to 68 each. Every process used a shortcut
before the kill. After it, the three that were not connected to the new leader's server did. With a fault planted in `Intake`, which trimmed 2 ms too much, the test failed: 404 commits were confirmed, on 353 numbers.
We have not measured the handoff of TypeScript processes across machines.

## Two tests of shortcuts that failed

**A shortcut that lacks a share is dialled again at the next tick,** in both clients. During a move, the gateway on the new leader's server could name the share in a pulse while a turn was under way. The process then left that address alone for 2 to 4 s. In `MovingShareTest` one writer of eight went the long way for 3.7 s, and all made about 122 commits in a quarter of a second. Now all are on the shortcut within 0.75 s, and make 130.

**`hot-key.test.ts` needs a machine that is not starved.** It failed again with three of six processes on shortcuts, at a load of over 100 on 32 cores. At such a load we printed its progress every two seconds. The writers mostly made 5 to 20 commits a second, and a key gets hot only above 20 requests a second. So shortcuts were used in bursts, and all six counts crept past the test's 25 together. 79dd86aae did the same, and both timed out. At a load of about 60 the test passed in 10 s. In the run of 79dd86aae the lead of two other groups also moved after `status` had said that the cluster was settled. Either could give three of six, and we do not know which did. The test is unchanged.
