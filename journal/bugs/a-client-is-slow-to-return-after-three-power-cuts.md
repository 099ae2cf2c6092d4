# A client was slow to return after several power cuts

Reports: none. Harm: broken promise. State: fixed.

**Found by** the simulation, with seed 1093004004 at 16e73448.

**How it showed.** All servers lost power three times within 3 s. A Java client then sent no hello for the remaining 5.8 s of the run, while the other clients were served. Nothing was lost or wrong.

**Cause.** The last cut swallowed a gateway's answer to its hello, and left the link open. The client waited out its whole patience on that link, and asked nobody else meanwhile.
That patience is 1.5 s at first. Failed passes over the addresses add up to 1.5 s, even if each failure was a prompt refusal, and a long round trip in the last session adds up to 3 s. TypeScript had the same fault, and there failures add up to 4.5 s.

**Fix.** Both clients keep waiting, but every 1.5 s they also ask one candidate, which may be the same address. If that welcomes them first, they go there.
They do not ask after a dial that ran out of time, as the link may be too slow for two handshakes. And they give up only one dial in this way until the next welcome, as an empty hello may always be faster than a full one.
We did not shorten the patience, since the end of an outage is just when gateways are slow to welcome.

**Cost.** A welcome that takes over 1.5 s draws one more handshake for each 1.5 s, and may be started again once.

**Test.** `SwallowedHelloTest.aHelloThatNobodyWillAnswerDoesNotTakeAllOfThatPatience` and its like in `routes.test.ts` failed before the fix. The tests beside them hold that a slow welcome is still waited for. The seed passed at 9546396e with this fix alone.
