# A page of another site can create consumers on an unsecured gateway

Reports: none. Harm: security. State: fixed.

**Found by** the tester of access.

**How it showed.** An image tag with the feed's address created a consumer at the present, whose owner then got none of the earlier commits.

**Cause.** Only a foreign `Origin` was refused, and browsers send none for images, frames and links.

**Fix.** Without an `Origin`, `Sec-Fetch-Site` decides. Browsers send that only to localhost and over TLS, so it alone would leave `0.0.0.0` and private addresses open. A request with neither header is therefore refused if its `User-Agent` is a browser's.

**Cost.** An unsecured gateway's addresses can be typed into a browser only with localhost.

**Test.** `HttpTest.withoutSecurityPagesOfOtherSitesAreKeptOut`.
