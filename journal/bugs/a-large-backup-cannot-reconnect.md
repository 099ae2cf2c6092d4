# A backup of many shares cannot survive the loss of its session

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A backup that had opened over 4,096 shares lost its gateway. It stood still for its whole patience, and then failed, as every gateway said that its hello had too many shares.

**Cause.** An operator's session may hold 100,000 shares, but one message may name only 4,096. The client limited its hello by bytes alone, and asked for all other shares, or all that had been unavailable, in one request.

**Fix.** The hello names at most 4,096, and the others are asked for in batches. The view still waits for all of them. The TypeScript client holds at most 2,000 shares.

**Cost.** Shares beyond the first 4,096 are downloaded afresh in a new session.

**Test.** `ViewsTest.noMessageOfANewSessionNamesMoreSharesThanAGatewayTakes`, which failed before.
