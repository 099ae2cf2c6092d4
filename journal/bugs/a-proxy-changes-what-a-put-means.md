# A proxy changes what a put means

Reports: none. Harm: lost data. State: fixed.

**Found by** trying the client in Vue.

**How it showed.** Two containers were read into refs and swapped, and the harmless one was stored with the other's hazard. A deleted field stayed. A collection in a ref threw.

**Cause.** A `WeakMap` told a value that was read, which replaced, from one that was built, which was merged. A proxy was not in it, and cannot reach private fields either.

**Fix.** A put stores exactly its value, and handles are not wrapped. See [unknown fields in TypeScript](../decisions/typescript/unknown-fields-in-typescript.md).

**Test.** `old-programs.test.ts`, in which 173 of 1,000 transactions through proxies were wrong before, and the test of refs in `edits.test.ts`.
