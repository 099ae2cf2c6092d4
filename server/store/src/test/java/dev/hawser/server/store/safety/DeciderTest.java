package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.FeedStep;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a leader decides while its earlier batches are not yet applied. */
class DeciderTest {
    private static final Key A = Key.of("a");
    private static final Key B = Key.of("b");
    private static final long NOON = 1_799_409_600_000_000L;

    private final ScriptedGroup group = new ScriptedGroup();
    private final GroupState state = group.state();
    private final Decider decider = new Decider(state, 1);
    private final Deque<byte[]> proposed = new ArrayDeque<>();

    @Test
    void aStaleLoserLeavesNothingInTheLog() {
        Attempt loser = group.attempt(A, put(B));
        propose(validate(group.attempt(put(A))));
        propose(validate(loser));

        assertThat(Batch.decode(proposed.getLast()).effects()).isEmpty();
        assertThat(applyNext()).isInstanceOf(Vote.Committed.class);
        assertThat(applyNext()).isEqualTo(new Vote.No(new Denial(Denial.Reason.CONFLICT, ScriptedGroup.SHARE, A)));
    }

    @Test
    void aNoThatCouldTurnIntoAYesIsLogged() {
        Attempt guarded = group.attempt(new Guard.Presence(A, true), put(B));
        propose(validate(guarded));
        assertThat(applyNext()).isInstanceOf(Vote.No.class);
        propose(validate(group.attempt(put(A))));
        propose(validate(guarded));

        assertThat(applyNext()).isInstanceOf(Vote.Committed.class);
        assertThat(applyNext()).isInstanceOf(Vote.No.class);
    }

    @Test
    void anAttemptThatIsSentAgainIsNeitherDeniedByItsOwnWriteNorCommittedTwice() {
        Command again = validate(group.attempt(A, new Change.Add(A, 1)));
        propose(again);
        propose(again);
        Vote first = applyNext();
        assertThat(applyNext()).as("no vote yet").isNull();
        propose(again);

        assertThat(applyNext()).isInstanceOf(Vote.Committed.class).isEqualTo(first);
        assertThat(state.share(ScriptedGroup.SHARE).objectAt(A)).isEqualTo(Counter.holding(1));
    }

    /** Nothing may merge the adds early. Validating one would, and so would the leader's check of a batch's first writes. */
    @Test
    void anAddThatHasBeenAppliedIsNotCountedAgain() {
        List<Attempt> adders = List.of(lateAdder(B), lateAdder(B.successor()));
        for (Attempt adder : adders) {
            propose(new Command.Validate(List.of(1, 2), adder, false));
            assertThat(applyNext()).isInstanceOf(Vote.Yes.class);
        }
        adders.forEach(adder -> propose(new Command.Commit(AttemptId.of(adder), 20)));
        applyNext();
        propose(validate(group.attempt(new Guard.Between(A, 2, 2), put(B))));
        applyNext();

        assertThat(applyNext()).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void anAddThatTheSharesStillLackIsCountedOnce() {
        state.shareWorkWith(List.<Executor>of(task -> {}), 0);
        Attempt prepared = lateAdder(B);
        propose(new Command.Validate(List.of(1, 2), prepared, false));
        assertThat(applyNext()).isInstanceOf(Vote.Yes.class);
        propose(validate(lateAdder(B.successor())));
        assertThat(applyNext()).isInstanceOf(Vote.Committed.class);
        propose(new Command.Commit(AttemptId.of(prepared), 20));

        propose(validate(group.attempt(new Guard.Between(A, 2, 2), put(B))));
        applyNext();

        assertThat(applyNext()).isInstanceOf(Vote.Committed.class);
    }

    private Attempt lateAdder(Key prefix) {
        return group.attempt(Stream.concat(
                        IntStream.range(0, 100).mapToObj(key -> put(prefix.plusLong(key + 1L))),
                        Stream.of(new Change.Add(A, 1)))
                .toArray());
    }

    @Test
    void theAppliedStateHasNothingOfAnUncommittedBatch() {
        Attempt attempt = group.attempt(put(A));
        propose(validate(attempt));

        assertThat(state.voteOn(AttemptId.of(attempt))).isNull();
        assertThat(state.objectCount()).isZero();
        assertThat(state.last()).isZero();
    }

    @Test
    void aBatchIsAppliedOnlyStraightAfterItsPredecessor() {
        propose(validate(group.attempt(put(A))));
        propose(validate(group.attempt(put(B))));
        assertThatThrownBy(() -> Applier.apply(state, 1, proposed.getLast())).hasMessageContaining("does not follow");

        group.commit(group.attempt(put(A)));
        group.restartFromCheckpoint();
        for (byte[] deposed : proposed) {
            assertThatThrownBy(() -> Applier.apply(group.state(), 2, deposed)).hasMessageContaining("does not follow");
        }
    }

    @Test
    void aCommitWhoseEntriesWouldNotFitIntoTheLogIsLoggedAsItsWrites() {
        byte[] megabyte = Fields.of("cargo", new byte[1_000_000]);
        int count = FeedStep.MAX_BYTES / megabyte.length + 2;
        propose(validate(group.attempt(IntStream.range(0, count)
                .mapToObj(key -> new Change.Put(A.plusLong(key), megabyte))
                .toArray())));

        assertThat(applyNext()).isInstanceOf(Vote.Committed.class);
        assertThat(state.objectCount()).isEqualTo(count);
        assertThat(state.undecided().all()).isEmpty();
    }

    @Test
    void theLogSaysWhoMadeACommitAndWhen() {
        var author = new Author("crane-7", "move");
        propose(new Command.Validate(List.of(1), group.attempt(put(A)), true, 0, author));
        propose(new Command.Validate(List.of(1, 2), group.attempt(put(B)), true, 0, author));
        Batch first = Batch.decode(proposed.element());
        applyNext();
        applyNext();
        group.restartFromCheckpoint();

        assertThat(first.header().timeOfDayMicros()).isEqualTo(NOON);
        assertThat(((Command.Committed) first.effects().get(0)).author()).isEqualTo(author);
        assertThat(group.state().undecided().all()).extracting(Prepared::author).containsExactly(author);
    }

    private static Command validate(Attempt attempt) {
        return new Command.Validate(List.of(1), attempt, true);
    }

    private void propose(Command command) {
        Decider.Draft draft = decider.begin(10, 0, NOON);
        draft.decide(command);
        proposed.add(draft.finish());
    }

    private @Nullable Vote applyNext() {
        return decider.onApplied(Applier.apply(state, state.index() + 1, proposed.remove()))
                .get(0);
    }
}
