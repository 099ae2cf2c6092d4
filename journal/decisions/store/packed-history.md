# Fewer bytes for the history and the checkpoints

**Status: current.** It changes how [history](history.md)'s blocks lie in their files, and nothing about what they hold.

## The problem

At full `peak` on real machines, each store wrote about 80 MB/s to the disk that every commit waits for. The goal is 40, and the prototype writes 11.
The history was 34 of those, or 560 bytes a commit, since a record has the whole object before each change. A checkpoint of 800 MB every 24 s was 33 more, and the log about 15.

## The roofline

These are bytes for a commit of `peak`, and MB/s at 60,000 commits a second.

| | Before | The floor | Now |
|---|---|---|---|
| The log | 250; 15 | About 160, without the names, and the id and time that each entry repeats | The same. Packing it would be on every commit's way |
| The history | 560; 34 | About 320, if each record is to be read by itself: the feed gives whole objects, and 270 bytes of a container and its slots are random | About 360; 22 |
| Checkpoints | 33 | Their size over their distance. The distance is what a restart replays | 18 |
| In all | 82 | | **55 by this count, and 62 to 65 on real machines**, where the run before had 92 on the leader |

**So the goal of 40 is missed, and the history is a third smaller and not half.** With a history that needs nothing but itself, and a log of 15 MB/s, checkpoints would have to write under 6 MB/s. That is one every 140 s, and a restart that replays 2 GB.

## The history

Only `Segment` knows the packed form. Recorders, readers, backups and other stores see the same bytes as before, so a store of 0.5.0 can fetch from one of 0.6.0, and a cluster packs only once it has switched to version 11.

- **Frames.** The bytes between two values, such as a field's name and length or a commit's label, are spelled out once in a block.
- **Long values** of 128 bytes or more that the block or its file has already are replaced by their place. That is what spares the untouched part of an object.
- **A file stands for at most four times its size.** Without that limit, small updates of a megabyte would let 32 GB stand for terabytes, which a new replica fetches unpacked before a move may end.
- A block stays plain if that is shorter, as with a lone commit. Later blocks can still refer to it.

[Repack.java](packed-history/Repack.java) writes and reads a real history again. These are the ranges of three rounds on a busy machine, for one commit.

| | Bytes | Writing, µs | Reading, µs | Garbage in writing |
|---|---|---|---|---|
| **`peak` with 61,500 containers** | | | | |
| Plain, as it was | 553 | 0.64 to 0.69 | 0.53 to 0.58 | 780 |
| Plain, with a buffer that is used again | 553 | 0.57 to 0.62 | 0.46 to 0.60 | 230 |
| Packed within blocks | 390 | 1.33 to 1.36 | 0.71 to 0.82 | 350 |
| And with places in the file | 262 | 2.0 to 2.1 | 1.2 to 1.5 | 530 |
| **`moves`, which rewrites its payloads** (an earlier form of the packer) | | | | |
| Plain | 602 | 0.70 | 0.66 | |
| Packed | 429 | 1.9 to 2.0 | 0.84 to 0.94 | |

The full port meets a container again far less often: for 9% of the commits in a file of 32 MB ([repeats.py](packed-history/repeats.py)). The 360 bytes follow from that, and from its larger blocks. They were not measured by themselves.

**It costs processor time.** The history's thread takes 0.8 to 0.9 µs more for a commit of `moves` on each replica, and on real machines it went from 14% of a core to 20%. Reading a commit takes that thread about 0.3 µs more at the full port's rate of repeats, and 0.8 at the small one's.
A consumer that catches up takes about 3 µs for each in all, so we expect a tenth. That was not measured from end to end. A history that comes from the disk is read a third sooner.

| Not chosen | Bytes | Why not |
|---|---|---|
| Files of 128, 256 or 512 MB | About 325, 285 or 265, by the model | The first read of a file checks all of it, and so does a start. That would hold up all feeds for a second. Each repeat also costs a read of the file, in writing and in reading |
| LZ4, in blocks of 64 KB | 365 for our 390 | It does nothing for a large object, which has a block to itself, and it would be a new library with native code |
| zstd at level 1 | 347, in pieces of one block | 135 MB/s on that machine, or 4 µs a commit |
| Only the overwritten fields | About 170 | The feed gives whole objects. A reader would need every object as of its position, which is a copy of the store for each consumer |
| Short values from earlier in the block | 370 for 390, most of it from the small port's repeats | Three more hashes for each commit |

## Checkpoints

A replica already rested after a checkpoint, but only until its log had 4% of the heap, which on the real machines was just the usual threshold of half a checkpoint. The log may now grow as large as the checkpoint, by a quarter of the heap's free room at most.
For the port that doubles the distance. With a checkpoint of 534 MB and a heap of 10 GB it grows by only a third, and the checkpoints' thread took 1.5 µs a commit for 1.9 to 3.0. A replica also rests after its start, when it has a backlog.

**This costs a restart** 180 MB more log on average for the port, and 340 at worst. That is 0.8 and 1.5 s on six quiet cores, about what [the parallel restart](parallel-restart.md) has gained. We chose the gain that is there all the time. To trade it back, drop the second term of `Checkpointer.restingThresholdBytes`.

Incremental checkpoints were not built. In 24 s the port changes a third of its objects, so halving the bytes would take three increments for each whole one, and a restart would load up to twice as much.

## The log's fsync

[fsyncs.py](packed-history/fsyncs.py) writes 30 KB every 2 ms, and changes the writers beside that each second. Times are p50, p90 and p99 in ms.

| Beside the log, MB/s | A busy machine with a quick disk | An idle store of the real machines |
|---|---|---|
| Nothing | 0.22; 0.34; 5.9 | not kept |
| History 34 | 0.21; 0.33; 3.5 | not kept |
| History 21, synced every 256 KB | 0.22; 0.36; 4.0 | 0.59; 4.4; 9.4 |
| History 34 and a checkpoint at 128, as before | 0.23; 1.05; 4.5 | 1.7; 8.5; 15.9 |
| 21 and 128, synced every 256 KB | 0.22; 0.58; 4.2 | 2.4; 8.2; 13.5 |
| 21 and 64 | 0.22; 0.86; 6.9 | 1.5; 7.8; 14.7 |

**The log's fsync does wait behind a checkpoint,** by about 1 ms at the median and 6 at p99 on the real machines. Neither smaller steps nor half the pace help there, so both stay as they were, and the gain is that a checkpoint runs for 14% of the time and not 26%.
The first column's p99 is only that machine's other work. Under `peak` itself the real machines' fsync had a median of 0.2 to 0.5 ms, and a p99 of 3 to 4.

## Wrong guesses

- We took compression to be useless on random payloads. But a third of a record is names, labels and copies.
- We expected packing to cost 0.4 µs, and to win that back in the kernel. The first form cost 0.95, and comparing frames as two numbers brought it to 0.75.

## How it is checked

`PackerTest` compares the bytes that come back for random and malformed records, with stale tables, values that hash alike, damage, and a recovery's shortening. The simulation draws the size of a long value, so all its stories about the history pack.
By hand, real servers of 0.5.0 and 0.6.0 were mixed, one went back, an empty one of 0.5.0 fetched from the new ones, and after the switch all disks were emptied in turn. The feed of 20,998 commits stayed the same, byte for byte, to clients of both releases.

## Next

On the real machines the kernel takes a third of the history's thread and three quarters of the checkpoints', mostly in `pwrite`. Direct I/O, or writing over the last checkpoint but one, may save much of that.
