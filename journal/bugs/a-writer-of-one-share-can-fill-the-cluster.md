# By default, a writer of one share could fill the heaps

Reports: none. Harm: security. State: fixed.

**Found by** a review of the known faults.

**How it showed.** A client that might write one share filled the heaps in 11 s, which stopped all growth in the cluster. Only a quota prevented that, and there was none by default.

**Cause.** The only default limit was that of the whole cluster.

**Fix.** A share whose writers may not write all others has [a quota by default](../decisions/store/confined-shares.md). It leaves the last tenth of the room to the other shares.

**Cost.** A secured gateway sends one small message for each 32 KB of commits. Such a share, if it takes over a tenth of a heap, is refused from 45% in place of 50%.

[A later fix](a-token-for-many-shares-fills-the-cluster.md) covers a token for many shares.

**Test.** `ConfinedWriterTest`.
