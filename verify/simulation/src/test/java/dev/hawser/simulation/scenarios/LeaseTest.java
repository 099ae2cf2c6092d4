package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Lease;
import dev.hawser.LeaseLostException;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two controllers want one crane. */
class LeaseTest {
    record Note(long token, long ttlMs) {}

    private static final class Controller {
        final Scenario story;
        final SimulatedClient client;
        final SharedMap<String, String> cranes;
        final Lease<String> lease;

        Controller(Scenario story) {
            this(story, Duration.ofSeconds(3));
        }

        Controller(Scenario story, Duration timeToLive) {
            this(story, timeToLive, story.connect());
        }

        Controller(Scenario story, Duration timeToLive, SimulatedClient client) {
            this.story = story;
            this.client = client;
            cranes = client.share("share0").map("cranes", String.class);
            lease = client.hawser().lease(cranes, "QC1", timeToLive);
        }

        boolean tryAcquire() {
            return commit(tx -> lease.tryAcquire(tx, client.name()));
        }

        boolean isTaken() {
            return commit(tx -> cranes.containsKey(tx, "QC1"));
        }

        void run(Consumer<Transaction> body) {
            assertThat(story.await(client.hawser().runAsync(body))).isInstanceOf(Outcome.Committed.class);
        }

        boolean commit(Function<Transaction, Boolean> body) {
            return ((Outcome.Committed<Boolean>) story.await(client.hawser().transactAsync(body))).value();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepingItTakesNoCommitAndNeitherAFailoverNorAnOutageEndsIt(int groups) {
        var story = new Scenario(3, 3, groups);
        var holder = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        List<Object> commits = new ArrayList<>();
        holder.client.hawser().watch(Runnable::run, (snapshot, changes) -> commits.addAll(changes.commits()));

        story.passMillis(15_000);
        story.leaderOf("share0").cutPower();
        story.passMillis(15_000);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.passMillis(60_000);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(30_000);

        assertThat(commits).isEmpty();
        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
        assertThat(new Controller(story).tryAcquire()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHolderThatIsNotHeardLosesItAndIsFenced(int groups) {
        var story = new Scenario(3, 3, groups);
        var first = new Controller(story);
        var second = new Controller(story);
        assertThat(first.tryAcquire()).isTrue();
        story.passMillis(6_000);

        first.client.process().pause(Micros.ofSeconds(60));
        story.passMillis(2_400);
        assertThat(second.tryAcquire()).isFalse();
        story.passMillis(900);
        first.client.process().resume();
        assertThat(second.tryAcquire()).isTrue();

        assertThat(story.<Throwable>await(
                        first.client.hawser().runAsync(first.lease::require).handle((outcome, thrown) -> thrown)))
                .isInstanceOf(LeaseLostException.class);
        first.lease.close();
        story.passMillis(5_000);
        assertThat(second.commit(second.lease::isHeld)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {6_000, 6_500})
    void theEndOfABrokenLeaseSparesTheNextHolder(int heldMillis) {
        var story = new Scenario(3, 3, 1);
        var first = new Controller(story);
        var second = new Controller(story);
        assertThat(first.tryAcquire()).isTrue();
        // The leader reads the notes once a second, so in one of the two cases it still has the first note when that
        // runs out.
        story.passMillis(heldMillis);
        first.client.process().kill();
        story.passMillis(2_600);

        story.await(second.client.hawser().runAsync(tx -> second.cranes.delete(tx, "QC1")));
        assertThat(second.tryAcquire()).isTrue();
        story.passMillis(2_000);

        assertThat(second.commit(second.lease::isHeld)).isTrue();
    }

    @Test
    void itFollowsItsShareToAnotherGroupAndEndsWithItsConnection() {
        var story = new Scenario(3, 3, 2);
        var first = new Controller(story);
        var second = new Controller(story);
        assertThat(first.tryAcquire()).isTrue();

        String order = "{\"share\": \"share0\", \"group\": %d}".formatted(story.stage.groupOf("share1"));
        story.await(second.client.hawser().adminAsync("move", order));
        story.passMillis(20_000);
        assertThat(second.tryAcquire()).isFalse();
        first.client.hawser().close();
        story.passMillis(400);

        assertThat(second.tryAcquire()).isTrue();
    }

    @Test
    void aHolderThatWasNeverHeardIsFoundAndAnOrdinaryEntryIsNeverTaken() {
        var story = new Scenario(3, 3, 1);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.KeepLease);
        var unheard = new Controller(story);
        assertThat(unheard.tryAcquire()).isTrue();
        unheard.client.process().kill();
        story.passMillis(14_000);
        var only = new Controller(story);
        assertThat(only.isTaken()).isFalse();

        story.await(only.client.hawser().runAsync(tx -> only.cranes.put(tx, "QC1", "by hand")));

        assertThat(only.tryAcquire()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, blind", "1, forced", "1, afterALook", "2, wide"})
    void itsEndSparesAnotherWritersValue(int groups, String how) {
        var story = new Scenario(3, 3, groups);
        var holder = new Controller(story);
        var other = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        story.passMillis(200);
        var notes = other.client.share("share0").map("$leases", Note.class);
        String note = notes.keys(other.client.hawser().snapshot()).get(0);

        other.run(tx -> {
            if (how.equals("forced")) {
                other.lease.tryAcquire(tx, "rival");
            } else if (how.equals("afterALook")) {
                // A failed tryAcquire of 0.4.0 makes these two reads.
                assertThat(other.cranes.get(tx, "QC1")).isNotNull();
                assertThat(notes.get(tx, note)).isNotNull();
            } else if (how.equals("wide")) {
                other.client.share("share1").counter("blocks").add(tx, 1);
            }
            other.cranes.overwrite(tx, "QC1", "by hand");
        });
        assertThat(holder.commit(holder.lease::isHeld)).isFalse();
        holder.lease.close();
        story.passMillis(2_000);

        assertThat(other.commit(tx -> "by hand".equals(other.cranes.get(tx, "QC1"))))
                .isTrue();
    }

    /** See journal/bugs/a-put-of-the-same-value-is-deleted-with-the-lease.md. */
    @Test
    void alsoIfThatValueIsTheHoldersOwn() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        var other = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        story.passMillis(200);

        other.run(tx -> other.cranes.put(tx, "QC1", other.cranes.require(tx, "QC1")));

        assertThat(holder.commit(holder.lease::isHeld)).isFalse();
        holder.lease.close();
        story.passMillis(2_000);
        assertThat(other.commit(tx -> other.cranes.containsKey(tx, "QC1"))).isTrue();
    }

    @Test
    void aWriteThatRequiresItKeepsIt() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();

        holder.run(tx -> holder.lease.acquire(tx, "idle"));
        holder.run(tx -> {
            holder.lease.require(tx);
            holder.cranes.put(tx, "QC1", "lifting");
        });

        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
        holder.lease.close();
        story.passMillis(400);
        assertThat(holder.isTaken()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHolderKeepsItWhenItChangesItsValueAmidAFailover(int groups) {
        var story = new Scenario(3, 3, groups);
        var holder = new Controller(story, Duration.ofSeconds(20));
        assertThat(holder.tryAcquire()).isTrue();
        holder.run(tx -> holder.lease.acquire(tx, "idle"));
        assertThat(holder.commit(holder.lease::isHeld)).isTrue();

        story.leaderOf("share0").cutPower();
        story.gateway().kill();
        story.gateway().start();
        var change = holder.client.hawser().runAsync(tx -> {
            holder.lease.acquire(tx, "lifting");
            holder.client.share("share" + (groups - 1)).counter("lifts").add(tx, 1);
        });

        assertThat(story.await(change)).isInstanceOf(Outcome.Committed.class);
        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
        holder.lease.close();
        story.passMillis(2_000);
        assertThat(holder.isTaken()).isFalse();
    }

    @Test
    void aRivalKeepsWhatItWritesAfterALook() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        var rival = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        story.passMillis(200);

        rival.run(tx -> {
            rival.lease.tryAcquire(tx, "rival");
            rival.cranes.put(tx, "QC1", "by hand");
        });
        holder.lease.close();
        story.passMillis(2_000);

        assertThat(rival.isTaken()).isTrue();
    }

    @Test
    void soonAfterAReconnectAWriteOverALongLeaseCommits() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story, Duration.ofHours(1));
        var rival = new Controller(story);
        holder.tryAcquire();
        story.cluster.links().reset(rival.client.name());
        story.passMillis(5_000);

        var written = rival.client.hawser().runAsync(tx -> {
            rival.lease.tryAcquire(tx, "rival");
            rival.cranes.put(tx, "QC1", "by hand");
        });

        assertThat(story.await(written)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aHolderKeepsALongLeaseThroughAReconnectAndManyShortOnes() {
        var story = new Scenario(1, 1, 1);
        var holder = new Controller(story, Duration.ofHours(1));
        holder.tryAcquire();
        story.cluster.links().reset(holder.client.name());
        holder.run(tx -> holder.lease.acquire(tx, "idle"));

        for (int i = 0; i < 17_000; i++) {
            holder.client
                    .hawser()
                    .lease(holder.cranes, "QC2", Duration.ofSeconds(2))
                    .close();
        }
        story.passMillis(500);
        holder.run(tx -> holder.lease.acquire(tx, "lifting"));

        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4_000, 8_000})
    void theFirstLeaseOfAShareEndsInTimeThoughItsHolderDiesAtOnce(int idleMillis) {
        var story = new Scenario(3, 3, 1);
        story.passMillis(15_000 + idleMillis);
        var rival = new Controller(story);
        var holder = new Controller(story);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var acquiring = holder.client.hawser().transactAsync(tx -> holder.lease.tryAcquire(tx, "mine"));
        story.passMillis(150);
        mend.run();
        // Only the holder's first word arrives, and that before its commit.
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.KeepLease);
        assertThat(story.await(acquiring)).isInstanceOf(Outcome.Committed.class);

        holder.client.process().kill();
        story.passMillis(2_500);
        assertThat(rival.isTaken()).isTrue();
        story.passMillis(2_000);

        assertThat(rival.isTaken()).isFalse();
    }

    @Test
    void aGatewayForgetsThoseThatAreClosedAfterTheirShareHasGone() {
        var story = new Scenario(1, 1, 1);
        var hawser = story.connect().hawser();
        var cranes = story.await(hawser.createAsync(List.of("call"))).get(0).map("cranes", String.class);
        var leases = Stream.generate(() -> hawser.lease(cranes, "QC1", Duration.ofHours(1)))
                .limit(5_000)
                .toList();
        story.passMillis(500);
        story.await(hawser.deleteAsync("call", story.idOf("call")));
        story.passMillis(1_000);
        long bytesBefore = story.gateway().liveBytes();

        leases.forEach(Lease::close);
        story.passMillis(500);

        assertThat(bytesBefore - story.gateway().liveBytes()).isGreaterThan(20L * leases.size());
    }

    @Test
    void aPutOfTheSameValueDoesNotReviveABrokenOne() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        var operator = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();

        operator.run(tx -> operator.cranes.delete(tx, "QC1"));
        operator.run(tx -> operator.cranes.put(tx, "QC1", holder.client.name()));

        assertThat(holder.commit(holder.lease::isHeld)).isFalse();
        assertThat(holder.tryAcquire()).isFalse();
    }

    @Test
    void aMoveOfWhichTheDirectoryDoesNotHearLeavesItAndItsShareInUse() {
        var story = new Scenario(3, 3, 2);
        var holder = new Controller(story);
        SimulatedClient stranger = story.connect("share1");
        SharedMap<String, String> remote =
                story.await(stranger.findRemote("share0")).map("cranes", String.class);
        assertThat(holder.tryAcquire()).isTrue();

        var begun = story.atStep(1, ToGroup.AskPiece.class::isInstance, unused -> story.cluster.silenceGroup(0));
        var unused = holder.client.hawser().adminAsync("move", "{\"share\": \"share0\", \"group\": 2}");
        story.await(begun);
        story.passMillis(20_000);

        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
        assertThat(story.await(stranger.hawser().runAsync(tx -> remote.put(tx, "QC2", remote.require(tx, "QC1")))))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aGatewayWithoutKeysForTokensDoesNotEndIt() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        var hasKeys = new AtomicBoolean();

        story.gateway().kill();
        story.gateway().secure(new Authenticator() {
            @Override
            public void authenticate(String token, Authenticator.Answer answer) {
                if (hasKeys.get()) {
                    answer.accept(Identity.UNRESTRICTED);
                } else {
                    answer.reject(new Problem(Problem.Code.TRY_ELSEWHERE, "no keys"));
                }
            }

            @Override
            public boolean canAcceptAnyToken() {
                return hasKeys.get();
            }
        });
        story.gateway().start();
        story.passMillis(30_000);
        hasKeys.set(true);
        story.passMillis(15_000);

        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutageOfTheGatewaysDoesNotEndIt(boolean withTheStores) {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        story.passMillis(6_000);

        (withTheStores ? story.cluster.servers() : story.cluster.gateways()).forEach(SimulatedServer::kill);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.passMillis(30_000);
        story.gateway().start();
        story.passMillis(15_000);

        assertThat(holder.commit(holder.lease::isHeld)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/an-outage-ends-a-live-holders-lease.md",
            withExceptions = AssertionError.class)
    void norDoesAnOutageOfTheOnlyGatewayThatItsHolderCanReach() {
        var story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
        var holder = new Controller(story);
        story.cluster
                .network()
                .partition(
                        holder.client.name()::equals,
                        host -> !host.equals(story.gateway().host()));
        story.passMillis(10_000);
        assertThat(holder.tryAcquire()).isTrue();
        story.passMillis(6_000);

        story.gateway().kill();
        story.passMillis(30_000);
        story.gateway().start();
        story.passMillis(15_000);

        assertThat(holder.commit(holder.lease::isHeld))
                .as("held after the outage")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"move", "restart"})
    void aDeadHoldersEndsThoughItsLeaderKeepsChanging(String how) {
        var story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
        var dead = new Controller(story, Duration.ofSeconds(20));
        var standby = new Controller(story);
        assertThat(dead.tryAcquire()).isTrue();
        dead.client.process().kill();

        long endMicros = story.cluster.timeline().nowMicros() + Micros.ofSeconds(40);
        for (int change = 1; story.cluster.timeline().nowMicros() < endMicros; change++) {
            if (how.equals("move")) {
                String order = "{\"share\": \"share0\", \"group\": %d}".formatted(1 + change % 2);
                story.await(standby.client.hawser().adminAsync("move", order));
                story.passMillis(1_500);
            } else {
                SimulatedServer server = story.cluster.server(1 + change % 3);
                server.stop();
                story.passMillis(1_500);
                server.kill();
                server.start();
                story.passMillis(2_000);
            }
        }

        assertThat(standby.tryAcquire()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "2, false"})
    void aDeadHoldersEndsThoughBusyTransactionsReadItsEntry(int groups, boolean vieForOneKey) {
        var story = new Scenario(3, 3, groups);
        var dead = new Controller(story);
        assertThat(dead.tryAcquire()).isTrue();
        List<Controller> planners = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            planners.add(new Controller(story));
        }
        story.passMillis(6_000);
        dead.client.process().kill();
        story.passMillis(2_000);

        // Votes are slow, so planners that do not queue for one key keep the entry marked without a gap.
        story.cluster.network().setWeather(Weather.calm(10_000));
        for (Controller planner : planners) {
            keepBooking(planner, "share" + (groups - 1), vieForOneKey ? "hot" : planner.client.name());
            story.passMillis(3);
        }
        story.passMillis(3_500);

        Controller watcher = planners.get(0);
        assertThat(watcher.cranes.keys(watcher.client.hawser().snapshot())).isEmpty();
    }

    @Test
    void theEndOfManyLeasesDoesNotDelayThatOfOneInAnotherShare() {
        var story = new Scenario(Shape.plain(1, 1, 1).with(ReplicationSettings.defaults()));
        var service = new Controller(story, Duration.ofSeconds(3), story.connect("share0", "share1"));
        for (int hundred = 0; hundred < 80; hundred++) {
            List<Lease<String>> leases = IntStream.range(100 * hundred, 100 * hundred + 100)
                    .mapToObj(job -> service.client.hawser().lease(service.cranes, "job" + job, Duration.ofSeconds(3)))
                    .toList();
            service.run(tx -> leases.forEach(lease -> lease.tryAcquire(tx, "service")));
        }
        SharedMap<String, String> trucks = service.client.share("share1").map("trucks", String.class);
        Lease<String> lone = service.client.hawser().lease(trucks, "T1", Duration.ofSeconds(3));
        assertThat(service.commit(tx -> lone.tryAcquire(tx, "service"))).isTrue();
        var watcher = new Controller(story, Duration.ofSeconds(3), story.connect("share0", "share1"));
        SharedMap<String, String> watched = watcher.client.share("share1").map("trucks", String.class);
        story.passMillis(6_000);
        assertThat(watcher.commit(tx -> watched.containsKey(tx, "T1"))).isTrue();

        service.client.process().kill();
        story.passMillis(3_800);

        assertThat(watcher.commit(tx -> watched.containsKey(tx, "T1"))).isFalse();
        assertThat(watcher.commit(tx -> watcher.cranes.size(tx) > 0)).isTrue();
        story.passMillis(5_000);
        assertThat(watcher.commit(tx -> watcher.cranes.size(tx) > 0)).isFalse();
    }

    private static void keepBooking(Controller planner, String share, String key) {
        SharedMap<String, Integer> schedule = planner.client.share(share).map("schedule", Integer.class);
        planner.client.when(
                planner.client.hawser().transactAsync(tx -> {
                    schedule.put(tx, key, schedule.containsKey(tx, key) ? schedule.require(tx, key) + 1 : 0);
                    return planner.cranes.containsKey(tx, "QC1");
                }),
                (outcome, failure) -> {
                    if (!(outcome instanceof Outcome.Committed<Boolean> booked) || booked.value()) {
                        planner.client.loop().schedule(100, () -> keepBooking(planner, share, key));
                    }
                });
    }

    @ParameterizedTest
    @ValueSource(strings = {"failover", "reconnect", "acquire"})
    void closingEndsItAlsoDuring(String what) {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story, Duration.ofHours(1));
        if (what.equals("acquire")) {
            Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
            var acquired = holder.client.hawser().runAsync(tx -> holder.lease.acquire(tx, "late"));
            story.passMillis(50);
            holder.lease.close();
            story.passMillis(300);
            mend.run();
            assertThat(story.await(acquired)).isInstanceOf(Outcome.Committed.class);
        } else {
            assertThat(holder.tryAcquire()).isTrue();
            SimulatedServer server = what.equals("failover") ? story.leaderOf("share0") : story.gateway();
            server.cutPower();
            holder.lease.close();
            story.passMillis(1_000);
            server.start();
        }
        story.passMillis(4_000);

        assertThat(holder.isTaken()).isFalse();
    }

    @Test
    void acquireWaitsInAShareThatIsNotOpen() {
        var story = new Scenario(3, 3, 1);
        var holder = new Controller(story);
        assertThat(holder.tryAcquire()).isTrue();
        SimulatedClient standby = story.cluster.connect(List.of());
        Lease<String> lease = standby.hawser()
                .lease(
                        story.await(standby.findRemote("share0")).map("cranes", String.class),
                        "QC1",
                        Duration.ofSeconds(3));

        var impatient = standby.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)),
                        tx -> lease.acquire(tx, "next"));
        var patient = standby.hawser().runAsync(tx -> lease.acquire(tx, "next"));
        story.passMillis(2_000);
        assertThat(patient).isNotDone();
        assertThat(story.await(impatient))
                .isInstanceOfSatisfying(
                        Outcome.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.NOTHING_CHANGED));
        holder.lease.close();

        assertThat(story.await(patient)).isInstanceOf(Outcome.Committed.class);
    }
}
