# A flat union shape with an `'any'` field still drops a member's new field

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** A put through `{ $type: 'string', crane: 'string', minutes: 'any' }` dropped the `minutes` that a newer program had added to `Lift`. So did a shape whose text fields lacked their `?`.

**Cause.** [The first fix](a-typescript-union-hides-a-members-new-field.md) let a flat shape pass if no field was optional, and guessed from this that every member has them all.

**Fix.** The guess is gone. No shape with a field beside a plain `$type` replaces or removes a record.

**Cost.** A union whose members all have the same fields needs the new shape too.

**Test.** "or with a field of the shape %s, removes no record" in `unions.test.ts`.
