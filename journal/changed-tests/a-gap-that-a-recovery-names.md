# The feed's judge accepts a gap that a recovery has named

**Second reading.** The one who traced seed 1000001086 [proposed this change](../decisions/store/leaders-term.md), and another checked the argument and wrote it.

`Disaster` demanded a whole history after every recovery that lost no commit. In that seed, the only disk with a group's history was emptied and not sealed. No product could have kept it. Promise 71 demands only that a consumer is told of the gap, and the recovery's report must name it.

The judge is unchanged if fewer than half of the disks were lost, if the report says that no history is left behind, or if the gap lies before what the consumer had read. Otherwise `FeedAudit.allowGapThrough` demands three things:

- The gap ends no later than the report says.
- The consumer that stood before the gap is told of it.
- Behind the gap the feed has every commit, its values form one chain, and each entry that it has changed ends as the share holds it.

So it asks for less only in the stretch that the report has named. The first two demands are new. On the build in which the seed failed, it passes with this judge and no other change.

**Third reading, of the code as merged.** `FeedMirror` from the start is as strict as the map that it replaced. Behind a gap it cannot know the value before a cell's first change, or a cell that never changes, and it excuses nothing else. The excuse for a missing commit ends at the history's real start, which may be earlier than the reported one.
The report is itself checked, since a gap that it omits or understates fails. What no judge here shows is that the gap was unavoidable. With a minority of the disks lost none is allowed.
