# No run has carried the port on a thousand machines

Reports: K29. Harm: broken promise. State: open, without a test.

**Found by** a review of 0.6.0, which compared row 58 of the promises with the runs.

**For users.** The port's full load is promised on up to 1,000 machines. The largest run had 500, and failed 186,129 calls in five minutes with no fault.

**How it showed.** [That run](../decisions/verify/crowd.md#the-crowd-of-060) asked for 1,000 machines and could have only 500. It had all 3,150 processes and no violation, and its ordinary classes nearly kept their rates. But their p99 was up to 4,850 ms, the entries made 1,488 of their 1,700 commits a second, and the header 38 of its 100.

**Cause.** The failed calls were those of [the abort storm](the-abort-storm.md). Whether anything else gives way between 500 machines and 1,000 is unknown.

**What would close it.** A run of the crowd that fails no call. It is worth its cost only once 43 machines fail none. No test can show it, as it takes those machines.
