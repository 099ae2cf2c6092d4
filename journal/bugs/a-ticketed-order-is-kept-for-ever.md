# A session keeps its last ticketed order in no account

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of a server's limits.

**How it showed.** An identity with the admin right on one share sent one `Delete` of 4 MB in each of many sessions, took the ticket and did not confirm. A server of 512 MB ran out of memory after 78 sessions.

**Cause.** A session kept the whole order after its room in the budget had been given back, only to spare a second line in the access log.

**Fix.** It keeps the order's SHA-256. Reading found two siblings, which were not tried on a real server:

- A renewal that waited behind another was kept at any size. A token over 16 KB now ends the session before it waits.
- An attempt that waited for a time round kept its whole packet alive, and was charged only for itself. One that is under half of its packet now copies its own bytes.

**Cost.** One more small copy for most attempts that are decoded. No format changes.

**Test.** `LimitsTest.aSessionDoesNotKeepAnOrderForWhichItHasGivenATicket` and `aHugeTokenDoesNotWaitForItsCheck`, and `ByteWriterTest.aSmallListThatIsPassedOnDoesNotKeepALargePacketAlive`. With the tester's script, the server now has 19 MB live after 200 sessions.

**Review.** A tester ran both first cases again on a real server. It had 20 MB live after 200 unconfirmed deletions, and 27 MB after 700 creations. The two siblings were only read.
