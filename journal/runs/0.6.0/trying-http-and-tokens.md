# Trying HTTP's ids and listings, revocations and the chart

Somebody who had written none of this read the changes of 0.6.0, and tried them on real servers. Each trial ran once, on four busy cores.

## What was found

- **A large busy map could not be listed.** With 12 MB and one writer, 10 of 10 listings got 409, and `whole=true` refused the size. Only `hawser export` read it. See below.
- **Clusters with keys of their own [still shared the audience `hawser`](../../bugs/trials-share-an-audience.md).** The setting is now always required.
- **The drill's `jwks` part could not start.** It named the audience twice and no issuer, and `hawser security token` could sign for none. That command now has `--issuer`. The part also demanded that all is well while the issuer is down, and now demands the warning that `status` rightly gives. It then failed once on warnings of slow holders, while tests ran on its cores, and passed when run again with them mostly free.
- **The queue of tests passed over a class that could not be loaded,** as JUnit's search does so in silence. That now fails the run.
- **A gateway of 0.5.0 calls a used id `refused` during the upgrade too.** It did so for 229 requests whose id had committed. The changelog now says to resolve then.

## Pages of one moment

| Option | Verdict |
|---|---|
| Fail, and offer `whole=true` | It leaves no way over HTTP beyond 8 MiB |
| Keep a snapshot in the gateway | It holds the whole map in the heap, and ties the listing to one gateway |
| **Undo the page's later changes from the history** | Chosen. It needs no state, and only a page that has changed pays |

Each such page reads the share's history since the first page, so a listing's cost grows with its pages times the changes meanwhile. A page gives up after 32 MiB. What a page gets back is cut at a page's size, since a range may have lost any number of entries.

With 12,000 containers of 1 KB and 20 moves a second, 8 of 8 listings of 94 pages had each container once, in 1.7 to 3.9 s. They went in both directions and through two gateways, and a server was killed during one.

## 508 stays

A 4xx would spare a gateway's health count. But the two mistakes are not alike. A proxy that retries a 508 gets the same answer and writes nothing. One that replaces its body leaves no `outcome`, and the caller resolves the id. A script that takes a 4xx for "nothing was written", as the manual of 0.5.0 taught for 400 and 409, makes the move again under a new id. A used id is also rare, and a balancer that counts errors wants several in a row. This is reasoned, and no such balancer was run.

## What held

- **Resends.** Each of 1,424 ids was sent three times at once, with different bodies, through random gateways, to two groups, and with three conditions in ten false. That went on through a rolling upgrade from 0.5.0, a pause and a kill. No id wrote twice, and no answer that only 0.6.0 gives was false. Release 0.5.0 took ids, and its used and unused ones were judged rightly after the upgrade.
- **Aborts.** 11,202 in 15 s all had their outcome, and a commit then passed. Each leaves a record for an hour, as a commit with a given id does. This did not fill a heap.
- **A secured rolling upgrade.** Revocations from before and during it held at every gateway after each step. One by email address held at the upgraded gateways only, as the command had said.
- **A lift while a paused gateway held the revocation.** With a clock 90 s slow, the gateway woke and shut the subject out again. That errs on the safe side, `--list` shows it, and lifting again mends it.
- **A revocation after a lift by a fast clock** is not held while the directory is down, until that time has passed. The command fails, and claims nothing.
- **An interrupted secured restore** served nobody. Run again with another admin's token, it refused older tokens, the first admin's too, and kept the backup's revocations.
- **The chart's repair job** looked 46 times while a pod was being pulled, which is past its 30 calm looks, and deleted nothing. Once the pod ran, the two servers committed, and the job ended with 0.

## Not tried

A resend after its id has expired, aborts on a full heap, more than 256 unrecorded revocations, and a node that dies just after the chart's check. The random simulation still draws no revocations.
