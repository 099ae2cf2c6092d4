# True answers over HTTP

**Status: current.**

## The problem

Three ordinary uses of HTTP went wrong under default settings. [A resent commit](../../bugs/an-http-resend-is-told-nothing-was-written.md) was told that nothing was written, [a listing](../../bugs/http-pages-show-a-container-twice.md) showed a container twice, and [a move](../../bugs/an-http-batch-drops-a-field-that-a-neighbour-has.md) dropped a field. The options below were weighed on paper, and only the chosen ones were built.

## The answer to a used id

| Option | Why not |
|---|---|
| 200, as for the first request | The cluster keeps no digest of the body, so another body under the id would read as a success |
| 208, or a 3xx | `isSuccessful()`, `raise_for_status()` or `curl -f` take those for a success too |
| 409 or 422 | Scripts, and our own manual until now, take each 4xx for "nothing was written" |
| **508, with the first commit's fate** | Chosen. Scripts already take a 5xx for "it may have committed". A proxy may count it against the gateway's health |

The first idea was to resolve an id only when the client finds it used. That misses one order: the resend overtakes the first request, and is aborted at the gateway that minted the id, which fences nothing. The first request then reaches another gateway, adopts the id, and commits after the caller has been told 409. So every abort and refusal resolves its id before its body gets an `outcome`. That costs each 409 a resolution, and a record in each group for an hour.

There are two exceptions, whose bodies have no `outcome`. A 429 or 503 resolves nothing, as that would feed an overload. And a resolution needs every group, so an abort waits only 2 s for it.

## Cheap ids

An id from another connection must be [adopted](../store/adopting-ids.md), which takes three rounds and every group. Curl has a connection for each request, so compulsory ids would have stopped all its commits whenever any group is down. The rule that a minter spends an id once is kept by a process, and need not be kept by a connection. So `UnusedIds` keeps it for the whole gateway, and only an id from another gateway is adopted.

We did not put the next id into each answer. An id ages from its birth, and a script that commits once in two hours would always hold an expired one.

## Pages

Leaders keep no old versions, but each extract says between which times it holds. So `next` carries a time, and needs no state in a gateway. Serving the old moment from the history would work under any load, but takes a replay for each page. We first thought that failing is enough, given `whole=true`. [It is not](../../runs/0.6.0/trying-http-and-tokens.md), so a page that has changed now takes that replay.

## Unknown fields

The old check traced single fields through a commit, and any equal field passed for a move. Now a removal needs names or a copy of the whole record. The names may come from `knows`, or from the value that takes the record's place, so that reading, changing and putting a record still needs nothing.

Those two excuses must not add up. In a swap, the script passes container B on unchanged, and rebuilds A without its hazard. B's copy excuses B's removal, and B also names the hazard in A's old slot. So a value excuses one removal: once it serves as a copy, the record that it replaces needs a copy of its own.

Inside a list, set or map, equal elements cancel, and the rest are paired in their order if as many come as go. Copies are not followed from one field to another, so such a move needs `knows`.

We expected 60 lines. The comparison has about 120, and the account over a commit about 230, since it must not hold the replaced objects, which can be gigabytes. A commit in which no removal needs a copy stays blind, under the leader's guard of known fields. Otherwise its keys count as read, and without conditions its body runs twice.

## What it costs

Medians in milliseconds from Python, against three servers of each release on four busy cores, in three alternate rounds. The times of 0.6.0 include the request for the id, which took 0.2 to 0.7 ms. The large commits ran once in each round.

| Commit | 0.5.0 | 0.6.0 |
|---|---|---|
| A put | 7.0, 3.7, 3.3 | 8.0, 4.1, 3.9 |
| A put with an id from another gateway | 3.9, 3.0, 2.9, with no id | 8.2, 6.4, 5.7 |
| A move without conditions | 5.8, 3.5, 3.1 | 7.3, 4.7, 4.1 |
| A false condition | 4.5, 3.8, 3.6 | 7.1, 5.9, 5.4 |
| 10,000 puts | 358, 350, 308 | 399, 313, 322 |
| 5,000 moves | 242, 264, 216 | 404, 361, 392 |
| 5,000 deletes, which now look at what they remove | 63, 73, 74 | 128, 113, 138 |

While one container moved about 40 times a second in a map of 3,000, 26 of 30 listings by pages got 409, and the other four were right. All 30 with `whole=true` were right.
