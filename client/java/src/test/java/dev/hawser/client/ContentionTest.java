package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentionTest extends ClientStory {
    private static final Claim READS_SLOT = new Claim(YARD, Key.of("slot"), Claim.Mode.READ);
    private static final Claim WRITES_SLOT = new Claim(YARD, Key.of("slot"), Claim.Mode.WRITE);

    @BeforeEach
    void keepTheViewFresh() {
        gateway.keepsViewFresh = true;
    }

    @Test
    void aLoserOutwaitsItsPlaceInTheQueueSoThatNoTurnIsWastedOnIt() {
        var call = rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        assertThat(asked().patienceMicros()).isEqualTo(9_800_000);
        loop.passMillis(9_850);
        assertThat(call).isNotDone();

        loop.passMillis(100);

        gateway.take(ToGateway.EndTurn.class);
        assertThat(done(call)).isInstanceOf(Outcome.Aborted.class);
    }

    @Test
    void thePlaceOfACallThatRanOutOfTimeGoesToOneLaterWriterOfThatKey() {
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        asked();
        loop.passMillis(60_000);

        client.runAsync(tx -> write(tx, "berth", "slot", read(tx, "yard", "slot")));
        deny(submitted(), Denial.Reason.CONFLICT, 8);
        ToGateway.AskTurn ofReader = asked();
        assertThat(ofReader.rank()).isEqualTo(8);
        gateway.send(grantOf(ofReader));
        commit(submitted(), 101);

        ToGateway.AskTurn ofHeir = loseAndAsk(9);
        assertThat(ofHeir.rank()).isEqualTo(7);
        gateway.send(grantOf(ofHeir));
        commit(submitted(), 102);

        assertThat(loseAndAsk(10).rank()).isEqualTo(10);
    }

    @Test
    void aPlaceOutlivesOneWastedTurnButNotTwo() {
        List<Long> ranks = new ArrayList<>();
        for (int rank = 7; rank < 10; rank++) {
            ToGateway.AskTurn ask = loseAndAsk(rank);
            ranks.add(ask.rank());
            gateway.send(grantOf(ask));
            deny(submitted(), Denial.Reason.CONFLICT, ask.rank());
            asked();
            loop.passMillis(10_000);
        }

        assertThat(ranks).containsExactly(7L, 7L, 9L);
    }

    private ToGateway.AskTurn loseAndAsk(long rank) {
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, rank);
        return asked();
    }

    @Test
    void aLoserQueuesWithItsRankAndRerunsOnTheViewThatItsTurnBrings() {
        var call = rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        ToGateway.AskTurn ask = asked();
        assertThat(ask.rank()).isEqualTo(7);
        assertThat(ask.claims()).containsExactly(READS_SLOT, WRITES_SLOT);
        assertNothingSubmitted();

        gateway.send(entry(YARD, 101, foreign(1), put("slot", "theirs")), end(101), grantOf(ask));
        Attempt second = submitted();
        assertThat(second.number()).isEqualTo(2);
        assertThat(second.rank()).isEqualTo(7);
        commit(second, 102);

        assertThat(done(call))
                .isEqualTo(new Outcome.Committed<>(done(call).id(), 102, 2, Outcome.Visibility.IN_VIEW, "theirs"));
        assertThat(gateway.takeAll(ToGateway.EndTurn.class)).isEmpty();
    }

    @Test
    void aTurnIsNotSpentOnAViewThatADoubtHoldsBack() {
        TxId move = foreign(1);
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        gateway.send(
                entry(BERTH, 101, move, doubt(move, "slot")), entry(YARD, 102, move, put("slot", "empty")), end(102));

        gateway.send(grantOf(asked()));
        assertNothingSubmitted();
        gateway.send(entry(BERTH, 103, move, settle(move), put("slot", "full")), end(103));

        assertThat(submitted().snapshot()).isEqualTo(103);
    }

    @Test
    void aTurnThatADoubtHoldsBackDoesNotWaitForTheBeat() {
        TxId move = foreign(1);
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        gateway.send(
                entry(BERTH, 101, move, doubt(move, "slot")), entry(YARD, 102, move, put("slot", "empty")), end(102));

        gateway.send(grantOf(asked()));
        loop.passMillis(10);

        assertThat(gateway.takeAll(ToGateway.Hurry.class).size()
                        + gateway.takeAll(ToGateway.AskTurn.class).size())
                .as("requests that bring a frame")
                .isPositive();
    }

    @Test
    void aTurnThatIsHeldBackAsksForEachNextFrameButNotForEver() {
        TxId move = foreign(1);
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        gateway.send(
                entry(BERTH, 101, move, doubt(move, "slot")), entry(YARD, 102, move, put("slot", "empty")), end(102));
        gateway.send(grantOf(asked()));

        for (long time = 103; time < 120; time++) {
            gateway.send(end(time));
        }

        assertThat(gateway.takeAll(ToGateway.Hurry.class))
                .extracting(ToGateway.Hurry::time)
                .containsExactly(103L, 104L, 105L, 106L);
        gateway.send(entry(BERTH, 120, move, settle(move)), end(120));
        assertThat(submitted().snapshot()).isEqualTo(120);
    }

    @Test
    void aTurnThatMeetsADoubtIsAskedForAgainAtItsRankButNotForEver() {
        TxId move = foreign(1);
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        gateway.send(entry(YARD, 101, move, doubt(move, "slot")), end(101));

        for (int request = 0; request < 5; request++) {
            ToGateway.AskTurn ask = asked();
            assertThat(ask.rank()).isEqualTo(7);
            gateway.send(grantOf(ask));
            gateway.takeAll(ToGateway.EndTurn.class);
            loop.passMillis(60);
        }
        loop.passMillis(1_000);
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();

        gateway.send(entry(YARD, 102, move, settle(move), put("slot", "full")), end(102));
        loop.passMillis(60);
        assertThat(submitted().rank()).isEqualTo(7);
    }

    @Test
    void aDoomedAttemptIsNotSentExceptUnderATurn() {
        client.runAsync(tx -> {
            write(tx, "yard", "slot", read(tx, "yard", "slot") + "!");
            long time = 100L + tx.attempt();
            gateway.send(entry(YARD, time, foreign(time), put("slot", "theirs" + time)), end(time));
        });
        assertNothingSubmitted();

        gateway.send(grantOf(asked()));

        assertThat(submitted().number()).isEqualTo(1);
    }

    @Test
    void aQuickBodyThatItsOwnProcessMayHaveDoomedRunsAgainWithoutATurn() {
        client.runAsync(tx -> write(tx, "berth", "slot", "x"));
        submitted();
        client.runAsync(tx -> {
            write(tx, "yard", "slot", read(tx, "yard", "slot") + "!");
            if (tx.attempt() == 1) {
                gateway.send(entry(YARD, 101, foreign(1), put("slot", "newer")), end(101));
            }
        });

        assertThat(submitted().snapshot()).isEqualTo(101);
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();
    }

    @Test
    void aReaderThatItsOwnProcessKeepsPassingTakesATurn() {
        for (int i = 0; i < 20; i++) {
            rewriteSlot("!");
            client.runAsync(tx -> write(tx, "berth", "slot", read(tx, "berth", "slot") + "!"));
        }
        client.transactAsync(tx -> read(tx, "yard", "slot") + read(tx, "berth", "slot"));
        List<ToGateway.AskTurn> asked = List.of();
        for (int round = 0, time = 100; round < 200 && asked.isEmpty(); round++) {
            rewriteSlot("!");
            client.runAsync(tx -> write(tx, "berth", "slot", read(tx, "berth", "slot") + "!"));
            for (ToGateway.Submit submit : gateway.takeAll(ToGateway.Submit.class)) {
                commit(submit.attempt(), ++time);
            }
            asked = gateway.takeAll(ToGateway.AskTurn.class);
        }

        assertThat(asked).singleElement().matches(ask -> ask.claims().contains(READS_SLOT));
    }

    @Test
    void aBusyProcessStillSeesThatItsOwnCommitHasOvertakenARun() {
        for (int i = 0; i < 100; i++) {
            String key = "key" + i;
            client.runAsync(tx -> write(tx, "berth", key, "x"));
        }
        gateway.takeAll(ToGateway.Submit.class);
        rewriteSlot("1");
        Attempt first = submitted();

        // The commit arrives after the second body has run, and before the loop has seen that run.
        rewriteSlot("2");
        loop.execute(() -> gateway.send(
                new ToProcess.Committed(first.id(), 1, 101),
                entry(YARD, 101, first.id(), put("slot", "full1")),
                end(101)));

        assertThat(submitted().snapshot()).isEqualTo(101);
    }

    @Test
    void theLeaseCoversASlowBodyAndDoublesWhenATurnIsLost() {
        client.runAsync(tx -> {
            write(tx, "yard", "slot", read(tx, "yard", "slot") + "!");
            loop.freezeMillis(200);
        });
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        ToGateway.AskTurn first = asked();
        assertThat(first.leaseMicros()).isBetween(400_000L, 600_000L);

        gateway.send(grantOf(first));
        deny(submitted(), Denial.Reason.CONFLICT, 7);

        assertThat(asked().leaseMicros()).isEqualTo(2 * first.leaseMicros());
    }

    @Test
    void aTurnAlsoClaimsWhatEarlierRunsLostOn() {
        client.runAsync(tx -> write(tx, "yard", tx.attempt() == 1 ? "slot" : "other", "x"));
        deny(submitted(), Denial.Reason.BLOCKED, 7);
        gateway.send(grantOf(asked()));
        Attempt second = submitted();
        gateway.send(new ToProcess.Denied(second.id(), 2, 7, Denial.of(Denial.Reason.ABANDONED)));

        assertThat(asked().claims())
                .containsExactlyInAnyOrder(WRITES_SLOT, new Claim(YARD, Key.of("other"), Claim.Mode.WRITE));
    }

    @Test
    void aTurnNamesFirstTheShareOfItsLatestLoss() {
        client.runAsync(tx -> write(tx, "berth", "plan", read(tx, "yard", "slot") + "!"));
        deny(submitted(), Denial.Reason.BLOCKED, 7);
        gateway.send(grantOf(asked()));
        Attempt second = submitted();

        gateway.send(new ToProcess.Denied(second.id(), 2, 7, new Denial(Denial.Reason.BLOCKED, BERTH, Key.of("plan"))));

        assertThat(asked().claims().get(0).share()).isEqualTo(BERTH);
    }

    @Test
    void aShareInWhichEverMoreCallsAwaitTurnsRefusesThemInGoodTime() {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            String key = "key" + i;
            calls.add(client.runAsync(tx -> write(tx, "yard", key, "x")));
            Attempt attempt = submitted();
            gateway.send(
                    new ToProcess.Denied(attempt.id(), 1, 7, new Denial(Denial.Reason.BLOCKED, YARD, Key.of(key))));
            loop.passMillis(20);
        }

        assertThat(calls)
                .filteredOn(CompletableFuture::isDone)
                .hasSizeGreaterThan(300)
                .allMatch(call -> call.join() instanceof Outcome.Refused);
        assertThat(gateway.takeAll(ToGateway.EndTurn.class)).hasSizeGreaterThan(300);
    }

    @Test
    void anAddThatIsBlockedInItsTurnAlsoClaimsARead() {
        client.runAsync(tx -> Raw.writer(tx, "yard").write(new Change.Add(Key.of("slot"), 1)));
        deny(submitted(), Denial.Reason.BLOCKED, 7);
        ToGateway.AskTurn first = asked();
        assertThat(first.claims()).containsExactly(new Claim(YARD, Key.of("slot"), Claim.Mode.COMMUTE));

        gateway.send(grantOf(first));
        deny(submitted(), Denial.Reason.BLOCKED, 7);

        assertThat(asked().claims())
                .containsExactlyInAnyOrder(READS_SLOT, new Claim(YARD, Key.of("slot"), Claim.Mode.COMMUTE));
    }

    @Test
    void aWideTransactionClaimsItsOwnKeysAndMoreOfThemAfterEachLostTurn() {
        client.runAsync(tx -> {
            for (int i = 0; i < 20_000; i++) {
                read(tx, "berth", "key" + i);
            }
            write(tx, "yard", "slot", "x");
        });
        deny(submitted(), Denial.Reason.BLOCKED, 7);
        ToGateway.AskTurn first = asked();
        assertThat(first.claims()).hasSizeBetween(16_384, 16_386).allMatch(claim -> claim.span() instanceof Key);
        assertThat(first.claims().get(0)).isEqualTo(WRITES_SLOT);

        gateway.send(grantOf(first));
        deny(submitted(), Denial.Reason.BLOCKED, 7);

        assertThat(asked().claims()).hasSize(20_001);
    }

    @Test
    void aRerunThatThrowsGivesItsTurnBack() {
        var call = client.runAsync(tx -> {
            if (tx.attempt() > 1) {
                throw new IllegalStateException("too late");
            }
            write(tx, "yard", "slot", "x");
        });
        deny(submitted(), Denial.Reason.BLOCKED, 7);
        gateway.send(grantOf(asked()));

        gateway.take(ToGateway.EndTurn.class);
        assertThat(call).isCompletedExceptionally();
    }

    @Test
    void aTurnIsAskedForAgainInANewSessionAndTheDeadlineNamesTheConflict() {
        var call = rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        ToGateway.AskTurn first = asked();
        reconnect();
        assertThat(asked().rank()).isEqualTo(7);
        gateway.send(grantOf(first));
        assertNothingSubmitted();

        loop.passMillis(9_800);

        gateway.take(ToGateway.EndTurn.class);
        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll("CONFLICT", "'rewrite'", "yard");
    }

    @Test
    void aProcessRunsItsOwnWritersOfOneKeyOneAfterAnother() {
        for (String suffix : List.of("1", "2", "3", "4")) {
            rewriteSlot(suffix);
        }
        for (int time = 101; time <= 104; time++) {
            commit(submitted(), time);
        }

        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full1234");
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();
    }

    @Test
    void onlyOneOfAProcessQueuesAtTheLeaderAndTheNextStartsWithoutARank() {
        gateway.send(new ToProcess.Switched(Guard.Follows.SINCE_VERSION));
        // Blind writes go together only between the first and the last of a backlog.
        List.of("0", "1", "2", "3").forEach(text -> client.runAsync(tx -> write(tx, "yard", "slot", text)));
        commit(submitted(), 101);
        List<ToGateway.Submit> blind = gateway.takeAll(ToGateway.Submit.class);
        assertThat(blind).hasSize(2);
        blind.forEach(submit -> deny(submit.attempt(), Denial.Reason.BLOCKED, 7));

        gateway.send(grantOf(asked()));

        assertThat(gateway.takeAll(ToGateway.Submit.class))
                .extracting(submit -> submit.attempt().rank())
                .containsExactly(7L, 0L);
    }

    @Test
    void transfersAmongFewKeysNeitherDeadlockNorReachTheLeaderInConflict() {
        var random = new Random(1);
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            String from = "key" + random.nextInt(5);
            String to = "key" + random.nextInt(5);
            calls.add(client.runAsync(tx -> {
                write(tx, "yard", from, read(tx, "yard", from) + "-");
                write(tx, "yard", to, read(tx, "yard", to) + "+");
            }));
        }
        int time = 100;
        for (var sent = gateway.takeAll(ToGateway.Submit.class);
                !sent.isEmpty();
                sent = gateway.takeAll(ToGateway.Submit.class)) {
            for (ToGateway.Submit submit : sent) {
                commit(submit.attempt(), ++time);
            }
        }

        assertThat(calls).allMatch(CompletableFuture::isDone);
        int marks = 0;
        for (int i = 0; i < 5; i++) {
            marks += read(client.snapshot(), "yard", "key" + i).length() - "absent".length();
        }
        assertThat(marks).isEqualTo(400);
    }

    @Test
    void aCallThatEndsUnknownLetsTheNextInLineGoOnceItIsResolved() {
        client.runAsync(
                TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)), tx -> write(tx, "yard", "slot", "x"));
        submitted();
        rewriteSlot("!");
        assertNothingSubmitted();

        loop.passMillis(1_000);

        assertNothingSubmitted();
        int request = gateway.take(ToGateway.Resolve.class).request();
        gateway.send(new ToProcess.Resolved(request, ToProcess.Resolution.NOTHING_WRITTEN, 0, 0));
        submitted();
    }

    @Test
    void aQuickLoserRunsAgainOnceOnTheViewThatCameWithItsDenialAndThenQueuesAtItsFirstRank() {
        rewriteSlot("!");
        var first = submitted();
        gateway.send(entry(YARD, 101, foreign(1), put("slot", "theirs")), end(101));
        deny(first, Denial.Reason.CONFLICT, 7);

        var second = submitted();
        assertThat(second.snapshot()).isEqualTo(101);
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();

        gateway.send(entry(YARD, 102, foreign(2), put("slot", "again")), end(102));
        deny(second, Denial.Reason.CONFLICT, 8);
        assertNothingSubmitted();
        assertThat(asked().rank()).isEqualTo(7);
    }

    @Test
    void aLoserThatAQueueHasHeldOffJoinsItAtOnce() {
        rewriteSlot("!");
        var first = submitted();
        gateway.send(end(101));
        deny(first, Denial.Reason.BLOCKED, 7);

        assertNothingSubmitted();
        asked();
    }

    @Test
    void aLostTurnDoublesItsLeaseAndNotTheStallThatLostIt() {
        int[] runs = {0};
        client.runAsync(tx -> {
            loop.freezeMillis(++runs[0] == 2 ? 100 : 0);
            write(tx, "yard", "slot", read(tx, "yard", "slot") + "!");
        });
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        gateway.send(grantOf(asked()));
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        ToGateway.AskTurn second = asked();
        assertThat(second.leaseMicros()).isBetween(200_000L, 230_000L);

        gateway.send(grantOf(second));
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        assertThat(asked().leaseMicros()).isEqualTo(2 * second.leaseMicros());
    }

    @ParameterizedTest
    @CsvSource({"5, 20 20 40 80", "30, 70 140 280 560"})
    void aQuickCallLetsItselfBeRacedTwiceOnAHotKeyBeforeItAsksForMore(long bodyMillis, String leasesMillis) {
        var hint = new ToProcess.HotKey(YARD, Key.of("slot"), "");
        gateway.send(hint);
        client.runAsync(tx -> {
            loop.freezeMillis(bodyMillis);
            write(tx, "yard", "slot", read(tx, "yard", "slot") + "!");
        });

        for (String leaseMillis : leasesMillis.split(" ", -1)) {
            ToGateway.AskTurn ask = asked();
            assertThat(ask.leaseMicros() / 1_000).isEqualTo(Long.parseLong(leaseMillis));
            gateway.send(hint);
            gateway.send(grantOf(ask));
            deny(submitted(), Denial.Reason.CONFLICT, 7);
        }
    }

    private ToGateway.AskTurn asked() {
        return gateway.take(ToGateway.AskTurn.class);
    }

    private static ToProcess grantOf(ToGateway.AskTurn ask) {
        return new ToProcess.TurnGranted(ask.id(), ask.turn(), ask.rank(), 1_000_000);
    }
}
