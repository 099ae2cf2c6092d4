# Checking the promises after the leaders' rounds and the stores' images

Somebody who wrote none of the changes read them, and ran `d951b47f`, `ece6186c` and `917f8712`. **No record broke a promise of safety.** The reading found three things.

- Five keepers [narrow row 10](../../../docs/promises.md#the-edge-of-the-fault-model), which the promises did not say. While a group is down, three keepers that are away or on old disks can put a commit below an earlier one of another group. We reasoned that, and did not play it.
- [A keeper that restarts beside a lost group](../../bugs/a-keeper-restarts-beside-a-lost-group.md) can stop all commits. That is open.
- A new leader's leaps [could end in a probe for every entry](../../bugs/leaps-past-the-start-of-a-log-end-in-probes.md). That is fixed.

## Real servers

The load and the judge are those of [the eleventh check](checking-the-promises-11.md), without the hot key of the twelfth. The machine's load was 80 to 150 on 32 cores, so the servers were starved throughout and refused many calls. **The runs say nothing of speed or of which calls should fail, and only once held 10,000 commits a second.**

| Build | Stores, groups | Faults | Offered a second | Committed a second, between faults | Commits |
|---|---|---|---|---|---|
| `917f8712` | 3, 1 | The leader is killed, frozen, cut off, drained and loses power. A follower is wiped. All lose power | 11,000 | 5,800 to 10,100 | 1,497,659 |
| `d951b47f` | 3, 3 | The same | 11,000 | 5,800 to 9,900 | 1,140,339 |
| `d951b47f` | 7, 3 | Two or three keepers at once are killed, wiped, cut off, frozen or put on old disks, while clocks leap. Their number goes to 3, 7, 4 and 5. A share moves, a leader is killed, and all lose power | 6,000 | 1,000 to 6,500 | 548,830 |
| 0.5.0 to `ece6186c` | 6, 3 | A rolling upgrade with clients of both releases, a kill and a cut. Then clocks leap, and keepers and a leader are killed | 1,500 | 800 to 1,600 | 348,646 |
| `79dd86aa` to `917f8712` | 6, 3 | All lose power, and start on the new build | 1,000 | About 300 | About 14,000 |

The rates leave out the power cut of all, after which nothing committed for 7 to 19 s. In the two runs of `d951b47f` the TypeScript process wrote nothing, as our program named no shape. The judge reported those errors under row 42, and nothing else.

Another run of `917f8712` had checkpoints of about 40 MB, and struck while one was being written over an old file. One server lost power twice, another was wiped, all lost power, and all were killed. Its 282,630 commits and 829 fresh copies were right.

## The simulation and the parts

| We tried | Result |
|---|---|
| Random seeds draw five stores at most, so the default keepers are never fewer than the stores. We drew six to nine, on `194e6ef1` | The first 339 seeds passed, with 5,881 faults |
| Threads read images of a share while another writes, also with early times and large objects, freezes it, forgets deletes and asks for ranges | 5,153 images had the bytes of a frozen twin |
| Seven [traps](../../traps) no longer applied | They do again. Tests catch 49, 164 and 166. Seeds catch 60, 108 and 163. Only 13 seeds ran with trap 20, and none caught it |
| New traps 320 and 322 to 325, in the leader's shortcuts, the ledger, checkpoints and images | Tests catch each |

Traps 6, 35, 36, 180, 201, 202 and 214 did not apply to `79dd86aa` either, and we left them.

We also had a no leave before the write that beat its attempt was durable. None of 13 seeds caught that, and we ran no test with it.

The packing of the history, the replay share by share and copies from followers were only read, and run under the loads above. We damaged no files.
