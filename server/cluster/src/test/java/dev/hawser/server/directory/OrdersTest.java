package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Problem;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OrdersTest {
    private DirectoryState state = new DirectoryState(
            Directory.founded(new Founding(7, List.of(new Member(1, "port-1:7400", true, true, "")), 1, 2)), 0);
    private long lastId;

    @Test
    void aCopyOfAnOrderGetsTheFirstAnswerEvenOnceItHasExpired() {
        Command.Ordered order = order(Orders.OPERATOR, new Command.SetReadOnly(new ReadOnly(true, 1)));
        apply(order);

        assertThat(apply(new Command.Expire(order))).isNull();
    }

    @Test
    void anOrderThatOneLeaderFoundExpiredIsNotCarriedOutByTheNext() {
        Command.Ordered order = order(Orders.OPERATOR, new Command.SetReadOnly(new ReadOnly(true, 1)));

        assertThat(apply(new Command.Expire(order))).isEqualTo(Orders.LAPSED);
        assertThat(apply(order)).isEqualTo(Orders.LAPSED);
        assertThat(state.directory().readOnly().on()).isFalse();
    }

    @Test
    void aStepOfThePlannerGivesWayToAnOperatorButNotTheOtherWayRound() {
        Command.Ordered command = order(Orders.OPERATOR, new Command.SetReadOnly(new ReadOnly(true, 1)));
        apply(order(Orders.PLANNER, new Command.Prefer(1, 1)));
        Command.Ordered step = order(Orders.PLANNER, new Command.GrowTo(3));

        assertThat(apply(command)).isNull();
        assertThat(apply(step)).isEqualTo(Orders.LAPSED);
    }

    @Test
    void anOrderThatIsOlderThanTheMemoryIsNeitherCarriedOutNorSaidToHaveFailed() {
        Command.Ordered order = order(Orders.OPERATOR, new Command.SetReadOnly(new ReadOnly(true, 1)));
        apply(order);
        apply(order(Orders.OPERATOR, new Command.SetReadOnly(new ReadOnly(false, 1))));
        fillTheMemory();

        assertThat(apply(order)).extracting(Problem::code).isEqualTo(Problem.Code.UNAVAILABLE);
        assertThat(state.directory().readOnly().on()).isFalse();
    }

    @Test
    void aCreationThatWaitedBehindThousandsOfOthersGetsANewTicket() {
        Command.Ordered order = order(Orders.NO_SUBJECT, new Command.CreateShares(List.of("yard"), List.of()));
        fillTheMemory();

        assertThat(apply(order)).isEqualTo(Orders.LAPSED);
    }

    @Test
    void aDirectoryThatWasOnceForcedCannotSayThatAFounderHasNeverStarted() {
        apply(new Command.GrowTo(4));
        apply(oldBeginEra(1, 1, 0));
        assertThat(apply(new Command.StartFirst(3, 1))).isNull();

        apply(oldBeginEra(3, 2, 1));

        assertThat(apply(new Command.StartFirst(4, 1))).isNotNull();
    }

    private void fillTheMemory() {
        for (int i = 0; i <= Orders.REMEMBERED; i++) {
            apply(order(Orders.NO_SUBJECT, new Command.Fence(0)));
        }
    }

    private Command.Ordered order(String subject, Command command) {
        return new Command.Ordered(new Ticket(++lastId, state.directory().version(), 0), subject, command);
    }

    private @Nullable Problem apply(Command command) {
        try {
            state = command.applyTo(state);
            return command.refusalIn(state);
        } catch (Refusal refusal) {
            return refusal.problem();
        }
    }

    @Test
    void anOldForceSkipsIdsAndIsUnfinishedUntilEveryGroupHasBeenHeard() throws IOException {
        long version = state.directory().version();
        apply(oldBeginEra(3, 20_000, 0));
        assertThat(state.directory().version()).isEqualTo(version + 1);
        assertThat(state.directory().shares().deleted().size()).isEqualTo(100);

        for (int group = 1; group <= state.directory().layout().groupCount(); group++) {
            assertThatThrownBy(() -> PastForces.requireFinished(List.of(), state.directory()))
                    .hasMessageContaining("in the middle of");
            var heard = new ByteWriter().writeByte(27).writeVarint(group).writeVarint(1);
            apply(Command.read(new ByteReader(heard.toArray())));
        }

        PastForces.requireFinished(List.of(), state.directory());
    }

    private static Command oldBeginEra(long era, int term, int forces) {
        var out = new ByteWriter()
                .writeByte(40)
                .writeLong(era)
                .writeVarint(term)
                .writeVarint(forces)
                .writeVarint(100);
        return Command.read(new ByteReader(out.toArray()));
    }
}
