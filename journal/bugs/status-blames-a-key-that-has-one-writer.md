# `status` names as hottest a key that nobody fights over

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester who followed the guide.

**Cause.** A request for a turn counted as a loss on each key that it writes, and on none that it reads. A denial counted without its label.

**Fix.** A request counts for the one of its first eight claims that was written last, and a denial has its transaction's label. A loss that a process settles by itself, without a turn, reaches no server and is not counted.

**Test.** `TroubledStormTest.theStatusBlamesTheObjectThatIsReadAndNotThoseThatHaveOneWriter`.
