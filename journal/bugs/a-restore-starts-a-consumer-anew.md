# After a restore, a consumer that was behind starts anew with no error

Reports: none. Harm: wrong answer. State: not reproduced.

**Found by** a reading of the code.

**How it showed.** It has not been run, so it has no test yet.

**Cause.** A backup holds no consumers, and `Starts` knows only the gaps of recoveries. A stored position is refused, but an acknowledged one is simply gone.

**For users.** After a restore, a consumer that was behind the backup probably skips those commits with no error, unless it seeks to a stored position.
