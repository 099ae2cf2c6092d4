# Empty reopens freeze a gateway's thread

Reports: X14. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** A session without rights that gave no receipts sent reopens of no shares. Others on its thread stood still.

**Cause.** Such opens took no room and piled up, and each new one walked through all that waited.

**Fix.** A session may have as many opens waiting as it may have shares, and further ones are refused as overload. The count of their shares is kept, so no request walks through them.

**Cost.** None.

**Test.** `LimitsTest.opensThatWaitAreLimitedEvenIfTheyHaveNoShares`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person reran the reproduction, and also sent packets of 65,000 empty reopens from two sessions with 4,000 shares each. A bystander's longest gap was 0.4 s.
