# If the source of keys fails, a withdrawn key works for a day or more

Reports: issue 61. Harm: security. State: fixed.

**Found by** a search for hazards among the documented limits.

**Cause.** The last keys served for a day. Even then only new tokens were refused, so a session that never renewed its token went on until that expired.

**Fix.** They serve for an hour, or for `keys-outage-seconds`. Then the open sessions are sent elsewhere too.

**Cost.** An identity provider that is down for over an hour stops all clients. Its tokens mostly last no longer than that.

**Test.** `JwtAuthenticatorTest.sessionsEndOnceTheSourceOfKeysHasFailedForTooLong`.
