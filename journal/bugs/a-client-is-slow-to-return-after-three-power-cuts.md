# A client is slow to return after several power cuts

Reports: none. Harm: broken promise. State: open.

**Found by** the simulation, with seed 1093004004 at 16e73448.

**For users.** In one simulated run in which all servers lost power three times within 3 s, a Java client had not reconnected 5 s after their return.

**How it showed.** A gateway turned the client away 1 ms before the last cut. The client then sent no hello for the remaining 5.8 s of the run, while the other clients were served. Nothing was lost or wrong.

**Cause.** It has not been traced. Its next dial may have reached a server just as that lost power, and waited out a patience that its earlier failures had lengthened.

**Test.** `SeedsTest.aClientReturnsSoonAfterSeveralPowerCuts` is expected to fail. Seeds shift with the code, so its passing would not show that the bug is gone.
