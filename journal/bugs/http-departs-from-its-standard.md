# HTTP answers `HEAD`, a wrong method and an absolute address with 404

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** a review of outside standards. RFC 9110 and 9112 ask for an answer without a body, for 405, and for the usual answer.

**Cause.** Routes were matched by method and path as one text.

**Fix.** `HEAD` is served as `GET`, a wrong method gets 405 with `Allow`, and an absolute address's host takes the place of the header's.

**Cost.** None.

**Test.** `over_http.py`, `test_methods_and_addresses`.
