# A badly connected gateway confirms no write, or stops the views at the others

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of [the fix for views in a partition](views-against-real-time.md), which had caused it.

**How it showed.** Six stores had a group on either half, and were not split. A further gateway reached one store, which reached only its own half. After one call there, views with both groups stood still at the healthy gateways until the cut ended.
When that gateway reached only a store of the other half, and that one only the first group's leader, every write ended unknown, and the process stayed.

**Cause.** A message takes one relay at most. So the gateway reached a leader, but no majority of the stores, though the leader did. In the first case it warned of a side. In the second it saw no group's majority either, and waited.

**Fix.** A time round that is short of answers asks the missing stores by way of those that have answered, which may themselves have been found so. Later rounds keep to a way that has worked. A lane that reaches a leader thus hears all that the leader hears,
and names a side only if no store that it reaches has a majority. The questions and answers are the same on any way, so the rules for views and their models are unchanged.
To refuse the warning and send the processes elsewhere was not chosen, since a process may have no other gateway.

**Cost.** Three new messages between servers. A lane that lacks a majority sends one more message for each missing store every 50 ms.

**Test.** The three stories of `FarGatewayTest` failed before the fix. In the tester's two runs on real processes, all 350 and 567 calls then committed, the slowest in 0.9 s.

**Review.** A tester read the change, and reran both cases on real processes. All 258 and 471 calls committed. Two halves of six stores were then joined by one link, which changed seven times, with a gateway behind each half, while clocks leapt by 0.3 s.
All 592 calls committed, the slowest in 1.3 s, and no time was out of order. Nothing was found. Longer chains of stores were not tried.
