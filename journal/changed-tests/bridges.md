# Changed tests: bridges

The design is in [bridges](../decisions/gateway/bridges.md).

| Test | Was | Is |
|---|---|---|
| `ReaderOfLargeSharesTest.itsViewGoesOnWhileTheNextGatewayCopiesWhatItHasAlready` | Expected to fail | Passes, with the same story |
| `ReaderOfLargeSharesTest.itsViewStandsStillForLittleLongerThanItsGateway` | The next gateway gets no copies, and the process must go back | It gets no past entries either, as the process would otherwise be served there and stay. The assertions are the same |
| The simulation's `Nemesis` | | It also draws `ColdGateways`, so seeds have new stories |
| `FormatsTest` | | The unreleased `peers 12` has a new fingerprint |
