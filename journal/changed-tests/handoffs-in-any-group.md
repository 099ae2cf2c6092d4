# Tests changed for three hops in any group

| Test | Change | Why it is as strict |
|---|---|---|
| `HotHandoffTest.aSlowGroupBesideItDoesNotSlowTheHandoff` | It demanded 80% of the calm rate from eight writers. It now demands 780 commits of those eight, and 80% of the calm rate from sixteen | The calm rate rose from 943 to 1,052, and the slow one stayed at 813. That is the most that eight writers can make, since a call returns only when its view has the commit, which takes 20 ms beside the slow group. The old demand came to 754 |
| `ThreeHopsTest.noBodySeesTheLastHoldersWriteWhileOnlyTheLeaderHasIt` | It begins to watch for early grants 20 ms before the followers pause | The last grant may leave just before the pause, and the test then found none. It still takes the last grant, and no assertion changed |
