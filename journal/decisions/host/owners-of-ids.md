# 63 bits for the owner of an id

**Status: partly replaced.** An owner still has 63 bits. Since 0.6.0, an id from 0.3.0 can no longer be run on a secured cluster, and only an operator can resolve it.

## The problem

An id named its identity by 31 bits of a keyed hash. Among 3,150 identities two share those in one cluster of 430, and among 55,000 in half of all clusters. Each could then resolve, and so fence, the other's ids, and they shared their rations.
Nobody could search offline for such a name, as the key is the cluster's secret, but whoever may choose names at an issuer could try online.

## Options

| Option | Collisions | Cost |
|---|---|---|
| Numbers given out by the directory | None | A new identity cannot connect while the directory has no leader, and the list grows for ever |
| 53 bits | 6 in 10^10 clusters of 3,150 | A plain number in TypeScript |
| **63 bits** | 5 in 10^13 | A `bigint` in TypeScript. It is still one varint, so old logs and checkpoints read unchanged |

## Old ids

The old number is the first 31 bits of the new, as both are the start of one HMAC. An identity owns the ids with either, so stored ids resolve, and unused ones can still be adopted. No client makes an old one any more, so two identities that collide
in those bits can reach only each other's ids from before the upgrade. Ending that at the upgrade's time would need one more stored time, for ids that expire within a day anyway. What remains is that a hostile client can use both numbers, and so have two of a leader's rations. The gateway's go by the identity. Version 9 [stores that time](../../bugs/two-identities-share-a-short-owner.md).

Keys of appended objects and of doubts contain the id, and replaying an old log must give the same keys. So an owner that fits takes four bytes there, and keeps its eight digits in the text.

## Cost

On a secured cluster an id takes four more bytes in each message, log entry and queue's key, and 50 characters as text in place of 42. Nothing changes without tokens.
