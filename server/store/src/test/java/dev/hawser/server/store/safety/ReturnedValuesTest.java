package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.compute.FieldType;
import dev.hawser.kernel.compute.Op;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.compute.Program.Instruction;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReturnedValuesTest {
    private static final Key KEY = Key.of("crane");

    private static final Write DOUBLE = new Write.Compute(
            KEY,
            Fields.NONE,
            new Program(
                            0,
                            List.of(new Program.Field(new byte[] {'n'}, FieldType.LONG, Program.WhenAbsent.ZERO)),
                            List.of(
                                    onField(Op.LOAD),
                                    onField(Op.LOAD),
                                    new Instruction(Op.PLUS, -1, null),
                                    onField(Op.STORE),
                                    onField(Op.LOAD),
                                    onField(Op.RETURN)))
                    .encode());

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void aCommitKeepsThemThroughACheckpointAndUntilItsOutcomeIsForgotten() {
        Attempt attempt = group.attempt(new Change.Put(KEY, holding(21)), DOUBLE);
        Vote vote = Objects.requireNonNull(group.commit(attempt));
        assertThat(vote.returned()).isEqualTo(returned(0, 42));
        group.commit(group.attempt(DOUBLE));
        group.restartFromCheckpoint();

        group.apply(new Command.Forget(1_000, 0, 0));
        assertThat(group.commit(attempt)).isEqualTo(vote);

        group.apply(new Command.Forget(1_000, 1_000, 0));
        assertThat(group.commit(attempt)).isInstanceOf(Vote.Expired.class);
        assertThat(group.state().returned.heldBytes()).isZero();
    }

    @Test
    void aPreparedAttemptHasOnlyItsPatchAndGainsTheValuesOfOtherGroups() {
        group.commit(group.attempt(new Change.Put(KEY, holding(21))));
        Attempt attempt = group.attempt(DOUBLE);
        var id = AttemptId.of(attempt);
        var yes = (Vote.Yes) Objects.requireNonNull(group.prepare(attempt));
        group.restartFromCheckpoint();

        assertThat(group.state().voteOn(id)).isEqualTo(new Vote.Yes(yes.proposal(), returned(0, 42)));
        assertThat(group.state().undecided.all()).noneMatch(prepared -> Computed.isNeededFor(prepared.attempt()));
        assertThat(group.commit(group.attempt(DOUBLE))).as("a rival waits").isNull();

        group.apply(new Command.Commit(id, 500, returned(1, 7)));
        assertThat(group.state().voteOn(id))
                .isEqualTo(new Vote.Committed(500, returned(0, 42).plus(returned(1, 7))));
    }

    private static Instruction onField(Op op) {
        return new Instruction(op, 0, null);
    }

    private static byte[] holding(long number) {
        return Fields.of("n", Values.ofLong(number));
    }

    private static Returned returned(int ordinal, long number) {
        return Returned.of(new TreeMap<>(Map.of(ordinal, holding(number))));
    }
}
