# `drain` says that a time keeper holds nothing

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** `hawser drain` ended while the store was still a time keeper. Switching off several such stores could have stopped commits.

**Cause.** The command looked only at replicas and history.

**Fix.** It also waits until the store is no keeper. If the cluster settles with it as one, the command says so.

**Cost.** A drain also lasts for the change of keepers.

**Test.** `DrainCommandTest`.
