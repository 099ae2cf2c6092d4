package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.FeedStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Small attempts whose writes would cost a replica a great deal. */
class RehearsalTest {
    private static final Key LIST = Key.of("list");
    private static final Key BIG = Key.of("big");

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void insertsThatWouldRewriteTheirListManyTimesOverAreDeniedAndChangeNothing() {
        assertTooMuchWork(group.commit(group.attempt(insertsAtOneAnchor(LIST, 8_000, 900))));
        assertTooMuchWork(group.prepare(group.attempt(insertsAtOneAnchor(LIST, 50_000, 5))));

        assertThat(group.state().share(SHARE).objects().size()).isZero();
        assertThat(group.commit(group.attempt(insertsAtOneAnchor(LIST, 1_000, 5))))
                .isInstanceOf(Vote.Committed.class);
    }

    @Test
    void oneInsertPassesHoweverManyNeighboursItMoves() {
        var order = new ListOrder(LIST);
        List<Write> packedList = new ArrayList<>();
        for (long position = 1; position <= 5_000; position++) {
            Key element = longId(position);
            packedList.add(new Change.Put(order.keyOf(element), Counter.holding(position)));
            packedList.add(new Change.Put(
                    order.positions().from().plusLong(position),
                    Fields.of("e", Key.wrap(new byte[1]).plus(element.bytes()).bytes())));
        }
        group.commit(group.attempt(packedList.toArray()));
        var insert = new Write.Place(LIST, BIG, Write.Where.AFTER, longId(1), false);
        var another = new Write.Place(LIST, LIST, Write.Where.LAST, Key.EMPTY, false);

        assertTooMuchWork(group.commit(group.attempt(insert, another)));
        assertThat(group.commit(group.attempt(insert))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void patchesThatWouldCopyALargeObjectWithoutEndAreDenied() {
        group.commit(group.attempt(new Change.Put(BIG, Fields.of("cargo", new byte[1_000_000]))));
        var patch = new Change.Patch(BIG, Fields.of("seal", new byte[1]));

        assertTooMuchWork(
                group.commit(group.attempt(Collections.nCopies(2_000, patch).toArray())));
        assertThat(group.commit(group.attempt(Collections.nCopies(100, patch).toArray())))
                .isInstanceOf(Vote.Committed.class);
    }

    @Test
    void anObjectCannotOutgrowTheLimitInOneStepOrInSeveral() {
        byte[] cargo = Fields.of("cargo", new byte[600_000]);
        var put = new Change.Put(BIG, cargo);
        var patch = new Change.Patch(BIG, Fields.of("papers", new byte[600_000]));

        assertDenied(group.commit(group.attempt(put, patch)), Denial.Reason.OBJECT_TOO_LARGE);
        assertDenied(
                group.prepare(group.attempt(patch, new Write.PatchIfPresent(BIG, cargo))),
                Denial.Reason.OBJECT_TOO_LARGE);
        group.commit(group.attempt(put));
        assertDenied(group.commit(group.attempt(patch)), Denial.Reason.OBJECT_TOO_LARGE);

        assertThat(group.state().share(SHARE).objectAt(BIG)).isEqualTo(cargo);
    }

    @Test
    void aPatchCannotTakeWhatAPlaceHasJustMadePastTheLimit() {
        var place = new Write.Place(LIST, BIG, Write.Where.LAST, Key.EMPTY, false);
        var patch =
                new Change.Patch(new ListOrder(LIST).keyOf(BIG), Fields.of("p", new byte[Fields.MAX_OBJECT_BYTES - 5]));

        assertDenied(group.commit(group.attempt(place, patch)), Denial.Reason.OBJECT_TOO_LARGE);
    }

    @Test
    void aPatchCannotTakeWhatAnAppendHasJustMadePastTheLimit() {
        var append = new Write.Append(LIST, Fields.of("cargo", new byte[600_000]));
        // The script's first commit has the time 11, and its id is born at 1.
        Key guessed = LIST.plusLong(11).plus(new TxId(0, 1, 1).sortable()).plus(new byte[Integer.BYTES]);
        var patch = new Change.Patch(guessed, Fields.of("papers", new byte[600_000]));

        assertDenied(group.commit(group.attempt(append, patch)), Denial.Reason.OBJECT_TOO_LARGE);
    }

    @Test
    void anAppendThatLandsElsewhereThanInTheRehearsalHidesNoLargeObject() {
        Key rehearsed =
                LIST.plusLong(Long.MAX_VALUE).plus(new TxId(0, 1, 2).sortable()).plus(new byte[Integer.BYTES]);
        group.commit(group.attempt(new Change.Put(rehearsed, Fields.of("cargo", new byte[600_000]))));
        var patch = new Change.Patch(rehearsed, Fields.of("papers", new byte[600_000]));

        assertDenied(
                group.commit(group.attempt(new Write.Append(LIST, Fields.NONE), patch)),
                Denial.Reason.OBJECT_TOO_LARGE);
    }

    @Test
    void aLargeObjectMayBePatchedIfTheResultFits() {
        byte[] cargo = Fields.of("cargo", new byte[600_000]);
        group.commit(group.attempt(new Change.Put(BIG, cargo)));
        var overwrite = new Change.Patch(BIG, cargo);
        var papers = new Change.Patch(BIG, Fields.of("papers", new byte[600_000]));

        assertThat(group.commit(group.attempt(overwrite, overwrite))).isInstanceOf(Vote.Committed.class);
        assertThat(group.commit(group.attempt(new Change.Delete(BIG), papers))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void costlyAttemptsWaitForALaterBatchWhileCheapOnesPass() {
        List<Command> commands = new ArrayList<>();
        for (int list = 0; list < 10; list++) {
            commands.add(validate(group.attempt(insertsAtOneAnchor(Key.of("list" + list), 1_000, 5))));
        }
        commands.add(validate(group.attempt(ScriptedGroup.put(BIG))));

        Applier.Result result = group.apply(10, false, commands);

        assertThat(result.votes().get(0)).isInstanceOf(Vote.Committed.class);
        assertThat(result.votes().get(9)).as("no vote yet").isNull();
        assertThat(result.votes().get(10)).isInstanceOf(Vote.Committed.class);
        assertThat(group.apply(commands.get(9))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void manyLargeDecisionsInOneBatchDoNotBuildAStepThatNobodyIsSent() {
        byte[] megabyte = Fields.of("cargo", new byte[1_000_000]);
        List<Command> decisions = new ArrayList<>();
        for (int key = 0; key < 100; key++) {
            Attempt attempt = group.attempt(new Change.Put(BIG.plusLong(key), megabyte));
            group.prepare(attempt);
            decisions.add(new Command.Commit(AttemptId.of(attempt), 10_000));
        }

        FeedStep step = group.apply(10_000, false, decisions).step();

        assertThat(step.entries().length).isBetween(FeedStep.MAX_BYTES + 1, FeedStep.MAX_BYTES + 2 * megabyte.length);
        assertThat(group.state().share(SHARE).objects().size()).isEqualTo(100);
    }

    private static Object[] insertsAtOneAnchor(Key list, int count, int idBytes) {
        IntFunction<Key> element = number -> Key.wrap(new byte[idBytes]).plusLong(number);
        return IntStream.range(0, count)
                .mapToObj(number ->
                        new Write.Place(list, element.apply(number), Write.Where.AFTER, element.apply(0), false))
                .toArray();
    }

    private static Key longId(long number) {
        return Key.wrap(new byte[900]).plusLong(number);
    }

    private static Command validate(Attempt attempt) {
        return new Command.Validate(List.of(1), attempt, true);
    }

    private static void assertTooMuchWork(@Nullable Vote vote) {
        assertDenied(vote, Denial.Reason.TOO_MUCH_WORK);
    }

    private static void assertDenied(@Nullable Vote vote, Denial.Reason reason) {
        assertThat(vote)
                .isInstanceOfSatisfying(
                        Vote.No.class, no -> assertThat(no.denial().reason()).isEqualTo(reason));
    }
}
