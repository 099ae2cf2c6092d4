package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ApplierTest {
    private static final Key A = Key.of("a");
    private static final Key B = Key.of("b");
    private static final KeyRange A_TO_Z = new KeyRange(A, Key.of("z"));

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void anInsertOrADeleteInAScannedRangeIsAConflict() {
        Attempt beforeInsert = group.attempt(A_TO_Z, put(A));
        group.commit(group.attempt(put(B)));
        Attempt beforeDelete = group.attempt(A_TO_Z, put(A));
        assertDenied(group.commit(beforeInsert), Denial.Reason.CONFLICT);

        group.commit(group.attempt(new Change.Delete(B)));
        assertDenied(group.commit(beforeDelete), Denial.Reason.CONFLICT);
    }

    @Test
    void anAbsenceReadBeforeAForgottenDeleteIsTooOld() {
        Attempt old = group.attempt(B, put(A));
        group.commit(group.attempt(put(B)));
        group.commit(group.attempt(new Change.Delete(B)));
        group.apply(new Command.Forget(0, 0, group.state().last()));

        assertDenied(group.commit(old), Denial.Reason.SNAPSHOT_TOO_OLD);
    }

    @Test
    void aSecondCopyGetsTheFirstOnesVoteAndChangesNothing() {
        Attempt add = group.attempt(new Change.Add(A, 5));
        Vote first = group.commit(add);
        group.restartFromCheckpoint();

        assertThat(group.commit(add)).isEqualTo(first);
        assertThat(Counter.valueOf(group.state().share(SHARE).objectAt(A))).isEqualTo(5);
    }

    @Test
    void aPreparedWriterHoldsTheClosedTimeAndItsMarksAcrossARestart() {
        Attempt move = group.attempt(B, put(A));
        group.prepare(move);
        long held = group.state().closed().ofShare(SHARE);
        group.restartFromCheckpoint();

        assertDenied(group.commit(group.attempt(A, put(Key.of("c")))), Denial.Reason.BLOCKED);
        Attempt overwritesItsRead = group.attempt(put(B));
        assertThat(group.commit(overwritesItsRead)).as("waits, with no vote").isNull();
        assertThat(group.state().closed().ofShare(SHARE)).isEqualTo(held);

        group.apply(new Command.Commit(AttemptId.of(move), 1_000));
        assertThat(group.commit(overwritesItsRead))
                .isInstanceOfSatisfying(
                        Vote.Committed.class, vote -> assertThat(vote.time()).isGreaterThan(1_000));
    }

    @Test
    void anAddDoesNotWalkThroughThousandsThatArePrepared() {
        for (int i = 0; i < 3_000; i++) {
            group.prepare(group.attempt(new Change.Add(A, 1)));
        }

        assertThat(garbageOfPreparing(new Change.Add(A, 1))).isLessThan(garbageOfPreparing(put(B)) + 300_000);
    }

    /** Unlike the time that it takes, this does not depend on the machine. */
    private long garbageOfPreparing(Change change) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Attempt attempt = group.attempt(change);
        long before = threads.getCurrentThreadAllocatedBytes();
        group.prepare(attempt);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Test
    void aPreparedWriterHoldsOnlyTheSharesThatItWrites() {
        Attempt move = group.attempt(put(A));
        group.prepare(move);
        group.commit(group.attempt(put(B)));

        ClosedTimes closed = group.state().closed();
        assertThat(closed.ofShare(SHARE)).isLessThan(group.state().last());
        assertThat(closed.ofShare(SHARE + 1)).isEqualTo(group.state().last());
    }

    @Test
    void onceTheCommitsTimeIsKnownItsShareClosesUpToThat() {
        Attempt move = group.attempt(put(A));
        group.prepare(move);
        Vote vote = group.state().voteOn(AttemptId.of(move));
        group.apply(new Command.Raise(AttemptId.of(move), 1_000));
        group.commit(group.attempt(put(B)));
        group.restartFromCheckpoint();

        assertThat(group.state().closed().ofShare(SHARE))
                .isEqualTo(group.state().last());
        assertThat(group.state().voteOn(AttemptId.of(move))).isEqualTo(vote);
    }

    @Test
    void parkingFreesTheClosedTimeAndLeavesADoubtUntilTheDecision() {
        Attempt move = group.attempt(put(A));
        group.prepare(move);
        long proposal = group.state().closed().ofShare(SHARE) + 1;

        group.apply(new Command.Park(AttemptId.of(move)));
        assertThat(group.state().closed().ofShare(SHARE))
                .isEqualTo(group.state().last());
        assertThat(group.state().share(SHARE).objects().firstIn(Doubt.KEYS)).isNotNull();
        assertDenied(group.commit(group.attempt(put(A))), Denial.Reason.IN_DOUBT);

        group.apply(new Command.Commit(AttemptId.of(move), proposal));
        assertThat(group.state().share(SHARE).objects().firstIn(Doubt.KEYS)).isNull();
        assertThat(group.state().voteOn(AttemptId.of(move))).isEqualTo(new Vote.Committed(proposal));
    }

    @Test
    void theDoubtsOfAWideAttemptGrowOnlyAsItDoesAndLeaveOutNoShare() {
        List<Part> parts = IntStream.range(SHARE, SHARE + 2_000)
                .mapToObj(share -> (share - SHARE) % 2 == 0
                        ? new Part(share, List.of(), List.of(), List.of(put(A)))
                        : Part.mentionOf(share))
                .toList();
        var wide = new Attempt(new TxId(0, 1, 1), 1, 1, group.state().closed().lowest(), 0, parts);
        assertThat(group.prepare(wide)).isInstanceOf(Vote.Yes.class);

        group.apply(new Command.Park(
                AttemptId.of(wide),
                Objects.requireNonNull(group.state().undecided().get(AttemptId.of(wide)))
                        .isWide()));

        byte[] doubt = Objects.requireNonNull(group.state().share(SHARE).objectAt(Doubt.keyOf(wide.id(), 1)));
        assertThat(doubt).hasSizeLessThan(100);
        assertThat(parts)
                .filteredOn(Part::isEmpty)
                .allMatch(part -> Doubt.fromObject(doubt).mayAlsoWrite(part.share()));
        assertThat(Doubt.fromObject(doubt).mayAlsoWrite(SHARE + 2_000)).isFalse();
    }

    @Test
    void addsShareAMarkWhileEveryOutcomeKeepsTheBounds() {
        group.commit(group.attempt(new Change.Add(A, 2)));

        assertThat(group.prepare(takeOne())).isInstanceOf(Vote.Yes.class);
        assertThat(group.prepare(takeOne())).isInstanceOf(Vote.Yes.class);
        assertDenied(group.prepare(takeOne()), Denial.Reason.BLOCKED);
        assertDenied(group.prepare(group.attempt(new Change.Add(A, -1))), Denial.Reason.BLOCKED);
        assertThat(group.commit(group.attempt(new Change.Add(A, 1)))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void theAddsAndBoundsOfALargeAttemptCountTogether() {
        group.commit(group.attempt(new Change.Add(A, 150)));
        List<Object> steps = new ArrayList<>(Collections.nCopies(100, new Change.Add(A, -1)));
        steps.addAll(List.of(new Guard.Between(A, 100, 1_000), new Guard.Between(A, 0, 160), new Change.Add(B, 7)));
        assertThat(group.prepare(group.attempt(steps.toArray()))).isInstanceOf(Vote.Yes.class);

        assertDenied(group.prepare(group.attempt(new Change.Add(A, -51))), Denial.Reason.BLOCKED);
        assertDenied(
                group.prepare(group.attempt(
                        Collections.nCopies(110, new Change.Add(A, 1)).toArray())),
                Denial.Reason.BLOCKED);
        assertThat(group.prepare(group.attempt(new Change.Add(A, -50)))).isInstanceOf(Vote.Yes.class);
    }

    /** An outage can keep thousands undecided, each from another batch. */
    @Test
    void aPreparedAttemptDoesNotKeepItsBatchAlive() {
        ByteWriter out = new Batch.Header(1, 0, 1, 10, 0).write(new ByteWriter());
        new Command.Prepare(List.of(1, 2), group.attempt(put(A)), 11, Author.UNKNOWN).write(out);
        var batch = new WeakReference<>(applyAndReturn(out.takeArray()));

        System.gc();

        assertThat(batch.get()).isNull();
        assertDenied(group.prepare(group.attempt(put(A))), Denial.Reason.BLOCKED);
    }

    private byte[] applyAndReturn(byte[] batch) {
        Applier.apply(group.state(), 1, batch);
        return batch;
    }

    @Test
    void aBoundThatCannotHoldIsAFinalNo() {
        assertDenied(group.commit(takeOne()), Denial.Reason.OUT_OF_BOUNDS);
    }

    @Test
    void appendsShareAMarkOnlyWithEachOther() {
        group.prepare(group.attempt(new Write.Append(A, Fields.NONE)));

        assertThat(group.prepare(group.attempt(new Write.Append(A, Fields.NONE))))
                .isInstanceOf(Vote.Yes.class);
        assertDenied(group.prepare(group.attempt(put(A.plusLong(Long.MAX_VALUE)))), Denial.Reason.BLOCKED);
    }

    @Test
    void aFenceStopsWhatComesLaterButNeverOverridesAYes() {
        Attempt early = group.attempt(put(A));
        Attempt late = group.attempt(put(B));
        group.prepare(early);
        group.apply(new Command.Fence(early.id()));
        group.apply(new Command.Fence(late.id()));

        assertThat(group.state().findingOn(Question.about(early.id()), 1).finding())
                .isEqualTo(ToLane.Finding.UNDECIDED);
        assertThat(group.prepare(early)).isInstanceOf(Vote.Yes.class);
        assertDenied(group.commit(late), Denial.Reason.FENCED);
    }

    @Test
    void aFindingNamesTheMostGroupsThatWereExpectedUnlessAPastForceMayHaveLostSome() {
        Question question = Question.about(new TxId(0, 1, 1));
        group.apply(new Command.ExpectGroups(5));
        group.apply(new Command.ExpectGroups(4));
        group.restartFromCheckpoint();
        assertThat(group.state().findingOn(question, 1).mostGroups()).isEqualTo(5);

        group.replay(new ByteWriter().writeByte(40).writeLong(1).writeVarint(20_000));
        group.restartFromCheckpoint();

        assertThat(group.state().findingOn(question, 1).mostGroups()).isEqualTo(Integer.MAX_VALUE);

        group.apply(new Command.SettleGroups(3));
        group.restartFromCheckpoint();
        assertThat(group.state().findingOn(question, 1).mostGroups()).isEqualTo(3);
        assertThat(group.state().pastForces().exist()).isTrue();
    }

    @Test
    void aSnapshotFromTheFutureIsDeniedAndMovesNoClock() {
        var future = new Attempt(
                new TxId(0, 1, 1), 1, 1, 1L << 50, 0, group.attempt(put(A)).parts());

        assertDenied(group.commit(future), Denial.Reason.IMPOSSIBLE_TIME);
        assertThat(group.state().last()).isLessThan(100);
    }

    private Attempt takeOne() {
        return group.attempt(new Guard.Between(A, 1, Long.MAX_VALUE), new Change.Add(A, -1));
    }

    private static void assertDenied(@Nullable Vote vote, Denial.Reason reason) {
        assertThat(vote)
                .isInstanceOfSatisfying(
                        Vote.No.class, no -> assertThat(no.denial().reason()).isEqualTo(reason));
    }
}
