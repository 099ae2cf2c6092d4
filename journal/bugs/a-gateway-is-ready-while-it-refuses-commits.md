# A gateway says that it is ready while it refuses commits for lack of stores

Reports: the simulation. Harm: broken promise. State: fixed.

**Found by** seed 1092002278 of the simulation, at f481097f.

**How it shows.** The only store hears no time round for just over two seconds. The fault ends, every server says that it is ready, and the next commit is refused for lack of a majority of the stores.

**Cause.** The refusal is right, as the lane had yet to ask again. But the server looked at its lanes only once in a tick, so it stayed ready for up to 100 ms after they had begun to refuse.

**Fix.** Whoever asks whether the server is ready gets the lanes' present state.

**Cost.** None.

**Test.** `ReadyWithoutAMajorityTest` fails without the fix.
