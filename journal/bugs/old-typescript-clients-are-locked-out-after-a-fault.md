# After a fault, TypeScript clients of 0.5.0 are shut out for as long as their best gateway is away

Reports: issue 78. Harm: hang. State: fixed.

**Found by** the tester of running a cluster.

**How it showed.** Two of three gateways froze. After 45 s, 13 of 18 connections still failed with "the client speaks protocol version 8".

**Cause.** That client offers only version 8 in every session but its main one. It asks other gateways with such a session before it moves, and 0.6.0 refused those.

**Fix.** A gateway takes such a hello for version 10, which the client does speak. A client of 0.4.0 sends the same for its main session, and must still be refused. So that holds for shortcuts, and for a session without shares for as long as it only probes and keeps leases. Any other message ends it with the same error as before.

**Cost.** A client of 0.4.0 is refused at its first request, and not at its hello.

**Trial.** Three real servers with two groups went from 0.6.0 to this release, one of them back and forth. TypeScript clients of 0.5.0, 0.6.0 and 0.7.0, the Python package of 0.6.0 and HTTP committed across two shares meanwhile. None of 3,566 calls failed, nor any of 4,924 in a run with three kills and a pause. A continuous backup that 0.6.0 had begun went on, and restored every count. Each ran once, and no older Java library took part.

**Test.** `SessionsTest.theFurtherSessionsOfTypeScriptsRelease050AreServedThoughTheyOfferOnlyVersion8` and `aMainSessionOfVersion8IsStillRefused`.
