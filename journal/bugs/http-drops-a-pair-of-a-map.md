# HTTP drops a pair of a map

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** `{"$map": [[1, "a"], [1.0, "b"]]}` got 200, and was stored with one pair.

**Cause.** A whole float is stored as an integer, and of two equal keys the last counted.

**Fix.** HTTP and imports refuse a map with two equal keys, as the TypeScript client does.

**Test.** The refusals in `over-http.test.ts`.
