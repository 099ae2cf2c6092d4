# A doubt on a map's first entry stopped TypeScript's puts to other keys

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes. No release had it.

**How it showed.** While the first key of a map was in doubt, a put of a new key from a program that had not opened the share was refused at its deadline.

**Cause.** The put fetched the first entry as a sample of the stored types, and that fetch waited for the doubt.

**Fix.** The leader ends a forward extract with a limit before the first key in doubt. The client then asks for a sample from behind that key. After four such keys it goes without one, as in an empty map.

**Cost.** A page of a scan can end early at a doubt. With a leader of 0.4.0 the put still waits.

**Test.** `RemoteShareTest.aDoubtBetweenTheKeysOfBlindPutsDoesNotStopThem` for the leader, and `glimpses.test.ts` for the client.
