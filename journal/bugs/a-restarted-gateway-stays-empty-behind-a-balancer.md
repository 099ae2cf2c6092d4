# Behind a load balancer, a restarted gateway got no sessions back

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester, with 60 pages behind a round-robin balancer, and again behind nginx.

**How it showed.** 50 s after one of three servers had restarted, the gateways had 30, 30 and no sessions. No call failed, but each upgrade left one gateway with nearly twice its load.

**Cause.** A referral named gateways by their advertised addresses, and a process moves only to an address that it was given. Java had the same, also with mapped ports.

**Fix.** A welcome names its gateway. A process that knows no gateway by its own address is referred like any whose shares are scattered, and dials its addresses until one of the named gateways welcomes it.
[slow-gateways](../decisions/gateway/slow-gateways.md) has the options.

**Cost.** A move takes about twice as many dials as there are gateways. While the load is uneven, a process whose address leads to only one gateway dials it four times in vain, once in ten minutes.

**Test.** `SlowGatewayTest.aRestartedGatewayGetsItsPartBackBehindABalancerAndThenNobodyMoves`, and two in `routes.test.ts`.
The first fix passed those and still failed on real servers: TypeScript's candidates offered only version 10, whose welcome names nobody. The scripted gateway now minds that.
