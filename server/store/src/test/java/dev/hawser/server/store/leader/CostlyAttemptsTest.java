package dev.hawser.server.store.leader;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.feed.FeedTail;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a leader keeps out of its log, its memory and its queues for turns. */
class CostlyAttemptsTest {
    private static final Key BIG = Key.of("big");
    private static final Guard UNSEALED = new Guard.Matches(BIG, Fields.of("seal", new byte[0]));

    private final ManualLoop loop = new ManualLoop();
    private final GroupContext context = new LoneServer().withSoleGroup().contextOn(loop);
    private final ScriptedGroup group = new ScriptedGroup();
    private final NotingReplica replica = new NotingReplica();
    private final Leader leader;
    private final List<Command> logged = new ArrayList<>();
    private final List<ToLane> heard = new ArrayList<>();

    CostlyAttemptsTest() {
        group.commit(group.attempt(new Change.Put(BIG, Fields.of("cargo", new byte[1_000_000]))));
        context.courier().open(Mailbox.Kind.LANE, 0, ToLane::read, (from, message) -> heard.add(message));
        leader = new Leader(context, group.state(), new FeedTail(1 << 10), replica, 1);
        leader.start();
        loop.passMillis(50);
        replicate();
    }

    @Test
    void anAttemptThatCostsTooMuchIsDeniedWithoutEnteringTheLog() {
        List<Object> steps = new ArrayList<>(Collections.nCopies(2_000, UNSEALED));
        steps.add(put(Key.of("x")));

        submit(group.attempt(steps.toArray()));
        loop.passMillis(5);
        replicate();

        assertThat(votes()).containsExactly(new Vote.No(new Denial(Denial.Reason.TOO_MUCH_WORK, SHARE, BIG)));
        assertThat(logged)
                .allMatch(effect -> effect instanceof Command.Deny
                        || effect instanceof Command.BeginEra
                        || effect instanceof Command.BeginHistory);
    }

    @Test
    void soIsOneThatOnlyReads() {
        check(group.attempt(Collections.nCopies(2_000, UNSEALED).toArray()));
        replicate();

        assertThat(votes()).containsExactly(new Vote.No(new Denial(Denial.Reason.TOO_MUCH_WORK, SHARE, BIG)));
    }

    @Test
    void ofACrowdThatOnlyReadsTheCostlyAreToldToTryAgainAndTheCheapPass() {
        IntStream.range(0, 500).forEach(count -> check(group.attempt(UNSEALED)));
        check(group.attempt(BIG));
        replicate();

        assertThat(votes().get(0)).isInstanceOf(Vote.Yes.class);
        assertThat(votes().get(499)).isEqualTo(new Vote.No(Denial.of(Denial.Reason.ABANDONED)));
        assertThat(votes().get(500)).isInstanceOf(Vote.Yes.class);
    }

    @Test
    void aTurnIsNotQueuedIfEachOfItsManyClaimsWouldBeComparedWithManyRanges() {
        for (int holder = 1; holder <= 1_000; holder++) {
            askForTurn(holder, List.of(KeyRange.withPrefix(Key.of("berth").plusLong(holder))));
        }
        askForTurn(1_001, keys(20_000));
        askForTurn(1_002, keys(20));
        loop.settle();

        assertThat(heard)
                .extracting(ready -> ((ToLane.TurnReady) ready).id().birth())
                .contains(1_002L)
                .doesNotContain(1_001L);
    }

    @Test
    void largeAttemptsBeyondTheBudgetAreLeftForTheirLanesToRepeatWhileSmallOnesPass() {
        Object[] reads = Collections.nCopies(240_000, Key.of("abc")).toArray();
        List<Attempt> large =
                Stream.generate(() -> group.attempt(reads)).limit(12).toList();
        Attempt small = group.attempt(put(BIG.successor()));

        large.subList(0, 2).forEach(this::check);
        large.subList(0, 2).forEach(this::check);
        large.subList(2, 12).forEach(this::submit);
        submit(small);
        replicate();

        assertThat(heard)
                .extracting(voted -> ((ToLane.Voted) voted).attempt().id().birth())
                .containsExactly(2L, 3L, 4L, 5L, small.id().birth());

        submit(large.get(11));
        replicate();
        assertThat(heard).hasSize(6);
    }

    @Test
    void aLeaderThatStopsGivesItsMemoryBack() {
        submit(group.attempt(put(BIG)));
        check(group.attempt(BIG));

        leader.stop();

        assertThat(context.memory().tryTake("the next leader", MemoryBudget.MOST_BYTES / 2))
                .isTrue();
    }

    private void submit(Attempt attempt) {
        leader.handle(
                LoneServer.ID, new ToGroup.Validate(0, List.of(1), attempt, false, List.of(), 0, 1, Author.UNKNOWN));
    }

    private void check(Attempt attempt) {
        leader.handle(
                LoneServer.ID,
                new ToGroup.Check(0, attempt, List.of(), new ToGroup.Check.Order(0, Integer.MAX_VALUE, false)));
    }

    private void askForTurn(long birth, List<Span> reads) {
        List<Claim> claims = reads.stream()
                .map(read -> new Claim(SHARE, read, Claim.Mode.READ))
                .toList();
        leader.handle(
                LoneServer.ID,
                new ToGroup.QueueForTurn(
                        0,
                        new TxId(0, 2, birth),
                        1,
                        birth,
                        ToGroup.QueueForTurn.Scope.ONE_GROUP,
                        false,
                        1_000,
                        1_000_000,
                        1_000,
                        "",
                        claims));
    }

    /** Applies batches until the leader proposes no more. */
    private void replicate() {
        for (loop.settle(); !replica.proposed.isEmpty(); loop.settle()) {
            byte[] batch = replica.proposed.remove();
            logged.addAll(Batch.decode(batch).effects());
            leader.onApplied(Applier.apply(group.state(), group.state().index() + 1, batch));
        }
    }

    private List<Vote> votes() {
        return heard.stream().map(voted -> ((ToLane.Voted) voted).vote()).toList();
    }

    private static List<Span> keys(int count) {
        return IntStream.range(0, count)
                .<Span>mapToObj(Key.of("slot")::plusLong)
                .toList();
    }
}
