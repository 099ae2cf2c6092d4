package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Refused;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToGroup.Validate;
import dev.hawser.server.peers.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What one session, or one identity, can take of a gateway. */
class LimitsTest {
    private final Scene scene = new Scene(GatewaySettings.DEFAULT.withLimits(8, 20_000, 40_000));
    private final ScriptedProcess process = scene.process(scene.yard);

    @Test
    void anIdentityLeavesAQuarterOfTheSessionsToOthers() {
        scene.identities.put("greedy", new Identity("greedy", 1, Identity.FOREVER, List.of()));
        scene.identities.put("modest", new Identity("modest", 2, Identity.FOREVER, List.of()));
        List<ScriptedProcess> taken =
                IntStream.range(0, 5).mapToObj(i -> scene.processAs("greedy")).toList();
        assertThat(taken).noneMatch(ScriptedProcess::isClosed);

        assertThat(scene.processAs("greedy").goodbye()).isEqualTo(Code.TRY_ELSEWHERE);
        assertThat(scene.processAs("modest").isClosed()).isFalse();
        taken.get(0).disconnect();
        assertThat(scene.processAs("greedy").goodbye())
                .as("the last quarter begins at six sessions, whoever has them")
                .isEqualTo(Code.TRY_ELSEWHERE);
        taken.get(1).disconnect();
        assertThat(scene.processAs("greedy").isClosed()).isFalse();
    }

    @Test
    void opensThatWaitAreLimitedEvenIfTheyHaveNoShares() {
        process.congest();
        for (int request = 0; request < 5_000; request++) {
            process.say(new ToGateway.Reopen(request, List.of(), List.of()));
        }

        assertThat(process.take(ToProcess.Failed.class))
                .hasSize(5_000 - 4_096)
                .allMatch(failed -> failed.problem().code() == Code.OVERLOADED);
    }

    @Test
    void messagesThatWalkThroughManySharesAreTakenAFewAtATime() {
        ScriptedProcess wide = wideProcess(scene, "", manyShares());

        wide.say(LongStream.rangeClosed(1, 2_000).mapToObj(ToGateway.Probe::new).toArray(ToGateway[]::new));
        List<ToProcess.Pulse> pulses = new ArrayList<>(wide.take(ToProcess.Pulse.class));
        assertThat(pulses.size()).isLessThan(500);

        scene.runMillis(2_000);
        pulses.addAll(wide.take(ToProcess.Pulse.class));
        assertThat(pulses.stream().map(ToProcess.Pulse::probe).filter(probe -> probe > 0))
                .hasSize(2_000)
                .isSorted();
        assertThat(wide.isRead()).isTrue();
    }

    @Test
    void packetsThatWaitThroughARestAreLimitedForTheIdentity() {
        scene.heap.shareWorkWith(List.of(new Heap(16 << 20, true, 0).room()));
        scene.identities.put(
                "reader", new Identity("reader", 1, Identity.FOREVER, List.of(new Grant(Right.READ, "*"))));
        List<Integer> ids = manyShares();
        List<ScriptedProcess> readers = IntStream.range(0, 3)
                .mapToObj(i -> wideProcess(scene, "reader", ids))
                .toList();

        readers.forEach(reader -> reader.say(probesAndThen(1_000, padding(1 << 20))));

        assertThat(readers).extracting(ScriptedProcess::isClosed).containsExactly(false, true, true);
        assertThat(readers.get(1).goodbye()).isEqualTo(Code.TRY_ELSEWHERE);

        scene.runMillis(1_000);
        readers.get(0).say(probesAndThen(1_000, padding(1 << 20)));
        assertThat(readers.get(0).isClosed())
                .as("after its first packet was taken")
                .isFalse();

        readers.get(0).disconnect();
        ScriptedProcess next = wideProcess(scene, "reader", ids);
        next.say(probesAndThen(1_000, padding(1 << 20)));
        assertThat(next.isClosed())
                .as("after the session with the room has gone")
                .isFalse();
    }

    @Test
    void aBulkLoadKeepsItsSessionThoughItsPacketHasNoRoomToWait() {
        scene.heap.shareWorkWith(List.of(new Heap(16 << 20, true, 0).room()));
        ScriptedProcess loader = wideProcess(scene, "", manyShares());

        for (int packet = 1; packet <= 4; packet++) {
            // The rest begins at about the 400th probe.
            loader.say(probesAndThen(500, padding(3 << 20)));
            assertThat(loader.isRead()).isFalse();
            scene.runMillis(500);
        }

        assertThat(loader.isClosed()).isFalse();
        assertThat(loader.take(ToProcess.Pulse.class))
                .filteredOn(pulse -> pulse.probe() > 0)
                .hasSize(2_000);
    }

    @Test
    void anIdentityCannotFillAHeapByOpeningManySharesInManySessions() {
        var small = new Scene(GatewaySettings.DEFAULT, new Heap(2 << 20, true, 0));
        List<Grant> all = List.of(new Grant(Right.READ, "*"));
        small.identities.put("greedy", new Identity("greedy", 1, Identity.FOREVER, all));
        small.identities.put("other", new Identity("other", 2, Identity.FOREVER, all));
        ShareEntry[] shares = IntStream.range(0, 1_000)
                .mapToObj(i -> small.catalog.add("share " + i, 1))
                .toArray(ShareEntry[]::new);
        List<Integer> ids = Arrays.stream(shares).map(ShareEntry::id).toList();

        List<ScriptedProcess> greedy = IntStream.range(0, 10)
                .mapToObj(i -> wideProcess(small, "greedy", ids))
                .toList();
        assertThat(greedy.get(0).isClosed()).isFalse();
        assertThat(greedy.get(9).goodbye()).isEqualTo(Code.TRY_ELSEWHERE);

        ScriptedProcess modest = small.processAs("greedy", small.yard);
        modest.askToOpen(shares);
        small.settle();
        assertThat(modest.takeOne(ToProcess.Failed.class).problem().code()).isEqualTo(Code.OVERLOADED);
        assertThat(wideProcess(small, "other", ids).isClosed()).isFalse();

        greedy.get(0).disconnect();
        greedy.get(1).disconnect();
        assertThat(wideProcess(small, "greedy", ids).isClosed()).isFalse();
    }

    private List<Integer> manyShares() {
        return IntStream.range(0, 2_000)
                .mapToObj(i -> scene.catalog.add("share " + i, 1).id())
                .toList();
    }

    private static ScriptedProcess wideProcess(Scene scene, String token, List<Integer> ids) {
        var wide = new ScriptedProcess(scene);
        wide.stopProbing();
        wide.appliesFrames = false;
        wide.say(new ToGateway.Hello(ToGateway.VERSION, 0, token, Scene.START, ids));
        return wide;
    }

    private static ToGateway[] probesAndThen(int probes, ToGateway last) {
        return IntStream.rangeClosed(1, probes + 1)
                .mapToObj(number -> number <= probes ? new ToGateway.Probe(number) : last)
                .toArray(ToGateway[]::new);
    }

    private static ToGateway padding(int bytes) {
        return new ToGateway.MayMove(List.of("x".repeat(bytes)));
    }

    @Test
    void aSessionDoesNotKeepAnOrderForWhichItHasGivenATicket() {
        scene.catalog.givesTickets = true;
        process.say(new ToGateway.Admin(1, "drain", "x".repeat(1 << 20)));
        process.takeOne(ToProcess.Ticket.class);

        for (int tries = 0; tries < 10 && scene.catalog.lastArguments.get() != null; tries++) {
            System.gc();
        }

        assertThat(scene.catalog.lastArguments.get() == null).as("collected").isTrue();
        assertThat(process.isClosed()).isFalse();
    }

    @Test
    void aHugeTokenDoesNotWaitForItsCheck() {
        String huge = "x".repeat(100_000);
        scene.identities.put(huge, Identity.UNRESTRICTED);

        process.say(new ToGateway.Renew(""), new ToGateway.Renew(huge));

        assertThat(process.goodbye()).isEqualTo(Code.UNAUTHENTICATED);
    }

    @Test
    void aNameThatNoShareCanHaveIsNotQuoted() {
        scene.identities.put("nobody", new Identity("nobody", 1, Identity.FOREVER, List.of()));
        ScriptedProcess nobody = scene.processAs("nobody");
        String name = "x".repeat(100_000);

        nobody.say(new ToGateway.Open(1, List.of(name), false), new ToGateway.Locate(2, name));

        assertThat(nobody.take(ToProcess.Failed.class)).hasSize(2);
        assertThat(nobody.bytesReceived).isLessThan(1_000);
    }

    @Test
    void repliesThatAreNotReadAreLimitedForTheIdentityAndThoseThatAreReadAreNot() {
        IntStream.range(0, 10_000).forEach(i -> scene.catalog.add("x".repeat(194) + i, 1));
        var all = List.of(new Grant(Right.READ, "*"));
        scene.identities.put("deaf", new Identity("deaf", 1, Identity.FOREVER, all));
        scene.identities.put("keen", new Identity("keen", 2, Identity.FOREVER, all));
        ToGateway[] lists = IntStream.range(0, 14)
                .mapToObj(request -> new ToGateway.ListShares(request, ""))
                .toArray(ToGateway[]::new);
        List<ScriptedProcess> deaf = List.of(scene.processAs("deaf"), scene.processAs("deaf"), scene.processAs("deaf"));
        for (ScriptedProcess session : deaf) {
            session.congest();
            session.say(lists);
        }
        assertThat(deaf).extracting(ScriptedProcess::isClosed).containsExactly(false, false, true);

        ScriptedProcess keen = scene.processAs("keen");
        for (int round = 0; round < 3; round++) {
            keen.congest();
            keen.say(lists);
            keen.drain();
            assertThat(keen.take(ToProcess.ShareNames.class)).hasSize(lists.length);
            keen.packets.clear();
        }
        assertThat(keen.isClosed()).isFalse();
    }

    @Test
    void identitiesTogetherCannotTakeTheLastSessions() {
        List.of(1, 2, 3)
                .forEach(owner -> scene.identities.put(
                        "user " + owner, new Identity("user", owner, Identity.FOREVER, List.of())));
        IntStream.range(0, 8).forEach(i -> scene.processAs("user " + (1 + i % 2)));

        assertThat(scene.processAs("user 3").isClosed()).isFalse();
    }

    @Test
    void identitiesWithManySessionsCannotTakeALanesLastRoomForWork() {
        var budget = new Budget(1_000, 1_000, new MemoryBudget(1 << 20));
        for (int session = 0; session < 100; session++) {
            Budget.Account greedy = budget.newAccount(new Identity("greedy", session % 2, Identity.FOREVER, List.of()));
            IntStream.range(0, 1_000).forEach(i -> greedy.tryTake(1));
        }

        assertThat(budget.newAccount(new Identity("modest", 2, Identity.FOREVER, List.of()))
                        .tryTake(1))
                .isTrue();
    }

    @Test
    void largeAttemptsOfOneIdentityLeaveRoomForItsSmallOnesAndForOthersLargeOnes() {
        var roomy = new Scene();
        List<Grant> everything = List.of(new Grant(Right.WRITE, "*"));
        roomy.identities.put("greedy", new Identity("greedy", 1, Identity.FOREVER, everything));
        roomy.identities.put("other", new Identity("other", 2, Identity.FOREVER, everything));
        List<Span> reads = Collections.nCopies(240_000, Key.of("abc"));
        List<Part> large = List.of(new Part(roomy.yard.id(), reads, List.of(), List.of(Scene.set("k", 1))));
        List<ScriptedProcess> greedy = IntStream.range(0, 12)
                .mapToObj(i -> roomy.processAs("greedy", roomy.yard))
                .toList();
        ScriptedProcess modest = roomy.processAs("greedy", roomy.yard);
        ScriptedProcess other = roomy.processAs("other", roomy.yard);

        greedy.forEach(one -> one.say(new ToGateway.Submit(new Attempt(roomy.newId(1), 1, 0, Scene.START, 0, large))));
        modest.say(new ToGateway.Submit(roomy.attempt(roomy.newId(1), roomy.yard)));
        other.say(new ToGateway.Submit(new Attempt(roomy.newId(2), 1, 0, Scene.START, 0, large)));

        assertThat(greedy.stream().flatMap(one -> one.take(Refused.class).stream()))
                .hasSize(8)
                .allMatch(refused -> refused.problem().code() == Code.OVERLOADED);
        assertThat(roomy.first.take(Validate.class))
                .extracting(validate -> validate.attempt().id().owner())
                .containsExactly(1L, 1L, 1L, 1L, 1L, 2L);
    }

    @Test
    void inventedOriginsRunOutWhileKnownOnesAndNewcomersGoOn() {
        scene.submit(process, scene.yard);
        for (int origin = 100; origin < 10_200; origin++) {
            process.say(new ToGateway.Submit(scene.attempt(new TxId(0, origin, 1), scene.yard)));
        }
        assertThat(process.take(Refused.class))
                .hasSize(97)
                .allMatch(refused -> refused.problem().code() == Code.OVERLOADED);
        List<Validate> sent = scene.first.take(Validate.class);

        process.say(new ToGateway.Submit(scene.attempt(new TxId(0, 10_100, 2), scene.yard)));
        scene.submit(scene.process(scene.yard), scene.yard);
        assertThat(process.take(Refused.class)).isEmpty();
        assertThat(scene.first.take(Validate.class)).hasSize(1);

        // The known origin's attempt waits behind those that the lane has held back.
        List<TxId> voted = new ArrayList<>();
        for (; !sent.isEmpty(); sent = scene.first.take(Validate.class)) {
            for (Validate validate : sent) {
                scene.first.vote(validate.attempt(), new Vote.Committed(Scene.START));
                voted.add(validate.attempt().id());
            }
            scene.runMillis(1);
        }
        assertThat(voted).contains(new TxId(0, 10_100, 2));
    }

    @Test
    void aSessionGetsAnOriginNowAndThenThoughItsIdentitysRationIsUsedUp() {
        ScriptedProcess glutton = scene.process(scene.yard);
        for (int origin = 1; origin <= 4; origin++) {
            process.say(new ToGateway.Submit(scene.attempt(new TxId(0, origin, 1), scene.yard)));
        }
        scene.runMillis(5_000);
        for (int origin = 100; origin < 10_200; origin++) {
            glutton.say(new ToGateway.Submit(scene.attempt(new TxId(0, origin, 1), scene.yard)));
        }
        process.take(Refused.class);

        process.say(new ToGateway.Submit(scene.attempt(new TxId(0, 5, 1), scene.yard)));
        process.say(new ToGateway.Submit(scene.attempt(new TxId(0, 6, 1), scene.yard)));

        assertThat(process.take(Refused.class))
                .extracting(refused -> refused.id().origin())
                .containsExactly(6L);
    }

    @Test
    void anIdentityThatMayWriteNothingLeavesFewFencesHoweverOftenItConnects() {
        scene.identities.put(
                "stranger", new Identity("stranger", 5, Identity.FOREVER, List.of(new Grant(Right.READ, "*"))));
        int refused = 0;
        for (int session = 0; session < 1_000; session++) {
            ScriptedProcess stranger = scene.processAs("stranger");
            stranger.say(new ToGateway.Resolve(1, new TxId(5, 100 + session, 1)));
            refused += stranger.take(ToProcess.Failed.class).size();
            stranger.disconnect();
        }
        assertThat(refused).isGreaterThan(700);

        scene.runMillis(10_000);
        ScriptedProcess later = scene.processAs("stranger");
        later.say(new ToGateway.Resolve(1, new TxId(5, 7, 1)));
        assertThat(later.take(ToProcess.Failed.class)).isEmpty();
    }

    @Test
    void anIdentityThatMayWriteNothingCannotFillAHeapThatIsNearlyFull() {
        scene.heap.setClusterLevel(Heap.Level.NEARLY_FULL);

        assertThat(fencesSent("stranger", 5, Right.READ, 5)).hasSizeBetween(1, 10);
        assertThat(resolvesTaken("crane", 6, Right.WRITE)).isEqualTo(300);
    }

    @Test
    void oneWriterCannotUseUpTheRoomThatIsLeftForEverybodysResolves() {
        scene.heap.setClusterLevel(Heap.Level.ONLY_RESOLVES);

        assertThat(resolvesTaken("greedy", 5, Right.WRITE)).isBetween(1, 10);
        assertThat(resolvesTaken("crane", 6, Right.WRITE)).isPositive();
        assertThat(resolvesTaken("operator", 7, Right.ADMIN)).isEqualTo(300);
    }

    @Test
    void anAdminCanResolveAFewIdsHoweverFullTheHeapsAre() {
        scene.heap.setClusterLevel(Heap.Level.CLOSED);

        assertThat(resolvesTaken("crane", 6, Right.WRITE)).isZero();
        assertThat(resolvesTaken("operator", 7, Right.ADMIN)).isBetween(1, 10);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXHAUSTED", "ONLY_RESOLVES", "CLOSED"})
    void aWriterCanResolveAllItsOwnIdsHoweverFullTheHeapsAre(Heap.Level level) {
        scene.heap.setClusterLevel(level);

        assertThat(fencesSent("crane", 6, Right.WRITE, 6)).hasSize(300);
    }

    @Test
    void aProcessIsToldOnceWhenItsCommitsMustBeSmaller() {
        scene.heap.shareWorkWith(List.of(new Heap(16 << 20, true, 0).room()));

        scene.runMillis(1_000);

        assertThat(process.takeOne(ToProcess.CommitLimit.class).bytes()).isEqualTo(3 << 20);
    }

    @Test
    void nobodyShutsTheOlderIdsOfAnotherIdentity() {
        scene.heap.setClusterLevel(Heap.Level.CLOSED);

        assertThat(fencesSent("operator", 7, Right.ADMIN, 6)).isNotEmpty().noneMatch(ToGroup.Fence::isWide);
    }

    /** Counts those of the identity's resolves of which the groups must keep a record. */
    private int resolvesTaken(String name, int owner, Right right) {
        return (int) fencesSent(name, owner, right, owner).stream()
                .filter(fence -> !fence.isWide())
                .count();
    }

    /** Has a new identity ask about 300 ids, each in a session of its own. */
    private List<ToGroup.Fence> fencesSent(String name, int owner, Right right, int ownerOfIds) {
        scene.identities.put(name, new Identity(name, owner, Identity.FOREVER, List.of(new Grant(right, "*"))));
        for (int session = 0; session < 300; session++) {
            ScriptedProcess asker = scene.processAs(name);
            asker.say(new ToGateway.Resolve(1, new TxId(ownerOfIds, 100 + session, 1)));
            asker.disconnect();
        }
        return scene.first.take(ToGroup.Fence.class);
    }

    @Test
    void aSessionIsNotReadForAWhileAfterAHugePacket() {
        List<Span> reads = IntStream.range(0, 200_000)
                .<Span>mapToObj(key -> Key.of(Integer.toString(1_000_000 + key)))
                .toList();
        var part = new Part(scene.yard.id(), reads, List.of(), List.of());
        process.say(new ToGateway.Submit(new Attempt(scene.newId(0), 1, 0, Scene.START, 0, List.of(part))));

        scene.runMillis(180);
        assertThat(process.isRead()).isFalse();
        scene.runMillis(120);
        assertThat(process.isRead()).isTrue();
        assertThat(process.isClosed()).isFalse();
    }

    @Test
    void aPacketOfMoreItemsThanAnAttemptMayHaveCostsTheSession() {
        List<Span> reads = Collections.nCopies(250_000, Key.of("slot"));
        var part = new Part(scene.yard.id(), reads, List.of(), List.of());
        process.say(new ToGateway.Submit(new Attempt(scene.newId(0), 1, 0, Scene.START, 0, List.of(part))));

        assertThat(process.goodbye()).isEqualTo(Code.MALFORMED);
    }

    @Test
    void aPacketOfEndlessTinyMessagesCostsTheSession() {
        var closes = new ToGateway[70_000];
        Arrays.fill(closes, new ToGateway.Close(99));
        process.say(closes);
        assertThat(process.goodbye()).isEqualTo(Code.MALFORMED);
    }

    @Test
    void aSlowUploadIsNotSilence() {
        process.stopProbing();
        for (int second = 0; second < 30; second++) {
            process.sendPartOfAPacket();
            scene.runMillis(1_000);
        }
        assertThat(process.isClosed()).isFalse();
    }

    @Test
    void whatPilesUpInAStallIsNotTakenForOverload() {
        var seen = new LinkedHashSet<TxId>();
        Deque<Attempt> queue = new ArrayDeque<>();
        for (int millis = 0; millis < 3_000; millis++) {
            scene.submit(process, scene.yard);
            for (Validate validate : scene.first.take(Validate.class)) {
                if (seen.add(validate.attempt().id())) {
                    queue.add(validate.attempt());
                }
            }
            for (int served = 0; served < 4 && millis >= 950 && !queue.isEmpty(); served++) {
                scene.first.vote(queue.remove(), new Vote.Committed(Scene.START));
            }
            scene.runMillis(1);
        }
        assertThat(process.take(Refused.class)).isEmpty();
    }

    @Test
    void aSlowSpellAtTheUsualLoadIsNotTakenForOverloadUnlessItLasts() {
        assertOnlyALastingSpellRefuses(15_000);
    }

    @Test
    void andSevenSecondsAreLongEnough() {
        assertOnlyALastingSpellRefuses(7_000);
    }

    private void assertOnlyALastingSpellRefuses(int lastingMillis) {
        var group = new QueueingGroup();
        group.takeAnAttemptEachMilli(1_000, 1_000);
        group.takeAnAttemptEachMilli(3_000, 250);
        group.takeAnAttemptEachMilli(2_000, 4_000);
        assertThat(process.take(Refused.class)).isEmpty();

        group.takeAnAttemptEachMilli(lastingMillis, 250);
        assertThat(process.take(Refused.class)).isNotEmpty();
    }

    @Test
    void aQueueThatWouldOutlastADeadlineTakesNoMoreUntilItIsShorter() {
        var group = new QueueingGroup();
        group.takeAnAttemptEachMilli(6_000, 250);
        assertThat(process.take(Refused.class)).isEmpty();

        group.takeAnAttemptEachMilli(2_000, 250);
        assertThat(process.take(Refused.class)).isNotEmpty();

        group.takeAnAttemptEachMilli(1_000, 2_000);
        process.take(Refused.class);
        group.takeAnAttemptEachMilli(3_000, 2_000);
        assertThat(process.take(Refused.class)).isEmpty();
    }

    /** The first group, voting on attempts in the order of their arrival. */
    private final class QueueingGroup {
        private final Set<TxId> seen = new HashSet<>();
        private final Deque<Attempt> queue = new ArrayDeque<>();

        void takeAnAttemptEachMilli(int forMillis, int votesPerSecond) {
            for (int millis = 0; millis < forMillis; millis++) {
                scene.submit(process, scene.yard);
                for (Validate validate : scene.first.take(Validate.class)) {
                    if (seen.add(validate.attempt().id())) {
                        queue.add(validate.attempt());
                    }
                }
                scene.first.take(ToGroup.class);
                int due = (millis + 1) * votesPerSecond / 1_000 - millis * votesPerSecond / 1_000;
                for (int served = 0; served < due && !queue.isEmpty(); served++) {
                    scene.first.vote(queue.remove(), new Vote.Committed(Scene.START));
                }
                scene.runMillis(1);
            }
        }
    }
}
