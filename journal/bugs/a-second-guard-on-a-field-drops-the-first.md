# A second `onlyIf` on a field dropped the first

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** An update with the guards `IN_YARD` and `LOADED` committed on a loaded box.

**Cause.** An update kept one expected value for each field.

**Fix.** It keeps all, and all must hold. A second guard is not refused, since two different values can both be true: a missing field equals null and its default. In TypeScript the guards are the members of an object, so a field cannot have two.

**Cost.** `Update.guards()` gives a list for each field.

**Test.** `TrueAnswersTest.allGuardsOnOneFieldMustHold`.
