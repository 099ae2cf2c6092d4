package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Direction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crane's cab has a link of 256 kbit/s with a round trip of 300 ms, and the office has a fast one. */
class SlowLinkTest {
    private static final int BYTES_PER_MILLI = 32;
    private static final int ROUND_TRIP_MILLIS = 300;
    private static final int KILOBYTE = 1_000;

    private final Scenario story = new Scenario(3, 3, 2);
    private final String yard = story.shares.get(0);
    private final SimulatedClient office = story.connect();
    private final SimulatedClient cab = story.cluster.newClient(20);
    private long bytesToCab;
    private int welcomesToCab;
    private int rewrites;
    private boolean busy;

    @BeforeEach
    void tapTheCabsLink() {
        story.passMillis(1_000);
        story.cluster.links().setTap((from, to, fromProcess, packet) -> {
            if (to.equals(cab.name())) {
                bytesToCab += packet.length;
                welcomesToCab += Wiretap.unpack(false, packet).get(0) instanceof ToProcess.Welcome ? 1 : 0;
            }
        });
    }

    @Test
    void anOpenTakesAboutWhatItsDataNeedsThoughThatIsLongerThanTheDeadline() {
        run(office, tx -> IntStream.range(0, 500).forEach(key -> items(office).put(tx, key, text(KILOBYTE))));
        slowDownAndReconnect();

        assertThat(millisUntil(cab.open(List.of(yard)))).isBetween(transferMillis(500), transferMillis(500) * 12 / 10);
        assertThat(items(cab).size(cab.hawser().snapshot())).isEqualTo(500);
        assertThat(welcomesToCab).isZero();
    }

    @Test
    void anOpenOfABusyShareDownloadsAboutWhatItHolds() {
        keepRewriting(200, 4);
        story.passMillis(12_000);
        busy = false;
        story.passMillis(100);

        bytesToCab = 0;
        story.await(cab.open(List.of(yard)));
        assertThat(bytesToCab).isBetween(200L * KILOBYTE, 220L * KILOBYTE);
        assertSameItems();
    }

    /** The stream is eight times what the link carries, and its net change takes two seconds. */
    @Test
    void aProcessThatCannotKeepUpAdvancesAsOftenAsTheNetChangeFits() {
        story.await(cab.open(List.of(yard)));
        slowDownAndReconnect();
        keepRewriting(64, 4);
        story.passMillis(5_000);

        assertThat(longestStandstillMillis(60_000)).isLessThan(transferMillis(64) * 13 / 10);
        assertThat(cab.hawser().snapshot().age().toMillis()).isLessThan(3 * transferMillis(64));
        assertThat(welcomesToCab).isZero();
        busy = false;
        story.passMillis(6_000);
        assertSameItems();
        story.recoverAndJudge(cab, office);
    }

    @Test
    void aLinkThatTurnsSlowUnderAFastStreamHoldsTheViewUpOnlyBriefly() {
        story.await(cab.open(List.of(yard)));
        keepRewriting(16, 4);
        story.passMillis(5_000);
        slowDown();

        assertThat(longestStandstillMillis(15_000)).isLessThan(4_000);
        assertThat(longestStandstillMillis(15_000)).isLessThan(1_000);
        assertThat(cab.hawser().snapshot().age().toMillis()).isLessThan(2_500);
    }

    @Test
    void aLinkThatIsFastAgainGetsSingleCommitsAgain() {
        story.await(cab.open(List.of(yard)));
        Runnable speedUp = slowDownAndReconnect();
        keepRewriting(1, 4);
        story.passMillis(5_000);
        assertThat(longestStandstillMillis(10_000)).isLessThan(500);

        speedUp.run();
        story.passMillis(5_000);
        List<Boolean> catchUps = watchForCatchUps();
        story.passMillis(5_000);
        assertThat(catchUps).hasSizeGreaterThan(100).containsOnly(false);
    }

    @Test
    void aProcessThatWasOnlyPausedStillGetsEveryCommit() {
        story.await(cab.open(List.of(yard)));
        keepRewriting(16, 4);
        List<Boolean> catchUps = watchForCatchUps();

        cab.process().pause(Micros.ofSeconds(3));
        story.passMillis(5_000);
        assertThat(catchUps).isNotEmpty().containsOnly(false);
        assertThat(cab.hawser().snapshot().age().toMillis()).isLessThan(600);
    }

    /** The one object needs half a minute, and so cannot leave as one message. */
    @Test
    void verdictsDoNotWaitBehindADownload() {
        story.await(cab.open(List.of(yard)));
        slowDownAndReconnect();
        run(office, tx -> items(office).put(tx, -1, text(900 * KILOBYTE)));

        for (int i = 0; i < 20; i++) {
            int key = i;
            CompletableFuture<? extends Outcome<?>> outcome = cab.hawser()
                    .runAsync(
                            TransactionOptions.DEFAULT.untilDurable(),
                            tx -> items(cab).put(tx, key, "lifted"));
            assertThat(millisUntil(outcome)).isLessThan(ROUND_TRIP_MILLIS + 400);
            assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        }
        assertThat(items(cab).size(cab.hawser().snapshot())).isZero();
        story.passMillis(transferMillis(900));
        assertSameItems();
        assertThat(welcomesToCab).isZero();
    }

    @Test
    void anUploadIsNotSilenceEither() {
        story.await(cab.open(List.of(yard)));
        slowDownAndReconnect();

        CompletableFuture<? extends Outcome<?>> outcome = cab.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.untilDurable(),
                        tx -> items(cab).put(tx, 0, text(200 * KILOBYTE)));
        assertThat(millisUntil(outcome)).isLessThan(transferMillis(200) * 12 / 10);
        assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(welcomesToCab).isZero();
    }

    @Test
    void aFastLinkThatCarriesOnlyFramesIsGivenUpWithinTwoSeconds() {
        story.await(cab.open(List.of(yard)));
        keepRewriting(16, 20);
        story.passMillis(3_000);

        story.cluster.links().blackHole(cab.name(), Direction.OUTWARDS);
        story.passMillis(1_750);
        assertThat(welcomesToCab).isPositive();
    }

    @Test
    void statusNamesAProcessThatIsFarBehindForAsLongAsItIs() {
        story.await(cab.open(List.of(yard)));
        slowDownAndReconnect();
        run(office, tx -> items(office).put(tx, 0, text(600 * KILOBYTE)));

        story.passMillis(5_000);
        assertThat(status().problems()).isEmpty();
        story.passMillis(7_000);
        assertThat(status().problems()).singleElement().asString().containsPattern("subscriber .* is 1. s behind");
        story.passMillis(10_000);
        assertThat(status().problems()).isEmpty();
    }

    /** The simulated links take a megabyte each before they push back, as a kernel would. */
    @Test
    void throttledAndPausedProcessesPileNothingUpAndDelayNobody() {
        keepRewriting(500, 4);
        story.passMillis(12_000);
        long calmMillis = slowestOfTheOfficesCommitsMillis(15_000);
        long calmTailBytes = gatewayReport().tailBytes();

        List<SimulatedClient> troubled =
                IntStream.range(0, 12).mapToObj(number -> story.connect(yard)).toList();
        Map<String, Long> bytesByHost = new HashMap<>();
        story.cluster
                .links()
                .setTap((from, to, fromProcess, packet) -> bytesByHost.merge(to, (long) packet.length, Long::sum));
        troubled.subList(0, 10)
                .forEach(client -> story.cluster.links().throttle(client.name(), BYTES_PER_MILLI * 1_000));
        troubled.subList(10, 12).forEach(client -> client.process().pause(Micros.ofSeconds(60)));

        assertThat(slowestOfTheOfficesCommitsMillis(45_000)).isLessThanOrEqualTo(calmMillis + 5);
        assertThat(gatewayReport().tailBytes()).isLessThan(calmTailBytes * 11 / 10);
        for (SimulatedClient client : troubled) {
            long carriedBytes = troubled.indexOf(client) < 10 ? 45_000L * BYTES_PER_MILLI : 0;
            assertThat(bytesByHost.getOrDefault(client.name(), 0L) - carriedBytes)
                    .isBetween(-200L * KILOBYTE, 400L * KILOBYTE);
        }
        assertThat(gatewayReport().totals().sessionsDropped()).isEqualTo(2);
    }

    @Test
    void aDistantProcessIsRefusedNothingWhenItsGatewayFallsSilent() {
        var port = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
        SimulatedClient ship = port.connect();
        port.cluster.links().lengthen(ship.name(), Micros.ofMillis(ROUND_TRIP_MILLIS / 2));
        port.cluster.links().throttle(ship.name(), BYTES_PER_MILLI * 1_000);
        port.passMillis(2_000);
        String gateway = port.cluster.links().peerOf(ship.name()).orElseThrow();
        port.cluster.network().partition(ship.name()::equals, gateway::equals);

        List<CompletableFuture<? extends Outcome<?>>> outcomes = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            outcomes.add(ship.hawser()
                    .runAsync(
                            TransactionOptions.DEFAULT,
                            tx -> ship.share(yard).counter("lifts").add(tx, 1)));
            port.passMillis(50);
        }
        assertThat(outcomes).allMatch(outcome -> port.await(outcome) instanceof Outcome.Committed);
    }

    private long slowestOfTheOfficesCommitsMillis(long duringMillis) {
        long slowest = 0;
        for (long passed = 0; passed < duringMillis; passed += 100) {
            long millis = millisUntil(office.hawser()
                    .runAsync(TransactionOptions.DEFAULT, tx -> items(office).put(tx, -1, "timed")));
            slowest = Math.max(slowest, millis);
            story.passMillis(100 - millis);
        }
        return slowest;
    }

    private ClusterStatus status() {
        return Json.read(story.await(office.hawser().adminAsync("status", "{}")), ClusterStatus.class);
    }

    private GatewayReport gatewayReport() {
        return Objects.requireNonNull(story.await(story.gateway().report()).gateway());
    }

    private Runnable slowDown() {
        story.cluster.links().lengthen(cab.name(), Micros.ofMillis(ROUND_TRIP_MILLIS / 2));
        return story.cluster.links().throttle(cab.name(), BYTES_PER_MILLI * 1_000);
    }

    /** Gives the cab a session that has never known a faster link. */
    private Runnable slowDownAndReconnect() {
        Runnable speedUp = slowDown();
        story.cluster.links().reset(cab.name());
        story.passMillis(3_000);
        welcomesToCab = 0;
        return speedUp;
    }

    /** Has the office rewrite so many objects of a kilobyte in rotation, one in each period. */
    private void keepRewriting(int keys, int periodMillis) {
        busy = true;
        office.loop().every(Micros.ofMillis(periodMillis), () -> {
            if (busy) {
                int key = rewrites++ % keys;
                String value = rewrites + text(KILOBYTE);
                office.when(
                        office.hawser()
                                .runAsync(
                                        TransactionOptions.DEFAULT,
                                        tx -> items(office).put(tx, key, value)),
                        (outcome, failure) -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
            }
        });
    }

    private List<Boolean> watchForCatchUps() {
        List<Boolean> catchUps = new ArrayList<>();
        cab.hawser().watch(cab.loop(), (snapshot, changes) -> catchUps.add(changes.isCatchUp()));
        story.passMillis(100);
        catchUps.clear();
        return catchUps;
    }

    private long longestStandstillMillis(long duringMillis) {
        long longest = 0;
        long standing = 0;
        for (long passed = 0; passed < duringMillis; passed += 10) {
            long view = cab.hawser().snapshot().time();
            story.passMillis(10);
            standing = cab.hawser().snapshot().time() > view ? 0 : standing + 10;
            longest = Math.max(longest, standing);
        }
        return longest;
    }

    private long millisUntil(CompletableFuture<?> future) {
        long startMicros = story.cluster.timeline().nowMicros();
        story.cluster.await(future, Micros.ofSeconds(60), "the cab gets its answer");
        return (story.cluster.timeline().nowMicros() - startMicros) / 1_000;
    }

    private void assertSameItems() {
        assertThat(items(cab).entries(cab.hawser().snapshot()))
                .isEqualTo(items(office).entries(office.hawser().snapshot()));
    }

    private void run(SimulatedClient client, Consumer<Transaction> body) {
        assertThat(story.await(client.hawser().runAsync(TransactionOptions.DEFAULT, body)))
                .isInstanceOf(Outcome.Committed.class);
    }

    private SharedMap<Integer, String> items(SimulatedClient client) {
        return client.share(yard).map("items", Integer.class, String.class);
    }

    private static long transferMillis(int kilobytes) {
        return (long) kilobytes * KILOBYTE / BYTES_PER_MILLI;
    }

    private static String text(int bytes) {
        return "x".repeat(bytes);
    }
}
