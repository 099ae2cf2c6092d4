package dev.hawser.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AccessDeniedException;
import dev.hawser.ConnectionState;
import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.FeedConsumer;
import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.HistoryQuery;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every refusal, as a real client meets it on three servers with mutual TLS. */
@Timeout(120)
class AccessControlTest {
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Duration BRIEF = Duration.ofSeconds(3);
    private static final TestCluster CLUSTER =
            TestCluster.start(ClusterPlan.servers(3).groups(2).secured());
    private static final TrialSecurity SECURITY = CLUSTER.folder().security().orElseThrow();
    private static final Hawser ADMIN = CLUSTER.connect();

    @BeforeAll
    static void createShares() {
        ADMIN.create(List.of("yard/A", "berth/1", "payroll"));
    }

    @AfterAll
    static void close() {
        CLUSTER.close();
    }

    @Test
    void withoutTlsOrWithTheWrongAuthorityThereIsNoConnection(@TempDir Path folder) {
        Path foreign = TrialSecurity.create(folder, List.of()).authority();

        assertThatThrownBy(Hawser.builder(CLUSTER.addresses()).connectTimeout(BRIEF)::connect)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("requires TLS");
        assertThatThrownBy(CLUSTER.builder().trust(foreign).connectTimeout(BRIEF)::connect)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("TLS failed");
    }

    @Test
    void aMissingForgedOrExpiredTokenIsRefused(@TempDir Path folder) {
        String forged = TrialSecurity.create(folder, List.of()).token("admin", HOUR, TrialSecurity.ADMIN);
        String expired = SECURITY.token("admin", Duration.ofSeconds(-1), TrialSecurity.ADMIN);

        for (String token : List.of("", forged, expired)) {
            assertThatThrownBy(CLUSTER.builder().token(() -> token)::connect).isInstanceOf(AccessDeniedException.class);
        }
    }

    @Test
    void sharesOutsideTheGrantsCanBeNeitherSeenNorMade() {
        try (Hawser crane = crane().connect()) {
            assertThat(crane.list("")).containsExactly("berth/1", "yard/A");
            assertThatThrownBy(() -> crane.open("payroll")).isInstanceOf(AccessDeniedException.class);
            assertThatThrownBy(() -> crane.open("no-such-share")).isInstanceOf(AccessDeniedException.class);
            assertThatThrownBy(() -> crane.create("berth/2")).isInstanceOf(AccessDeniedException.class);
            for (String command : List.of("status", "top", "quotas", "set-quota", "drop-quota")) {
                assertThatThrownBy(() -> crane.admin(command, "{}")).isInstanceOf(AccessDeniedException.class);
            }
        }
    }

    @Test
    void theRightToReadAShareDoesNotReachAnEarlierOneOfThatName() throws Exception {
        SharedCounter former = ADMIN.create("reused/7").counter("boxes");
        ADMIN.run(tx -> former.add(tx, 1));
        ADMIN.delete("reused/7", ADMIN.locate("reused/7").id());
        SharedCounter boxes = ADMIN.create("reused/7").counter("boxes");
        try (Hawser agent = CLUSTER.builder()
                .token(() -> SECURITY.token("agent", HOUR, "write:reused/7"))
                .connect()) {
            Feed fromNow = agent.createFeed("agent", "reused/7", Feed.Start.NOW);
            ADMIN.run(tx -> boxes.add(tx, 2));

            assertThatThrownBy(() -> agent.history(HistoryQuery.of("reused/7")).toList())
                    .isInstanceOf(AccessDeniedException.class)
                    .hasMessageContaining("an earlier share named 'reused/7'");
            assertThat(Stream.generate(fromNow::next)
                            .flatMap(batch -> batch.commits().stream())
                            .findFirst())
                    .hasValueSatisfying(
                            commit -> assertThat(commit.changes().get(0).after(Long.class))
                                    .isEqualTo(2));
            agent.removeConsumer("agent");
        }
        for (String grant : List.of("admin:reused/7", "read:reused/*")) {
            try (Hawser auditor = CLUSTER.builder()
                    .token(() -> SECURITY.token("auditor", HOUR, grant))
                    .connect()) {
                assertThat(auditor.history(HistoryQuery.of("reused/7")))
                        .as(grant)
                        .hasSize(3);
            }
        }
    }

    @Test
    void norOneThatWasDeletedBeforeTheTokenWasIssuedThoughItsNameIsStillFree() throws Exception {
        SharedCounter boxes = ADMIN.create("freed/7").counter("boxes");
        ADMIN.run(tx -> boxes.add(tx, 1));
        String former = SECURITY.token("former", HOUR, "read:freed/7");
        // A token's time has whole seconds. The next is likely to be issued within the deletion's.
        Thread.sleep(2_000 - System.currentTimeMillis() % 1_000);
        ADMIN.delete("freed/7", ADMIN.locate("freed/7").id());
        String next = SECURITY.token("next", HOUR, "write:freed/7");

        try (Hawser formerAgent = CLUSTER.builder().token(() -> former).connect();
                Hawser nextAgent = CLUSTER.builder().token(() -> next).connect()) {
            assertThatThrownBy(
                            () -> nextAgent.history(HistoryQuery.of("freed/7")).toList())
                    .isInstanceOf(AccessDeniedException.class)
                    .hasMessageContaining("an earlier share named 'freed/7'");
            assertThat(formerAgent.history(HistoryQuery.of("freed/7"))).hasSize(2);
        }
    }

    @Test
    void aFeedTakesTheRightToReadAllOfItsPatternAndNamesWhoCommitted() throws Exception {
        try (Hawser crane = crane().connect();
                Hawser billing = CLUSTER.builder()
                        .token(() -> SECURITY.token("billing", HOUR, "read:yard/*"))
                        .connect()) {
            assertThatThrownBy(() -> billing.createFeed("all", "*")).isInstanceOf(AccessDeniedException.class);
            assertThatThrownBy(() -> billing.createFeed("all", "yard*")).isInstanceOf(AccessDeniedException.class);
            Feed feed = billing.createFeed("billing", "yard/*A", Feed.Start.NOW);
            SharedCounter lifts = crane.open("yard/A").counter("lifts");
            crane.run(TransactionOptions.labelled("lift"), tx -> lifts.add(tx, 3));

            FeedCommit lift = Stream.generate(feed::next)
                    .flatMap(batch -> batch.commits().stream())
                    .filter(commit -> commit.label().equals("lift"))
                    .findFirst()
                    .orElseThrow();
            assertThat(lift.identity()).isEqualTo("crane");
            assertThat(lift.changes().get(0).before(Long.class)).isZero();
            assertThat(lift.changes().get(0).after(Long.class)).isEqualTo(3);

            assertThatThrownBy(() -> crane.feed("billing", "yard/*A")).isInstanceOf(AccessDeniedException.class);
            assertThat(crane.consumers()).isEmpty();
            assertThat(crane.removeConsumer("billing")).isFalse();
            assertThat(ADMIN.consumers()).extracting(FeedConsumer::identity).containsExactly("billing");
            assertThat(ADMIN.removeConsumer("billing")).isTrue();
            assertThatThrownBy(() -> feed.acknowledge(lift.position())).hasMessageContaining("has been removed");
        }
    }

    @Test
    void oneForbiddenWriteRefusesTheWholeCommit() throws Exception {
        try (Hawser crane = crane().connect()) {
            SharedMap<String, String> yard = slots(crane, "yard/A");
            SharedMap<String, String> berth = slots(crane, "berth/1");

            var outcome = crane.runAsync(tx -> {
                        yard.put(tx, "refused", "box");
                        berth.put(tx, "refused", "box");
                    })
                    .join();

            assertThat(outcome)
                    .isInstanceOfSatisfying(
                            Outcome.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.DENIED));
            crane.run(tx -> yard.put(tx, "allowed", "berth has " + berth.size(tx)));
            assertThat(yard.containsKey(crane.snapshot(), "refused")).isFalse();
        }
    }

    @Test
    void onlyItsOwnerOrAnAdminCanUseOrFenceAnId() throws Exception {
        try (Hawser crane = crane().connect();
                Hawser sameCrane = crane().connect();
                Hawser truck = CLUSTER.builder()
                        .token(() -> SECURITY.token("truck", HOUR, "write:*"))
                        .connect()) {
            TransactionId id = crane.newTransactionId();
            var withId = TransactionOptions.DEFAULT.withId(id);
            SharedMap<String, String> trucksView = slots(truck, "yard/A");
            SharedMap<String, String> cranesView = slots(crane, "yard/A");

            assertThatThrownBy(() -> truck.resolve(id)).isInstanceOf(AccessDeniedException.class);
            assertThatThrownBy(() -> truck.run(withId, tx -> trucksView.put(tx, "forged", "box")))
                    .isInstanceOf(RuntimeException.class);

            crane.run(withId, tx -> cranesView.put(tx, "own", "box"));
            assertThat(cranesView.containsKey(crane.snapshot(), "forged")).isFalse();
            assertThat(sameCrane.resolve(id))
                    .isInstanceOf(Resolution.Committed.class)
                    .isEqualTo(ADMIN.resolve(id));
        }
    }

    @Test
    void anExpiredTokenEndsTheStreamAndARenewedOneKeepsIt() throws Exception {
        Duration life = Duration.ofSeconds(5);
        var renewingStates = new CopyOnWriteArrayList<ConnectionState>();
        var cutOff = new CountDownLatch(1);
        try (Hawser renewing = CLUSTER.builder()
                .token(() -> SECURITY.token("a", life, "read:*"))
                .connect()) {
            renewing.watchState(Runnable::run, renewingStates::add);
            String once = SECURITY.token("b", life.plusSeconds(1), "read:*");
            try (Hawser expiring = CLUSTER.builder().token(() -> once).connect()) {
                SharedMap<String, String> cutOffView = slots(expiring, "payroll");
                SharedMap<String, String> liveView = slots(renewing, "payroll");
                expiring.watchState(Runnable::run, state -> {
                    if (state != ConnectionState.CONNECTED) {
                        cutOff.countDown();
                    }
                });
                cutOff.await();

                SharedMap<String, String> payroll = slots(ADMIN, "payroll");
                ADMIN.run(tx -> payroll.put(tx, "after", "secret"));

                boolean seen = renewing.transact(tx -> liveView.containsKey(tx, "after"));
                assertThat(seen).isTrue();
                assertThat(renewingStates).containsExactly(ConnectionState.CONNECTED);
                assertThat(cutOffView.containsKey(expiring.snapshot(), "after")).isFalse();
            }
        }
    }

    private static HawserBuilder crane() {
        return CLUSTER.builder().token(() -> SECURITY.token("crane", HOUR, "write:yard/*", "read:berth/*"));
    }

    private static SharedMap<String, String> slots(Hawser hawser, String share) {
        return hawser.open(share).map("slots", String.class);
    }
}
