# Overloaded stores leave outcomes unknown

Reports: K12. Harm: broken promise. State: open.

**Found by** the run of [four ports](../one-log/many-machines.md#four-ports), which made 137,000 of 234,000 commits a second and left 94,064 outcomes unknown.

**For users.** When stores are far short of processor time, the rate of commits can collapse for seconds, and some calls end as unknown where they should be refused.

**How it shows.** In the simulation, stores that can make 400 commits a second are offered 800. In 20 s, 878 calls end as unknown. From second 20 to 24 the rate is about 10 a second, and then it comes back. Whether four ports collapsed in the same way is not known.

**Cause.** The gateway keeps 2,000 to 4,400 attempts in flight, which is 5 to 11 s of work. By reading, each of its lanes allows a queue of 3 s at a rate that it only hopes for, and an attempt does not name its deadline. The leader is also sent about 600 attempts a second, so some are repeats. We did not trace the four slow seconds.

**Recovery.** [Two runs](../one-log/intake.md#overload) at 41,000 commits a second had not recovered 21 s after an overload. We repeated them once on five cores, with `peak --gateways 2 --scale 0.01 --rate 3 --writers 4 --fault overload`. It carried 14,053 a second, confirmed 11,324 of 19,188, and was normal 2.8 s afterwards. All its failures were refusals. The full size was not run.

**Test.** In `BusyStoresTest`, `anOverloadEndsInRefusalsAndLeavesNoOutcomeUnknown` is expected to fail. Another story there holds that all calls pass 5 s after that overload.
