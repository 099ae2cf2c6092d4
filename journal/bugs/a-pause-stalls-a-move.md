# A server's pause stalls the move of a share

Reports: seed 1000700118. Harm: hang. State: fixed.

**Found by** the harsh seeds.

**How it showed.** After all faults had ended, a share stayed on the move, and could not be deleted.

**Cause.** The target waits for a piece twice as long as the last one took. Its clock had leapt by two days while it waited for one, and the next piece was lost.

**Fix.** A wait counts only up to the moment at which a tick would have asked again. It costs nothing without a pause.

**Test.** The seed passed with the fix alone. There is no story for it.
