package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import org.junit.jupiter.api.Test;

/** A counter never wraps around. */
class CounterRangeTest {
    private static final Key N = Key.of("n");
    private static final Vote OUT_OF_BOUNDS = new Vote.No(new Denial(Denial.Reason.OUT_OF_BOUNDS, SHARE, N));

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void anAddPastEitherEndIsDenied() {
        group.commit(group.attempt(set(Long.MAX_VALUE - 1)));
        assertThat(group.commit(group.attempt(add(1), add(1)))).isEqualTo(OUT_OF_BOUNDS);
        assertThat(group.commit(group.attempt(add(1)))).isInstanceOf(Vote.Committed.class);

        group.commit(group.attempt(set(Long.MIN_VALUE)));
        assertThat(group.prepare(group.attempt(add(-1)))).isEqualTo(OUT_OF_BOUNDS);
    }

    @Test
    void anAddCountsFromWhatItsOwnAttemptHasWritten() {
        assertThat(group.commit(group.attempt(set(Long.MAX_VALUE), add(1)))).isEqualTo(OUT_OF_BOUNDS);

        group.commit(group.attempt(set(Long.MAX_VALUE)));
        assertThat(group.commit(group.attempt(set(0), add(1)))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void anAddThatFitsOnlyIfAPreparedOneLosesWaitsForIt() {
        group.commit(group.attempt(set(Long.MAX_VALUE - 1)));
        Attempt prepared = group.attempt(add(1));
        group.prepare(prepared);
        Attempt waiting = group.attempt(add(1));

        assertThat(group.commit(waiting)).as("no vote yet").isNull();

        group.apply(new Command.Commit(AttemptId.of(prepared), 1_000));
        assertThat(group.commit(waiting)).isEqualTo(OUT_OF_BOUNDS);
    }

    @Test
    void addsThatEachFitCommitThoughTheirSumIsBeyondALong() {
        group.commit(group.attempt(set(-10)));

        assertThat(group.commit(group.attempt(add(Long.MAX_VALUE), add(10)))).isInstanceOf(Vote.Committed.class);
        assertThat(group.commit(group.attempt(add(1)))).isEqualTo(OUT_OF_BOUNDS);
        assertThat(group.commit(group.attempt(add(Long.MIN_VALUE), add(-1)))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void suchASumCountsInFullWhileItIsPrepared() {
        group.commit(group.attempt(set(-10)));
        Attempt prepared = group.attempt(add(Long.MAX_VALUE), add(10));
        assertThat(group.prepare(prepared)).isInstanceOf(Vote.Yes.class);
        Attempt waiting = group.attempt(add(1));

        assertThat(group.commit(waiting)).as("no vote yet").isNull();

        group.apply(new Command.Commit(AttemptId.of(prepared), 1_000));
        assertThat(group.commit(waiting)).isEqualTo(OUT_OF_BOUNDS);
    }

    private static Change set(long value) {
        return new Change.Put(N, Counter.holding(value));
    }

    private static Change add(long delta) {
        return new Change.Add(N, delta);
    }
}
