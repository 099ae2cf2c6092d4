# An attempt's way through the lane

**Status: current.**

## The problem

A lane decoded each attempt into objects, walked those five times, encoded it for its fingerprint, and encoded it again for the leader. An earlier profile gave the lane 15 µs for a move, where the prototype's whole gateway takes 1.2.
The roofline is about 0.9 µs: 0.3 to check 450 bytes, 0.4 for SHA-256, and two copies.

## The design

`EncodedParts` checks the parts in one walk that makes no object for a key, a guard or a write. It notes each part's share, whether it reads or writes, and the memory that the leader will need. Rights and limits are checked from those.
The bytes are hashed where they lie, copied once to be kept, and once into the parcel. An attempt on several groups is cut into ranges of bytes. The leader works out an attempt's memory once, while it is still in the cache.

The walk is a second reader of the format. If it took what the leader's decoder refuses, one client could break the link between two servers. `EncodedPartsTest` compares the two on 20,000 attempts, most of them damaged.

## What it gains

`moves --groups 1 --gateways 1` on four cores of a busy machine, at 16,000 to 19,000 commits a second, with async-profiler. Each figure is µs for a commit, from about 60 samples or fewer, so it is good to a quarter at best. The two pairs were run alternately.

| | Before | After |
|---|---|---|
| The lane takes an attempt | 3.2; 3.5 | 2.8; 2.4 |
| It takes the vote | 1.2; 1.0 | 1.2; 0.9 |
| The whole lane, with frames and sockets | 9.6; 7.9 | 8.4; 7.5 |
| The leader takes an attempt | 1.7; 1.7 | 1.8; 1.3 |
| It answers | 1.8; 1.5 | 1.0; 0.8 |

So the lane's part fell from about 4.5 µs to 3.3 or 4.0, **which misses the aim of 2 to 3.** A first pair of runs gave 7.9 and 3.8, but its profile of the old code was half as long, and did not repeat.

## Wrong guesses, and what was not built

- **Decoding was not most of the cost.** What is left is flat: no method has a tenth. The largest are the look-up of shares, the first touch of each share's state, the hash, the memory budget's lock and the meter.
- **One hash in place of two.** The digest is the hash of the cluster's secret and the fingerprint. Ledgers keep it, and a client resolves by the fingerprint alone, so both must stay. The second covers 48 bytes, and takes under 0.1 µs.
- **Flat arrays for the attempts in flight.** The map and its records take about 0.3 µs. Flat state would be a second path beside that for several groups, so it was left.
