# Replies that are never read end a server

Reports: X10. Harm: crash. State: fixed.

**Found by** the reviewer of security.

**How it showed.** Sessions without rights opened a share with a name of 20 MB, and never read the refusal that quoted it. Lists of shares can do the same.

**Cause.** A name was quoted before it was checked, and queued replies were limited only for each link, at 512 MB.

**Fix.** A name that is too long is refused first, and not quoted. What a congested link has been sent in replies counts against a budget of the gateway, by identity. The session that passes its identity's part is ended.

**Cost.** Opening a name of over 200 characters is now invalid, whatever the rights. An identity that leaves about 64 MB of replies unread loses a session.

**Test.** `LimitsTest.aNameThatNoShareCanHaveIsNotQuoted` and `repliesThatAreNotReadAreLimitedForTheIdentityAndThoseThatAreReadAreNot`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person read how replies are charged and given back, and reran the reproduction with 60 sessions. It held.
