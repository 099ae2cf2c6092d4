# Changed tests: keys, copied lines and abandoned imports

| Test | Was | Is, and why it is as strict |
|---|---|---|
| `JwtAuthenticatorTest.keysThatSeemSavedInTheFuture…` and `soDoThoseThatOnlySeemYounger…` | The second was expected to fail. Both looked at the age that is passed on | Both must pass. They give what is passed on to another gateway, which must still refuse the key |
| `CopiedLinesTest` | One case was expected to fail. Two looked for `\\` in an export | All must pass. They look for `\u005c`, which is the same text |
| `CopiedJsonTest` | | It also reads each file as an export writes it, without an option |
