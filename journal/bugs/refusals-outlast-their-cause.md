# Refusals go on after an outage or an overload has ended

Reports: K34. Harm: broken promise. State: open.

**How it showed.** Half a second after a group was back, most of a burst of 100 calls was refused as `OVERLOADED`. The same burst only waited before the outage. Callers that try again can be refused for 26 s.

**Cause.** For up to 6.5 s after an outage a client refuses any call that has waited 120 ms in a line, and retries look like more overload.

**Fix.** Not tried yet. The audit's `Aftermath.isShed` excuses these refusals, and goes with the fix.

**Cost.** None yet.

**Test.** `LateRefusalsTest.aBurstJustAfterAnOutageOnlyWaits` is expected to fail.

**For users.** Calls may be refused as overloaded for some seconds after an outage or an overload has ended.
