package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small attempts that would make a replica search through a great deal of what it holds. */
class EffortTest {
    private static final Key BIG = Key.of("big");
    private static final Key SMALL = Key.of("small");
    private static final Guard UNSEALED = new Guard.Matches(BIG, Fields.of("seal", new byte[0]));

    private final ScriptedGroup group = new ScriptedGroup();

    @BeforeEach
    void storeObjects() {
        group.commit(group.attempt(new Change.Put(BIG, Fields.of("cargo", new byte[1_000_000])), put(SMALL)));
    }

    @Test
    void guardsThatWouldSearchALargeObjectWithoutEndAreDenied() {
        assertThat(group.commit(guarded(2_000)))
                .isEqualTo(new Vote.No(new Denial(Denial.Reason.TOO_MUCH_WORK, ScriptedGroup.SHARE, BIG)));
        assertThat(group.commit(guarded(100))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void aCrowdOfSingleGuardsOnALargeObjectIsSpreadOverBatches() {
        assertSpreadOverBatches(() -> guarded(1));
    }

    @Test
    void soIsACrowdOfGuardsThatFail() {
        assertSpreadOverBatches(() ->
                group.attempt(new Guard.Matches(BIG, Fields.of("seal", new byte[1])), put(SMALL)));
    }

    @Test
    void soIsACrowdOfSinglePatches() {
        assertSpreadOverBatches(() -> group.attempt(new Change.Patch(BIG, Fields.of("seal", new byte[1]))));
    }

    @Test
    void soIsACrowdOfRangesThatEachMeetManyMarks() {
        group.prepare(group.attempt(keys(100_000)));

        assertSpreadOverBatches(() -> group.attempt(KeyRange.withPrefix(Key.of("slot")), put(SMALL)));
    }

    @Test
    void manyReadsWaitWhileEachWouldHaveToBeComparedWithManyMarkedRanges() {
        for (int holder = 0; holder < 1_000; holder++) {
            group.prepare(group.attempt(KeyRange.withPrefix(Key.of("berth" + holder))));
        }

        assertThat(group.commit(group.attempt(keys(100_000)))).as("no vote yet").isNull();
        assertThat(group.commit(group.attempt(keys(100)))).isInstanceOf(Vote.Committed.class);
    }

    private void assertSpreadOverBatches(Supplier<Attempt> costly) {
        List<Command> commands = new ArrayList<>();
        for (int count = 0; count < 500; count++) {
            commands.add(new Command.Validate(List.of(1), costly.get(), true));
        }
        var cheap = group.attempt(new Change.Patch(SMALL, Fields.of("seal", new byte[1])));
        commands.add(new Command.Validate(List.of(1), cheap, true));

        List<@Nullable Vote> votes =
                group.apply(group.state().last() + 10, false, commands).votes();

        assertThat(votes.get(0)).isNotNull();
        assertThat(votes.get(499)).as("no vote yet").isNull();
        assertThat(votes.get(500)).isInstanceOf(Vote.Committed.class);
        assertThat(group.apply(commands.get(499))).isNotNull();
    }

    private Attempt guarded(int guards) {
        List<Object> steps = new ArrayList<>(Collections.nCopies(guards, UNSEALED));
        steps.add(put(SMALL));
        return group.attempt(steps.toArray());
    }

    private static Object[] keys(int count) {
        return IntStream.range(0, count).mapToObj(Key.of("slot")::plusLong).toArray();
    }
}
