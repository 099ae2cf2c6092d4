# What other products' users trip over

**Status: current.**

Each of these was reported against some other product, and then found here. Times are of a busy machine, so only their ratios mean much.

**Callbacks starved bodies.** The pool was a `ForkJoinPool`, which replaces only a thread that waits for a future. A managed block in `transact` would have cured the one case, and not a callback that sleeps or waits for a database. An overseer now looks at the threads while the pool is full. Adding a thread whenever the queue is late would turn a thousand slow computations into a thousand threads, so it goes by each thread's state. That also removed the work-around for a lost wake-up in the pool of JDK 17.

**5,000 live queries** took an unrelated commit from 2.6 to 40 ms, as each was woken to compare its reads. In Java an index by key made that unmeasurable. A sleeping query must pin no old copy, so it keeps only its reads, and is given two views when it wakes. In TypeScript we first only made the comparison cheaper, which left 7.5 ms against 1.4, and then built the index there too.

**`size()`** walked every entry. TypeScript's tree now has sizes in its nodes. Java's tree is shared with the servers, so a counted range is carried from version to version by the pages that differ. 300,000 entries take 0.2 µs, where 200,000 took 4.5 ms.

**An empty map** searched the share's unfolded changes on every access, to avoid one fold. It now folds. The import of 50,000 rows went from 25 s to 0.25.

**Decoding in Node** made a view and a reader for each field, and called the platform's decoder for each string. Reading strings and small integers in place, and reusing the strings of names, gave 3.3 µs an object for a filter, where a trial with other objects had taken 20.

**Class loaders** were held by idle threads, by `ClassValue`s on the JDK's own classes, and by a listener that Netty leaves with the flight recorder. Netty offers only a system property against that.

**A converter to a record** could have wrapped the record's codec. Its unknown fields would then be dropped on the way through the application's class. It borrows the record's shape instead, so the class follows the same rules.

**A chart that repairs.** A StatefulSet replaces one pod and waits for it, and no pod is ready without a majority. Calling a pod ready once it has waited long would let a wrong certificate roll over a healthy cluster. A Helm hook would make every upgrade wait for a pod. So an ordinary job replaces the pods that are both outdated and not ready. It runs the new image, so a wrong image deletes nothing.

**Pending writes** could be shown by running each body again on every new snapshot. An entry can arrive ahead of its outcome, though, and the body would then be applied twice. So a run's writes are laid on top only while its reads and guards hold, and while the keys that it wrote blindly are unchanged. The price is that a pending add vanishes for a moment if somebody else adds too.
