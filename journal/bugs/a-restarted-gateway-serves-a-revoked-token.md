# A restarted gateway serves a subject that was revoked while it was down

Reports: none. Harm: security. State: fixed.

**Found by** the tester of access.

**How it showed.** After 40,000 shares had been created during its absence, a gateway welcomed the revoked subject at 8 of 8 restarts, showed it newer data, and passed its commits on.

**Cause.** A gateway opened once a data group's leader had answered, and judged tokens by whatever copy of the directory it had. The same held after a cut, after a pause, and while a copy was merely slow to arrive.

**Fix.** `Arrears` knows the versions that other servers' heartbeats have named. One that is named after a silence is overdue at once, and any other after a second. While there are arrears, a secured gateway refuses hellos, lets the packets of its sessions wait, and ignores its groups as if it were cut off. It also ignores a server whose heartbeats it has not heard. A session's token is checked before each packet, and not only at each tick.

**What we tried first.** Asking the directory's leader before opening would be simplest, but existing shares must work while the directory has no majority. Our first version ended all sessions on arrears, which a restart of any other server could have set off. It also failed after a pause, as heartbeats that had waited in a socket passed for fresh ones. A leader that is reached only by way of a third server is judged by that third's heartbeats.

**Cost.** After a pause of over 1.5 s, a secured gateway serves 0.4 s later. One whose copy of the directory is over a second behind serves nothing until it has caught up.

**Test.** `RevocationsTest.aGatewayServesNoTokenUntilItHasCaughtUp` failed for each of the four kinds of absence.
