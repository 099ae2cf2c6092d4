# Tests changed for the longer beat

| Test | Change | Why it is as strict |
|---|---|---|
| `FramesTest.aCrowdsFramesAreSpreadOverABeatThatGrowsWithIt` | It has the new beats, and its crowd's share is busy while the beats settle | The bounds on each gap, on each burst and on the count are the same. The old beats are now demanded for the watchers of a hot key |
| `Scene` | The lane's loop is a `HeldLoop` | It passes all on, and only notes when the lane may nap |
