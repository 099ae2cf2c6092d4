# Forgetting outcomes once they are delivered

**Status: current.**

## The problem

A ledger kept about 11 bytes for each commit for 65 minutes, which is 2.6 GB at the port's peak, and with one group all of that is in one heap. It had one floor for all ids, which stood still
[while any group was down](../../bugs/a-long-outage-fills-the-heaps.md). Nearly all of those records served nobody, as their callers had the outcomes.

## The design

- **Two origins for each connection.** The library's ids have an even one. The application's keep the odd one, `heardThrough`, and the old blocks, and so do all ledgers of format 5.
- **An attempt acknowledges up to eight ranges of births** whose callers have been told. Each range is true for ever by itself, so groups add them up in any order, and a lost one costs only memory.
  The client names the ranges that have grown last, as TCP's selective acknowledgements do. A healthy process names one, of about 9 bytes.
- **A group drops those verdicts and keeps the range.** In it every attempt gets *expired*, so a late copy applies nothing. The range is the origin's floor, with gaps. It goes when the floor by time passes it.
- **Delivered** means that the blocking call is returning, or that the future has been completed. A body may have stored `tx.id()`, and a crash before that point must leave it resolvable. That includes the earlier ids of a call that has taken a new one.
- **A fence or an adoption that came first exempts its id,** and then all its later verdicts are kept by time. Keeping only the adoption would be wrong: an attempt that was prepared before it can still commit, and with that record gone the id would look unused.
- **A commit across groups waits for its partners' word,** which a leader asks for once a second, and only while some commit waits. The word is a time, and the ids of the parked attempts that the two share.
- **A logged denial carries the acknowledgement too,** and a connection that closes sends a last one.
- **A recovery** checks that each group's log has the place from which it gave its last word. If not, the group counts as lossy, and the report says that more may be torn than it names.

## Options that were weighed

Only the last row was built and measured.

| Option | Why not |
|---|---|
| One floor for each origin, and a new origin after each unknown | The calls that began while the unknown waited for its deadline stay for a day. Origins are rationed, so a stream of unknowns pins everything. |
| A floor and a list of all unknowns in each attempt | An outage leaves thousands, and the list never shrinks. |
| Ranges for the application's ids too | An id that is made and never used is a gap for ever. So `heardThrough` stays, and this change deletes little. |
| Waiting for a partner's `settled` time, which is announced anyway | One attempt that is parked for a third group holds that time still, and with it every commit of the two healthy groups. |
| That time, but leaving parked attempts out | Wrong. A partner may have parked an attempt that this group has committed, and would abort it on hearing *expired*. |
| Judging a recovery by times | A log's known committed index lags, so sound clusters would be called lossy. |
| Outcomes on disk | It keeps the old promise, but puts reads on the deciding thread. |
| All of an origin's verdicts in one tree | See below. |

## What it costs

[LedgerCost.java](one-log/LedgerCost.java) makes four million commits, each with its look-up, acknowledgement and record. Times are of the thread's processor, in three alternated runs on a saturated machine.

| Origins, and calls in progress in each | Before: ns; live heap | After: ns; live heap |
|---|---|---|
| 3,150 and 1 | 310, 512, 187; 48,800 KB | 142, 70, 108; 950 KB |
| 1 and 1 | 56, 53, 38; 38,800 KB | 47, 55, 58; 8 KB |
| 1 and 1,000 | 123, 160, 113; 55,700 KB | 175, 144, 148; 110 KB |
| 60 and 30 | 119, 97, 77; 56,200 KB | 143, 122, 131; 130 KB |

So a commit left 10 to 14 bytes, and now leaves none. Origins with many calls in progress pay about 30 ns more, for the tree. Commits across groups were not timed.

With every verdict in the tree, the first row took 201 and 166 ns and made 320 bytes of garbage. Keeping the newest verdict apart gave 150 ns and 72 bytes in the next run. The other rows were too noisy to tell.
I had expected the time to fall by much. It fell only for many origins: the old ledger already ruled a new id out at once.

In the simulation, `DeliveredOutcomesTest` holds three ledgers flat for two hours behind an unknown and a waiting call, also with a third group lost in mid-commit.

On three real servers with two groups, one client made 300,000 calls, a quarter of them across groups, while a server was killed and restarted. Short deadlines left 295 unknown.
A store held 731, 802 and 970 verdicts after each third, and no block. Another 100,000 calls under the application's ids left 1,235 blocks. Every unknown resolved, and both counters were exact.

The first version had no last acknowledgement. A program that makes one burst of calls and closes would then have left all of them for a day, at ten times the old size.

Elsewhere it costs:

- A delivered id of the library resolves as *expired*, and a recovery can no longer name a torn commit of such an id that is more than a few seconds old. In two lossy recoveries on real servers, 10 of 38 and 159 of 208 torn commits went unnamed; the lossy shares are still named and closed.
- A verdict that is never acknowledged takes 112 bytes and not 11, for a day if it is a commit. Those are the unknowns, and the last calls of a process that is killed.
- A connection that uses both kinds of id has two origins, and counts as two processes in the heat of a key.

## What is left

- The application's ids still cost 11 bytes each for an hour, and do not age in an outage. Nor do the ranges of closed connections, at 256 bytes each.
- If a group is added after a library's id was adopted, and then hears the minter's acknowledgement, it refuses the adopter's attempt as expired. That is safe.
- A merge of groups must join the ranges and verdicts of `LibraryIds`, and hand over or drop the words of the group that ends.
- Freezing for a checkpoint makes one small object for each origin, range and verdict, on the group's thread.
