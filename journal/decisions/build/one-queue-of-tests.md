# One queue of tests

**Status: current.** It replaces [a-quicker-build](a-quicker-build.md).

## The problem

CI took 20 to 27 minutes on 32 cores, and left most of them idle. Maven starts a module only after those below it have passed their tests, and the longest chain has eleven modules. All the tests together need only about 150 minutes of processor time, so the floor on 32 cores is under five minutes.

## The options

| Option | Verdict |
|---|---|
| More forks in Surefire | [Done before](a-quicker-build.md). It does not break the chain of modules, and each module's forks ignore the others'. |
| JUnit's console launcher, in one JVM for each class | Not built. It needs no code of ours, but each of 480 classes would load and compile the system again, and it cannot divide a class. |
| JUnit's parallel mode in one JVM | Not built. Modules have different class paths and folders, and the Spring example has another JUnit. |
| Workers that claim each test as they reach it, by a condition that disables the claimed ones | Not built. JUnit makes the test's instance before it asks the condition, and many of our tests start a cluster in a field. |
| **Long-lived workers behind one queue** | Chosen. It is `verify/suite`, of about 600 lines. |

A worker is a JVM with one module's class path. It keeps to that module while a job of similar length is there. A class of over a minute is divided by method, and a longer parameterized method by the index of its cases. The recorded times only order and divide the work. JUnit itself lists the tests, so a stale file of times drops none.

The linters were the other chain. The build takes 25 s without Error Prone, and took 176 s with it on a machine that also had to download the libraries. So the tests run on the quick build, and a second build with the linters runs beside them, in a folder of its own.

## The runs

Each ran beside other builds and tests on the same 32 cores, so the load says more than the time.

| Workers | What changed | Load | Time | Processor minutes | Failures that were the runner's or the load's |
|---|---|---|---|---|---|
| 24 | No times were recorded yet | 60 | 9:52 | 178 | None. One class ran for 370 s, and began late |
| 24 | Longest first, and one job for each method of a long class | 95 | 8:47 | 175 and more | 7 cases of `ShareLoaderTest` |
| 24 | A class runs only once in a JVM | 126 | 13:21 | 204 and more | A saved cluster was not ready in 90 s |
| 24 | Half of the workers begin with the simulation | 125 | 8:59 | 186 and more | No commit of one crowd of `EveryRequestInACrowdTest` passed, as its gateway lost touch with the store |
| 14 | Fewer workers | 50 | 5:53 | 154 | None |
| 16 | Nothing, but the machine was fuller | 145 | Ended after ten minutes | | None. `CrowdsTest` found [a real bug](../../bugs/large-blind-http-commits-conflict.md) |
| 12 | Nothing | 70 | 8:36 | 165 and more | None |
| 11 | Only 22 cores | | 10:34 | 185 and more | None |

The last column counts only tests. Five of these runs also failed the linters, on one false warning. We missed that, as Maven's colour codes stood before the word FAILED and hid it from our search. Go by the exit status. On a clean clone of an otherwise idle machine, a run with 16 workers took 8:02.

## Wrong guesses

- **More workers are quicker.** Real servers that starve each other hold elections and repeat their messages, so the same tests took a quarter more processor time. The default is now one worker for two cores.
- **Longest first is enough.** The longest jobs nearly all start three servers or more, so the run began with some eighty JVMs starting at once.
- **A class can run twice in one JVM.** `ShareLoaderTest` kept its cluster in a static field, and closed it after the first job.
- **Holding up every leader makes a hard test.** The demand of `LargeTransactionTest` that 18 MB cause no election moved into the simulation's `LargeCommitTest`. Its first form held up all three leaders for 1.75 s, and passed without `KeepAlive`, as nobody was awake to start an election. With one or two leaders held up, it fails without `KeepAlive`. It cannot see a commit that takes longer to apply than it does today, since work takes no time in the simulation.

## Patience

The clients of `TestCluster` and the commands in tests now wait for a minute, where they waited for 10 s. The fixed sleeps of `ConsistencyTest` and `DurabilityTest` stay. They give a wrong answer time to appear, so a slow machine cannot make them fail. The gap that `NettyMeshTest` measures is a lower bound for the same reason.

`EveryRequestInACrowdTest` still needs a store that is not silent for seconds. It failed once, with four times as many busy threads as cores, and we left it as it is.

## A worker ran out of heap

`LargeCommitTest` once failed with an `OutOfMemoryError`, as the last of some hundred jobs in its JVM. Another worker of that run held 44 simulated clusters, in 1.2 GB. A thread keeps its last call to each connection until that call ends, and many stories end with calls under way. A real program is not affected, since closing a connection ends its calls. Which jobs share a JVM depends on timing, so this could fail any run. Each job now has a thread of its own. After seven classes, a worker held four clusters before the change, and none after it.

## Where the time goes now

A run of 5fc3c7250 took 16:55 with 16 workers, while the host withheld a third. Its jobs add up to 15,952 s, which is 16:37 for each worker. So the workers are always busy, and neither a better order nor smaller jobs can gain much. Only less work would.

| Tests | Seconds |
|---|---|
| The simulation, of which its seeds take 954 | 5,690 |
| Saved folders, which start three to five servers twice for each set | 2,832 |
| TypeScript and the pages | 2,309 |
| All others | 5,121 |

Every run now leaves its times in `target/test-logs/times.txt`. The recorded ones were not renewed, but for `PythonTest`, since all our runs were on a machine so full that a job took up to five times as long as usual.
