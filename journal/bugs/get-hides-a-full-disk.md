# `hawser get` exits with 0 after a full disk has cut its output short

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the testers of the operator's tools.

**How it showed.** It wrote 606 of 2,000 entries, with no message.

**Cause.** Each command had to ask its writer for errors, and most did not.

**Fix.** `HawserCommand` asks once, after any command.

**Cost.** A command whose reader leaves early, such as `head`, now exits with 1 and says so.

**Test.** `UsersTextTest.outputThatCannotBeWrittenFailsTheCommand`.
