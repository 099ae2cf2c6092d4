# A false guard passes if a constructor works its field out from others

Reports: none. Harm: wrong answer. State: fixed.

**Found by** its developer, who [listed it as left over](../decisions/client/judging-guards.md).

**How it showed.** A constructor sets the status to too heavy above some weight. A guard that the status is ready passed from a copy that still showed the old weight.

**Cause.** The guard expected all fields only if the constructor was seen to change the guarded one, on the copy's object.

**Fix.** `UntouchedFields` reads the record's class file, once. A guard expects only its own fields if the constructor stores their arguments as they came and the accessors return them. Otherwise, also if there is no class file, it expects all fields. In Kotlin that is so for a `var`.

**Options.** Expecting all fields always would turn every guard on a busy object into a read, at a third of the rate. Trying the constructor on other values proves nothing, and reflection cannot tell a check from an assignment. A library for class files would be a new dependency of every application, and would refuse those of each newer Java.

**Cost.** A guard on a field that the constructor assigns, if only to give a default, runs again when another field has changed. It reads its key after the second time.

**Test.** `UntouchedFieldsTest`, and `UnknownFieldsTest.aGuardOnAFieldThatAConstructorWorksOutSeesTheOtherFieldsAsTheyAreAtCommit`.
