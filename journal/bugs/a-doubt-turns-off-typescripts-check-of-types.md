# A doubt on a map's only entry turned off TypeScript's check of types

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the clients.

**How it showed.** While the only entry of a map was in doubt, a program put a JSON copy under a new key, without opening the share. It stored a string for an instant, and Java could no longer list the map.

**Cause.** The search for a sample [passes over keys in doubt](one-doubt-stops-typescript-puts-to-other-keys.md), and took the map for empty if it found no other.

**Fix.** It then fetches what was there before the first doubt, which a leader can give without waiting.

**Cost.** One more round trip in that case. A wrong put then waits for the doubt, since its refusal rests on that entry. So does any put if the leader can no longer vouch for that earlier state.

**Test.** "Or from before the doubt, if the map has no other key" in `glimpses.test.ts`.
