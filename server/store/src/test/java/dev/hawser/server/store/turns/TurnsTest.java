package dev.hawser.server.store.turns;

import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyFilter;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.ToGateway.AskTurn;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToGroup.QueueForTurn.Scope;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TurnsTest {
    private static final Key HOT = Key.of("hot");
    private static final Key OTHER = Key.of("other");
    private static final long LEASE_MICROS = Micros.ofMillis(30);
    private static final long LIMIT_MICROS = Micros.ofSeconds(1);

    private final ScriptedGroup group = new ScriptedGroup();
    private final List<TxId> granted = new ArrayList<>();
    private final List<TxId> next = new ArrayList<>();
    private final List<TxId> overdue = new ArrayList<>();
    private final List<TxId> acknowledged = new ArrayList<>();
    private final List<Slice> news = new ArrayList<>();
    private TurnKind kind = TurnKind.ORDINARY;
    private long unappliedWrite;
    private boolean mayGrantAhead;
    private long grantedTime;
    private long now;
    private Mailbox lane = new Mailbox(1, Mailbox.Kind.LANE, 0);
    private final Turns.Host host = new Turns.Host() {
        @Override
        public long nowMicros() {
            return now;
        }

        @Override
        public void grant(Mailbox lane, ToGroup.QueueForTurn request, long time) {
            granted.add(request.id());
            grantedTime = time;
        }

        @Override
        public long unappliedWriteTo(Claim claim) {
            return unappliedWrite;
        }

        @Override
        public @Nullable Runnable grantAhead(Mailbox lane, ToGroup.QueueForTurn request, long time) {
            if (!mayGrantAhead) {
                return null;
            }
            grant(lane, request, time);
            return () -> {};
        }

        @Override
        public TurnKind kindOf(Mailbox lane, ToGroup.QueueForTurn request) {
            return kind;
        }

        @Override
        public void acknowledge(Mailbox lane, ToGroup.QueueForTurn request, long epoch) {
            acknowledged.add(request.id());
        }

        @Override
        public void onQueues(Mailbox lane, ToLane.Queues queues) {
            news.add(queues.keys());
        }

        @Override
        public void onOverdue(Mailbox lane, ToGroup.QueueForTurn request) {
            overdue.add(request.id());
        }

        @Override
        public void onNext(Mailbox lane, TxId id, long time) {
            next.add(id);
        }
    };
    private final Turns turns = new Turns(group.state(), host, StoreSettings.DEFAULT, Silence.SHIPPED);

    @Test
    void turnsComeOldestFirstAndOnlyOnceThePreviousAttemptIsReleased() {
        Attempt first = increment();
        Attempt second = increment();
        Attempt third = increment();
        queue(first);
        queue(third);
        queue(second);

        turns.leave(first.id(), 1);
        Admitted.Entry admitted = turns.onAdmitted(new Command.Validate(List.of(1), first, true));
        turns.grantReady();
        assertThat(granted).containsExactly(first.id());

        turns.release(admitted);
        turns.grantReady();
        assertThat(granted).containsExactly(first.id(), second.id());
    }

    @Test
    void aWaitingWideTransactionHoldsOffYoungerWritersOfAnythingItReads() {
        queue(increment());
        queue(group.attempt(HOT, OTHER, put(HOT)));

        assertThat(turns.holdOff(group.attempt(put(OTHER)), false)).isNotNull();
        assertThat(turns.holdOff(group.attempt(put(Key.of("unrelated"))), false))
                .isNull();
    }

    @Test
    void aTicketHoldsItsKeysInAnotherShareOnlyOnceItsWaitIsOver() {
        var busy = new Claim(99, HOT, Claim.Mode.WRITE);
        Attempt holder = increment();
        Attempt wide = group.attempt(OTHER, put(OTHER));
        queue(holder, List.of(busy));
        queue(wide, Stream.concat(Stream.of(busy), Claim.of(wide).stream()).toList());
        assertThat(turns.holdOff(group.attempt(put(OTHER)), false)).isNull();
        Attempt quiet = group.attempt(OTHER, put(OTHER));
        queue(quiet);
        assertThat(granted).containsExactly(holder.id(), quiet.id());

        use(holder);
        queue(group.attempt(OTHER, put(OTHER)));
        use(quiet);

        assertThat(granted).containsExactly(holder.id(), quiet.id(), wide.id());
    }

    @Test
    void aRequestThatHasToWaitIsAcknowledgedBeforeItsLaneWouldRepeatIt() {
        List<Attempt> all = Stream.generate(this::increment).limit(3).toList();
        all.forEach(this::queue);
        use(all.get(0));
        use(all.get(1));

        now += Silence.SHIPPED.tickMicros();
        turns.tick();
        now += Silence.SHIPPED.tickMicros();
        turns.tick();

        assertThat(acknowledged).containsExactly(all.get(2).id());
    }

    @Test
    void aLaneHearsOnceOfTheKeysWithLongQueuesAndThenOfTheirEnd() {
        List<Attempt> all = Stream.generate(this::increment).limit(20).toList();
        all.forEach(this::queue);
        assertThat(news).isEmpty();
        var denial = new Denial(Denial.Reason.BLOCKED, all.get(0).parts().get(0).share(), HOT);
        now += Micros.ofMillis(200);

        turns.onDenial(lane, denial);
        turns.onDenial(lane, denial);
        assertThat(news)
                .singleElement()
                .matches(keys -> KeyFilter.mayHave(keys, HOT) && !KeyFilter.mayHave(keys, OTHER));

        all.forEach(this::use);
        now += Micros.ofMillis(200);
        turns.onDenial(lane, denial);
        now += Micros.ofSeconds(1);
        turns.onDenial(lane, denial);
        assertThat(news).hasSize(2).last().matches(keys -> keys.length() == 0);
    }

    @Test
    void aSlowTurnCostsNoSearchThroughALongQueue() {
        List<Attempt> all = Stream.generate(this::slow).limit(5_000).toList();

        for (Attempt holder : all.subList(0, 20)) {
            passTime(Micros.ofMillis(200));
            use(holder);
        }

        assertThat(turns.rationedSteps()).isZero();
    }

    @Test
    void blindWritersAreNotHeldOffByABlindWritersTurn() {
        queue(group.attempt(put(HOT)));

        assertThat(turns.holdOff(group.attempt(put(HOT)), false)).isNull();
    }

    @Test
    void anOlderTransactionPreemptsAYoungerTurnInSeveralGroupsAfterAShortGrace() {
        Attempt older = increment();
        Attempt younger = increment();
        queue(younger, Scope.SEVERAL_GROUPS, LEASE_MICROS, Long.MAX_VALUE);
        queue(older);
        assertThat(granted).containsExactly(younger.id());

        now += Micros.ofMillis(20);
        turns.grantReady();

        assertThat(granted).containsExactly(younger.id(), older.id());
        assertThat(turns.holdOff(younger, false)).isNotNull();
    }

    @Test
    void aTicketThatMovesUpByLotIsNextButLeavesTheHolderItsLease() {
        Attempt holder = increment();
        Attempt second = increment();
        Attempt lucky = increment();
        queue(holder, Scope.SEVERAL_GROUPS, LIMIT_MICROS, Long.MAX_VALUE);
        queue(second);
        queue(lucky);

        queue(new Attempt(lucky.id(), 1, holder.rank() - 1, lucky.snapshot(), 0, lucky.parts()));
        // This repeat was overtaken on its way.
        queue(lucky);
        passTime(LIMIT_MICROS);
        assertThat(granted).containsExactly(holder.id());

        // The holder may be waiting for it in another group.
        passTime(LEASE_MICROS);
        assertThat(granted).containsExactly(holder.id(), lucky.id());
    }

    @Test
    void aYoungerTurnInOneGroupRunsItsCourse() {
        useTurns(1, 0);
        Attempt older = increment();
        Attempt younger = increment();
        queue(younger);
        queue(older);

        passTime(LEASE_MICROS - 1);
        assertThat(granted).containsExactly(younger.id());
        passTime(1);
        assertThat(granted).containsExactly(younger.id(), older.id());
    }

    @Test
    void repeatingARequestWinsNoSecondLease() {
        useTurns(1, 0);
        Attempt stalled = increment();
        queue(stalled);
        passTime(LEASE_MICROS);

        queue(stalled);

        assertThat(granted).containsExactly(stalled.id());
        assertThat(turns.holdOff(increment(), false)).isNull();
    }

    @Test
    void afterASlowTurnTheQuickGoFirstAndThenTheOldestOfTheSlow() {
        Attempt holder = slow();
        Attempt second = slow();
        slow();
        Attempt quick = increment();
        queue(quick);
        passTime(Micros.ofMillis(200));
        assertThat(turns.slowHolders(10)).hasSize(1);

        use(holder);
        use(quick);
        assertThat(turns.holdOff(increment(), false)).isNull();
        passTime(Micros.ofMillis(400) - 1);
        assertThat(granted).containsExactly(holder.id(), quick.id());
        passTime(1);
        assertThat(granted).containsExactly(holder.id(), quick.id(), second.id());
    }

    @Test
    void nothingRestsAmongWritersThatAreAllSlow() {
        Attempt holder = slow();
        Attempt next = slow();
        passTime(Micros.ofMillis(200));

        use(holder);

        assertThat(granted).containsExactly(holder.id(), next.id());
        assertThat(turns.slowHolders(10)).isEmpty();
    }

    @Test
    void aRestEndsEarlyIfNobodyWritesItsKeys() {
        Attempt holder = slow();
        Attempt next = slow();
        Attempt quick = increment();
        queue(quick);
        passTime(Micros.ofMillis(900));
        use(holder);
        use(quick);

        passTime(Micros.ofSeconds(1));

        assertThat(granted).endsWith(next.id());
    }

    @Test
    void aTurnThatIsNotRenewedLapses() {
        queue(increment());
        now += Micros.ofSeconds(2);
        lane = new Mailbox(2, Mailbox.Kind.LANE, 0);
        Attempt next = increment();
        queue(next);

        turns.tick();
        turns.grantReady();

        assertThat(granted).endsWith(next.id());
    }

    @Test
    void aLaneKeepsAllItsTicketsAtOnceAndGetsANewEpochIfTheyLapse() {
        Attempt holder = increment();
        Attempt waiter = increment();
        queue(holder, Scope.SEVERAL_GROUPS, LEASE_MICROS, Long.MAX_VALUE);
        queue(waiter);
        long epoch = turns.keep(lane);

        for (int i = 0; i < 10; i++) {
            now += Micros.ofMillis(300);
            turns.tick();
            assertThat(turns.keep(lane)).isEqualTo(epoch);
        }
        assertThat(turns.requestOf(waiter.id())).isEqualTo(1);
        assertThat(granted)
                .as("a grant may be lost, and is repeated")
                .hasSize(11)
                .containsOnly(holder.id());

        now += Micros.ofSeconds(2);
        turns.tick();
        assertThat(turns.requestOf(waiter.id())).isEqualTo(-1);
        assertThat(turns.keep(lane)).isNotEqualTo(epoch);
    }

    @Test
    void aHolderWhoseGatewayHasStalledDelaysTheNextOnlyByItsLease() {
        useTurns(1, 0);
        Attempt stalled = increment();
        Attempt next = increment();
        queue(stalled);
        queue(next);

        passTime(LEASE_MICROS - 1);
        assertThat(granted).containsExactly(stalled.id());
        passTime(1);
        assertThat(granted).containsExactly(stalled.id(), next.id());
        assertThat(turns.holdOff(stalled, false)).as("the older may still win").isNull();
    }

    /** A ticket can wait for hours, and would keep the claims of all who came and went behind it meanwhile. */
    @Test
    void onlyWhoIsStillDirectlyBehindAHolderHearsThatItIsNext() {
        Attempt holder = increment();
        Attempt second = increment();
        Attempt quitter = increment();
        Attempt last = increment();
        List.of(holder, second, quitter, last).forEach(this::queue);
        assertThat(next).containsExactly(second.id());

        turns.leave(quitter.id(), 1);
        turns.leave(holder.id(), 1);
        turns.grantReady();

        assertThat(next).containsExactly(second.id(), last.id());
    }

    @Test
    void leasesAllowForTheUsualWayToTheHolder() {
        for (int turn = 0; turn < 50; turn++) {
            Attempt far = increment();
            queue(far);
            passTime(LEASE_MICROS - 1);
            turns.leave(far.id(), 1);
        }
        Attempt holder = increment();
        queue(holder);
        queue(increment());

        passTime(2 * LEASE_MICROS);

        assertThat(granted).endsWith(holder.id());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGrantNamesTheLastDecidedWriteAndItsLeaseStartsOnceThatIsApplied(boolean ahead) {
        useTurns(1, 0);
        mayGrantAhead = ahead;
        unappliedWrite = group.state().last() + 1;
        Attempt holder = increment();
        Attempt waiter = increment();
        queue(holder);
        queue(waiter);

        passTime(10 * LEASE_MICROS);
        assertThat(granted).isEqualTo(ahead ? List.of(holder.id()) : List.of());

        group.commit(group.attempt(put(OTHER)));
        passTime(0);
        passTime(LEASE_MICROS - 1);
        assertThat(granted).containsExactly(holder.id());
        assertThat(grantedTime).isEqualTo(unappliedWrite);
        passTime(1);
        assertThat(granted).containsExactly(holder.id(), waiter.id());
    }

    @Test
    void aNewLeadersTurnsDoNotRunOutWhileTheWayIsSlow() {
        useTurns(30, Micros.ofMillis(70));

        assertThat(overdue).isEmpty();
    }

    @Test
    void aNewLeadersFirstHolderDelaysTheNextOnlyByItsLeaseAndATick() {
        Attempt stalled = increment();
        Attempt waiter = increment();
        queue(stalled);
        queue(waiter);

        passTime(LEASE_MICROS + Silence.SHIPPED.tickMicros() - 1);
        assertThat(granted).containsExactly(stalled.id());
        passTime(1);

        assertThat(granted).containsExactly(stalled.id(), waiter.id());
    }

    @Test
    void leasesGrowWhenManyHoldersInARowAreLateButHardlyForOne() {
        useTurns(30, Micros.ofMillis(2));
        useTurns(1, LIMIT_MICROS);
        useTurns(1, LEASE_MICROS + Micros.ofMillis(6));
        assertThat(overdue).hasSize(2);

        useTurns(30, Micros.ofMillis(70));
        overdue.clear();
        useTurns(10, Micros.ofMillis(70));
        assertThat(overdue).isEmpty();
    }

    @Test
    void aLateHolderOfAHotKeyIsRacedAndMayStillWin() {
        kind = TurnKind.HOT_AND_DIRECT;
        useTurns(30, Micros.ofMillis(2));
        Attempt late = increment();
        Attempt racer = increment();
        queue(late, Scope.ONE_GROUP, AskTurn.SPARE_LEASE_MICROS + Micros.ofMillis(3), Long.MAX_VALUE);
        queue(racer);

        passTime(Micros.ofMillis(4) - 1);
        assertThat(granted).containsExactly(late.id());
        passTime(1);

        assertThat(granted).containsExactly(late.id(), racer.id());
        assertThat(turns.holdOff(late, false)).isNull();
        assertThat(overdue).as("its lane still gives its attempt the quick way").isEmpty();
    }

    @Test
    void aHolderIsNotRacedWithinTheTimeThatItNeeds() {
        kind = TurnKind.HOT_AND_DIRECT;
        useTurns(30, Micros.ofMillis(2));
        Attempt slow = increment();
        queue(slow);
        queue(increment());

        passTime(LEASE_MICROS - AskTurn.SPARE_LEASE_MICROS - 1);

        assertThat(granted).containsExactly(slow.id());
    }

    @Test
    void aLateHolderThatWinsEndsItsRivalsTurnWhoseAttemptStaysOutOfTheLog() {
        kind = TurnKind.HOT_AND_DIRECT;
        useTurns(30, Micros.ofMillis(2));
        Attempt late = increment();
        Attempt rival = increment();
        Attempt third = increment();
        queue(late, Scope.ONE_GROUP, AskTurn.SPARE_LEASE_MICROS, Long.MAX_VALUE);
        queue(rival);
        queue(third);
        passTime(Micros.ofMillis(4));
        assertThat(granted).containsExactly(late.id(), rival.id());

        turns.spend(late.id(), 1);
        unappliedWrite = rival.snapshot() + 1;
        mayGrantAhead = true;
        turns.onWon(late);
        turns.grantReady();

        assertThat(granted).endsWith(third.id());
        assertThat(turns.holdOff(rival, false)).isNotNull();
    }

    @Test
    void aRacedHolderIsNotDeniedForARangeOrForAKeyThatOnlyItsTurnClaims() {
        kind = TurnKind.HOT_AND_DIRECT;
        useTurns(30, Micros.ofMillis(2));
        Attempt late = group.attempt(new KeyRange(Key.of("y"), Key.of("z")), put(HOT));
        var read = new Claim(late.parts().get(0).share(), HOT, Claim.Mode.READ);
        List<Claim> claims =
                Stream.concat(Stream.of(read), Claim.of(late).stream()).toList();
        queue(late, Scope.ONE_GROUP, AskTurn.SPARE_LEASE_MICROS, Long.MAX_VALUE, claims);
        passTime(Micros.ofMillis(4));

        unappliedWrite = late.snapshot() + 1;

        assertThat(turns.holdOff(late, false)).isNull();
    }

    @Test
    void aGrantThatAwaitsTheLogIsSentThoughAnotherAttemptWinsMeanwhile() {
        kind = TurnKind.HOT;
        unappliedWrite = group.state().last() + 1;
        Attempt winner = increment();
        Attempt holder = increment();
        queue(holder);
        assertThat(granted).isEmpty();

        turns.onWon(winner);
        group.commit(group.attempt(put(OTHER)));
        passTime(0);

        assertThat(granted).containsExactly(holder.id());
    }

    /** Has holders come one after the other, each of which is back after so long. */
    private void useTurns(int count, long micros) {
        for (int turn = 0; turn < count; turn++) {
            Attempt holder = increment();
            queue(holder);
            passTime(micros);
            use(holder);
        }
        granted.clear();
    }

    @Test
    void thoseWhoseProcessesAreAboutToGiveUpArePassedOver() {
        Attempt holder = increment();
        queue(holder, 0);
        queue(increment(), 1_000);
        queue(increment(), 2_000);
        Attempt patient = increment();
        queue(patient, 4_000);
        passTime(3_000);

        turns.leave(holder.id(), 1);
        turns.grantReady();

        assertThat(granted).containsExactly(holder.id(), patient.id());
    }

    @Test
    void aTicketThatHasBecomeTooCostlyToCompareWithTheOthersIsNoLongerCompared() {
        Attempt first = group.attempt(Key.of("a0"), put(Key.of("a0")));
        Attempt second = group.attempt(Key.of("a1"), put(Key.of("a1")));
        queue(first);
        queue(second);
        Attempt wide = increment();
        queue(wide, writesOf(wide, "a", 30_000));
        queueRanges(300);
        assertThat(granted).doesNotContain(wide.id());

        use(second);

        assertThat(granted).as("it was not compared with the first").contains(wide.id());
    }

    /** Each of them alone may be compared with all the ranges. One attempt may cost 8 million comparisons. */
    @Test
    void manyWideTicketsTogetherCostNoMoreThanAFewAttemptsMay() {
        queueWideTicketsBesideRanges();

        assertThat(turns.rationedSteps()).isLessThanOrEqualTo(32_000_000);
    }

    @Test
    void theTicketsOfAnIdentityThatHasUsedUpItsRationHoldNobodyOff() {
        List<Attempt> wide = queueWideTicketsBesideRanges();
        assertThat(granted).contains(wide.get(9).id());
        Attempt victim = ofAnotherIdentity(increment());

        queue(victim, writesOf(victim, wide.get(9).id().birth() + "/", 100));

        assertThat(granted).contains(victim.id());
    }

    @Test
    void queuesForOneKeyAndThoseOfOtherIdentitiesGoOnInOrderMeanwhile() {
        queueWideTicketsBesideRanges();
        List<Attempt> hot = Stream.generate(this::increment).limit(1_000).toList();
        List<Attempt> others =
                Stream.generate(() -> ofAnotherIdentity(increment())).limit(2).toList();
        // The ranges are in another share than these.
        hot.forEach(attempt -> queue(attempt, List.of(new Claim(99, HOT, Claim.Mode.WRITE))));
        others.forEach(attempt -> queue(attempt, writesOf(attempt, "b", 1_000)));

        assertThat(granted).contains(hot.get(0).id(), others.get(0).id());
        assertThat(granted).doesNotContain(hot.get(999).id(), others.get(1).id());
    }

    /** The wide ones wait until the ranges are held, and are then placed anew. */
    private List<Attempt> queueWideTicketsBesideRanges() {
        Attempt first = increment();
        List<Attempt> wide = Stream.generate(this::increment).limit(10).toList();
        queue(
                first,
                wide.stream()
                        .map(attempt ->
                                writesOf(attempt, attempt.id().birth() + "/", 1).get(0))
                        .toList());
        wide.forEach(attempt -> queue(attempt, writesOf(attempt, attempt.id().birth() + "/", 10_000)));
        queueRanges(400);
        use(first);
        return wide;
    }

    private static Attempt ofAnotherIdentity(Attempt attempt) {
        var id = new TxId(7, 1, attempt.id().birth());
        return new Attempt(id, 1, attempt.rank(), attempt.snapshot(), 0, attempt.parts());
    }

    private static List<Claim> writesOf(Attempt attempt, String prefix, int count) {
        int share = attempt.parts().get(0).share();
        return IntStream.range(0, count)
                .mapToObj(i -> new Claim(share, Key.of(prefix + i), Claim.Mode.WRITE))
                .toList();
    }

    private List<Attempt> queueRanges(int count) {
        List<Attempt> readers = Stream.generate(this::increment).limit(count).toList();
        for (Attempt reader : readers) {
            var range = new KeyRange(Key.of("y"), Key.of("z"));
            queue(reader, List.of(new Claim(reader.parts().get(0).share(), range, Claim.Mode.READ)));
        }
        return readers;
    }

    private Attempt slow() {
        Attempt attempt = increment();
        queue(attempt, Scope.ONE_GROUP, LIMIT_MICROS, Long.MAX_VALUE);
        return attempt;
    }

    private void use(Attempt holder) {
        turns.leave(holder.id(), 1);
        turns.grantReady();
    }

    private void passTime(long micros) {
        now += micros;
        turns.endOverdue();
        turns.grantReady();
    }

    private Attempt increment() {
        return group.attempt(HOT, put(HOT));
    }

    private void queue(Attempt attempt) {
        queue(attempt, Long.MAX_VALUE);
    }

    private void queue(Attempt attempt, long patienceMicros) {
        queue(attempt, Scope.ONE_GROUP, LEASE_MICROS, patienceMicros);
    }

    private void queue(Attempt attempt, Scope scope, long leaseMicros, long patienceMicros) {
        queue(attempt, scope, leaseMicros, patienceMicros, Claim.of(attempt));
    }

    private void queue(Attempt attempt, List<Claim> claims) {
        queue(attempt, Scope.ONE_GROUP, LEASE_MICROS, Long.MAX_VALUE, claims);
    }

    private void queue(Attempt attempt, Scope scope, long leaseMicros, long patienceMicros, List<Claim> claims) {
        turns.queue(lane, requestOf(attempt, scope, leaseMicros, patienceMicros, claims));
        turns.grantReady();
    }

    private static ToGroup.QueueForTurn requestOf(
            Attempt attempt, Scope scope, long leaseMicros, long patienceMicros, List<Claim> claims) {
        return new ToGroup.QueueForTurn(
                0,
                attempt.id(),
                1,
                attempt.rank(),
                scope,
                false,
                leaseMicros,
                LIMIT_MICROS,
                patienceMicros,
                "",
                claims);
    }
}
