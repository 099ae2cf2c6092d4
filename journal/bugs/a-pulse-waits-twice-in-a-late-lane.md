# The answer to a probe waits twice in a late lane

Reports: none. Harm: broken promise. State: fixed.

**Found by** running [the stories with other seeds](../runs/0.4.0/stories-on-their-limits.md).

**How it showed.** At the onset of a crushing overload, a process heard nothing for 1.5 s. It gave its gateway up, and refused calls as unavailable and not as overloaded. That happened with 2 of 36 seeds.

**Cause.** The probe waited in the lane's growing queue. The flush that sends its answer was then put at the end of that queue, which had grown further. We had thought that probes would have to overtake attempts.

**Fix.** A lane that is over a tick late sends the answer at once. The request to hold back goes with it, and so comes sooner too. None of 119 seeds fails.

**Cost.** A late lane sends up to four more packets a second to each process.

**Test.** `BusyGatewayTest.theOnsetOfACrushingOverloadMakesNoViewSoOldThatCallsAreRefusedForIt` now also runs the two seeds that failed.
