# The history and lookups refused keys and values that can be stored

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of a customer's service.

**How it showed.** A constant with a body could not be a key of a query, and a `ZoneId` or a converted interface could not be looked up.

**Cause.** Both went by the value's own class.

**Fix.** A constant counts as its enum, and any other value as the nearest supertype that has a mapping.

**Cost.** None.

**Test.** `SoughtValuesTest.aValueIsFoundWhateverItsOwnClassIs`.
