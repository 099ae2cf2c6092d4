# Tests changed for version 12

| Test | Change | Why it is as strict |
|---|---|---|
| `VotesAheadTest.aClusterOfTheLastReleaseGetsNeitherWordsNorVotesAhead` | It is now `aClusterOfVersion10GetsNeitherWordsNorVotesAhead`, and names the oldest version in place of the one before the newest | It runs version 10 as before, and its assertions are unchanged |
| `PathsTest` | Its mesh can name a bad path | Its old cases have none, and are unchanged |
