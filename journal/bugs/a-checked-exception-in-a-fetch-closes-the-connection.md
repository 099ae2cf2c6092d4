# A checked exception in `fetchAsync` closed the connection

Reports: a tester. Harm: hang. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A Kotlin block threw a subclass of `Exception`. Its future never completed, and the connection closed for good.

**Cause.** Only unchecked exceptions were caught, and anything else passed for a failure of the library.

**Fix.** The handlers around a fetch's block, converters, the functions of indexes, guards, the listeners of live queries and the supplier of tokens take checked exceptions too.

**Test.** `TrueAnswersTest.aCheckedExceptionFailsOnlyItsFetch` and the one after it.
