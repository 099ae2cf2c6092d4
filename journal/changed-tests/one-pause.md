# One pause of a gateway

| Test | Change |
|---|---|
| `SlowGatewayTest.onePauseMovesNobody`, now `onePauseMovesNobodyWhoIsBeingFed` | **The test was wrong.** Its processes were idle, so each had last heard its gateway up to 250 ms before the pause of 300 ms, and a silence of 375 ms moves a process. Three of nine left even where it passed. It counted only the referrals that then even out the load, and failed when the pause began 50, 100, 150 or 200 ms later. The processes now get frames until the pause, which is tried at three times. It still demands that nobody is referred, and now also that nobody dials |

An idle process still leaves a gateway that has let its probe wait for 190 ms. To wait 375 would slow every change from a frozen gateway by as much, so we left it.

A second reader, who wrote none of this, finds it stricter for processes that are being fed. Nothing now demands that a short pause has no idle process referred, but the old test showed that only for one moment of the pause.
