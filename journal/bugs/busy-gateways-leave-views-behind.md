# On busy gateways half the views fall a minute behind

Reports: L6 K30. Harm: hang. State: fixed.

**Found by** the tester of load, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Six gateways shared one core. At 6,000 calls a second some processes stayed current, and the views of the others fell 77 s behind. After stalls, processes wandered until every gateway held every share, and the cluster did not recover when the load fell.

**Cause.** Everything that paces frames assumed that a pass of the lane's loop is short. All bulky frames together got one step in each pass, and any other frame one part. A receipt that had waited for the lane looked like a queue on the link, so the window shrank.
The sessions that were current needed none of that, and their commits took the lane's time. Each process limits its own attempts, but the floors of a crowd add up to more than a gateway can serve.

**Fix.** A lane measures how late it is (`Lateness`). That time counts as part of a receipt's round trip, a frame may fill its window in one long pass, bulky frames get about as much time as the lane's other work, and fewer time rounds overlap.
That alone left views 20 to 50 s behind, since there is too little time for all. So a lane that is very late, or is late and has over a tenth of its views a second behind, sends `HoldBack` with each pulse. Both clients then halve their attempts in flight, and the rest wait in the process, where the usual rule refuses them, as it does one that has under a third of its deadline left.
Refusing at the gateway was tried first. In the simulation, the refusals then took all of the lane's time.
Processes still wander after stalls. That costs capacity until referrals have brought them back, and no longer keeps the cluster from recovering.

**Cost.** The clients' protocol has `HoldBack`. After the last one, a process needs up to 7 s to regain its full limit. On a busy lane, other work can wait up to 100 ms for bulky frames.

**Test.** The stories of `BusyGatewayTest`, which failed before the fix, and those on holding back in `OverloadTest` and `overload.test.ts`. In the crushing story the load starts at once at twice what the lane can read, so sessions time out before the word reaches them, and only the recovery is demanded.
On real servers, the first reproduction was run with 9,000 calls a second for 60 s, old and new side by side, three times. The worst view was 58 s behind at the end of each old overload, and 0.2 to 4.2 s at the end of the new ones. With gateways frozen in turn as well, it was at most 15 s behind, and the cluster recovered within 20 s.
Up to 1,900 calls a second ended as unknown in those runs, which led to the rule of the last third. On a machine so overloaded that the clients were starved too, views still fell over a minute behind.
The run on 48 cores in [twelve-groups.md](../runs/0.3.0/twelve-groups.md#half-the-servers) has not been repeated.

**Review.** A second person broke the fix. Four readers that were paused, or on slow links, counted as views that the lane had left behind. On a lane that was late but kept up, they got 60% of the other processes' calls refused.
A view no longer counts while its own link or process holds it up. `BusyGatewayTest.processesThatDoNotReadGetNobodysCommitsRefused` and `slowLinksGetNobodysCommitsRefused` failed before.
After pauses of the gateway of up to a second, the slowest reply on a slow link took about twice as long, and a clock with ticks of 16 ms changed nothing. When the story's load was doubled, views were up to 7 s old and calls were refused as stale for its first 8 s.
