# A body read half of its own update

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** An update added to one field and set another, and its comparison was false. The body then read the new value of the second field beside the old one of the first, and its exception reached the caller.

**Cause.** A body's preview shared the rule of the leader's rehearsal, which applies the plain values of a failed update to count their cost.

**Fix.** The preview leaves out an update that has no result.

**Test.** `TrueAnswersTest.aBodySeesNothingOfItsOwnUpdateIfAComparisonInThatIsFalse`.
