# One packet of probes freezes a gateway's thread

Reports: X15. Harm: hang. State: fixed.

**Found by** the reviewer of security.

**How it showed.** 65,000 probes in one packet, from a session with 4,000 shares, stopped its thread for 4 s.

**Cause.** A probe walks through all the session's shares, but was charged as one item, and only after the whole packet.

**Fix.** `Probe`, `Have` and `AskExcerpt` are charged for the shares at once. When that makes the session rest, the remainder of its packet waits too. Nothing is refused, so an honest client is only slowed.

**Cost.** None.

**Test.** `LimitsTest.messagesThatWalkThroughManySharesAreTakenAFewAtATime`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person reran the reproduction, and tried packets of 65,000 `Hurry`, `Close`, `SetAside`, `MayMove` and `Stay`, which are not charged so, from sessions with 4,000 shares. A bystander's longest gap was 0.2 s.
