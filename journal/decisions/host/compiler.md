# The compiler, and why a server is slow at anything new

**Status: current.**

## The problem

In every overload the rate fell by a third to a half for a few seconds, and then came back by itself. We summed each kind of thread's processor time every second. In those seconds **the three servers' compilers
took 5 to 6 of the 16 cores**, where a moment before they had taken one. The JVM's log showed why: dozens of methods were thrown away at their first meeting with a new case, such as a second class at a call
or a branch never taken. Each had inlined so much that compiling it again took some 40 ms (from 60 compilations a second on 2.5 cores), and meanwhile it ran as slow, profiling code.

A start is the same on a larger scale. For the first six seconds of the load, their compilers took 5 to 7 cores. We expect a failover to be alike, as a follower has never run a leader's code.

## Options

`peak --scale 0.05 --fault overload` on 16 cores, while builds ran on others. The compilers' time is for the whole run, with loading, and counts only threads that lived for a second.

| The servers' options | Their compilers, core-seconds | Most cores for compilers in the overload, the driver's too | Runs |
|---|---|---|---|
| Default | 131; 140 | 6; 8 | 2 |
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 125 | 7 | 1 |
| **Less inlining** (`FreqInlineSize=120`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) | **54 to 65** | **2 to 3** | 9, the later ones with other changes too |

**Our first guess was the traps, and forbidding them did not help.** We suppose that overload also makes code hot that has hardly run, which then must be compiled either way. Smaller units make both kinds cheaper.

We feared slower code. `moves` on 16 cores, in turn, measured for 6 s after 14:

| Commits a second | In the first 5 s | In the next 5 s | Measured |
|---|---|---|---|
| Default | 17,150; 18,815 | 60,056; 57,409 | 72,010; 65,010 |
| Less inlining | **34,377; 32,100** | 67,756; 64,228 | 74,313; 64,953 |

So it is no slower, and is up to speed sooner. We tried only this one set of values, and did not separate the three.

## The choice

Every server gets those options (`JitOptions`), and an operator's own come after them and win. Clients keep whatever their application chooses. The guide recommends the same options, and [the benchmark's drivers have them](../client/a-starved-client.md).

Not built: running real load in the [warm-up](returning-servers.md) until it is compiled, which would add many seconds to each start and still teach the compiler a toy's habits; and JDK 25's cache of profiles, which needs a training run for each release and JDK.
