# The renewal of a token waits behind a large upload

Reports: a tester. Harm: broken promise. State: open.

**Found by** a tester of the clients, as a lead that a test confirmed.

**For users.** If a token expires while a large commit is being uploaded, and the next was not at hand before, the client reconnects and uploads the commit again.

**How it showed.** A commit of 900 KB went up a slow link while the token function gave a new token and the old one expired. The gateway ended the session. The commit was sent again in the next, and was applied once. An upload that takes longer than a token lives can never end.

**Cause.** A commit is one packet, and `Renew` follows it on the same link.

**What a fix takes.** None has been tried. A gateway could hold the session of an expired token until the upload has ended, and serve it nothing meanwhile. But that token's holder could then keep its room for as long as it drips bytes. A second connection may reach another gateway. That leaves commits that travel in pieces, with other messages between them, in both clients and the gateway.

**Test.** "A session outlives a token that expires during an upload" in `tokens.test.ts` is expected to fail.
