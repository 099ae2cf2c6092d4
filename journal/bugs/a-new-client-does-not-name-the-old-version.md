# Against a 0.3.0 cluster, a new client blamed the address or TLS

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the testers of the operator's tools.

**How it showed.** `hawser status` printed some 30 warnings in ten seconds, and then "unknown kind of message 120".

**Cause.** A hello now begins with the newest version that its client speaks. An old gateway fails on that before it compares versions, and the client took this for a passing fault.

**Fix.** Both clients recognise that answer, and fail at once. They name their own versions, and say that the gateway speaks version 7 or older. Its exact version would take a second, old form of hello.

**Test.** `ConnectionTest.aGatewayThatCannotReadTheHelloIsNamedAsTooOld`, and `old-gateway.test.ts`.
