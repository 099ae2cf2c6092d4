# An element that is rebuilt in another list of its record loses its unknown fields

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** An old program took a box out of `waiting`, and put a changed copy into `done`. The box's owner was gone, in both clients. In TypeScript it was also lost within one list, if the same `put` added a box that had been read elsewhere.

**Cause.** Each list and set was checked alone. TypeScript also counted any added record that had the field as the dropped one's successor.

**Fix.** Java checks all the nested records of an edit together, by their type (`MovedElements`). A tester showed that the first form, which knew only lists and sets, still lost the fields on the way to or from a field or a map (`orInAFieldOrAMap`), and that the second missed a built record beside an equal one (`alsoBesideAnEqualOneThatHasNoUnknownFields`). In TypeScript, a record that was read counts only for an element that it was read from, or lately written as.

*What is left, and why no fix keeps ordinary edits.* TypeScript has no types when it runs. A program that drops `{id, owner}` from one array and adds `{id}` to another may have forgotten the owner, or may keep a list of another type, such as a log. The two calls are the same, so refusing the first would refuse the second, in a program that knows all the fields. Within one array we accept such refusals, as its elements are nearly always of one type. Between arrays we have chosen not to.

**Cost.** An old Java program needs two puts to drop such a record from one place and add an unrelated one of its type in another. Its edits of objects with unknown parts decode them twice more. TypeScript hashes each record that it decodes. It also throws if a program saves an element that somebody else has changed since it was read, beside a built one that lacks one of its fields. Naming that field with `null` avoids it.

**Test.** `VersionsTest.soIsRebuildingAnElementInAnotherList`, and "nor does an element that was read elsewhere" in `edits.test.ts`, failed before. The two after it failed on the first form of the fix, which a tester broke: it kept whole objects in memory, and refused the second save of a working copy.

**Review.** A tester ran the first Java case and the TypeScript one within a list again on real processes, and both were refused. The first form of the fix had the faults that are named above. On the later forms, 1,000 kept records took 0.4 MB where they had taken 101, a working copy was saved twice, and five moves to or from a field, a map or an optional were refused. The second form of the Java check let the loss through again if an equal element without unknown fields was already in the other list (`Lift(state)`, appended to a `done` that holds one without a container). It also refuses a put that removes a map's entry with unknown fields and edits another that has none. The argument for what is left, which was only read, shows that no fix is free, and not that there is none: within one array the library already refuses such calls of programs that know all the fields.

Another tester ran the third form on real processes. The built record beside an equal one was refused, the earlier cases were refused or right, and of 300 random edits 279 were right and 21 refused, as before.

**Cure in TypeScript.** The whole run is now checked, across all lists, keys and collections, and the search for heirs is gone. We accept the refusals that the argument above foresaw, since a program can end them by declaring a shape. The expected failure is a plain test, and `old-programs.test.ts` makes such moves at random. See [unknown fields in TypeScript](../decisions/typescript/unknown-fields-in-typescript.md).
