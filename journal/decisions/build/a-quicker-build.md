# A quicker build

**Status: replaced.** In 0.6.0, running the tests module by module gave way to [one-queue-of-tests](one-queue-of-tests.md).

`mvn verify` took 28 to 30 minutes on 32 cores, and left nearly all of them idle, as it ran one module and one test at a time.

| Change | Time |
|---|---|
| None | 28 to 30 minutes, on an idle machine |
| Six modules at once | 10:41, beside other work with a load of 28. The simulation's module took 6:56 of it |
| The simulation's tests in four JVMs too, and saved folders added | 17:39, beside other work with a load of 100 |

The simulation's tests now also run in several JVMs, since simulated time makes them indifferent to each other. The tests on real processes stay one at a time within their modules, as they share cores with real clocks. Both numbers follow the number of cores, so a laptop runs as before.
