# Rolling upgrades

**Status: current.**

Every release so far changed all three formats, so each upgrade stopped the port, and all its clients had to switch at once.

## Options

| Option | Why not, or why |
|---|---|
| Agree on a version for each link between servers | A log entry is encoded once, and then sent to every replica and kept on its disk. So the leader needs one version for all |
| One version for the cluster, in the directory | **Chosen.** Every server has a copy, and a link needs no state |
| An entry in each data group's log too | Followers only apply effects, and read every version that their release knows. So nothing needs the exact place of the switch in those logs |
| Learn the servers' versions from heartbeats | A server that is down has no heartbeat, and a new leader of the directory would know nothing. A logged word has neither fault |
| Let an operator order the switch | It gives more time to go back, but is one more step to forget. An operator who wants that time leaves one gateway on the old release |

The messages between servers and the data folder had separate numbers, which had always changed together, as both hold log entries. They now share one.

The folder's header has the cluster's version, and not the release's. That alone gives the way back before the switch.

A hello names a range of versions. A range of one is written as before, so today's clients pay nothing. The gateway must understand ranges already, or the next release's clients could not be deployed first.

## What the tests show

`RollingUpgradeTest` compiles `Versions` with raised numbers, and rolls real servers onto that under load. `UpgradeTest` cuts the power around the switch in the simulation.
No message differs between the two builds. So they show the agreement, the switch and the refusals, but cannot show that a future change keeps [the rule](../../../docs/releasing.md#changing-a-format).
