# How is a gateway fed only the shares that it holds?

**Status: current.**

## The problem

Every gateway took in every group's whole feed, so a hub's work grew with the cluster's traffic and not with its own processes'. At Harborline's rate its thread was 26 to 50% busy, and it would
have been full at about twice that.

A filter is easy, but it changes what silence means. A hub takes a feed with no entries for a share as proof that the share had none up to the feed's closed time. If the hub has just begun to hold the
share, and the feed was made under the filter from before, that proof is false and a view would miss a commit.

## Options

| Option | Why not, or why |
|---|---|
| A subscription for each share, with its own position | A leader would keep and send a position for each pair of share and hub, and closed times are the group's anyway |
| Filter in the hub | It saves the applying, but not the bytes or the parsing |
| **One filter for each hub and group, which every feed names** | The hub keeps one position in each group, as before. A feed that names an earlier filter counts as lost, and losing a feed was already handled |

Only the last was built. A hub's filters are numbered from a random start, so a feed that was made for its previous run cannot pass. [Trap 42](../../traps) accepts an outdated filter, and both the simulation and `JoiningTest` catch it.

Feeds now differ from hub to hub, so the leader can no longer encode one message for all. The mechanism for that went.

## Measured

Full `peak`, 20 gateways of 3 cores, one short run each.

| The median gateway | Processes at any gateway | With [affinity](gateway-affinity.md) |
|---|---|---|
| Feed taken in | 10.4 MB/s | 2.1 MB/s |
| Live heap | 1,088 MiB | 170 MiB |

Both columns have the filter. Without affinity a gateway holds nearly every share, so the filter alone gains nothing, and that is also what an application without locality gets.
Filtering took 6% of a leader's thread in a profile. It parses each batch's entries once for each hub, so that cost grows with the number of gateways that follow a group.
