package dev.hawser.server.store.leader;

import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.KeeperRounds;
import dev.hawser.server.peers.KeeperRounds.Asker;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.feed.FeedTail;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's rules for time rounds, one by one. The test plays the keepers, which are 11, 12 and 13. */
class LeaderRoundsTest {
    private static final List<Integer> KEEPERS = List.of(11, 12, 13);
    private static final long FAR_AHEAD = 60_000_000;

    private final ManualLoop loop = new ManualLoop();
    private final LoneServer server = new LoneServer();
    private final GroupContext context = server.contextOn(loop);
    private final ScriptedGroup group = new ScriptedGroup();
    private final NotingReplica replica = new NotingReplica();
    private final List<ToLane.Voted> votes = new ArrayList<>();
    private final List<ToLane.RoundEnded> ended = new ArrayList<>();
    private final List<ToServer> others = new ArrayList<>();
    private final List<ToServer.AskTime> questions = new ArrayList<>();
    private Leader leader;
    private int term;
    private int epoch = 1;

    LeaderRoundsTest() {
        server.setStoreSet(StoreSet.first(KEEPERS));
        server.tapServers((to, parcel) -> {
            var in = new ByteReader(parcel);
            for (in.readLong(); in.hasMore(); ) {
                ToServer message = ToServer.read(in);
                if (message instanceof ToServer.AskTime ask) {
                    questions.add(ask);
                } else {
                    others.add(message);
                }
            }
        });
        context.courier().open(Mailbox.Kind.LANE, 0, ToLane::read, (from, message) -> {
            if (message instanceof ToLane.Voted voted) {
                votes.add(voted);
            } else if (message instanceof ToLane.RoundEnded round) {
                ended.add(round);
            }
        });
        leader = lead();
        answerAll();
    }

    @Test
    void anAttemptWaitsForAMajorityOfARoundThatBeganAfterItCame() {
        leader.handle(LoneServer.ID, new ToGroup.AskRound(0, 1, 0));
        ToServer.AskTime earlier = latestQuestion();
        submit(newWrite(), 1);

        answer(earlier, 0, 11, 12, 13);
        answer(latestQuestion(), FAR_AHEAD, 11);
        assertThat(replica.proposed).isEmpty();
        answer(latestQuestion(), 0, 12);
        replicate();
        answerAll();

        assertThat(toldTime()).isGreaterThan(FAR_AHEAD);
    }

    @Test
    void soDoesOneThatHasATurnUnlessItNamesARound() {
        Attempt attempt = newWrite();
        leader.handle(
                LoneServer.ID,
                new ToGroup.QueueForTurn(
                        0,
                        attempt.id(),
                        1,
                        1,
                        ToGroup.QueueForTurn.Scope.ONE_GROUP,
                        false,
                        100_000,
                        1_000_000,
                        100_000,
                        "",
                        Claim.of(attempt)));
        loop.settle();
        submit(attempt, 1);
        assertThat(replica.proposed).isEmpty();

        submitWithRound(attempt, 1);
        assertThat(replica.proposed).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aVoteWaitsUntilAMajorityHaveItsTime(int groups) {
        submitWithRound(newWrite(), groups);
        replicate();
        ToServer.AskTime telling = latestQuestion();
        answer(telling, 0, 11);
        assertThat(votes).isEmpty();

        answer(telling, 0, 13);

        assertThat(toldTime()).isPositive().isLessThanOrEqualTo(telling.time());
    }

    /** The keepers may have lost that time, and have caught up from a log that had nothing as high. */
    @Test
    void aRoundTellsNothingForABatchThatWasProposedAfterIt() {
        var batch = new AtomicLong(1);
        var rounds =
                new KeeperRounds(0, loop, context.courier(), context.clock(), server, Silence.SHIPPED, new Asker() {
                    @Override
                    public int oldestStoreSet() {
                        return 1;
                    }

                    @Override
                    public long latestBatch() {
                        return batch.get();
                    }
                });
        List<String> told = new ArrayList<>();
        Runnable answers = () -> {
            ToServer.AskTime ask = latestQuestion();
            var kept = new ToLane.TimeKept(ask.round(), ask.time(), 0, ToLane.TimeKept.EVERY_VERSION, 0);
            KEEPERS.forEach(keeper -> rounds.take(List.of(LoneServer.ID, keeper), kept));
        };
        rounds.tell(900, 1, () -> told.add("a proposal that is then aborted"));
        answers.run();

        rounds.tell(800, batch.incrementAndGet(), () -> told.add("a commit whose stamp lags"));

        assertThat(told).hasSize(1);
        answers.run();
        assertThat(told).hasSize(2);
    }

    @Test
    void aNewLeaderHasToldNothingAndTakesNoAnswerToItsPredecessor() {
        Attempt attempt = newWrite();
        submitWithRound(attempt, 1);
        replicate();
        answerAll();
        for (int order = 1; order <= 8; order++) {
            leader.handle(LoneServer.ID, new ToGroup.AskRound(0, order, 0));
            answerAll();
        }
        List<ToServer.AskTime> ofPredecessor = questions.stream().distinct().toList();
        votes.clear();
        leader.stop();
        leader = lead();
        submitWithRound(attempt, 1);
        for (ToServer.AskTime late : ofPredecessor) {
            loop.passMillis(2);
            answer(late, 0, 11, 12, 13);
        }
        assertThat(votes).isEmpty();

        answerAll();
        assertThat(toldTime()).isPositive();
    }

    @Test
    void anAnswerDoesNotCountBesideOneOfANewEpoch() {
        submitWithRound(newWrite(), 1);
        replicate();
        ToServer.AskTime telling = latestQuestion();
        answer(telling, 0, 11);
        epoch++;
        answer(telling, 0, 12);

        assertThat(votes).isEmpty();
    }

    @Test
    void theHighestTimeIsGivenOnlyAfterTheBatchesThatWereUnderWay() {
        submitWithRound(newWrite(), 1);
        leader.handle(LoneServer.ID, new ToGroup.AskHighestTime(7, 0));
        replicate();
        answerAll();

        assertThat(others)
                .filteredOn(ToServer.HighestTime.class::isInstance)
                .singleElement()
                .matches(answer -> ((ToServer.HighestTime) answer).time() >= toldTime());
    }

    @Test
    void onceTheLogHasALaterSetNoOlderRoundCounts() {
        submitWithRound(newWrite(), 1);
        leader.handle(LoneServer.ID, new ToGroup.AskHighestTime(7, 2));
        replicate();
        answerAll();
        assertThat(votes).isEmpty();

        server.setStoreSet(new StoreSet(2, KEEPERS, List.of(11, 12, 13, 14), 1, 0));
        loop.passMillis(100);
        answer(latestQuestion(), 0, 11, 12, 13);
        assertThat(toldTime()).isPositive();
    }

    @Test
    void norDoesWhatWasToldInOne() {
        Attempt attempt = newWrite();
        submitWithRound(attempt, 1);
        replicate();
        answerAll();
        votes.clear();

        server.setStoreSet(new StoreSet(3, List.of(14), List.of(14), 2, 0));
        submit(attempt, 1, 3);

        assertThat(votes).isEmpty();
    }

    @Test
    void anAttemptComesAfterTheTimeThatASetHasCarried() {
        server.setStoreSet(new StoreSet(3, KEEPERS, KEEPERS, 2, FAR_AHEAD));
        submit(newWrite(), 1);
        answerAll();
        replicate();
        answerAll();

        assertThat(toldTime()).isGreaterThan(FAR_AHEAD);
    }

    /** This leader may have been deposed since it told that time, and the keepers have then caught up from another. */
    @Test
    void aLanesOrderGetsANewRoundThoughAHigherTimeHasBeenTold() {
        submitWithRound(newWrite(), 1);
        replicate();
        answerAll();

        leader.handle(LoneServer.ID, new ToGroup.AskRound(0, 1, toldTime() - 1));
        loop.passMillis(2);
        assertThat(ended).isEmpty();

        answer(latestQuestion(), FAR_AHEAD, 11, 12);
        assertThat(ended).containsExactly(new ToLane.RoundEnded(1, FAR_AHEAD, 1));
    }

    @Test
    void withoutKeepersItTurnsAttemptsBackAndSaysSo() {
        submit(newWrite(), 1);
        loop.passMillis(2_200);
        replicate();

        assertThat(votes).singleElement().matches(voted -> voted.vote() instanceof Vote.No);
        assertThat(context.memory().takenBytes()).isZero();
        assertThat(others).anyMatch(word -> word instanceof ToServer.Leading leading && leading.lacksKeepers());
    }

    @Test
    void aSoleGroupAsksNobody() {
        server.setStoreSet(StoreSet.first(List.of()));
        questions.clear();
        submit(newWrite(), 1);
        replicate();
        loop.passMillis(3_000);

        assertThat(votes).singleElement().matches(voted -> voted.vote() instanceof Vote.Committed);
        assertThat(questions).isEmpty();
    }

    private Leader lead() {
        var next = new Leader(context, group.state(), new FeedTail(1 << 10), replica, ++term);
        leader = next;
        next.start();
        loop.passMillis(60);
        replicate();
        return next;
    }

    private Attempt newWrite() {
        return group.attempt(put(Key.of("box")));
    }

    private void submit(Attempt attempt, int groups) {
        submit(attempt, groups, ToGroup.Ordered.NO_ROUND);
    }

    private void submitWithRound(Attempt attempt, int groups) {
        submit(attempt, groups, 1);
    }

    private void submit(Attempt attempt, int groups, int storeSet) {
        List<Integer> all = List.of(1, 2).subList(0, groups);
        leader.handle(
                LoneServer.ID, new ToGroup.Validate(0, all, attempt, false, List.of(), 0, storeSet, Author.UNKNOWN));
        loop.settle();
    }

    private ToServer.AskTime latestQuestion() {
        loop.passMillis(2);
        return questions.get(questions.size() - 1);
    }

    private void answer(ToServer.AskTime ask, long highest, int... keepers) {
        for (int keeper : keepers) {
            var kept = new ToLane.TimeKept(
                    ask.round(), Math.max(highest, ask.time()), epoch, ToLane.TimeKept.EVERY_VERSION, 0);
            leader.handle(keeper, new ToGroup.TimeKept(List.of(LoneServer.ID, keeper), kept));
        }
        loop.settle();
    }

    /** Each keeper's first answer begins the rounds afresh, so it takes a few. */
    private void answerAll() {
        for (int round = 0; round < 4; round++) {
            answer(latestQuestion(), 0, 11, 12, 13);
        }
    }

    private void replicate() {
        for (loop.settle(); !replica.proposed.isEmpty(); loop.settle()) {
            leader.onApplied(Applier.apply(group.state(), group.state().index() + 1, replica.proposed.remove()));
        }
    }

    private long toldTime() {
        assertThat(votes).singleElement().matches(voted -> voted.storeSet() == ToLane.Voted.TOLD);
        return votes.get(0).votedTime();
    }
}
