# A second, wider `restore --shares` leaves references dead or pointing at live shares

Reports: issue 78. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** The operator restored `call/1`, and then `'call/*'`. Both succeeded, and the reference from `call/1` to `call/2` stayed dead. With `--as`, it led to the share in use.

**Cause.** A note's id stood only for the backup and the share, so the second run took the share for done.

**Fix.** The id also stands for the share and generation to which each of its references leads. So a run that would write other bytes is refused, before it creates anything, and names `hawser discard`. That also covers another `--references`, and a share that was discarded and restored again. We do not rewrite the share, since the operator may have edited it.

**Cost.** The references are collected while the backup is read. On a busy machine, 111 shares with 222,000 objects took 2.8 to 3.7 s against 2.2 to 3.4 s, and one small share 0.8 s with both. A restore of shares with references that 0.6.0 has left unfinished must be discarded.

**Test.** `RepeatedRestoreTest`, whose second test is seeded.
