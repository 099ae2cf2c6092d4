# Who judges a guard

**Status: current.**

## The problem

A leader compares bytes, and a program compares what it decodes. True guards failed on numbers (5 and 5.00), on defaults, and on strings that a constructor normalises: such a guard committed 1 time in 20 just after the write, and 20 in 20 half a second later.
The converse was wrong too. A guard for `"oslo"` passed on stored `"oslo"`, though the program read `"OSLO"`. Three patches had each covered one more kind of value, and the last made every false guard on a number wait 100 ms for a fresh view.

## Options

| Option | Why not, or why |
|---|---|
| The leader compares numbers by value, or writers store one canonical form | Neither knows a constructor or a default. |
| Every guard reads its key | It is right, but conflicts with every other field. Beside eight blind writers, a guard that read cut their rate from about 950 to about 300 commits a second. |
| Judge again on a fresh view (0.3.0) | It takes 100 ms, and a view that lags leaves only a guess. |
| **The denial carries the object, and the client judges it** | Chosen. No verdict rests on a view or a timeout. [The design](../../../docs/design.md#guards) has the steps. |

Smaller choices:

- **The object is taken during validation,** and not when the answer is sent. Later in the batch the guard could be false while the attempt's reads were already stale, and no moment would justify the abort.
- **The body runs again** for another form. Sending the same attempt with another guard would save that run, but would be a second way to make an attempt, for a rare case.
- **Objects of over 16 KiB are left out.** That limit was reasoned, not tuned: a thousand denials in flight then hold 16 MB. A false guard on a large object pays a second round trip.
- **A new kind of guard tells a missing field from a stored null.** The old kind takes them for one, but a list is read as empty in the one case and as null in the other. Reading the key instead would have made a true guard wait for the view. Old log entries keep the old kind and its meaning.
- **Values are compared by their decoded contents.** Encodings differ by what a record that was read carries along, and `equals` may go by an id alone. So parts that a version cannot see no longer make a guard false, just as they do not for `get` and a comparison.

A wrong first guess was that a match of the bytes needs no check. It does, for the converse. So the client decodes its own form once before it sends it, merged into its copy's object. If that fails, as when the copy lacks the object and the constructor rejects nulls, it asks for the object with guards that cannot hold, and a true guard takes two round trips.

## Figures

Three server processes with two groups, and four connections in one other process, all on four cores of a busy machine. The two builds ran alternately, six times each for the latencies and three for the claims. Latencies are the range of the runs' medians, and the slowest single call.

| | 0.3.0 | Now |
|---|---|---|
| A false guard on a number | 100 ms (223) | 2.6 to 4.8 ms (34) |
| The same on an object of 500 KB | 100 ms (261) | 6.8 to 10.4 ms (48) |
| A false guard on a string | 2.4 to 6.2 ms (16) | 2.3 to 3.8 ms (14) |
| A true guard | 3.2 to 5.5 ms (17) | 2.2 to 4.6 ms (19) |
| A true guard for 5, just after 5.00 was stored | 93 to 96 ms (262) | 6.6 to 9.7 ms (33) |
| Four workers each try to claim the same 100 jobs | 11.0, 11.3, 11.3 s | 1.24, 0.86, 0.79 s |
| The same, if a free job's owner is 0 | 0.77, 0.98, 0.89 s | 0.61, 0.93, 0.85 s |

The last row was measured first, and showed no gain, because 0.3.0 read the key of a guard for a possible default. Each job was claimed once in every run.

## What it costs, and what is left

Every guarded update decodes its object once or twice in the client. A denial is judged on the connection's loop, which so runs a record's constructor.

A constructor may work a guarded field out from other fields. If it is seen to change the field, the guard expects all fields. If it leaves the field alone on the copy's object, and would change it on the leader's, the guard passed on the stored value.
Nothing outside the constructor can tell what it depends on, and expecting all fields always would be the second option above. That wrong answer was [closed afterwards](../../bugs/a-guard-on-a-derived-field.md), by reading the constructor.
