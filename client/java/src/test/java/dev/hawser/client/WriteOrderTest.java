package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.raw.InsideBody;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which of a connection's overlapping writes are sent when. Each call's label is what it writes. */
class WriteOrderTest extends ClientStory {
    private final List<Attempt> inFlight = new ArrayList<>();
    private final Map<Guard, String> labels = new HashMap<>();
    private final Set<Guard> committedLinks = new HashSet<>(Set.of(Guard.Follows.NOTHING));
    private final List<String> committed = new ArrayList<>();
    private long time = 100;

    @Test
    void aClusterThatKnowsNoChainsGetsOneWriteAtATime() {
        List.of("a", "b", "c", "d").forEach(text -> start("slot", text));

        assertSentInTurn("a", "b", "c", "d");
    }

    @Test
    void aBacklogGoesInOneWaveAndTheLastAfterIt() {
        gateway.send(new ToProcess.Switched(Guard.Follows.SINCE_VERSION));
        List.of("a", "b", "c", "d").forEach(text -> start("slot", text));
        start("other", "x");

        assertThat(sent()).containsExactly("a", "x");
        commitAll();
        assertThat(sent()).containsExactly("b", "c");
        commitAll();
        assertThat(sent()).containsExactly("d");
    }

    @Test
    void aCallWhoseBodyEndsFirstDoesNotOvertake() {
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        start("slot", "first");
        start("slot", "second");
        executor = loop;

        bodies.get(1).run();
        assertThat(sent()).isEmpty();
        bodies.get(0).run();
        assertThat(sent()).containsExactly("first");
        commitAll();
        assertThat(sent()).containsExactly("second");
    }

    @Test
    void aBodyThatDoesNotEndHoldsOthersUpOnlyBriefly() {
        executor = never -> {};
        start("slot", "stuck");
        executor = loop;
        start("other", "x");

        loop.passMillis(400);

        assertThat(sent()).containsExactly("x");
    }

    @Test
    void aPauseOfTheProcessDoesNotMakeABodySlow() {
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        start("slot", "first");
        executor = loop;
        start("slot", "second");
        assertThat(sent()).isEmpty();

        loop.freezeMillis(400);
        loop.passMillis(1);
        bodies.get(0).run();

        assertThat(sent()).containsExactly("first");
        commitAll();
        assertThat(sent()).containsExactly("second");
    }

    @Test
    void norDoesOneAfterALaterCallHasBegunToWait() {
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        start("slot", "first");
        executor = loop;
        start("slot", "second");
        loop.passMillis(60);

        loop.freezeMillis(400);
        loop.passMillis(1);
        bodies.get(0).run();

        assertSentInTurn("first", "second");
    }

    @Test
    void norDoesAFetchThatItsThreadWaitsFor() {
        var finding = client.remoteAsync("ship");
        var nothing = new Extract(0, 1_000, KeyRange.ALL, Slice.of(new byte[0]), Key.EMPTY);
        gateway.send(new ToProcess.Fetched(gateway.take(ToGateway.Fetch.class).request(), 9, 1, 0, nothing));
        var lifts = done(finding).counter("lifts");
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        var unused = client.runAsync(tx -> write(tx, "yard", "slot", "" + lifts.get(tx)));
        executor = loop;
        start("slot", "second");
        whileBlocked = () -> {
            whileBlocked = () -> {};
            boolean wasInside = InsideBody.set(false);
            loop.passMillis(400);
            InsideBody.set(wasInside);
        };

        bodies.get(0).run();

        assertThat(sent()).isEmpty();
        assertThat(gateway.takeAll(ToGateway.Fetch.class)).hasSize(1);
    }

    @Test
    void aQuickRerunThatHasWaitedForAThreadKeepsItsPlace() {
        Runnable rerun = startAndLose(() -> loop.passMillis(60)).rerun();
        start("slot", "second");

        loop.passMillis(400);
        rerun.run();

        assertSentInTurn("first", "second");
    }

    @Test
    void soDoesASlowRerun() {
        Runnable rerun = startAndLose(() -> loop.passMillis(400)).rerun();
        start("slot", "second");

        rerun.run();

        assertSentInTurn("first", "second");
    }

    @Test
    void aSlowBodyIsRefusedOnlyIfALaterCallHasWrittenItsEntry() {
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        var overtaken = call("slot", "first");
        start("other", "x");
        executor = loop;
        start("slot", "second");
        loop.passMillis(400);
        assertSentInTurn("second");

        List.copyOf(bodies).forEach(Runnable::run);

        assertThat(sent()).containsExactly("x");
        assertThat(done(overtaken))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.reason()).isEqualTo(RefusalReason.TOO_SLOW));
    }

    @Test
    void aCallThatHasEndedAsUnknownIsResolvedBeforeALaterOneGoes() {
        var options = TransactionOptions.labelled("first").withDeadline(Duration.ofMillis(500));
        var first = client.runAsync(options, tx -> write(tx, "yard", "slot", "first"));
        submitted();
        passAnsweringProbes(700);
        assertThat(done(first)).isInstanceOf(Outcome.Unknown.class);

        start("slot", "second");
        start("other", "x");

        assertSentInTurn("x");
        int request = gateway.take(ToGateway.Resolve.class).request();
        gateway.send(new ToProcess.Resolved(request, ToProcess.Resolution.NOTHING_WRITTEN, 0, 0));
        assertSentInTurn("second");
    }

    @Test
    void soIsABlockingOne() throws Exception {
        var options = TransactionOptions.labelled("first").withDeadline(Duration.ofMillis(500));
        mayBlock = true;
        ExecutorService caller = Executors.newSingleThreadExecutor();
        try {
            var first = blockIn(caller, options);
            submitted();
            passAnsweringProbes(700);
            assertThat(first.get(1, TimeUnit.MINUTES)).isInstanceOf(Outcome.Unknown.class);

            var unused = blockIn(caller, TransactionOptions.labelled("second"));

            assertThat(sent()).isEmpty();
            int request = gateway.take(ToGateway.Resolve.class).request();
            gateway.send(new ToProcess.Resolved(request, ToProcess.Resolution.NOTHING_WRITTEN, 0, 0));
            assertThat(sent()).containsExactly("second");
        } finally {
            passAnsweringProbes(11_000);
            caller.shutdown();
        }
    }

    /** Returns once the call's thread waits for its outcome, since the loop is not safe for two threads. */
    private Future<Outcome<Integer>> blockIn(ExecutorService caller, TransactionOptions options)
            throws InterruptedException {
        var thread = new CompletableFuture<Thread>();
        var outcome = caller.submit(() -> {
            thread.complete(Thread.currentThread());
            return client.tryTransact(options, tx -> {
                write(tx, "yard", "slot", "text");
                return 0;
            });
        });
        while (!outcome.isDone() && thread.join().getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        return outcome;
    }

    @Test
    void soIsOneThatHasFoundItsEntryAbsent() {
        var options = TransactionOptions.labelled("first").withDeadline(Duration.ofMillis(500));
        var first = client.runAsync(options, tx -> write(tx, "yard", "new", read(tx, "yard", "new")));
        submitted();
        passAnsweringProbes(700);
        assertThat(done(first)).isInstanceOf(Outcome.Unknown.class);

        var unused = client.runAsync(
                TransactionOptions.labelled("delete"),
                tx -> Raw.writer(tx, "yard").write(new Change.Delete(Key.of("new"))));

        assertThat(sent()).isEmpty();
        int request = gateway.take(ToGateway.Resolve.class).request();
        gateway.send(new ToProcess.Resolved(request, ToProcess.Resolution.NOTHING_WRITTEN, 0, 0));
        assertSentInTurn("delete");
    }

    @Test
    void aSlowBodyIsNotRefusedForAnEntryThatItsRerunLeavesAlone() {
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        var runs = new AtomicInteger();
        var unused = client.runAsync(TransactionOptions.labelled("first"), tx -> {
            write(tx, "yard", read(tx, "yard", "new").equals("absent") ? "new" : "next", "first");
            if (runs.incrementAndGet() == 1) {
                boolean wasInside = InsideBody.set(false);
                start("new", "second");
                loop.passMillis(400);
                assertSentInTurn("second");
                InsideBody.set(wasInside);
            }
        });
        executor = loop;

        bodies.get(0).run();
        loop.settle();
        for (ToGateway.AskTurn ask : gateway.takeAll(ToGateway.AskTurn.class)) {
            gateway.send(new ToProcess.TurnGranted(ask.id(), ask.turn(), 7, 1_000_000));
        }

        assertThat(sent()).containsExactly("first");
    }

    @Test
    void norForANoteOnKeysThatALaterCallHasLeftToo() {
        record Slot(int row, int tier) {}
        var slots = yard.map("slots", Slot.class, String.class);
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        var unused = client.runAsync(TransactionOptions.labelled("first"), tx -> slots.put(tx, new Slot(1, 1), "a"));
        executor = loop;
        unused = client.runAsync(TransactionOptions.labelled("second"), tx -> slots.put(tx, new Slot(2, 2), "b"));
        loop.passMillis(400);
        assertThat(sent()).containsExactly("second");
        // The view lacks its note, so that the slow body leaves one too.
        Attempt second = inFlight.remove(0);
        commit(new Attempt(second.id(), 1, 0, 100, second.acknowledgement(), List.of(), 0), ++time);

        bodies.get(0).run();

        assertThat(sent()).containsExactly("first");
    }

    @Test
    void theLinksBehindOneThatIsDeniedFollowItsNextAttempt() {
        gateway.send(new ToProcess.Switched(Guard.Follows.SINCE_VERSION));
        List.of("a", "b", "c", "d", "e").forEach(text -> start("slot", text));
        assertSentInTurn("a");
        assertThat(sent()).containsExactly("b", "c", "d");

        Attempt lost = inFlight.remove(0);
        commitAll();
        assertThat(sent()).isEmpty();
        gateway.send(new ToProcess.Denied(lost.id(), 1, 7, Denial.of(Denial.Reason.MOVED)));
        int request = gateway.take(ToGateway.AskTurn.class).turn();
        gateway.send(new ToProcess.TurnGranted(lost.id(), request, 7, 1_000_000));

        assertThat(sent()).containsExactly("b", "c", "d");
        commitAll();
        assertSentInTurn("e");
        assertThat(committed).containsExactly("a", "b", "c", "d", "e");
    }

    @Test
    void aBacklogWhoseLastCallIsCancelledEndsAsTheOneBefore() {
        gateway.send(new ToProcess.Switched(Guard.Follows.SINCE_VERSION));
        List.of("a", "b", "c").forEach(text -> start("slot", text));
        var last = call("slot", "d");
        assertSentInTurn("a");
        last.cancel(false);

        // The first of the attempts that are under way together is held up, as in a failover.
        while (!sent().isEmpty()) {
            Collections.reverse(inFlight);
            commitAll();
        }

        assertThat(committed).containsExactly("a", "b", "c");
    }

    @Test
    void callsThatRunOutOfTimeBehindABacklogAreRefusedAsAnOverload() {
        var options = TransactionOptions.labelled("rewrite").withDeadline(Duration.ofSeconds(2));
        List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            calls.add(client.runAsync(options, tx -> write(tx, "yard", "slot", read(tx, "yard", "slot") + "!")));
        }

        for (int step = 0; step < 25; step++) {
            var unused = sent();
            commitAll();
            passAnsweringProbes(100);
        }

        assertThat(calls)
                .<Outcome<?>>map(this::done)
                .filteredOn(outcome -> !(outcome instanceof Outcome.Committed))
                .isNotEmpty()
                .allMatch(
                        outcome -> outcome instanceof Outcome.Refused<?> no && no.reason() == RefusalReason.OVERLOADED);
    }

    @Test
    void theWaitForAThreadIsNotBlamedOnTheBody() {
        Loser loser = startAndLose(() -> passAnsweringProbes(600));

        passAnsweringProbes(9_500);
        loser.rerun().run();

        assertThat(done(loser.outcome()).toString()).doesNotContain("Its body took");
    }

    @Test
    void aCallThatWritesManyEntriesKeepsItsPlaceAtEach() {
        List<String> keys = IntStream.range(0, 20).mapToObj(key -> "slot" + key).toList();
        var unused = client.runAsync(
                TransactionOptions.labelled("all"), tx -> keys.forEach(key -> write(tx, "yard", key, "all")));
        keys.forEach(key -> start(key, key));

        assertThat(sent()).containsExactly("all");
        commitAll();
        assertThat(sent()).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aCallThatABriefDoubtStopsIsNotOvertaken() {
        startBehindADoubt("note");
        start("note", "second");
        loop.passMillis(100);
        assertThat(sent()).isEmpty();

        endDoubt();

        assertSentInTurn("first", "second");
    }

    @Test
    void norIsOneThatTheDoubtOfASlowFailoverStops() {
        startBehindADoubt("note");
        start("note", "second");
        passAnsweringProbes(3_500);

        endDoubt();

        assertSentInTurn("first", "second");
    }

    @Test
    void aHastyCallWaitsForAnEarlierRunForHalfOfItsTime() {
        startBehindADoubt("note");
        var hasty = TransactionOptions.labelled("x").withDeadline(Duration.ofSeconds(1));
        var unused = client.runAsync(hasty, tx -> write(tx, "yard", "other", "x"));
        start("note", "second");
        passAnsweringProbes(700);
        assertSentInTurn("x");

        endDoubt();

        assertSentInTurn("first", "second");
    }

    @Test
    void aLongDoubtHoldsUpOnlyTheWritersOfItsEntry() {
        time += ClientTuning.DEFAULT.slowSpellMicros();
        startBehindADoubt("slot");
        start("slot", "second");
        start("other", "x");
        loop.passMillis(1_000);
        assertThat(sent()).containsExactly("x");

        endDoubt();

        assertSentInTurn("first", "second");
    }

    @Test
    void aCallThatThrowsOnAStaleReadIsNotOvertaken() {
        var unused = client.runAsync(TransactionOptions.labelled("first"), tx -> {
            if (read(tx, "yard", "slot").equals("full")) {
                throw new IllegalStateException("the slot is taken");
            }
            write(tx, "yard", "note", "first");
        });
        start("note", "second");
        assertThat(sent()).containsExactly("first");

        gateway.send(entry(YARD, ++time, foreign(1), put("slot", "empty")), end(time));
        Attempt lost = inFlight.remove(0);
        deny(lost, Denial.Reason.CONFLICT, 7);
        gateway.send(new ToProcess.TurnGranted(lost.id(), 1, 7, 1_000_000));

        assertSentInTurn("first", "second");
    }

    @Test
    void aCallUnderAnotherConnectionsIdIsNotOvertaken() {
        var options = TransactionOptions.labelled("first").withId(new TransactionId(0, 2, 100));
        var unused = client.runAsync(options, tx -> write(tx, "yard", "note", "first"));
        start("note", "second");
        assertThat(sent()).isEmpty();

        gateway.send(new ToProcess.Adopted(gateway.take(ToGateway.Adopt.class).request()));

        assertSentInTurn("first", "second");
    }

    private void startBehindADoubt(String key) {
        gateway.send(entry(YARD, ++time, foreign(1), doubt(foreign(1), "slot")), end(time));
        var unused = client.runAsync(
                TransactionOptions.labelled("first"), tx -> write(tx, "yard", key, read(tx, "yard", "slot")));
    }

    private record Loser(CompletableFuture<Outcome<Integer>> outcome, Runnable rerun) {}

    /** Starts a call that loses once, and whose second run is then left with the executor. */
    private Loser startAndLose(Runnable inSecondRun) {
        var runs = new AtomicInteger();
        var outcome = client.transactAsync(TransactionOptions.labelled("first"), tx -> {
            write(tx, "yard", "slot", read(tx, "yard", "other"));
            if (runs.incrementAndGet() == 2) {
                // The test plays the loop, also on a thread that is inside a body.
                boolean wasInside = InsideBody.set(false);
                inSecondRun.run();
                InsideBody.set(wasInside);
            }
            return runs.get();
        });
        Attempt lost = submitted();
        gateway.send(new ToProcess.Denied(lost.id(), 1, 7, Denial.of(Denial.Reason.MOVED)));
        List<Runnable> bodies = new ArrayList<>();
        executor = bodies::add;
        int request = gateway.take(ToGateway.AskTurn.class).turn();
        gateway.send(new ToProcess.TurnGranted(lost.id(), request, 7, 1_000_000));
        executor = loop;
        return new Loser(outcome, bodies.get(0));
    }

    private void passAnsweringProbes(int millis) {
        for (int passed = 0; passed < millis; passed += 100) {
            loop.passMillis(100);
            gateway.send(new ToProcess.FrameEnd(++time, gateway.lastProbe));
        }
    }

    private void endDoubt() {
        gateway.send(entry(YARD, ++time, foreign(1), settle(foreign(1))), end(time));
        loop.passMillis(50);
    }

    private void assertSentInTurn(String... labels) {
        for (String label : labels) {
            assertThat(sent()).containsExactly(label);
            commitAll();
        }
    }

    private void start(String key, String text) {
        var unused = call(key, text);
    }

    private CompletableFuture<? extends Outcome<?>> call(String key, String text) {
        return client.runAsync(TransactionOptions.labelled(text), tx -> write(tx, "yard", key, text));
    }

    private List<String> sent() {
        loop.settle();
        List<ToGateway.Submit> all = gateway.takeAll(ToGateway.Submit.class);
        for (ToGateway.Submit submit : all) {
            inFlight.add(submit.attempt());
            labels.put(nameOf(submit.attempt()), submit.label());
        }
        return all.stream().map(ToGateway.Submit::label).toList();
    }

    /** Denies, as a leader does, only an attempt that has passed the one that it names. */
    private void commitAll() {
        for (Attempt attempt : inFlight) {
            if (attempt.parts().stream()
                    .flatMap(part -> part.guards().stream())
                    .allMatch(guard -> !(guard instanceof Guard.Follows) || committedLinks.contains(guard))) {
                committedLinks.add(nameOf(attempt));
                committed.add(labels.get(nameOf(attempt)));
                commit(attempt, ++time);
            } else {
                gateway.send(
                        new ToProcess.Denied(attempt.id(), attempt.number(), 7, Denial.of(Denial.Reason.ABANDONED)));
            }
        }
        inFlight.clear();
    }

    private static Guard nameOf(Attempt attempt) {
        return new Guard.Follows(attempt.id(), attempt.number());
    }
}
