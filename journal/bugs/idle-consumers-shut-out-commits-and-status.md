# Consumers that only wait shut out large commits and `status`

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of stress.

**How it showed.** Beside 200 consumers of a quiet share, an idle server refused puts of 900 KB, lists and `hawser status`.

**Cause.** Each request for a page held 1 MB of the budget that commits and commands use, also while it waited for news.

**Fix.** Pages have a budget of their own. `PageRoom` cuts each request down to the room that it gets, which is little for a consumer that has caught up, and refuses none. As more requests now pass, stores pace large pages by `LargeAnswers`.

**Cost.** A burst after a quiet time takes a page more.

**Test.** `CrowdsTest.waitingConsumersLeaveRoomForALargeCommitWhichEachThenGets`.
