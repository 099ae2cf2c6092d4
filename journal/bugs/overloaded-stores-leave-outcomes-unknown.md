# Overloaded stores leave outcomes unknown

Reports: K12. Harm: broken promise. State: fixed.

**Found by** the run of [four ports](../runs/0.4.0/one-log-many-machines.md#four-ports), which made 137,000 of 234,000 commits a second and left 94,064 outcomes unknown.

**How it showed.** In the simulation, stores that can make 400 commits a second are offered 800. In 20 s, 878 calls end as unknown. From second 20 to 24 the rate is about 10 a second, and then it comes back. Whether four ports collapsed in the same way is not known.

**Cause.** The gateway held attempts back for up to 11 s, and did not know their deadlines. So calls gave up on attempts that no group had seen, and the stores then spent their time on those. A few reruns were also sent with a second left, while a vote took longer.

**Fix.** Both clients send `TimeLeft` for an attempt that has used a tenth of its time unanswered. A gateway refuses an attempt that it still holds back when less than three usual votes' time is left. While a gateway asks it to hold back, the Java client sends no rerun that lacks the time which answers have lately taken, up to a third of its deadline.
A slow group that is getting on also [no longer counts as lost](large-commits-starve-small-ones.md). In 40 s of the story, no second after the first two had under 127 commits.

Sent at once, those messages made views over 5 s old in `BusyGatewayTest`. So the Java client sends them with its next probe.

**Cost.** A new message in version 9, sent once for each slow copy of an attempt. Clients of 0.4.0 do not send it. The TypeScript client keeps its fixed margin for reruns.

**Recovery.** [Two runs](../decisions/store/one-log-intake.md#overload) at 41,000 commits a second had not recovered 21 s after an overload. We repeated them once on five cores, with `peak --gateways 2 --scale 0.01 --rate 3 --writers 4 --fault overload`. It carried 14,053 a second, confirmed 11,324 of 19,188, and was normal 2.8 s afterwards. All its failures were refusals. The full size was not run.

**Test.** In `BusyStoresTest`, `anOverloadEndsInRefusalsAndLeavesNoOutcomeUnknown` failed before, and passes with twelve of twelve seeds. Another story there holds that all calls pass 5 s after that overload.
