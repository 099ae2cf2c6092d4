# A commit that an HTTP library resends is told that nothing was written

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** a review of the libraries that callers use.

**How it showed.** OkHttp and `HttpURLConnection` resend a POST when a connection breaks before the answer. With an id, the one call then got 400 and "refused", though it had committed. With a condition it got 409, and with neither it was applied twice.

**Cause.** An answer told of one request, and the caller took it for the fate of its call.

**Fix.** Every commit needs an id, a used id gets 508 with the first commit's fate, and an id is resolved before a body says that nothing was written. [The design](../decisions/host/http-resends.md) has the options.

**Test.** `HttpResendTest` uses OkHttp through a proxy that loses an answer.
