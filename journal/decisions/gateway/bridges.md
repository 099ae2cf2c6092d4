# How does a view go on while its new gateway copies the shares?

**Status: current.**

## The problem

A process that loses its gateway has all its objects, and needs only the entries after its view. But a frame needed the hub's copy of each share, so [views stood still](../../bugs/a-reader-of-all-shares-stands-still.md) for 5.4 s with 40 MB to copy, and for up to 94 s with 700 MB.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Faster copies | The receiving gateway's lane was running or waiting to run all the time, with a hundred handshakes and a compiler beside it. And the wait would still grow with the data |
| Rewind the group's feed | Closed times have been shown for the other shares, and the feed never goes back |
| Let the loading share have a tail that begins in the past | Its entries would go to the base, the tail or both, by the index of each chunk. That changes the rules for every copy |
| Ask for each share's past by itself, as after a move | The replica reads all the group's entries for each share, which is some 20 MB in the port |
| **A bridge: a second tail beside the copy, fetched for all waiting shares at once** | The copy's rules stay as they are, and a bridge that fails or is in the way is simply dropped |

## The design

A lane that lacks a share's copy notes its view on the tap. In its next tick the hub makes a `Bridge` for each such share, so a copy that takes less than a tick mostly needs none. The bridge takes the share's entries from the hub's present index on. The replica that feeds the hub sends those before it, in pages that go back until half a second before the oldest view. A page has about 512 KB, and the replica reads about 4 MB for it at most.

`Bridge` has the argument. It rests on three checks in the replica: its history has the hub's bookmark, its steps have no gap, and the share has been in the group since before the first of them. A move that is called off forgets when the share had arrived, so such a share gets no bridge until it moves again.

A frame takes the copy's own tail if that reaches back to the view, and else the bridge. The bridge stays for three seconds after the copy, so that no view needs a net change between the two. It is never used where a frame reads the base: for a fresh copy, a join, or a check of forms.

## Measured

[`MoveTime.java`](fast-copies/MoveTime.java) kills or freezes the gateway of a reader of 400 shares, of 165 MB in all, while another process moves amounts between them. All seven processes shared four busy cores. It is one run of each.

| Longest stand of the view, s | Killed | Frozen |
|---|---|---|
| Before | 1.96 | 3.85 |
| With bridges | 0.80 | 1.05 |

The amounts added up in every snapshot, and none went back.

The simulation has a new fault, `ColdGateways`, in a quarter of its spells of faults. Of 340 new seeds, 100 of them harsh, none failed. A counter in a patched build showed that in 27 of them a bridge gave entries for a view while the copy was missing, in 10 after it had come, and in 2 for a share that had moved. In 42 the pages had entries, and in 47 there was a second page. With the pages' entries left out, the checker fails the second seed of `BridgedViewsTest`.
