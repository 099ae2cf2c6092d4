package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.Lease;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The cookbook's work queue, and its leader with a standby. */
@Timeout(120)
class WorkersTest {
    record Job(String lift, int attempts) {}

    private final TestCluster cluster = TestCluster.start();
    private final Hawser office = cluster.connect();
    private final Share share = office.create("work");
    private final SharedMap<String, Job> waiting = share.map("jobs", Job.class);
    private final Queue<String> performed = new ConcurrentLinkedQueue<>();
    private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean running = true;

    private interface Loop {
        void run() throws InterruptedException;
    }

    @AfterEach
    void stop() throws InterruptedException {
        running = false;
        cluster.close();
        for (Thread thread : threads) {
            thread.join();
        }
    }

    @Test
    void sixtyFourWorkersDoEachJobOnce() throws Exception {
        addJobs(2_000);
        for (int number = 0; number < 64; number++) {
            start(new Program("worker-" + number, (self, job) -> {})::work);
        }

        await(now -> waiting.size(now) == 0);
        assertThat(share.counter("done").get(office.snapshot())).isEqualTo(2_000);
        assertThat(performed).hasSize(2_000).doesNotHaveDuplicates();
    }

    @Test
    void aJobOutlivesItsWorkerAndOneThatAlwaysFailsBecomesADeadLetter() throws Exception {
        addJobs(1);
        start(new Program("mortal", (self, job) -> self.hawser.close())::work);
        await(now -> !failures.isEmpty());
        office.run(tx -> waiting.put(tx, "poison", new Job("impossible", 0)));
        start(new Program("heir", (self, job) -> assertPossible(job))::work);

        await(now -> waiting.size(now) == 0);
        assertThat(share.counter("done").get(office.snapshot())).isOne();
        assertThat(share.map("dead", Job.class).values(office.snapshot())).containsExactly(new Job("impossible", 3));
        assertThat(performed).containsExactlyInAnyOrder("lift 0", "lift 0", "impossible", "impossible", "impossible");
    }

    @Test
    void aWorkerThatHasLostItsClaimDoesNotFinishTheJob() throws Exception {
        addJobs(1);
        var thaw = new CompletableFuture<Void>();
        start(new Program("frozen", (self, job) -> thaw.join())::work);
        await(now -> !performed.isEmpty());
        office.run(tx -> share.map("claims", String.class).delete(tx, "00000"));
        start(new Program("heir", (self, job) -> {})::work);
        await(now -> waiting.size(now) == 0);

        thaw.complete(null);
        await(now -> !failures.isEmpty());
        assertThat(office.<Long>transact(share.counter("done")::get)).isOne();
    }

    @Test
    void aStandbyPlansOnlyOnceTheLeaderIsGone() throws Exception {
        SharedMap<String, Long> plans = share.map("plans", Long.class);
        var first = new Program("first", (self, job) -> {});
        start(first::lead);
        await(now -> plans.containsKey(now, "first"));
        start(new Program("second", (self, job) -> {})::lead);
        long before = plans.require(office.snapshot(), "first");
        await(now -> plans.require(now, "first") > before + 200);
        assertThat(plans.keys(office.snapshot())).containsExactly("first");

        first.hawser.close();
        await(now -> plans.containsKey(now, "second"));
    }

    @Test
    void aLeaderOutlivesAnyFailureOfARound() throws Exception {
        SharedMap<String, Long> plans = share.map("plans", Long.class);
        var planner = new Program("planner", (self, job) -> {});
        planner.planFailsOnce = true;
        start(planner::lead);

        await(now -> plans.containsKey(now, "planner") || !threads.get(0).isAlive());
        assertThat(plans.keys(office.snapshot())).containsExactly("planner");
    }

    @Test
    void aWorkerOutlivesAFailureToListTheJobs() throws Exception {
        SharedMap<String, Integer> misused = share.map("jobs", Integer.class);
        office.run(tx -> misused.put(tx, "odd", 7));
        start(new Program("worker", (self, job) -> {})::work);
        await(now -> !failures.isEmpty());
        office.run(tx -> misused.delete(tx, "odd"));
        addJobs(1);

        await(now -> !performed.isEmpty() || !threads.get(0).isAlive());
        assertThat(performed).containsExactly("lift 0");
    }

    private static void assertPossible(Job job) {
        if (job.lift().equals("impossible")) {
            throw new IllegalStateException("The crane cannot do that.");
        }
    }

    private void addJobs(int count) throws OutcomeUnknownException {
        office.run(tx -> {
            for (int number = 0; number < count; number++) {
                waiting.put(tx, "%05d".formatted(number), new Job("lift " + number, 0));
            }
        });
    }

    private void await(Predicate<Snapshot> condition) throws InterruptedException {
        while (!condition.test(office.snapshot())) {
            Thread.sleep(20);
        }
    }

    private void start(Loop loop) {
        var thread = new Thread(() -> {
            try {
                loop.run();
            } catch (InterruptedException | HawserException | IllegalStateException ended) {
                failures.add(ended);
            }
        });
        threads.add(thread);
        thread.start();
    }

    /** A process with a connection of its own. */
    private final class Program {
        final Hawser hawser = cluster.connect();
        private final Share work = hawser.open("work");
        private final String name;
        private final BiConsumer<Program, Job> action;
        volatile boolean planFailsOnce;

        Program(String name, BiConsumer<Program, Job> action) {
            this.name = name;
            this.action = action;
        }

        void work() throws InterruptedException {
            SharedMap<String, Job> jobs = work.map("jobs", Job.class);
            SharedMap<String, Job> deadLetters = work.map("dead", Job.class);
            SharedMap<String, String> claims = work.map("claims", String.class);
            while (running) {
                try {
                    Snapshot now = hawser.snapshot();
                    List<String> free = jobs.scan(now, null, null, 256).keySet().stream()
                            .filter(id -> !claims.containsKey(now, id))
                            .toList();
                    if (free.isEmpty()) {
                        Thread.sleep(50);
                        continue;
                    }
                    String id = free.get(ThreadLocalRandom.current().nextInt(free.size()));
                    try (Lease<String> claim = hawser.lease(claims, id, Duration.ofSeconds(5))) {
                        Job job = hawser.transact(tx -> {
                            Job found = jobs.get(tx, id);
                            if (found == null || !claim.tryAcquire(tx, name)) {
                                return null;
                            } else if (found.attempts() == 3) {
                                jobs.moveTo(tx, id, deadLetters);
                                return null;
                            }
                            jobs.put(tx, id, new Job(found.lift(), found.attempts() + 1));
                            return found;
                        });
                        if (job != null) {
                            perform(job);
                            hawser.run(tx -> {
                                claim.require(tx);
                                work.counter("done").add(tx, 1);
                                jobs.delete(tx, id);
                                claims.delete(tx, id);
                            });
                        }
                    }
                } catch (RuntimeException | OutcomeUnknownException failure) {
                    log(failure);
                    Thread.sleep(50);
                }
            }
        }

        void lead() throws InterruptedException {
            try (Lease<String> lead =
                    hawser.lease(work.map("leaders", String.class), "planner", Duration.ofSeconds(3))) {
                while (running) {
                    try {
                        hawser.run(tx -> lead.acquire(tx, name));
                        while (running) {
                            hawser.run(tx -> {
                                lead.require(tx);
                                plan(tx);
                            });
                        }
                    } catch (RuntimeException | OutcomeUnknownException failure) {
                        log(failure);
                        Thread.sleep(100);
                    }
                }
            }
        }

        private void perform(Job job) {
            performed.add(job.lift());
            action.accept(this, job);
        }

        private void log(Exception failure) {
            failures.add(failure);
        }

        private void plan(Transaction tx) {
            if (planFailsOnce) {
                planFailsOnce = false;
                throw new IllegalStateException("Like a commit that is not in view, this is no HawserException.");
            }
            SharedMap<String, Long> plans = work.map("plans", Long.class);
            Long made = plans.get(tx, name);
            plans.put(tx, name, made == null ? 1 : made + 1);
        }
    }
}
