# On busy gateways half the views fall a minute behind

Reports: L6 K30. Harm: hang. State: open.

**How it showed.** Six gateways shared one core. At 6,000 calls a second some processes stayed current, and the views of the others fell 77 s behind. After stalls, processes wandered until every gateway held every share, and the cluster collapsed.

**Cause.** All bulky frames of a lane together get one part for each pass of the loop, and the current sessions take the rest. A process also leaves a gateway that is silent for half a second, and the old one keeps its shares for a minute.

**Fix.** Not tried yet. Give bulky frames a share of the lane's time, and refuse new commits of all sessions while they cannot keep up.

**Cost.** None yet.

**Test.** `BusyGatewayTest.processesThatFellBehindAreNotLeftThereWhileOthersAreCurrent` is expected to fail. It shows the first cause, and not the wandering.

**For users.** On gateways that are short of processor time, some clients' copies fall minutes behind, and the cluster can collapse instead of refusing work.
