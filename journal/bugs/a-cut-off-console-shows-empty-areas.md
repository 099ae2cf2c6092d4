# A console that is cut off shows unavailable areas as empty

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** While a group was down, the console said which areas it did not show. When its own link failed too, that warning gave way to "This is the port as it was up to 3.6 s ago", with half of the containers missing.

**Cause.** The banner named the unavailable shares only in some states of the connection. A connection that had closed for good was even called live.

**Fix.** The banner names them in every state, and calls the rest live only while a gateway answers.

**Cost.** None.

**Test.** `banner.test.ts` in the console, which failed before.

**Review.** A tester reran the first case in Chromium on five real servers. With a group down, the banner named the three missing areas while the page was connected, cut off, back and cut off again, and it went away when the servers returned. The closed state was only read. Nothing was found.
