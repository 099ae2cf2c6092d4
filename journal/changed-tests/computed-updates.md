# Tests changed for computed updates

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** As strict. The older operations of maps are drawn a quarter less often.

| Test | Change |
|---|---|
| `WireVectorsTest`, `wire-vectors.test.ts`, and TypeScript's scripted gateways | `Committed` and `Resolved` end with their returned values |
| `guide.test.tsx` | It expects one more sample, which it also runs |
| The simulation's `MapSubject` | A quarter of the operations that it draws are now computed updates. The others keep their proportions |
| `BenchCommandTest`, `SightingsTest` | They pass `Storm` its new argument, and the first also runs `storm --computed` |
