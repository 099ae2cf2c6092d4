# The lapse of an import kills the references that another has written

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the lapse of abandoned imports, before that was released.

**How it showed.** One import was killed, and a second referred to one of its closed shares. That share lapsed, and the first import was run again. Both reported success, and the reference was dead. `restore --shares --references by-name` wrote such references too.

**Cause.** The commands looked for another filler only in the shares that they wrote.

**Fix.** Both refuse to refer to a share that another import has closed.

**Cost.** The second file must wait for the first. The check needs no request.

**Test.** `ImporterTest.noReferenceLeadsToAShareThatMayLapseWithAnotherImport` and `BulkCopiesTest.noRestoredReferenceLeadsToAShareThatMayLapseWithAnImport`.
