package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.log.Command;
import org.junit.jupiter.api.Test;

class DeletingTest {
    private static final Key A = Key.of("a");
    private static final Command DELETE = new Command.Delete(SHARE, IdRanges.NONE);
    private static final Vote DELETED = new Vote.No(new Denial(Denial.Reason.SHARE_DELETED, SHARE, Key.EMPTY));

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void aDeletedShareTakesNoRoomAndNoAttemptAlsoAfterARestart() {
        Attempt earlier = group.attempt(put(A));
        Vote itsVote = group.commit(earlier);

        group.apply(DELETE);
        group.restartFromCheckpoint();

        assertThat(group.commit(group.attempt(put(A)))).isEqualTo(DELETED);
        assertThat(group.commit(earlier)).as("a repeat keeps its outcome").isEqualTo(itsVote);
        assertThat(group.state().shareCount()).isZero();
    }

    @Test
    void theHighestVersionOfATicketOutlastsALateNoteAndARestart() {
        group.apply(new Command.NoteDeletion(7));
        group.apply(new Command.NoteDeletion(5));
        group.restartFromCheckpoint();

        assertThat(group.state().deletionVersion()).isEqualTo(7);
    }

    @Test
    void aPreparedWriterIsFinishedBeforeTheShareEnds() {
        Attempt writer = group.attempt(put(A));
        group.prepare(writer);

        group.apply(DELETE);
        assertThat(group.state().hasEnded(SHARE)).isFalse();
        assertThat(group.commit(group.attempt(put(Key.of("b"))))).isEqualTo(DELETED);

        group.apply(new Command.Commit(AttemptId.of(writer), 1_000_000));
        assertThat(group.state().share(SHARE).objectAt(A)).isNotNull();
        group.apply(DELETE);
        assertThat(group.state().hasEnded(SHARE)).isTrue();
        assertThat(group.state().shareCount()).isZero();
    }

    @Test
    void theNoteOfAMoveGoesAndNoLateCommandCanBringItBack() {
        group.commit(group.attempt(put(A)));
        var seal = new Command.SealShare(SHARE, 1, 2);
        group.apply(seal);

        group.apply(DELETE);
        group.apply(seal);
        // Old logs may hold the commands that set a share aside, and that revive it.
        group.replay(new ByteWriter()
                .writeByte(16)
                .writeVarint(SHARE)
                .writeVarint(1)
                .writeVarint(2)
                .writeBoolean(true));
        group.replay(new ByteWriter().writeByte(17).writeVarint(SHARE).writeVarint(1));

        assertThat(group.state().moves().notedAmong(IdRanges.of(SHARE))).isEmpty();
        assertThat(group.state().moves().sharesInTransit()).isEmpty();
    }

    @Test
    void aMillionDeletionsInSixGroupsLeaveEachOneRange() {
        IdRanges finished = IdRanges.NONE;
        for (int share = 1; share <= 1_000_000; share++) {
            if (share % 6 == 0) {
                group.apply(
                        new Command.Delete(share, finished.minus(group.state().deleted())));
            }
            finished = finished.plus(IdRanges.of(share));
        }

        assertThat(group.state().deleted().rangeCount()).isOne();
        assertThat(group.state().deleted().size()).isEqualTo(999_996);
    }
}
