# A backup of many shares cannot survive the loss of its session

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A backup that had opened over 4,096 shares lost its gateway. It stood still for its whole patience, and then failed, as every gateway said that its hello had too many shares.

**Cause.** An operator's session may hold 100,000 shares, but one message may name only 4,096. The client limited its hello by bytes alone, and asked for all other shares, or all that had been unavailable, in one request.

**Fix.** The hello names at most 4,096, and the others are asked for in batches. The view still waits for all of them. The TypeScript client holds at most 2,000 shares.

**Cost.** Shares beyond the first 4,096 are downloaded afresh in a new session.

**Test.** `ViewsTest.noMessageOfANewSessionNamesMoreSharesThanAGatewayTakes`, which failed before.

**Review.** A tester took backups of 14,000 shares on real servers while the gateway was killed, and while a group of 4,667 was frozen for 6 s. Both equalled an undisturbed one. An operator's session with those shares went through kills of its gateway and outages of one and two groups, under transfers: no whole snapshot was torn, and all shares came back. **One flaw is left:** if the gateway and a group are lost together, the shares beyond the hello stay unavailable until that group is back, those of healthy groups too (11,269 for 4,667, twice of twice; not with 4,000 shares). By reading, each batch fails for its lost shares, and pulses do not report on shares that the session never held.
That is mended: each batch now has the shares of one group (`sharesAreAskedForAgainByGroupSoThatALostOneKeepsNoOthersOut`, which failed before). So shares that return from several groups take one request for each.

**Review.** A tester reran that case on real processes: just the lost group's 4,667 shares were unavailable. Two sessions, of 8 and of 6,008 shares, then went through 28 outages of two or three of four groups, frozen or killed, some with their gateway, under 67,000 commits across two shares. Shares came back group by group. A watcher and a poller judged each pair of shares in 57,000 views, 35,000 of them partial. None was torn or went back, and all shares returned. A share that moves while its session is lost was not tried.
