# A client that breaks the rules for ids can spoil a commit of its own identity

Reports: K41. Harm: security. State: open.

**How it showed.** A client sent other work as the first attempt of an id that an honest process of the same identity had minted. That process then used the id, was told `Committed`, and nothing of its work was written.

**Cause.** An attempt is known by its id and number alone. A group that has voted on one such attempt repeats that vote for any other.

**Fix.** None yet. Votes and ledgers could carry a digest of the whole attempt, which about doubles the size of a ledger. Or an origin could be the hash of a secret that a session must show, which changes the protocol of both clients. Neither was built.

**Cost.** None.

**Test.** `ReusedIdTest.aForgedAttemptUnderAnIdDoesNotPassForTheCommitOfItsMinter` is expected to fail.

**For users.** A client that breaks the wire format's rules for ids can spoil a transaction of another process with the same identity, so give programs that do not trust each other different identities.
