# Typed letters were lost if each keystroke also added to a counter

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the new order of writes.

**How it showed.** Each keystroke rewrote an entry optimistically and counted the edit. At a round trip of 200 ms, "reefer needs power" was stored as "reerdr".

**Cause.** The pending view passed over an earlier call only if a later one rewrote all that it wrote. Nobody rewrites a counter, so the first call showed and hid the rest.

**Fix.** What the earlier call writes unread no longer keeps it in view.

**Cost.** A call shows whole or not at all, so the count lags until the earlier calls are confirmed.

**Test.** "Each keystroke shows at once and stays, by read and log" in `pending-orders.test.ts`.
