package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.CommittedNotInViewException;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareNotOpenException;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OutcomesTest extends ClientStory {
    @Test
    void aDeadlineThatPassesInTheBodyIsNotBlamedOnOverload() {
        var call = client.runAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(2)), tx -> {
            loop.freezeMillis(3);
            write(tx, "yard", "slot", "late");
        });

        assertThat(done(call))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.TOO_LATE));
        assertNothingSubmitted();
    }

    @Test
    void aCommitIsReportedOnceTheViewHoldsIt() {
        var call = rewriteSlot("!");
        Attempt attempt = submitted();
        assertThat(attempt.snapshot()).isEqualTo(100);
        assertThat(attempt.parts().get(0).reads()).containsExactly(Key.of("slot"));

        gateway.send(new ToProcess.Committed(attempt.id(), 1, 105), end(104));
        assertThat(call).isNotDone();
        gateway.send(end(105));

        assertThat(done(call))
                .isEqualTo(new Outcome.Committed<>(done(call).id(), 105, 1, Outcome.Visibility.IN_VIEW, "full"));
    }

    @Test
    void aKnownCommitIsReportedByTheDeadlineThoughTheViewIsStuck() {
        var call = rewriteSlot("!");
        gateway.send(new ToProcess.Committed(submitted().id(), 1, 105));
        loop.passMillis(10_000);

        assertThat(done(call))
                .isEqualTo(new Outcome.Committed<>(done(call).id(), 105, 1, Outcome.Visibility.OVERDUE, "full"));
        assertThatThrownBy(() -> done(call).orThrow())
                .hasMessageContaining("has committed")
                .isInstanceOfSatisfying(CommittedNotInViewException.class, thrown -> {
                    assertThat(thrown.id()).isEqualTo(done(call).id());
                    assertThat(thrown.time()).isEqualTo(105);
                    assertThat(thrown.value()).isEqualTo("full");
                });
    }

    @Test
    void aCommitThatTheViewStillHasInDoubtIsNotInIt() {
        var call = rewriteSlot("!");
        TxId id = submitted().id();
        gateway.send(entry(YARD, 101, id, doubt(id, "slot")), new ToProcess.Committed(id, 1, 101), end(110));
        assertThat(call).isNotDone();

        gateway.send(entry(YARD, 111, id, settle(id), put("slot", "full!")), end(111));
        assertThat(call).isDone();
    }

    @Test
    void durabilityAloneCanBeAskedFor() {
        List<Long> durableAt = new ArrayList<>();
        var options = TransactionOptions.DEFAULT.untilDurable().onDurable(durableAt::add);
        var call = client.runAsync(options, tx -> write(tx, "yard", "slot", "x"));
        gateway.send(new ToProcess.Committed(submitted().id(), 1, 105));

        assertThatCode(() -> done(call).orThrow()).doesNotThrowAnyException();
        assertThat(durableAt).containsExactly(105L);
    }

    @Test
    void everyCopyOfAnAttemptNamesTheSameGroupAndOnlyTheNextAttemptFollowsAMove() {
        gateway.send(new ToProcess.Moved(YARD, 2));
        rewriteSlot("!");
        ToGateway.Submit first = gateway.take(ToGateway.Submit.class);
        gateway.send(new ToProcess.Moved(YARD, 3));
        reconnect();
        assertThat(first.groups()).containsExactly(2);
        assertThat(gateway.take(ToGateway.Submit.class).groups()).containsExactly(2);

        gateway.send(new ToProcess.Denied(first.attempt().id(), 1, 7, Denial.of(Denial.Reason.MOVED)));
        ToGateway.AskTurn ask = gateway.take(ToGateway.AskTurn.class);
        gateway.send(new ToProcess.TurnGranted(ask.id(), ask.turn(), 7, 1_000_000));
        assertThat(gateway.take(ToGateway.Submit.class).groups()).containsExactly(3);
    }

    @Test
    void theSameAttemptIsSentAfterAReconnectAndARefusalOfThatCopyProvesNothing() {
        var call = rewriteSlot("!");
        Attempt attempt = submitted();
        reconnect();
        assertThat(gateway.take(ToGateway.Submit.class).encode())
                .isEqualTo(new ToGateway.Submit(attempt, List.of(), "rewrite").encode());

        gateway.send(new ToProcess.Refused(attempt.id(), 1, problem(Problem.Code.OVERLOADED)));
        loop.passMillis(9_800);
        assertThat(done(call)).isInstanceOf(Outcome.Unknown.class);
        assertThat(gateway.takeAll(ToGateway.Submit.class)).isNotEmpty();

        reconnect();
        loop.passMillis(5_000);
        assertNothingSubmitted();
    }

    @Test
    void aLateVerdictOnAnEarlierAttemptSaysNothingOfThePresentOne() {
        var call = rewriteSlot("!");
        Attempt first = submitted();
        deny(first, Denial.Reason.CONFLICT, 7);
        gateway.send(new ToProcess.TurnGranted(
                first.id(), gateway.take(ToGateway.AskTurn.class).turn(), 7, 1_000_000));
        Attempt second = submitted();

        // Taken for the second attempt's, these would start a third, or report as failed what then commits.
        deny(first, Denial.Reason.CONFLICT, 7);
        deny(first, Denial.Reason.GUARD_FAILED, 7);
        gateway.send(new ToProcess.Refused(first.id(), first.number(), problem(Problem.Code.OVERLOADED)));
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();
        assertThat(call).isNotDone();

        commit(second, 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aBodyThatIsOrderedAfterATokenRunsOnlyOnAViewThatHasReachedIt() {
        client.runAsync(TransactionOptions.DEFAULT.after(150), tx -> write(tx, "yard", "effect", "x"));
        gateway.send(end(149));
        assertNothingSubmitted();

        gateway.send(end(150));

        assertThat(submitted().snapshot()).isEqualTo(150);
    }

    @Test
    void aTokenThatTheViewNeverReachesIsRefusedAndNeverSent() {
        var call = client.runAsync(TransactionOptions.DEFAULT.after(Long.MAX_VALUE), tx -> write(tx, "yard", "a", "x"));
        loop.passMillis(10_000);

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll("STALE_VIEW", "token");
        assertNothingSubmitted();
    }

    @Test
    void aTransactionThatAnotherThreadUsesCommitsNothingEvenIfTheErrorIsSwallowed() {
        var call = client.runAsync(tx -> {
            write(tx, "yard", "a", "x");
            CompletableFuture.runAsync(() -> write(tx, "yard", "b", "x"), task -> new Thread(task).start())
                    .exceptionally(swallowed -> null)
                    .join();
        });

        assertNothingSubmitted();
        assertThatThrownBy(() -> done(call)).hasMessageContainingAll("another thread", "Nothing");
    }

    @Test
    void aRefusalOfTheOnlyCopyIsFinal() {
        var call = rewriteSlot("!");
        gateway.send(new ToProcess.Refused(submitted().id(), 1, problem(Problem.Code.FORBIDDEN)));

        assertThat(done(call)).isEqualTo(new Outcome.Refused<>(done(call).id(), RefusalReason.DENIED, "as scripted"));
    }

    @Test
    void aReadOnlyTransactionIsCheckedButNeverUnknown() {
        var call = client.transactAsync(tx -> read(tx, "yard", "slot"));
        assertThat(submitted().writesNothing()).isTrue();
        loop.passMillis(10_000);

        assertThat(done(call)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aTransactionThatTouchesNothingCommitsAtOnce() {
        assertThat(done(client.transactAsync(tx -> "idle"))).isInstanceOf(Outcome.Committed.class);
        assertNothingSubmitted();
    }

    @Test
    void aBodyThatThrowsLeavesNothing() {
        var call = client.runAsync(tx -> {
            write(tx, "yard", "slot", "x");
            throw new IllegalArgumentException("changed my mind");
        });

        assertThatThrownBy(() -> done(call)).hasRootCauseMessage("changed my mind");
        assertNothingSubmitted();
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full");
    }

    @Test
    void unknownOutcomesCostAnOriginOnlyNowAndThenAndNothingIsAcknowledgedMeanwhile() {
        TransactionOptions hasty = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(200));
        client.runAsync(withOwnId(hasty), tx -> write(tx, "yard", "a", "x"));
        submitted();
        loop.passMillis(300);
        client.runAsync(withOwnId(hasty), tx -> write(tx, "yard", "b", "x"));
        Attempt lost = submitted();
        loop.passMillis(300);
        gateway.send(end(200));

        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "c", "x"));
        Attempt next = submitted();
        assertThat(next.id().origin()).isEqualTo(lost.id().origin());
        assertThat(heardThrough(next)).isLessThanOrEqualTo(lost.snapshot());
        commit(next, 201);

        loop.passMillis(10_000);
        gateway.send(end(300));
        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "d", "x"));
        Attempt later = submitted();
        assertThat(later.id().origin()).isNotEqualTo(lost.id().origin());
        assertThat(heardThrough(later)).isEqualTo(300);
    }

    @Test
    void outcomesAreAcknowledgedOnlyBelowEveryUnfinishedCallAndNeverAfterAnUnknown() {
        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "lost", "x"));
        Attempt lost = submitted();
        TransactionId mintedEarly = client.newTransactionId();
        gateway.send(end(200));
        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "a", "x"));
        Attempt next = submitted();
        assertThat(heardThrough(next)).isEqualTo(100);
        assertThat(next.id().birth()).isEqualTo(200);
        commit(next, 201);

        loop.passMillis(10_000);
        gateway.takeAll(ToGateway.Submit.class);
        gateway.send(end(300));

        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "b", "x"));
        Attempt afterwards = submitted();
        assertThat(afterwards.id().origin()).isNotEqualTo(lost.id().origin());
        assertThat(heardThrough(afterwards)).isEqualTo(300);
        client.runAsync(TransactionOptions.DEFAULT.withId(mintedEarly), tx -> write(tx, "yard", "c", "x"));
        assertThat(heardThrough(submitted())).isZero();
    }

    /** A body on another thread may still be writing to the share, and its group can commit that below the view. */
    @Test
    void outcomesAreNotAcknowledgedPastAShareThatIsAside() {
        loop.passMillis(5_000);
        gateway.unavailable = List.of(BERTH);
        loop.passMillis(500);
        gateway.send(end(200));
        assertThat(client.snapshot().unavailableShares()).containsExactly("berth");

        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "a", "x"));
        submitted();
        gateway.send(end(300));
        client.runAsync(withOwnId(TransactionOptions.DEFAULT), tx -> write(tx, "yard", "b", "x"));

        assertThat(heardThrough(submitted())).isEqualTo(100);
    }

    @Test
    void anAcknowledgementNamesTheLibrarysIdsWhoseOutcomesWereDeliveredAndNoOthers() {
        client.runAsync(
                TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(200)), tx -> write(tx, "yard", "lost", "x"));
        long unknown = submitted().id().birth();
        loop.passMillis(300);
        client.runAsync(TransactionOptions.DEFAULT.untilDurable(), tx -> write(tx, "yard", "a", "x"));
        Attempt delivered = submitted();
        client.runAsync(tx -> write(tx, "yard", "b", "x"));
        Attempt open = submitted();
        assertThat(open.acknowledgement()).isEqualTo(new Acknowledgement.Delivered(List.of()));
        commit(delivered, 101);

        client.runAsync(tx -> write(tx, "yard", "c", "x"));
        assertThat(submitted().acknowledgement())
                .isEqualTo(new Acknowledgement.Delivered(List.of(
                        new Acknowledgement.Births(unknown + 1, open.id().birth()))));
        assertThat(client.newTransactionId().origin()).isNotEqualTo(open.id().origin());
    }

    private TransactionOptions withOwnId(TransactionOptions options) {
        return options.withId(client.newTransactionId());
    }

    private static long heardThrough(Attempt attempt) {
        return ((Acknowledgement.HeardThrough) attempt.acknowledgement()).time();
    }

    @Test
    void anIdServesOneCall() {
        var first = rewriteSlot("!");
        commit(submitted(), 101);
        TransactionId minted = client.newTransactionId();
        client.runAsync(TransactionOptions.DEFAULT.withId(minted), tx -> write(tx, "yard", "a", "x"));
        commit(submitted(), 102);

        for (TransactionId used : List.of(done(first).id(), minted)) {
            var again = client.runAsync(TransactionOptions.DEFAULT.withId(used), tx -> write(tx, "yard", "b", "x"));
            assertThat(done(again)).isInstanceOf(Outcome.Refused.class);
        }
        assertNothingSubmitted();
    }

    @Test
    void sizeLimitsSayWhatToDo() {
        String megabyte = "x".repeat(1_000_000);
        var object = client.runAsync(tx -> write(tx, "yard", "a", megabyte + megabyte));
        var whole = client.runAsync(tx -> {
            for (int i = 0; i < 34; i++) {
                write(tx, "yard", "key" + i, megabyte);
            }
        });

        assertThatThrownBy(() -> done(object).orThrow()).hasMessageContainingAll("TOO_LARGE", "several objects");
        assertThatThrownBy(() -> done(whole).orThrow()).hasMessageContainingAll("TOO_LARGE", "several transactions");
        assertNothingSubmitted();
    }

    @Test
    void moreWritesThanAGatewayDecodesAreRefusedHere() {
        var append = new Write.Append(Key.of("q"), Fields.NONE);
        var call = client.runAsync(tx -> {
            for (int i = 0; i < Attempt.MAX_ITEMS; i++) {
                Raw.writer(tx, "yard").write(append);
            }
        });

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll("TOO_LARGE", "several transactions");
        assertNothingSubmitted();
    }

    @Test
    void aShareOpenedAfterTheSnapshotRestartsTheBodyAndAClosedOneFailsIt() {
        client.openAsync(List.of("gate"));
        int request = gateway.take(ToGateway.Open.class).request();
        client.runAsync(tx -> {
            if (tx.attempt() == 1) {
                gateway.send(new ToProcess.Opened(request, List.of(3)), end(101));
            }
            write(tx, "gate", "a", "x");
        });
        assertThat(submitted().snapshot()).isEqualTo(101);

        yard.close();
        assertThatThrownBy(() -> done(rewriteSlot("!"))).hasCauseInstanceOf(ShareNotOpenException.class);
    }

    @Test
    void nestingFailsClearly() {
        var call = client.runAsync(tx -> rewriteSlot("!"));
        assertThatThrownBy(() -> done(call)).hasMessageContaining("nested");
    }

    @Test
    void attemptsWaitForACongestedLinkAndThenShareOneMessage() {
        gateway.congested = true;
        for (int i = 0; i < 100; i++) {
            String key = "key" + i;
            client.runAsync(tx -> write(tx, "yard", key, "x"));
        }
        assertNothingSubmitted();
        gateway.linkMessages.clear();

        gateway.drain();

        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(100);
        assertThat(gateway.linkMessages).hasSize(1);
    }

    @Test
    void aFailedGuardAbortsWithoutARerun() {
        var call = client.runAsync(tx -> Raw.writer(tx, "yard").guard(new Guard.Between(Key.of("slot"), 1, 2)));
        deny(submitted(), Denial.Reason.OUT_OF_BOUNDS, 7);

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContaining("attempt 1: OUT_OF_BOUNDS");
    }

    @Test
    void aTransactionWaitsForADoubtEvenIfItsBodySwallowsTheSignal() {
        TxId other = foreign(1);
        gateway.send(entry(YARD, 101, other, doubt(other, "slot")), end(101));
        client.runAsync(tx -> {
            try {
                read(tx, "yard", "slot");
            } catch (Error swallowed) {
                write(tx, "yard", "blind", "x");
            }
        });
        loop.passMillis(1_000);
        assertNothingSubmitted();

        gateway.send(entry(YARD, 102, other, settle(other)), end(102));
        loop.passMillis(50);
        assertThat(submitted().writesNothing()).isTrue();
    }

    @Test
    void awaitingAChangeRerunsOnlyForWhatWasRead() {
        var call =
                client.transactAsync(tx -> read(tx, "yard", "slot").equals("full") ? tx.<String>awaitChange() : "free");
        loop.settle();
        gateway.send(entry(YARD, 101, foreign(1), put("other", "x")), end(101));
        gateway.send(entry(YARD, 102, foreign(2), put("slot", "empty")), end(102));
        gateway.send(new ToProcess.Committed(submitted().id(), 1, 102));

        assertThat(done(call))
                .isEqualTo(new Outcome.Committed<>(done(call).id(), 102, 2, Outcome.Visibility.IN_VIEW, "free"));
    }

    @Test
    void theListOfGroupsCountsAmongWhatAGatewayDecodes() {
        gateway.send(new ToProcess.Moved(YARD, 2));
        var append = new Write.Append(Key.of("q"), Fields.NONE);
        var call = client.runAsync(tx -> {
            for (int i = 1; i < Attempt.MAX_ITEMS; i++) {
                Raw.writer(tx, "yard").write(append);
            }
        });

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContaining("TOO_LARGE");
    }

    @Test
    void aBodyThatOpensAndClosesAShareFindsItOpenInItsSecondRun() {
        var call = client.runAsync(tx -> {
            var opening = client.openAsync(List.of("gate"));
            for (ToGateway.Open open : gateway.takeAll(ToGateway.Open.class)) {
                gateway.send(new ToProcess.Opened(open.request(), List.of(3)), end(100 + tx.attempt()));
            }
            confirmView();
            try (Share gate = done(opening).get(0)) {
                if (tx.attempt() < 10) {
                    write(tx, gate.name(), "a", "x");
                }
            }
        });

        commit(submitted(), 200);

        assertThat(((Outcome.Committed<?>) done(call)).attempts()).isEqualTo(2);
        assertThat(client.snapshot().holds("gate")).isFalse();
    }

    @Test
    void aBodyThatOpensAndClosesAShareCommitsThoughItsOtherUserLeavesMeanwhile() {
        Share theirs = openGate(101);
        var call = client.runAsync(tx -> {
            try (Share gate = openGate(101 + tx.attempt())) {
                write(tx, gate.name(), "a", "x");
            }
            theirs.close();
        });

        commit(submitted(), 200);

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
        assertThat(client.snapshot().holds("gate")).isFalse();
    }

    private Share openGate(long time) {
        var opening = client.openAsync(List.of("gate"));
        for (ToGateway.Open open : gateway.takeAll(ToGateway.Open.class)) {
            gateway.send(new ToProcess.Opened(open.request(), List.of(3)), end(time));
        }
        confirmView();
        return done(opening).get(0);
    }

    @Test
    void aCallWhoseVerdictWasLostAndWhoseShareIsDeletedLearnsThatItWroteNothing() {
        var call = rewriteSlot("!");
        Attempt attempt = submitted();
        reconnect();
        gateway.send(
                new ToProcess.Deleted(List.of(YARD), 0),
                new ToProcess.Refused(attempt.id(), 1, problem(Problem.Code.NO_SUCH_SHARE)));
        int request = gateway.take(ToGateway.Resolve.class).request();

        gateway.send(new ToProcess.Resolved(request, ToProcess.Resolution.NOTHING_WRITTEN, 0, 0));

        assertThatThrownBy(() -> done(call)).hasCauseInstanceOf(ShareDeletedException.class);
    }

    @Test
    void aCommitForWhichTheServersLackTheMemoryIsRefusedWithoutBeingSent() {
        gateway.send(new ToProcess.CommitLimit(1_000));

        var call = rewriteSlot("!".repeat(1_000));

        assertThat(gateway.takeAll(ToGateway.Submit.class)).isEmpty();
        assertThat(done(call)).isInstanceOf(Outcome.Refused.class).asString().contains("too large for the memory");
    }

    @Test
    void oneThatWaitsForRoomIsRefusedOnceTheLimitFallsBelowIt() {
        var call = rewriteSlot("!".repeat(1_000));
        Attempt attempt = submitted();
        gateway.send(new ToProcess.HoldBack());
        gateway.send(new ToProcess.Refused(attempt.id(), 1, problem(Problem.Code.OVERLOADED)));
        assertThat(call).isNotDone();

        gateway.send(new ToProcess.CommitLimit(1_000));
        loop.passMillis(500);

        assertThat(gateway.takeAll(ToGateway.Submit.class)).isEmpty();
        assertThat(done(call)).isInstanceOf(Outcome.Refused.class).asString().contains("too large for the memory");
    }

    @Test
    void theTypesThatABodyDeclaresGoWithItsAttempt() {
        var declaration = new Guard.FloatField(Key.of("slots"), "grams");
        Consumer<Transaction> body = tx -> {
            Raw.writer(tx, "yard").declare(declaration);
            write(tx, "yard", tx.id().toString(), "full");
        };
        var unused = client.runAsync(body);
        assertThat(submitted().parts().get(0).guards()).containsExactly(declaration);
    }

    @Test
    void aBlindRemovalReadsItsKeyUntilTheClusterCanCheckItsKnownFields() {
        CollectionKey boxes = CollectionKey.of("boxes", CollectionKind.STRING_MAP);
        KnownFields known = KnownFields.ofRecord().add("kg", null);
        Consumer<Transaction> body = tx -> {
            Key key = boxes.keyOf(tx.id().toString());
            Raw.writer(tx, "yard").removesOnly(key, known);
            Raw.writer(tx, "yard").write(new Change.Delete(key));
        };
        gateway.send(new ToProcess.Switched(Guard.OnlyKnownFields.SINCE_VERSION - 1));
        var unused = client.runAsync(body);
        Part mixed = submitted().parts().get(0);
        assertThat(mixed.guards()).isEmpty();
        assertThat(mixed.reads()).containsExactly(mixed.writes().get(0).key());

        gateway.send(new ToProcess.Switched(Guard.OnlyKnownFields.SINCE_VERSION));

        unused = client.runAsync(body);
        Part upgraded = submitted().parts().get(0);
        assertThat(upgraded.guards())
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(new Guard.OnlyKnownFields(boxes.prefix(), known.encode()));
        assertThat(upgraded.reads()).isEmpty();
    }

    @Test
    void veryManyBlindRemovalsReadOneRangeUntilThen() {
        CollectionKey boxes = CollectionKey.of("boxes", CollectionKind.INTEGER_MAP);
        KnownFields known = KnownFields.ofRecord().add("kg", null);
        gateway.send(new ToProcess.Switched(Guard.OnlyKnownFields.SINCE_VERSION - 1));

        var unused = client.runAsync(tx -> {
            for (long number = 0; number < 130_000; number++) {
                Raw.writer(tx, "yard").removesOnly(boxes.keyOf(number), known);
                Raw.writer(tx, "yard").write(new Change.Delete(boxes.keyOf(number)));
            }
        });

        assertThat(submitted().parts().get(0).reads()).containsExactly(boxes.range());
    }

    @Test
    void anAttemptIsNotRepeatedWhileItIsOverTheServersLimit() {
        var unused = rewriteSlot("!".repeat(1_000));
        Attempt attempt = submitted();

        gateway.send(new ToProcess.CommitLimit(1_000));
        loop.passMillis(3_000);
        assertThat(gateway.takeAll(ToGateway.Submit.class)).isEmpty();

        gateway.send(new ToProcess.CommitLimit(2_000));
        loop.passMillis(1_000);
        assertThat(submitted().id()).isEqualTo(attempt.id());
    }
}
