package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.directory.Command.CreateIndex;
import dev.hawser.server.directory.Command.CreateShares;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Member;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.SharePiece;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.index.Indexer;
import dev.hawser.server.store.index.ValueIndex;
import dev.hawser.server.store.log.Command;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of a move, between the states of two groups. */
class MovesTest {
    private static final Key A = Key.of("a");
    private static final Key B = Key.of("b");
    private static final Vote MOVED = new Vote.No(Denial.of(Denial.Reason.MOVED));

    private final ScriptedGroup source = new ScriptedGroup();
    private final ScriptedGroup target = new ScriptedGroup();

    @Test
    void neitherGroupServesTheShareBetweenItsSealAndItsArrival() {
        source.commit(source.attempt(put(A)));
        pass(source, target, 1);
        assertThat(target.commit(source.attempt(put(B)))).isEqualTo(MOVED);

        source.apply(new Command.SealShare(SHARE, 1, 2));
        assertThat(source.commit(source.attempt(put(B)))).isEqualTo(MOVED);
        assertThat(target.commit(source.attempt(put(B)))).isEqualTo(MOVED);

        pass(source, target, 1);
        assertThat(target.state().share(SHARE).objectAt(A)).isNotNull();
        assertThat(target.commit(source.attempt(put(B)))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void theSourcesAnswersToLaterRoundsLieAboveTheSeal() {
        source.apply(new Command.SealShare(SHARE, 1, 2));

        assertThat(source.state().last())
                .isGreaterThan(source.state().moves().placeOf(SHARE).time());
    }

    @Test
    void aPreparedReaderKeepsTheShareFromBeingSealed() {
        Attempt reader = source.attempt(A);
        source.prepare(reader);
        source.apply(new Command.SealShare(SHARE, 1, 2));
        assertThat(stageIn(source)).isEqualTo(Moves.Stage.HERE);

        source.apply(new Command.Abort(AttemptId.of(reader)));
        source.apply(new Command.SealShare(SHARE, 1, 2));
        assertThat(stageIn(source)).isEqualTo(Moves.Stage.GONE);
    }

    @Test
    void whoeverOverwritesAReadAfterTheMoveCommitsLaterThanTheReader() {
        Attempt reader = source.attempt(A);
        source.prepare(reader);
        source.apply(new Command.Commit(AttemptId.of(reader), 1_000_000));
        Attempt writer = target.attempt(put(A));
        move(source, target, 1);

        assertThat(target.commit(writer))
                .isInstanceOfSatisfying(
                        Vote.Committed.class, vote -> assertThat(vote.time()).isGreaterThan(1_000_000));
    }

    @Test
    void aCommitThatIsDecidedAfterAPassIsInTheNextThoughItsTimeIsEarlier() {
        Attempt slow = source.attempt(put(A));
        var vote = (Vote.Yes) Objects.requireNonNull(source.prepare(slow));
        source.commit(source.attempt(put(B)));
        pass(source, target, 1);
        source.apply(new Command.Commit(AttemptId.of(slow), vote.proposal()));
        source.apply(new Command.SealShare(SHARE, 1, 2));
        pass(source, target, 1);

        assertThat(target.state().share(SHARE).lastWriteOf(A)).isEqualTo(vote.proposal());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteBetweenTwoPassesReachesTheTarget(boolean forgotten) {
        source.commit(source.attempt(put(A), put(B)));
        Attempt staleReader = source.attempt(A, put(B));
        pass(source, target, 1);
        source.commit(source.attempt(new Change.Delete(A)));
        source.apply(new Command.Forget(0, 0, forgotten ? source.state().last() : 0));
        long leastBytes = source.state().share(SHARE).leastBytes();
        move(source, target, 1);

        assertThat(target.state().share(SHARE).objectAt(A)).isNull();
        assertThat(target.state().share(SHARE).leastBytes()).isEqualTo(leastBytes);
        assertThat(target.commit(staleReader)).isInstanceOf(Vote.No.class);
    }

    @Test
    void aLaterPassHasOnlyWhatHasChanged() {
        for (int i = 0; i < 500; i++) {
            source.commit(source.attempt(put(Key.of("key" + i))));
        }
        assertThat(pass(source, target, 1)).isGreaterThan(500);
        source.commit(source.attempt(put(Key.of("key7")), put(Key.of("key400"))));

        assertThat(pass(source, target, 1)).isLessThanOrEqualTo(3);
        assertThat(target.state().moves.inTransit.values())
                .singleElement()
                .extracting(ShareObjects::leastBytes)
                .isEqualTo(source.state().share(SHARE).leastBytes());
    }

    @Test
    void aMoveGoesOnFromCheckpointsAndTheSourceThenFreesTheShare() {
        source.commit(source.attempt(put(A)));
        pass(source, target, 1);
        source.commit(source.attempt(put(B)));
        source.apply(new Command.SealShare(SHARE, 1, 2));
        source.restartFromCheckpoint();
        target.restartFromCheckpoint();
        pass(source, target, 1);
        source.apply(new Command.FreeShare(SHARE, 1));
        source.restartFromCheckpoint();

        assertThat(target.state().objectCount()).isEqualTo(2);
        assertThat(source.state().heldBytes()).isZero();
        assertThat(source.commit(source.attempt(put(A)))).isEqualTo(MOVED);
    }

    @Test
    void lateCommandsOfAMoveDoNothingOnceTheShareHasComeBack() {
        source.commit(source.attempt(put(A)));
        move(source, target, 1);
        move(target, source, 2);
        source.apply(new Command.SealShare(SHARE, 1, 2));
        source.apply(new Command.FreeShare(SHARE, 1));

        assertThat(stageIn(source)).isEqualTo(Moves.Stage.HERE);
        assertThat(source.state().share(SHARE).objectAt(A)).isNotNull();
    }

    @Test
    void aMoveIsEitherCalledOffOrSealed() {
        source.apply(new Command.KeepShare(SHARE, 1));
        source.apply(new Command.SealShare(SHARE, 1, 2));
        assertThat(stageIn(source)).isEqualTo(Moves.Stage.HERE);

        source.apply(new Command.SealShare(SHARE, 2, 2));
        source.apply(new Command.KeepShare(SHARE, 2));
        assertThat(stageIn(source)).isEqualTo(Moves.Stage.GONE);
    }

    /** A replica that replays its log may lead before its next tick. */
    @Test
    void anIndexIsNotWholeWithoutAShareThatHasJustArrived() {
        var founding = new Founding(7, List.of(new Member(1, "port-1:7400", true, true, "")), 1, 1);
        DirectoryState created = new CreateShares(List.of("yard"), List.of())
                .applyTo(new DirectoryState(Directory.founded(founding), 0));
        Directory directory = new CreateIndex(new IndexDefinition("numbers", "*", "slots", "number", true), 1)
                .applyTo(created)
                .directory();
        var indexer = new Indexer(new LoneServer().contextOn(new ManualLoop()), source.state());
        source.followWith(indexer::onApplied);
        source.commit(source.attempt(put(A)));
        move(source, target, 1);
        indexer.keep(directory);
        ValueIndex index = source.state().indexes().values().iterator().next();
        assertThat(index.isWhole()).isTrue();

        move(target, source, 2);

        assertThat(index.isWhole()).isFalse();
        indexer.keep(directory);
        assertThat(index.isWhole()).isTrue();
        assertThat(index.followed(SHARE, 2)).isNotNull();
    }

    private static Moves.Stage stageIn(ScriptedGroup group) {
        return group.state().moves().placeOf(SHARE).stage();
    }

    private static void move(ScriptedGroup from, ScriptedGroup to, int move) {
        pass(from, to, move);
        from.apply(new Command.SealShare(SHARE, move, 2));
        pass(from, to, move);
    }

    /** Makes a pass with one object in each piece, and returns how many pieces that took. */
    private static int pass(ScriptedGroup from, ScriptedGroup to, int move) {
        Moves.Place place = to.state().moves().placeOf(SHARE);
        Moves.Pass pass = Objects.requireNonNull(
                from.state().moves().passFor(SHARE, move, place.move() == move ? place.time() : 0));
        int number = 0;
        for (Iterator<byte[]> chunks = pass.copy().chunksAfter(pass.since(), 1); chunks.hasNext(); number++) {
            byte[] data = chunks.next();
            to.apply(new Command.TakePiece(new SharePiece(
                    SHARE,
                    move,
                    Bookmark.none(1),
                    pass.since(),
                    number,
                    !chunks.hasNext(),
                    pass.through(),
                    pass.sealed(),
                    data)));
        }
        return number;
    }
}
