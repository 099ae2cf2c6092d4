# Attempts for a lost group shut everybody out of the healthy groups

Reports: K8. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** 300 processes started 100 calls each as a group went down. A minute later their gateway still held 16,384 attempts, and refused a new process on a healthy group as `OVERLOADED`.

**Cause.** A lane forgot an attempt that it had sent only at its verdict, or with its session.

**Fix.** A lane forgets an attempt, without an answer, once a group whose vote it lacks is out of reach. The groups decide without the lane, and the process sends the attempt again for as long as it wants the verdict.

**Cost.** A call that outlasts an outage learns its verdict with its next resend, up to 2 s after the group is back.

**Test.** `LateRefusalsTest.attemptsWhoseCallersHaveGivenUpDoNotShutOthersOutOfAHealthyGroup`, which is the first reproduction, and failed before the fix.

**Review.** A second person saw the test pass, and tried nothing else.
