# What a queued turn costs

**Status: current.** It corrects [hopeful-turns](hopeful-turns.md#the-entries-backlog), which said that a frame cannot grow with the wait.

## Shedding

An overload should shed the hot share's queue early, and a burst should still only wait. No rule that we have does both.
