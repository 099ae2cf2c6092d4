package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client against a cluster that commits a thousand attempts a second, in the order of their arrival. */
class OverloadTest extends ClientStory {
    private static final int STEP_MILLIS = 10;
    private static final int CAPACITY_PER_STEP = 10;

    private record Queued(Attempt attempt, long readyMillis) {}

    private final Deque<Queued> atCluster = new ArrayDeque<>();
    private final Set<Object> seen = new HashSet<>();
    private final List<Outcome<?>> failed = new ArrayList<>();
    private long nowMillis;
    private long time = 100;
    private int distanceMillis;
    private int capacityPerStep = CAPACITY_PER_STEP;
    private boolean stalled;
    private boolean everyOtherLoses;
    private Predicate<Attempt> conflicts = attempt -> false;
    private int started;
    private int bodiesRun;
    private int committed;

    @Test
    void twiceTheCapacityKeepsTheClusterBusyWithAShortQueueThereAndTheRestIsRefusedUnrun() {
        // The process keeps two thirds of a deadline's work, and half of the capacity is then free for that.
        offerTwiceTheCapacity(7, 14);
    }

    @Test
    void andItIsRefusedWithinFiveSecondsAndWorkedOffInThree() {
        offerTwiceTheCapacity(5, 3);
    }

    private void offerTwiceTheCapacity(int secondsUntilRefused, int secondsToDrain) {
        run(2, () -> start(5));
        run(secondsUntilRefused, () -> start(20));

        committed = 0;
        run(10, () -> {
            start(20);
            assertThat(atCluster).hasSizeLessThan(300);
        });
        assertThat(committed).isEqualTo(10_000);
        assertThat(failed).hasSizeGreaterThan(9_000).allMatch(OverloadTest::isOverloaded);

        run(secondsToDrain, () -> start(5));
        assertThat(atCluster).isEmpty();
        assertThat(bodiesRun + failed.size()).isEqualTo(started);
    }

    @Test
    void aCutWhoseCallersAreSlowToHearOfItDoesNotPutOffTheNext() {
        Deque<Runnable> tasks = new ArrayDeque<>();
        executor = tasks::add;
        Runnable overload = () -> {
            start(40);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        };
        run(5, overload);

        run(10, () -> {
            overload.run();
            assertThat(inProgress()).isLessThan(4_000);
        });
    }

    @Test
    void aProcessThatIsHeldBackRefusesTheCallsThatASlowGatewayCouldNotAnswerInTime() {
        run(1, () -> start(1));
        distanceMillis = 2_200;
        gateway.send(new ToProcess.HoldBack());
        start(5);

        run(12, () -> gateway.send(new ToProcess.HoldBack()));

        assertThat(failed).hasSize(1).allMatch(OverloadTest::isOverloaded);
    }

    @Test
    void refusalsSayWhenToTryAgainAndStopWithTheOverloadAndOpensWorkThroughout() {
        run(2, () -> start(5));
        run(12, () -> start(20));
        assertThat(failed)
                .isNotEmpty()
                .allSatisfy(outcome -> assertThat(((Outcome.Refused<?>) outcome).retryAfter())
                        .isBetween(Duration.ofMillis(500), Duration.ofSeconds(6)));

        var opening = client.openAsync(List.of("gate"));
        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(3)), end(++time));
        assertThat(done(opening)).hasSize(1);

        run(1, () -> start(9));
        failed.clear();
        run(10, () -> start(9));
        assertThat(failed).isEmpty();
    }

    @Test
    void refusalsStopAtOnceWithTheOverload() {
        run(2, () -> start(5));
        run(12, () -> start(20));

        failed.clear();
        run(3, () -> start(9));
        assertThat(failed).isEmpty();
    }

    @Test
    void aCallerThatKeepsThousandsInProgressGetsAllTheCapacityAndNoRefusal() {
        run(1, () -> start(5));
        committed = 0;
        started = 0;
        run(20, () -> start(4_000 - (started - committed)));

        assertThat(committed).isEqualTo(20_000);
        assertThat(failed).isEmpty();
    }

    /** The cluster serves all of them within two thirds of their deadline. */
    @ParameterizedTest
    @CsvSource({"1000, 1", "3000, 30", "3000, 200", "6000, 1", "6000, 450"})
    void callersThatTryAgainAreRefusedNothingASecondAfterTheOverload(int callers, int meanStepsBetweenTries) {
        run(2, () -> start(5));
        run(12, () -> start(20));
        var random = new Random(1);
        Runnable tryAgain = () -> start((int) random.ints(Math.max(0, callers - inProgress()), 0, meanStepsBetweenTries)
                .filter(draw -> draw == 0)
                .count());
        run(1, tryAgain);

        int refusedBefore = failed.size();
        run(20, tryAgain);

        assertThat(failed).hasSize(refusedBefore);
    }

    /** They offer several times the capacity for as long as they are refused, and wait as they are told, or up to so much longer. */
    @ParameterizedTest
    @CsvSource({"3000, 0", "3000, 500", "6000, 0", "6000, 1000", "6000, 2000"})
    void thoseThatWaitAsTheyAreToldAreAllLetInWithinTwentySeconds(int callers, int jitterMillis) {
        run(2, () -> start(5));
        run(12, () -> start(20));
        var random = new Random(1);
        for (int caller = 0; caller < callers; caller++) {
            loop.schedule(random.nextInt(1_000_000), () -> keepCalling(() -> random.nextInt(jitterMillis + 1)));
        }
        run(20, () -> {});

        failed.clear();
        run(10, () -> {});

        assertThat(failed).isEmpty();
    }

    private void keepCalling(IntSupplier jitterMillis) {
        String key = "key" + started++;
        var unused = client.runAsync(tx -> write(tx, "berth", key, "x")).thenAccept(outcome -> {
            count(outcome);
            long pauseMillis = outcome instanceof Outcome.Refused<?> refused
                    ? refused.retryAfter().toMillis() + jitterMillis.getAsInt()
                    : 0;
            loop.schedule(1_000 * pauseMillis, () -> keepCalling(jitterMillis));
        });
    }

    enum Trouble {
        STALL,
        SLOW_CLUSTER,
        SLOW_ROUNDS,
        STARVED_PROCESS
    }

    @ParameterizedTest
    @EnumSource
    void troubleOfUpToFourSecondsAtAHighLoadRefusesNothing(Trouble trouble) {
        for (int seconds = 1; seconds <= 4; seconds++) {
            for (double load : new double[] {0.7, 0.85}) {
                var story = new OverloadTest();
                story.connectAndOpen();
                story.assertNothingIsRefusedAfter(trouble, seconds, load);
            }
        }
    }

    private void assertNothingIsRefusedAfter(Trouble trouble, int seconds, double load) {
        gateway.keepsViewFresh = true;
        var random = new Random(seconds);
        Runnable usualLoad = () ->
                start((int) random.doubles(100).filter(draw -> draw < load / 10).count());
        run(3, usualLoad);
        stalled = trouble == Trouble.STALL;
        capacityPerStep = trouble == Trouble.SLOW_CLUSTER ? 2 : CAPACITY_PER_STEP;
        distanceMillis = trouble == Trouble.SLOW_ROUNDS ? 500 : 0;
        if (trouble == Trouble.STARVED_PROCESS) {
            for (int second = 0; second < seconds; second++) {
                loop.freezeMillis(500);
                nowMillis += 500;
                IntStream.range(0, 50).forEach(step -> usualLoad.run());
                runSteps(50, usualLoad);
            }
        } else {
            run(seconds, usualLoad);
        }
        stalled = false;
        capacityPerStep = CAPACITY_PER_STEP;
        distanceMillis = 0;
        run(12, usualLoad);
        run(3, () -> {});

        assertThat(failed).as("%d s at a load of %s", seconds, load).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    /** The queue grows all the while, and its longest wait is about eight seconds. */
    @ParameterizedTest
    @CsvSource({"4, 8", "5, 12", "6, 20", "7, 40"})
    void aLongSlowSpellRefusesNothingWhileTheCallsCanMeetTheirDeadlines(int servedOfEight, int seconds) {
        gateway.keepsViewFresh = true;
        run(3, () -> start(8));
        capacityPerStep = servedOfEight;
        run(seconds, () -> start(8));
        capacityPerStep = 2 * CAPACITY_PER_STEP;
        run(8, () -> start(8));

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    @Test
    void norDoesAShortOneThatFollowsASpellWhichWasTooLong() {
        gateway.keepsViewFresh = true;
        run(2, () -> start(5));
        capacityPerStep = 2;
        run(8, () -> start(5));
        capacityPerStep = CAPACITY_PER_STEP;
        run(2, () -> start(5));
        assertThat(failed).isNotEmpty();

        failed.clear();
        capacityPerStep = 2;
        run(2, () -> start(5));
        capacityPerStep = CAPACITY_PER_STEP;
        run(4, () -> start(5));

        assertThat(failed).isEmpty();
    }

    /** The cluster could serve twice as much all the while. */
    @ParameterizedTest
    @ValueSource(ints = {200, 400, 800})
    void aDelayThatIsNoQueueSoonCostsNoCommits(int delayMillis) {
        gateway.keepsViewFresh = true;
        run(3, () -> start(5));
        distanceMillis = delayMillis;
        run(6, () -> start(5));

        committed = 0;
        run(10, () -> start(5));

        assertThat(failed).isEmpty();
        assertThat(committed).isGreaterThan(4_900);
    }

    @Test
    void noFurtherBodiesRunWhileTheLoopIsFarBehindWithThoseThatHave() {
        executor = Runnable::run;
        start(2_000);
        int[] runMeanwhile = {-1};

        loop.execute(() -> {
            start(500);
            runMeanwhile[0] = bodiesRun - 2_000;
        });
        run(4, () -> {});

        assertThat(runMeanwhile[0]).isZero();
        assertThat(committed).isEqualTo(2_500);
    }

    /** One thread runs a hundred bodies a second, so the queue is as long as the deadline. */
    @Test
    void aProcessThatIsShortOfThreadsCommitsNearlyEveryBodyThatItRuns() {
        Deque<Runnable> tasks = new ArrayDeque<>();
        executor = tasks::add;
        Runnable eachStep = () -> {
            start(Math.min(20, 1_500 - inProgress()));
            int most = bodiesRun + (nowMillis < 2_000 ? 10 : 1);
            while (bodiesRun < most && !tasks.isEmpty()) {
                tasks.remove().run();
            }
        };
        run(12, eachStep);

        int runBefore = bodiesRun;
        int committedBefore = committed;
        run(20, eachStep);

        assertThat(bodiesRun - runBefore).isGreaterThan(1_900);
        assertThat(committed - committedBefore).isGreaterThan(1_900);
    }

    /** These are the commits of each second after a leader froze on 46 machines, where the load was 58,000. */
    @Test
    void aNewLeaderThatTakesEightSecondsToComeUpToSpeedFailsNoCall() {
        Runnable usualLoad = () -> start(58);
        capacityPerStep = 90;
        run(2, usualLoad);
        for (int thousands : new int[] {1, 3, 6, 9, 12, 19, 40}) {
            capacityPerStep = thousands;
            run(1, usualLoad);
        }
        capacityPerStep = 90;
        run(12, usualLoad);

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    @Test
    void anAttemptForWhichTheGatewayHasNoRoomYetIsSentAgain() {
        start(1);
        Attempt attempt = gateway.take(ToGateway.Submit.class).attempt();
        gateway.send(new ToProcess.HoldBack());
        gateway.send(new ToProcess.Refused(attempt.id(), 1, new Problem(Problem.Code.OVERLOADED, "no room")));

        run(1, () -> {});

        assertThat(committed).isEqualTo(1);
        assertThat(bodiesRun).isEqualTo(1);
    }

    @Test
    void andItsCallIsRefusedInTimeIfThereNeverIsAny() {
        start(1);
        for (int step = 0; step < 70; step++) {
            gateway.send(new ToProcess.HoldBack());
            for (ToGateway.Submit copy : gateway.takeAll(ToGateway.Submit.class)) {
                gateway.send(
                        new ToProcess.Refused(copy.attempt().id(), 1, new Problem(Problem.Code.OVERLOADED, "no room")));
            }
            loop.passMillis(100);
        }

        assertThat(failed).singleElement().matches(OverloadTest::isOverloaded);
    }

    /** Nine seconds of work are left when the load falls back to just under the capacity, and they stand for over a minute. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBurstThatCanBeServedInTimeOnlyWaitsThoughHastyCallsAreRefused(boolean hasHastyCalls) {
        var inHaste = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(1));
        run(2, () -> start(5));
        run(1, () -> start(100));
        run(20, () -> {
            start(9);
            if (hasHastyCalls && nowMillis % 100 == 0) {
                var unused = client.runAsync(inHaste, tx -> write(tx, "berth", "hasty" + nowMillis, "x"));
            }
        });
        run(8, () -> {});

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    @Test
    void aCallThatLosesInAnOverloadAndRunsOutOfTimeIsRefusedAndNotBlamedOnItsRivals() {
        gateway.keepsViewFresh = true;
        run(2, () -> start(5));
        run(3, () -> start(20));
        var loser = rewriteTheHotSlot();
        conflicts = attempt -> attempt.parts().get(0).share() == YARD;

        run(11, () -> start(20));

        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isNotEmpty();
        assertThat(done(loser)).matches(OverloadTest::isOverloaded);
    }

    @Test
    void aStallAtNormalLoadRefusesNothing() {
        run(2, () -> start(7));
        stalled = true;
        run(1, () -> start(7));
        stalled = false;
        run(5, () -> start(7));

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    @Test
    void aSlowSpellOfFourSecondsCostsTimeAndRefusesNothing() {
        List<CompletableFuture<Outcome<Integer>>> hot = new ArrayList<>();
        Runnable usualLoad = () -> {
            start(5);
            if (nowMillis % 50 == 0) {
                hot.add(rewriteTheHotSlot());
            }
        };
        run(2, usualLoad);
        capacityPerStep = 1;
        run(4, usualLoad);
        capacityPerStep = CAPACITY_PER_STEP;
        run(6, usualLoad);
        run(1, () -> {});

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
        assertThat(hot).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
    }

    @Test
    void aSpellOfSlowRoundsRefusesNothingThoughItShutsTheWindow() {
        run(2, () -> start(5));
        distanceMillis = 500;
        run(4, () -> start(5));
        distanceMillis = 0;
        run(6, () -> start(5));

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    @Test
    void aClusterThatStaysSlowIsAnOverloadedOne() {
        run(2, () -> start(5));
        capacityPerStep = 2;
        run(14, () -> start(5));
        committed = 0;
        run(10, () -> start(5));

        assertThat(failed).hasSizeGreaterThan(5_000).allMatch(OverloadTest::isOverloaded);
        assertThat(committed).isEqualTo(2_000);
    }

    @Test
    void andItIsKnownForOneWithinSevenSeconds() {
        run(2, () -> start(5));
        capacityPerStep = 2;
        run(7, () -> start(5));

        assertThat(failed).hasSizeGreaterThan(500).allMatch(OverloadTest::isOverloaded);
    }

    @Test
    void aClusterThatMovesFarAwayIsNotTakenForAnOverloadedOneForLong() {
        run(2, () -> start(5));
        distanceMillis = 200;
        run(20, () -> start(5));

        failed.clear();
        committed = 0;
        run(10, () -> start(5));
        assertThat(failed).isEmpty();
        assertThat(committed).isGreaterThan(4_900);
    }

    @Test
    void anObjectThatIsWantedTooOftenCostsOnlyItsOwnTransactions() {
        wantAnObjectTooOften(8);
    }

    @Test
    void andItsLineIsWorkedOffInTwoSeconds() {
        wantAnObjectTooOften(2);
    }

    private void wantAnObjectTooOften(int secondsToDrain) {
        List<CompletableFuture<Outcome<Integer>>> hot = new ArrayList<>();
        run(15, () -> {
            start(5);
            for (int i = 0; i < 3; i++) {
                hot.add(rewriteTheHotSlot());
            }
        });
        run(secondsToDrain, () -> start(5));

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
        assertThat(hot).allMatch(CompletableFuture::isDone);
        assertThat(hot.stream().map(CompletableFuture::join).filter(outcome -> !isOverloaded(outcome)))
                .hasSizeGreaterThan(1_400)
                .allMatch(Outcome.Committed.class::isInstance);
    }

    enum Beside {
        CALLS_THAT_AWAIT_A_CHANGE,
        AN_OVERLOADED_KEY_IN_ANOTHER_SHARE
    }

    /** Each batch takes under two seconds. */
    @ParameterizedTest
    @EnumSource
    void batchesOnOneKeyAreRefusedNothingWhileOtherCallsGrowInNumber(Beside beside) {
        gateway.keepsViewFresh = true;
        distanceMillis = 100;
        var patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofMinutes(2));
        List<CompletableFuture<Outcome<Integer>>> batches = new ArrayList<>();
        run(25, () -> {
            if (batches.stream().allMatch(CompletableFuture::isDone)) {
                IntStream.range(0, 15).forEach(call -> batches.add(rewriteTheHotSlot()));
            }
            var unused = beside == Beside.CALLS_THAT_AWAIT_A_CHANGE
                    ? client.runAsync(patient, tx -> {
                        read(tx, "berth", "gate");
                        tx.awaitChange();
                    })
                    : client.runAsync(tx -> write(tx, "berth", "gate", read(tx, "berth", "gate") + "x"));
        });
        run(2, () -> {});

        assertThat(batches).hasSizeGreaterThan(150).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
    }

    @Test
    void norAreAThousandCallersInTheQueueBesideCallsThatAwaitAChange() {
        gateway.keepsViewFresh = true;
        var patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofMinutes(2));
        run(3, () -> start(1_000 - inProgress()));
        run(12, () -> {
            start(1_000 - inProgress());
            for (int call = 0; call < 10; call++) {
                var unused = client.runAsync(patient, tx -> {
                    read(tx, "yard", "slot");
                    tx.awaitChange();
                });
            }
        });

        assertThat(failed).isEmpty();
    }

    @Test
    void callsThatAwaitTurnsHoldBackNewWorkButNeverAllOfIt() {
        run(2, () -> start(5));
        run(10, () -> start(20));

        everyOtherLoses = true;
        run(2, () -> start(20));
        committed = 0;
        run(3, () -> {
            start(20);
            assertThat(atCluster).hasSizeLessThan(40);
        });

        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isNotEmpty();
        assertThat(committed).isGreaterThan(1_000);
    }

    private CompletableFuture<Outcome<Integer>> rewriteTheHotSlot() {
        return client.transactAsync(tx -> {
            write(tx, "yard", "slot", read(tx, "yard", "slot").length() + "/" + tx.id());
            return 0;
        });
    }

    private static boolean isOverloaded(Outcome<?> outcome) {
        return outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.OVERLOADED;
    }

    private void start(int calls) {
        for (int i = 0; i < calls; i++) {
            String key = "key" + started++;
            var unused = client.runAsync(tx -> {
                        bodiesRun++;
                        write(tx, "berth", key, "x");
                    })
                    .thenAccept(this::count);
        }
    }

    private int inProgress() {
        return started - committed - failed.size();
    }

    private void count(Outcome<?> outcome) {
        if (outcome instanceof Outcome.Committed) {
            committed++;
        } else {
            failed.add(outcome);
        }
    }

    private void run(int seconds, Runnable eachStep) {
        runSteps(seconds * 1_000 / STEP_MILLIS, eachStep);
    }

    private void runSteps(int steps, Runnable eachStep) {
        for (int step = 0; step < steps; step++) {
            eachStep.run();
            for (ToGateway.Submit submit : gateway.takeAll(ToGateway.Submit.class)) {
                if (seen.add(submit.attempt().id())) {
                    atCluster.add(new Queued(submit.attempt(), nowMillis + distanceMillis));
                }
            }
            loop.passMillis(STEP_MILLIS);
            nowMillis += STEP_MILLIS;
            for (int served = 0; served < capacityPerStep && canServe(); served++) {
                Attempt attempt = atCluster.remove().attempt();
                if (everyOtherLoses && served % 2 == 0) {
                    gateway.send(new ToProcess.Denied(
                            attempt.id(), attempt.number(), 1, Denial.of(Denial.Reason.ABANDONED)));
                } else if (conflicts.test(attempt)) {
                    gateway.send(
                            new ToProcess.Denied(attempt.id(), attempt.number(), 1, Denial.of(Denial.Reason.CONFLICT)));
                } else {
                    commit(attempt, ++time);
                }
            }
        }
    }

    private boolean canServe() {
        return !stalled && !atCluster.isEmpty() && atCluster.element().readyMillis() <= nowMillis;
    }
}
