# A TypeScript spread carried one member's stored forms to another

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester, in [the fix for members' types](a-typescript-union-member-takes-anothers-types.md). Release 0.6.0 has no shapes by member.

**How it showed.** `{ ...fee, $type: 'Load', amount: 0.1 + 0.2 }` stored a decimal in a Load's `double`, since the Fee had one. An `add` to it was then refused. The Load also took the Fee's stored nulls and left-out zeros.

**Cause.** The forms that travel with a spread went by the field's name alone.

**Fix.** They name the member that they were read as, and count for no other. So where two members both have a `BigDecimal` of one name, a spread no longer makes the second one's a decimal. The upgrade steps already say to declare such a field `'decimal'`.

**Cost.** A record that has stored forms takes one more small object when it is read. We did not time that.

**Test.** "Keeps the stored forms of a spread for its own member only" in `unions.test.ts`. It failed before the fix.
