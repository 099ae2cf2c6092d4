# A computed update wrote a renamed field under its Java name

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** An older program with `@StoredAs("weightKg") int grossKg` ran a `max` that changed nothing. The stored 9000.00 became 9000, and a field `grossKg` appeared beside it.

**Cause.** The step that keeps a field's stored form used the component's name, and not the stored one.

**Fix.** It uses the stored name.

**Cost.** None.

**Test.** `RandomTypesTest`, whose older versions rename every field.
