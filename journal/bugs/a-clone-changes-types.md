# A clone turns typed values into records

Reports: none. Harm: lost data. State: fixed.

**Found by** trying a form that edits a `structuredClone`.

**How it showed.** The save was confirmed, and Java could no longer list the map.

**Cause.** A clone of an `Instant`, `Decimal` or `Uuid` is a plain object, and was stored as a record.

**Fix.** Each such value names its class in a field. A copy through JSON is refused wherever a shape or a stored value shows the type. See [unknown fields in TypeScript](../decisions/typescript/unknown-fields-in-typescript.md).

**Test.** "A copy of typed values" in `edits.test.ts`.
