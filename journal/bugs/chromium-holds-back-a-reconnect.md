# Chromium holds back a reconnect

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the two pages.

**How it showed.** After an outage of 30 s, pages took 0.6 to 18 s to commit again, where Node took 0.15 s.

**Cause.** Chromium delays each new WebSocket by 1 to 5 s once 16 have failed for each that has opened. The client got there within seconds, and then gave up on the delayed dials.

**Fix.** In a browser, an address that has failed is first sent a `HEAD`, which is not counted, and gets a WebSocket only once that is answered with 204. A gateway answers it for any origin that may connect, so a load balancer's error page is not mistaken for it. The client relies on this only after one such request has been answered beside a WebSocket, as a page's policy or an older gateway may stop them. It still tries a WebSocket every 30 s. Fewer dials, or more patience with each, would have left the wait at seconds. Four pages now took 0.3 to 0.6 s, on a busy machine.

**Cost.** One small request for each connection of a page, and one more handshake when it comes back. A page that may not fetch from its gateways is as slow as before.

**Test.** "A page that is cut off spends few WebSockets" in the React example's `page.test.ts`.
