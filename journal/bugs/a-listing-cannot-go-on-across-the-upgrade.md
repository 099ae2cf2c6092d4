# An HTTP listing fails with 400 when its pages meet gateways of both releases

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of running a cluster. Gateways of 0.5.0 and 0.6.0 refused each other's `next`.

**Cause.** 0.6.0 added the moment to it, gave that out before the switch, and read only the new form.

**Fix.** A gateway reads both forms, and gives the old one until its cluster has version 11. The new form is that of 0.6.0, unchanged.

**Cost.** Pages that follow an old `next` are each of their own moment, as they were in 0.5.0.

**Test.** `over_http.py`, `test_a_listing_goes_on_from_a_page_of_an_old_gateway`.
