package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Added;
import dev.hawser.ConnectionState;
import dev.hawser.EntryChange;
import dev.hawser.Expression;
import dev.hawser.Hawser;
import dev.hawser.InDoubtException;
import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Records;
import dev.hawser.Ref;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareUnavailableException;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import dev.hawser.testkit.TestCluster;
import dev.hawser.testkit.guide.Container.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The guide's fragments, each with what it takes to run it and to check its claim. */
@Timeout(120)
class SamplesTest {
    private static TestCluster cluster;

    private Hawser hawser;
    private Share share;
    private SharedMap<String, Container> yard;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void fillYard() throws Exception {
        hawser = cluster.connect();
        share = hawser.create("yard/" + UUID.randomUUID());
        yard = share.map("slots", Container.class);
        hawser.run(tx -> yard.put(tx, "A-12", new Container("MSKU1", Status.IN_YARD, 21_000)));
    }

    @AfterEach
    void disconnect() {
        hawser.close();
    }

    @Test
    void causeAndEffect() throws OutcomeUnknownException {
        try (Hawser other = cluster.connect()) {
            SharedCounter departures = other.create("gate").counter("departures");

            hawser.run(tx -> yard.delete(tx, "A-12"));
            long token = hawser.snapshot().time(); // Or Outcome.Committed.time(). Send it along with the message.

            // In the process that gets the message:
            other.run(TransactionOptions.DEFAULT.after(token), tx -> departures.add(tx, 1));

            assertThat(other.snapshot().time()).isGreaterThan(token);
        }
    }

    @Test
    void reading() throws Exception {
        Snapshot snapshot = hawser.snapshot();
        Map<String, Container> firstRow = yard.scan(snapshot, "A-10", "A-20", 100);
        Duration atMostThisStale = snapshot.age();

        Container latest = hawser.transact(tx -> yard.get(tx, "A-12"));

        assertThat(firstRow).containsExactly(Map.entry("A-12", latest));
        assertThat(atMostThisStale).isPositive();
    }

    @Test
    void watching() throws Exception {
        BlockingQueue<String> shown = new LinkedBlockingQueue<>();

        Subscription alerts = hawser.watch((snapshot, changes) -> {
            for (EntryChange<String, Container> change : yard.changes(changes)) {
                shown.add(change.key() + " had " + change.before() + ", and has " + change.after());
            }
        });

        assertThat(shown.take()).startsWith("A-12 had null, and has Container[number=MSKU1");
        hawser.run(tx -> yard.delete(tx, "A-12"));
        assertThat(shown.take()).startsWith("A-12 had Container[number=MSKU1").endsWith("and has null");
        alerts.close();
    }

    @Test
    void closingOneHandle() {
        String name = share.name();

        try (Share mine = hawser.open(name)) {
            System.out.println(mine.inspector().collections(hawser.snapshot()));
        }

        assertThat(hawser.snapshot().holds(name)).isTrue();
    }

    @Test
    void savingAForm() throws Exception {
        Snapshot snapshot = hawser.snapshot();
        Container shown = yard.require(snapshot, "A-12");
        String version = yard.version(snapshot, "A-12");

        hawser.run(tx -> {
            yard.onlyIfVersion(tx, "A-12", version);
            yard.put(tx, "A-12", new Container(shown.number(), shown.status(), 22_500));
        });

        assertThat(yard.require(hawser.snapshot(), "A-12").weightKg()).isEqualTo(22_500);
    }

    @Test
    void references() throws Exception {
        record Booking(String customer, Ref<Container> slot) {}

        SharedMap<Long, Booking> bookings = hawser.create("office").map("bookings", Long.class, Booking.class);
        hawser.run(tx -> bookings.put(tx, 17L, new Booking("Acme", yard.ref("A-12"))));

        Container booked = hawser.read(now -> bookings.require(now, 17L).slot().require(now));

        assertThat(booked.number()).isEqualTo("MSKU1");
    }

    @Test
    void indexAndLiveQuery() throws Exception {
        Executor uiThread = Runnable::run;
        BlockingQueue<String> shown = new LinkedBlockingQueue<>();

        Index<String, String, Container> byNumber = yard.index(Container::number);

        Subscription tracking = hawser.liveQuery(
                uiThread,
                snapshot -> {
                    try {
                        var found = byNumber.findAny(snapshot, "MSKU1");
                        return found == null ? "not in the yard" : found.getKey();
                    } catch (InDoubtException | ShareUnavailableException outage) {
                        return "not known for now";
                    }
                },
                shown::add);

        assertThat(shown.take()).isEqualTo("A-12");
        hawser.run(tx -> yard.delete(tx, "A-12"));
        assertThat(shown.take()).isEqualTo("not in the yard");
        tracking.close();
    }

    @Test
    void waiting() throws Exception {
        CompletableFuture<Outcome<Container>> arrival = hawser.transactAsync(tx -> {
            Container container = yard.get(tx, "gate");
            if (container == null) {
                return tx.awaitChange();
            }
            yard.delete(tx, "gate");
            return container;
        });

        hawser.run(tx -> yard.put(tx, "gate", new Container("MSKU2", Status.IN_YARD, 1)));
        assertThat(arrival.join().orThrow().number()).isEqualTo("MSKU2");
    }

    @Test
    void writesThatNeedNoRead() throws Exception {
        record Job(String container, int minutes) {}

        SharedList<Job> schedule = share.list("schedule", Job.class);
        SharedCounter cranesBusy = share.counter("cranesBusy").bounded(0, 4);
        SharedQueue<String> log = share.queue("log", String.class);

        hawser.run(TransactionOptions.labelled("lift"), tx -> {
            yard.update(tx, "A-12", Update.set("status", Status.ON_CRANE).onlyIf("status", Status.IN_YARD));
            cranesBusy.add(tx, 1);
            schedule.insertBefore(tx, "job-7", "job-8", new Job("MSKU1", 3));
            log.append(tx, "MSKU1 lifted");
        });

        assertThat(schedule.ids(hawser.snapshot())).containsExactly("job-8");
        assertThat(yard.require(hawser.snapshot(), "A-12").status()).isEqualTo(Status.ON_CRANE);
    }

    @Test
    void aCraneIsBookedBothWays() throws Exception {
        Instant wanted = Instant.parse("2027-01-08T14:00:00Z");
        Duration lift = Duration.ofMinutes(3);
        record Crane(Instant nextFree, int jobs) {}

        SharedMap<String, Crane> cranes = share.map("cranes", Crane.class);
        hawser.run(tx -> cranes.put(tx, "QC1", new Crane(Instant.EPOCH, 0)));

        Instant firstEnd = hawser.transact(tx -> {
            Crane crane = cranes.require(tx, "QC1");
            if (crane.jobs() >= 500) {
                throw new IllegalStateException("QC1 is full");
            }
            Instant end = (crane.nextFree().isAfter(wanted) ? crane.nextFree() : wanted).plus(lift);
            cranes.put(tx, "QC1", new Crane(end, crane.jobs() + 1));
            return end;
        });

        Update booking = Update.max("nextFree", wanted)
                .andAdd("nextFree", lift)
                .andAdd("jobs", 1)
                .onlyIf(Expression.field("jobs").lessThan(500))
                .returning("nextFree");

        UpdateResult booked = hawser.transact(tx -> cranes.update(tx, "QC1", booking));
        Instant secondEnd = booked.getInstant("nextFree");

        assertThat(firstEnd).isEqualTo("2027-01-08T14:03:00Z");
        assertThat(secondEnd).isEqualTo("2027-01-08T14:06:00Z");
        assertThat(cranes.get(hawser.snapshot(), "QC1")).isEqualTo(new Crane(secondEnd, 2));
    }

    @Test
    void unknownOutcome() {
        try {
            hawser.run(tx -> yard.delete(tx, "A-12"));
        } catch (OutcomeUnknownException e) {
            System.out.println("In the end: " + settle(hawser, e.id()));
        }
        assertThat(yard.keys(hawser.snapshot())).isEmpty();
    }

    @Test
    void idStoredBeforeTheCommit(@TempDir Path folder) throws Exception {
        Path pending = folder.resolve("pending");

        TransactionId id = hawser.newTransactionId();
        Files.writeString(pending, id.toString(), StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        hawser.run(TransactionOptions.DEFAULT.withId(id), tx -> yard.delete(tx, "A-12"));

        // After a crash, in any process:
        Resolution resolution = settle(hawser, TransactionId.parse(Files.readString(pending)));

        assertThat(resolution).isInstanceOf(Resolution.Committed.class);
        assertThat(settle(hawser, hawser.newTransactionId())).isEqualTo(new Resolution.NothingWritten());
    }

    @Test
    void changingARecord() throws Exception {
        record ContainerV2(
                String number,
                Status status,
                int weightKg,
                @Added List<String> seals,
                @Added @Nullable String owner) {}
        SharedMap<String, ContainerV2> newYard = share.map("slots", ContainerV2.class);

        assertThat(newYard.get(hawser.snapshot(), "A-12"))
                .isEqualTo(new ContainerV2("MSKU1", Status.IN_YARD, 21_000, List.of(), null));

        // The first step: the new release stores nothing that the old one does not know.
        hawser.run(tx -> newYard.put(tx, "A-12", newYard.require(tx, "A-12")));
        hawser.run(tx -> yard.put(tx, "A-12", new Container("MSKU1", Status.LOADED, 21_000)));

        // The second. The old release has a class of its own here, since this process would refuse to build any more of
        // it.
        record Forgotten(String number, Status status, int weightKg) {}
        SharedMap<String, Forgotten> oldYard = share.map("slots", Forgotten.class);
        hawser.run(tx -> newYard.update(tx, "A-12", Update.set("owner", "Acme")));
        hawser.run(tx -> oldYard.put(tx, "A-12", Records.with(oldYard.require(tx, "A-12"), "weightKg", 9)));
        assertThatThrownBy(() -> hawser.run(tx -> oldYard.delete(tx, "A-12"))).isInstanceOf(MappingException.class);
        assertThat(newYard.require(hawser.snapshot(), "A-12").owner()).isEqualTo("Acme");
    }

    static Resolution settle(Hawser hawser, TransactionId id) {
        Resolution resolution = hawser.resolve(id);
        while (resolution instanceof Resolution.Unknown && hawser.state() != ConnectionState.CLOSED) {
            resolution = hawser.resolve(id); // Each call waits up to the deadline, or throws on an interrupt.
        }
        return resolution;
    }

    @Test
    void aLongTransactionSavesWhatItsBodyWritesAndNotItsOutline() throws Exception {
        SharedMap<String, String> plans = share.map("plans", String.class);
        hawser.run(tx -> plans.put(tx, "berth-7", "rough"));

        TransactionOptions replan = TransactionOptions.labelled("replan")
                .longRunning(Duration.ofSeconds(5), tx -> plans.put(tx, "berth-7", plans.require(tx, "berth-7")));

        hawser.run(replan, tx -> plans.put(tx, "berth-7", optimize(plans.require(tx, "berth-7"))));

        assertThat(plans.require(hawser.snapshot(), "berth-7")).isEqualTo("rough, and then polished");
    }

    private static String optimize(String plan) {
        return plan + ", and then polished";
    }
}
