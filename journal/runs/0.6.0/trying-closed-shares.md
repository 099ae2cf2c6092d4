# Trying closed shares, imports and consumers

Somebody who wrote none of it read the changes, and tried them on three real servers with two groups, once each, on a busy machine.

## What was wrong

- [A corrected file revived entries.](../../bugs/a-corrected-file-revives-entries.md)
- [Two kinds of table were still misread.](../../bugs/two-tables-that-were-still-misread.md)
- [A continuous backup stopped without its consumer.](../../bugs/a-continuous-backup-stops-without-its-consumer.md)
- [A backup can miss that a new share is closed.](../../bugs/a-backup-before-a-closed-shares-first-note.md)

## What held

| Trial | Result |
|---|---|
| A rolling upgrade from 0.5.0, with one consumer read by both releases in turn | Each of 8 commits came once |
| A continuous backup of 0.5.0, which this release took over during the upgrade | It restored all 8 entries |
| A client of 0.5.0 in a restored cluster | Its consumer is told of the gap, and a missing one is refused |
| Two files at once into one new share | One is refused, and writes nothing |
| Live commits under the unique index of a share that is filling or left closed | They go on. The slowest took 0.5 s |
| A continuous backup, and a feed of other shares, beside a closed share | They go on. A restore of the half-filled share is refused |
| 0.5.0's Java client, and TypeScript, opening a closed share | Both fail at their deadlines. TypeScript only refers to the status, which names the share |
| A gateway that was frozen while a share was restored | After its thaw it gave neither the share nor its history |
| All servers killed in the middle of a fill, and recovered | The shares stayed closed, also to the feed over HTTP, and a second run made all 200,000 entries |
| One commit of 100,000 entries over 40 shares in use | The command took 6.8 s, and the slowest other commit 0.6 s |

A gateway that stays cut off from the directory was not tried on real servers, nor a recovery that loses commits of a fill.

## What stays as it is

**A feed that covers a closed share waits,** also while a sound import runs. It cannot go past: a later commit may depend on the share's opening, and a position is one number. **It then gets the fill's commits one by one, also if the share was discarded,** in which case its deletion follows. So a mirror ends right, but passes through states that no application could open. A consumer that acts on each commit must look at the label. To give the fill as one commit at the opening, the opening would have to be a commit in every group concerned, with a record of any size.

**A grant with a star reads an earlier share of a name.** Such a grant covers shares that do not exist yet, so it is for a class of shares, and the earlier one was of that class. To demand `admin` would stop billing's feed whenever a name is used again, until billing had the right to delete. The hazard was a token for one share, and that is refused.

**A header with numbers, and an early empty row among text, [need an option](../../bugs/ordinary-tables-now-need-options.md).** The same bytes can be either table, and the refusal stores nothing.
