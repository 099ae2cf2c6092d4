# A planned restart beside a lost server

**Status: current.**

## The problem

Every start is [suspect](rejoining.md), so a group of three with one server down stopped for good when a second restarted. With one log that is the whole port. After a crash [nothing can be done](../../bugs/a-restart-beside-a-lost-server.md).
But an upgrade or a new certificate needs a restart too, and a lost store kept its replicas until an operator removed it.

## Options

| Option | Verdict |
|---|---|
| Trust a mark on the disk that the stop was clean | A snapshot has the mark too. |
| Trust a leader that ran on | The restarted server may have elected the third, and forgotten it. |
| Leave a token with every peer | It survives the loss of any one peer. But two copies of the disk can each resume with another peer. Spin finds the loss in 44,000 states (`MANY_TRUSTEES`). |
| **Leave a token with one peer, in memory, for one use** | Chosen. |

The new run takes over the *credential* of the old one. So the argument is short: it is the old run after a pause, and the rules for [paused runs that were replaced](../host/twins.md) already cover whatever ran in between.
The token is the stopped run's incarnation, which is random already. It is no secret, as servers trust each other. It only has to be absent from every earlier state of the disk.

The token belongs to a replica and not to a server, because one server's groups need have no running peer in common. Time rounds needed nothing: a restarted store learns the time from the groups, and those now come back.

## Traps

- **A repeated message renews a used token.** So the trustee never forgets a token, and the news names the trustee's incarnation, or a restarted trustee would take it.
- **The leader admits the new run before it has resumed.** That entry cannot commit beside a lost server, and yet it replaces the old credential. So the new run answers its trustee nothing until it has the verdict, and the others nothing for an election timeout.
- **A replica that has voted as a rejoining one must stay one.** Its leader does not wait for it as a witness. So the token lapses when term, vote or log change.
- **Readiness rested on admission,** which implied having caught up. A resumed replica now shows as rejoining until it has applied the first commit index that it hears of.

## A spare takes over

The directory's leader treats a store as draining once it has taken no replicas for three minutes, because it is down or its disk has failed. A reboot takes less, and a needless move copies the whole port.
A store that a third server still hears does not count, nor does a group without a majority move. The store stays a member, and discards its replicas if it returns.

## Evidence

`rejoining.pml` holds with up to two planned restarts and one rolled-back disk (up to 10 million states), and fails if a token serves twice or has two trustees.

Its first version passed the smallest bounds, and lost a commit in two larger ones. In both traces a run acted as a rejoining replica, was rolled back to the stop, and then resumed. The model lacked three rules that the code has for replaced runs:
a candidate ignores such a run, the run starts over when it finds its replacement in the log, and a unanimous election commits nothing until its witnesses hold the opening entry. So the token's safety rests on those too.
With them the model holds even if the trustee ignores admissions ([why](../verify/models.md#the-trustees-check)). That check stays, as it keeps such a disk from trying to vote at all.

Two new kinds of storm stop a server after each fault, and keep its disk for a later rollback.

## What is left

If the trustee dies while the other server is down on purpose, the group waits for the trustee. A stop takes one more round trip and one more fsync, or 0.45 s more if the trustee does not answer.
