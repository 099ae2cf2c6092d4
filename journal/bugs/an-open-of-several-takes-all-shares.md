# A failed open of several shares takes the last shares from a process

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of [the fix for an open of one](failed-open-takes-all-shares.md).

**How it showed.** A process whose only share was down opened that share and a healthy one. The call failed, and left the view empty, in both clients.

**Cause.** The healthy share arrived, so a view without the lost one was published. It was dropped again when the call failed.

**Fix.** The last shares stay until the view can have a share that the application holds, or all the shares of some open.

**Cost.** None.

**Test.** `SharesAsideTest.theyAlsoStayIfThatOpenStillWaitsForOneOfThem`, and "nor does one that has brought a share" in `lost-group.test.ts`, which failed before.

**Review.** A tester reran both cases that had shown it, once each with real Java and Node processes and servers. The lost share now stayed in the view. An open of the healthy share alone, during the failing call or after it, returned within 0.1 s, and all shares were usable when the group was back. Nothing was found.

**Review.** A tester killed the server of a share that real Java and TypeScript processes held. Both first cases now keep the share. While such an open waited, processes opened the healthy share alone, with another or with one that does not exist, closed the lost share, and closed their last healthy one. No view stood still that had a healthy share which the application held. Opens of healthy shares took under 0.1 s, and calls on the lost one were refused at once. All 13 processes went on when the group came back. A change of gateway during such an open was not tried.
