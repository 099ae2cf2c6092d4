# An endless Python deadline lasts a tenth of a second

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of public reports. A pause of one second raised `Unavailable`.

**Cause.** A fifth of infinity was taken from infinity.

**Fix.** The time of the last send is four fifths of the deadline. A negative deadline or NaN is refused.

**Cost.** None.

**Test.** `test_faults.py`, `test_a_deadline_may_be_endless`.
