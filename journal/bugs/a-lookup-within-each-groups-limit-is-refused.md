# A lookup within each group's limit is refused

Reports: none. Harm: broken promise. State: open.

**Found by** a developer, who sent each request at the largest size that the limits allow.

**For users.** With three or more groups, a `find` is refused if its matches together exceed both 16 MiB and the gateway's memory for work in progress.

**How it shows.** The manual allows 8 MiB for each group. A gateway with a small heap refuses a lookup that finds 6 MB in each of three, and says why.

**Cause.** A gateway holds the hits of all groups until it knows that they are of one moment, and sends them as one message. Such a lookup [used to crash it, or to run out of time](lookups-beside-a-slow-group-crash-the-gateway.md). That fix first wrote the refusal into the manual as a limit, which is no fix, so we took the sentence out.

**What a fix needs.** The gateway would pass each group's hits on as they come, and the client would keep them until it hears that they hold together. That needs new messages, and has not been tried.

**Test.** `LargeLookupsTest.anAnswerWithinTheLimitOfEachGroupArrives` is expected to fail.
