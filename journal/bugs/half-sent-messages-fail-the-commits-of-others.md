# Half-sent messages make the large commits of others fail

Reports: X16 K38. Harm: security. State: fixed.

**Found by** the reviewer of security, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Three sessions without rights half sent 79 MB. An honest commit of 2 MB then lost its connection at each try.

**Cause.** The port had one limit on such bytes, and closed the connection that asked last.

**Fix.** The gateway tells the link whose it is. To make room, `HeldBytes` closes the connection with the oldest message of the identity that holds the most. Of the other two points in K38, origins belong to the ledger's memory, and that hundreds of identities can fill a reserve is the documented limit of quotas by identity.

**Cost.** None.

**Test.** `HeldBytesTest`. It tests the new class, so it could not run before the fix. On real processes it no longer shows.

**Review.** A second person read the choice of the connection to close, and reran the reproduction. The honest commit went through. Many identities together were not tried.
