# One remote scan with a limit of NaN stalls the whole connection

Reports: 51. Harm: hang. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** Five unrelated transactions ended as unknown while the scan was repeated in session after session.

**Cause.** NaN was sent as 0, for which a gateway ends the session.

**Fix.** The encoder throws for any number that is no varint, which fails only that call. A limit, a deadline or a token that is NaN is refused by name, in an open share too. So are an instant, a decimal, a reference and an opaque value that Java could not read.

**Test.** `bad-arguments.test.ts`.
