# A backup takes from the directory which shares are closed

**Status: current.**

A restore closed a share if its `$imports` had a note with a filler. [Any writer could forge that](../../bugs/one-entry-in-imports-makes-every-backup-unrestorable.md), and a share [without a note yet](../../bugs/a-backup-before-a-closed-shares-first-note.md) came back open.

The difficulty is that the directory's answers have no exact place among the commits, while a note has.

| Option | Verdict |
|---|---|
| Forbid applications to write `$imports` | An import into a share in use is an ordinary client, with the same rights |
| Go by the directory alone | A share that is reopened between a listing and the moment would come back closed, though applications had written it |
| Put reopenings into the chronicle | It needs a new format of the directory, and is still dated by another clock than the commits |
| Sign the notes with the cluster's secret | No client has that, and a writer could copy an old note back |
| **The directory says who is open, and the notes decide for the rest** | Chosen |

A share is closed only from its creation until it is reopened. So once a listing at or before the moment has it open, it is open. The same holds if the chronicle says that it was created open. Until then only fillers and operators can have written it, and its notes tell exactly whether the filler had finished.

One window remains: between a reopening and the backup's next listing, which is 200 ms while it keeps up. A note forged there closes its own share in a restore of a moment within that window.

The backup stores which shares are closed, and not their fillers, which listings lack. A closed share without a note is restored under the number of all restores, so an operator can read or discard it.
