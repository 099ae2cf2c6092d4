# Without `kotlin-reflect`, a Kotlin record lost its annotations and defaults

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A `@JvmRecord` had renamed a property with `@StoredAs`. A box of 21,000 kg was read as weighing nothing, and a new property did not get its default.

**Cause.** Without that library, such a class was mapped as a Java record. Kotlin puts neither annotations nor defaults on a record's components.

**Fix.** If it has either, it is refused like any other Kotlin class, with the advice to add the library. One that has neither works as before.

**Cost.** A program that left the library out, against the manual, must add it.

**Test.** "Without kotlin-reflect the error says to add it" in `KotlinTest`.
