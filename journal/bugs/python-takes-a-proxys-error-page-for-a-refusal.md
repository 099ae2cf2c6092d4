# Python says "nothing was written" of a commit that was made, if a proxy sends its error page

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. A 302, 404 or 520 in place of a lost answer raised `Refused`.

**Cause.** The package listed the statuses that pass, and took all others for a verdict.

**Fix.** Only [a gateway's own answer](../decisions/host/pythons-verdicts.md) is a verdict. Anything else leads to a resend and a resolve.

**Cost.** A malformed commit takes a resolve, and a proxy's lasting refusal is reported only at the deadline.

**Test.** `test_faults.py`, `test_an_error_page_is_no_refusal`. The seeded proxy of `test_seeded_proxy.py` covers its kind.
