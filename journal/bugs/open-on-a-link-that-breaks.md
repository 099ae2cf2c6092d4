# An open on a link that breaks never succeeds, and outlasts its deadline

Reports: K17. Harm: hang. State: partly fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A link of 256 kbit/s broke every 30 s. An open of 2 MB with a deadline of 10 s failed after 429 s, and the process's other share stood still all that time.

**Cause.** The deadline stood still while any frame was arriving, whether that was lost later or had nothing to do with the open. So an open of a lost share also hung while other shares filled the link. The staged copy is thrown away with the session.

**Fix.** In both clients, a frame's time is added to the deadline only once it is whole, and only if it has brought one of the open's shares or is one of the first three long frames. The error says that the session was lost.
A gateway that is short of memory [ends slow downloads](old-copies-pile-up.md) until it is their turn. At first that time counted too, and `BoundedMemoryTest` failed. Now a minute of it is excused.
A gateway now leaves a share that is closed out of the frame under way, so the other shares go on as soon as the open has failed.

Resuming a download was not tried. A fresh copy comes in the order of keys, so the process could keep the keys up to some `K` as of the frame's view, and ask for the changes to those and for all the rest. For that the view and the bookmarks must come ahead of a frame's parts,
or the kept keys could be of a history that has since been lost. A catch-up that takes longer than the link lasts has the same limit.

**Cost.** An open whose link breaks after its deadline's worth of time fails, where it used to start again.

**Test.** `SlowLinkLimitsTest.anOpenEndsThough…`, which is the first reproduction, `anOpenWhoseDownloadIsLost…` and `anOpenOfALostShareEnds…`, and two tests in `slow-link.test.ts`. All failed before the fix. `aShareThatIsAskedForAgainAndAgainOpens…` is expected to fail.

**Review.** A second person broke the fix. A process that left a gateway on notice of a planned stop lost its download, and that time counted, so an open on a sound link failed. The time lost in up to three moves that a gateway asks for is now excused.
`SlowLinkLimitsTest.anOpenOutlastsThePlannedStopOfItsGateway` and a test in `slow-link.test.ts` failed before.
Leaving a closed share out of a frame held. Four processes on throttled links closed and opened a busy share 689 times, with cancelled opens and broken links, and none of 9,598 views was torn. By reading, neither client sends a close that can cross the answer to an open.

**For users.** A download that is interrupted starts again, so on a link that breaks more often than a share takes to arrive, every open of it fails.
