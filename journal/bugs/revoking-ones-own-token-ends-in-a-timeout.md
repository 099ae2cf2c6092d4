# Revoking one's own token ends in a timeout

Reports: none. Harm: hang. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** The revocation took effect. The command printed warnings for ten seconds, and then said that no answer had come and that the order may have been carried out.

**Cause.** The order ends the session that would get its answer.

**Fix.** The command sees that the order covers its own token. As soon as a gateway refuses that as revoked, it says that the order has taken effect there, and that another admin's token can confirm the rest. It still exits with 1, since 0 promises that the revocation holds everywhere, and only serving the revoked token could tell it so.

**Cost.** None for other revocations.

**Test.** `AccessChangesTest.anOperatorWhoRevokesTheirOwnTokenIsToldWhatHasHappened`, which failed before.
