# A token without rights learns the name of every share

Reports: X17. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** `Reopen`, `Delete` and `Hello` name shares by ids, which count from 1. Their refusals gave the names.

**Cause.** One text served all refusals.

**Fix.** A share that was looked up is called by its id, unless the client may read it.

**Cost.** The access log has the id too, in those cases.

**Test.** `AccessTest.aShareThatIsNamedByItsIdIsNotNamedToThoseWhoMayNotReadIt`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person read the refusals of hellos and requests that name a share by its id, and reran the reproduction. It held.
