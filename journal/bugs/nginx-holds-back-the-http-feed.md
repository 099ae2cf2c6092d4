# Behind nginx, the HTTP feed delivers nothing

Reports: a tester. Harm: hang. State: fixed.

**Found by** a tester who put nginx with its default settings before a gateway.

**How it showed.** After 15 s a direct reader had three commits, and the reader behind nginx had none, and no error.

**Cause.** nginx passes an answer on when its buffer is full.

**Fix.** The stream has the header `X-Accel-Buffering: no`.

**Test.** `test_feed` in `over_http.py` demands the header.
