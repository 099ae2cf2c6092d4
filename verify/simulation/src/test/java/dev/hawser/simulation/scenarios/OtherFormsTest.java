package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An office stores fees as decimals and ports in lower case. A till, which reads them otherwise, sets guards on them. */
class OtherFormsTest {
    record OldBill(int fee, String port) {
        OldBill {
            port = port.toUpperCase(Locale.ROOT);
        }
    }

    record NewBill(BigDecimal fee, String port, String note) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient office = story.connect();
    private final SimulatedClient till = story.connect();
    private final SharedMap<String, NewBill> newBills = office.share("share0").map("bills", NewBill.class);
    private final SharedMap<String, OldBill> oldBills = till.share("share0").map("bills", OldBill.class);
    private final SharedMap<Integer, String> receipts =
            till.share("share1").map("receipts", Integer.class, String.class);
    private int rewrites;
    private boolean isRewriting;

    @Test
    void aTrueGuardHoldsHoweverSoonItFollows() {
        for (int fee = 1; fee <= 20; fee++) {
            story.await(charge("A", fee, ""));
            assertThat(story.await(raiseIf(fee))).isInstanceOf(Outcome.Committed.class);
        }
    }

    @Test
    void aFalseGuardOnAHotKeyFailsSoonAndAfterOneRun() {
        story.await(charge("A", 1, ""));
        for (int round = 0; round < 10; round++) {
            var call = raiseIf(-round - 1);
            for (int millis = 0; !call.isDone(); millis += 2) {
                assertThat(millis).isLessThan(30);
                charge("A", millis, "");
                story.passMillis(2);
            }
            assertFailed(call.join(), 1);
        }
    }

    @Test
    void guardsAreJudgedWhileTheViewStandsStill() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Feed);
        var charging = List.of(charge("A", 5, ""), charge("B", 5, ""));
        story.passMillis(50);

        var failing = raiseIf(6);
        var holding = till.hawser().runAsync(TransactionOptions.DEFAULT.untilDurable(), tx -> {
            oldBills.update(tx, "A", Update.set("port", "HULL").onlyIf("port", "OSLO"));
            oldBills.update(tx, "B", Update.set("port", "HULL").onlyIf("fee", 5));
        });
        story.passMillis(50);

        assertThat(charging).noneMatch(CompletableFuture::isDone);
        assertThat(holding).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
        assertThat(failing).isDone();
        assertFailed(failing.join(), 1);
        mend.run();
    }

    @Test
    void anObjectThatIsTooLargeToSendIsReadInstead() {
        Wiretap.lose(story.cluster, (to, message) -> {
            if (message instanceof ToLane.Voted voted && voted.vote() instanceof Vote.No no) {
                assertThat(no.denial().found()).isNull();
            }
            return false;
        });
        for (int fee = 1; fee <= 4; fee++) {
            story.await(charge("A", 10 * fee, "x".repeat(Found.MAX_BYTES)));
            assertThat(story.await(raiseIf(10 * fee))).isInstanceOf(Outcome.Committed.class);
            assertFailed(story.await(raiseIf(10 * fee)), 2);
        }
    }

    @Test
    void aDenialThatIsRepeatedFromTheLedgerFailsOnlyAFalseGuard() {
        for (int guarded : List.of(5, 6, 7)) {
            story.await(charge("A", guarded == 7 ? 1 : guarded, ""));
            Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
            var call = raiseIf(guarded);
            story.passMillis(100);
            mend.run();

            assertThat(story.await(call)).isInstanceOf(guarded == 7 ? Outcome.Aborted.class : Outcome.Committed.class);
        }
    }

    @Test
    void soDoesOneThatANewLeaderRepeatsWithoutItsKey() {
        story.await(charge("A", 5, ""));
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        var call = raiseIf(5);
        story.passMillis(100);
        story.leaderOf("share0").kill();
        mend.run();

        assertThat(story.await(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void otherGroupsAreNotToldTheObject() {
        story.await(charge("A", 1, ""));
        var ballots = Wiretap.keep(story.cluster, (to, message) -> {
            if (message instanceof ToGroup.Ballot ballot && ballot.vote() instanceof Vote.No no) {
                assertThat(no.denial().found()).isNull();
                return true;
            }
            return false;
        });

        assertFailed(story.await(raiseIf(2)), 1);
        assertThat(ballots).isNotEmpty();
    }

    @Test
    void aStreamOfOtherFormsStarvesNoCall() {
        story.await(charge("A", 0, ""));
        for (int round = 0; round < 10; round++) {
            var call = till.hawser()
                    .runAsync(tx ->
                            oldBills.update(tx, "A", Update.set("port", "HULL").onlyIf("fee", 0)));
            while (!call.isDone()) {
                var fee = BigDecimal.ZERO.setScale(++rewrites);
                office.hawser().runAsync(tx -> newBills.overwrite(tx, "A", new NewBill(fee, "oslo", "")));
                story.cluster.timeline().runFor(200);
            }
            assertThat(call.join()).isInstanceOf(Outcome.Committed.class);
        }
        assertThat(rewrites).isGreaterThan(100);
    }

    /** Only the till changes the fee's value, so it knows of each guard whether it is true. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void noFaultFailsATrueGuardOrPassesAFalseOne(int seed) {
        var random = new Random(seed);
        story.await(charge("A", 0, ""));
        isRewriting = true;
        rewriteInAnotherForm();
        int fee = 0;
        for (int round = 0; round < 60; round++) {
            int guarded = random.nextInt(3) == 0 ? fee + 1 + random.nextInt(2) : fee;
            var call = raiseIf(guarded);
            story.cluster.timeline().runFor(random.nextInt(4_000));
            injectFault(random);
            Outcome<?> outcome = story.await(call);

            boolean hasFailed = outcome instanceof Outcome.Aborted<?> no && no.reason() == AbortReason.GUARD_FAILED;
            boolean isApplied = isApplied(outcome);
            assertThat(guarded == fee ? hasFailed : isApplied)
                    .as("%s for %d at %d", outcome, guarded, fee)
                    .isFalse();
            fee += isApplied ? 1 : 0;
        }
        isRewriting = false;

        assertThat(fee).isGreaterThan(20);
        assertThat(story.await(till.hawser()
                        .transactAsync(tx -> List.of(oldBills.require(tx, "A").fee(), receipts.size(tx)))))
                .extracting("value")
                .isEqualTo(List.of(fee, (fee + 1) / 2));
        story.recoverAndJudge(office, till);
    }

    private void injectFault(Random random) {
        SimulatedServer leader = story.leaderOf(random.nextBoolean() ? "share0" : "share1");
        switch (random.nextInt(12)) {
            case 0 -> {
                leader.kill();
                story.passMillis(1_500);
                leader.start();
                story.cluster.await(leader::isReady, Micros.ofSeconds(60), () -> "the leader is back");
            }
            case 1 -> leader.process().pause(Micros.ofMillis(700));
            case 2, 3, 4 -> {
                Class<?> lost = List.of(ToLane.Voted.class, ToHub.Feed.class, ToGroup.Ballot.class)
                        .get(random.nextInt(3));
                Runnable mend = Wiretap.lose(story.cluster, (to, message) -> lost.isInstance(message));
                story.passMillis(150);
                mend.run();
            }
            default -> {}
        }
    }

    private boolean isApplied(Outcome<?> outcome) {
        if (!(outcome instanceof Outcome.Unknown)) {
            return outcome instanceof Outcome.Committed;
        }
        Resolution resolution = story.await(till.hawser().resolveAsync(outcome.id()));
        return resolution instanceof Resolution.Unknown
                ? isApplied(outcome)
                : resolution instanceof Resolution.Committed;
    }

    private void rewriteInAnotherForm() {
        int scale = ++rewrites % 7;
        var call = office.hawser()
                .runAsync(tx -> newBills.overwrite(
                        tx, "A", new NewBill(newBills.require(tx, "A").fee().setScale(scale), "oslo", "")));
        office.when(call, (outcome, failure) -> {
            if (isRewriting) {
                office.loop().schedule(1_000, this::rewriteInAnotherForm);
            }
        });
    }

    private CompletableFuture<? extends Outcome<?>> charge(String key, int fee, String note) {
        return office.hawser()
                .runAsync(tx -> newBills.overwrite(tx, key, new NewBill(new BigDecimal(fee + ".00"), "oslo", note)));
    }

    /** An even fee is raised across two groups. */
    private CompletableFuture<? extends Outcome<?>> raiseIf(int fee) {
        return till.hawser().runAsync(tx -> {
            oldBills.update(
                    tx, "A", Update.set("fee", fee + 1).onlyIf("fee", fee).onlyIf("port", "OSLO"));
            if (fee % 2 == 0) {
                receipts.put(tx, fee, "paid");
            }
        });
    }

    private static void assertFailed(Outcome<?> outcome, int runs) {
        assertThat(outcome).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
            assertThat(aborted.reason()).isEqualTo(AbortReason.GUARD_FAILED);
            assertThat(aborted.attempts()).isEqualTo(runs);
        });
    }
}
