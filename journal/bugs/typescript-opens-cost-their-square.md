# Opening shares with one call each costs the square of their number in TypeScript

Reports: a tester. Harm: hang. State: fixed.

**Found by** a trial of 0.5.0 as a user.

**How it showed.** Opening 1,900 shares took 3.8 to 4.7 s of processor time, and one call with all the names 0.1 s.

**Cause.** Each answer advanced every waiting open, and each of those built a map of all shares.

**Fix.** That map is kept up to date, and waiting opens are found by name. They take 0.6 s, and 190 take 27 ms. Each frame still visits the waiting opens, and each close copies the snapshot's map of shares.

**Test.** None counts the work. The tests of opening and closing are unchanged.
