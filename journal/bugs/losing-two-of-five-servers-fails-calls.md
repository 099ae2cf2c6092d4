# Losing two of five servers failed calls

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who checked a record under faults.

**How it showed.** A process's first two gateways froze, or one froze and one was killed. It became `DISCONNECTED` and refused calls, though three gateways were well.

**Cause.** A dial to a frozen gateway gets 1.5 s before any other is asked, and commits are refused after 1.75 s of silence. That left one tick for the next dial, or none if the first gateway had been silent before it died. The tester suspected the return to the best gateway after an answer. But that answer already gives the process its full time again.

**Fix.** In both clients, a process without a session asks three more gateways at once, two ticks before it would refuse commits. Any answer shows that it is not cut off. The gateway that it has dialled keeps a head start of two ticks.

We first asked them also while the silent session was still there. That moved processes after a silence which all gateways had shared.

**Cost.** Each silence of over 1.25 s costs a process up to three empty hellos.

**Test.** `TwoOfFiveTest`, of whose 40 seeds 9 failed, and "a gateway that dies beside a frozen one costs no state" in `routes.test.ts`.
