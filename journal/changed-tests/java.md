# Tests changed with the Java client and the types of keys

| Test | Change | Why |
|---|---|---|
| `RemoteShareTest.onlyTheFirstBlindWriteToAMapAsksForTheTypeOfItsKeys`, and its twin in `remote.test.ts` | They now require one question for all the writes of a transaction, and not for all those of a connection | They demanded [the verdict that goes stale](../bugs/a-kept-map-skips-the-check-of-its-key-type.md) |
| `RemoteShareTest.aNameThatHasKeysOfTwoTypesCanBeReadWithBoth` | It stores its second key with a raw write. Its assertions are the same | The library now [refuses to make such a map](../bugs/two-programs-give-a-map-two-types-of-key.md) |
