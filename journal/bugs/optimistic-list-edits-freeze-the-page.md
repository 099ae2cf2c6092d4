# Optimistic edits of a long list freeze the page

Reports: a tester. Harm: hang. State: fixed.

**Found by** a trial of 0.5.0 as a user.

**How it showed.** Thirty optimistic moves in a list of 20,000 had not ended after 100 s.

**Cause.** After each change, each pending transaction numbered the whole list anew. Within a body, each write searched the whole list.

**Fix.** A previewed element gets a position between its neighbours', with a fraction if there is no room, so a move touches only itself. Bodies and live queries share that code. The thirty moves take 190 ms of processor time, and the longest freeze is 23 ms.

**Test.** `list-order.test.ts` counts the positions that a move touches, and compares random previews with what commits.
