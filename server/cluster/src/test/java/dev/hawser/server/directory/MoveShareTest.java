package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class MoveShareTest {
    private final Founding founding = new Founding(7, List.of(new Member(1, "port-1:7400", true, true, "")), 1, 3);
    private final DirectoryState created = new Command.CreateShares(List.of("yard"), List.of())
            .applyTo(new DirectoryState(Directory.founded(founding), 0));

    @Test
    void inAnOldLogOnceBalancingIsOffOnlyAnOperatorsMoveBegins() {
        DirectoryState on = loggedSwitch(true).applyTo(created);
        DirectoryState off = loggedSwitch(false).applyTo(created);

        assertThat(begins(on, true)).isTrue();
        assertThat(begins(off, true)).isFalse();
        assertThat(begins(off, false)).isTrue();
    }

    @Test
    void anOperatorsOrderHoldsThoughAnEarlierMoveHasEndedSinceItWasRead() {
        DirectoryState arrived = new Command.EndMove(1, 1, 2).applyTo(new Command.MoveShare(1, 1, 2).applyTo(created));
        DirectoryState balanced = loggedSwitch(true).applyTo(arrived);

        assertThat(entry(new Command.MoveShare(1, 1, 3).applyTo(balanced)).movingTo())
                .isEqualTo(3);
        assertThat(entry(new Command.MoveShare(1, 1, 1).applyTo(balanced)).movingTo())
                .isEqualTo(1);
        assertThat(new Command.MoveShare(1, 1, 2).applyTo(balanced)).isSameAs(balanced);
        assertThat(loggedByLoad(3).applyTo(balanced)).isSameAs(balanced);
    }

    @Test
    void aMoveThatIsBeingCalledOffIsNotTakenForTheOneThatIsOrdered() {
        var move = new Command.MoveShare(1, 1, 2);
        DirectoryState callingOff = new Command.MoveShare(1, 1, 1).applyTo(move.applyTo(created));

        assertThatThrownBy(() -> move.applyTo(callingOff))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("called off");
    }

    private static Command loggedSwitch(boolean on) {
        return Command.read(
                new ByteWriter().writeByte(15).writeBoolean(on).toSlice().reader());
    }

    private static Command loggedByLoad(int to) {
        return Command.read(new ByteWriter()
                .writeByte(16)
                .writeVarint(1)
                .writeVarint(1)
                .writeVarint(to)
                .toSlice()
                .reader());
    }

    private static ShareEntry entry(DirectoryState state) {
        return Objects.requireNonNull(state.directory().shares().get(1));
    }

    private static boolean begins(DirectoryState state, boolean byLoad) {
        return entry((byLoad ? loggedByLoad(2) : new Command.MoveShare(1, 1, 2)).applyTo(state))
                .isMoving();
    }
}
