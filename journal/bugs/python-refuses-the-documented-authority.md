# Python 3.13 refuses the authority that the manual makes

Reports: issue 61. Harm: broken promise. State: fixed.

**Found by** a review of what Hawser relies on.

**Cause.** The OpenSSL command in `security.md` gave the authority no key usage, which RFC 5280 demands, and Python checks from 3.13 on.

**Fix.** The command has `-addext keyUsage=critical,keyCertSign`.

**Test.** None in the suite. The manual's commands were run, and their files pass `openssl verify -x509_strict`.
