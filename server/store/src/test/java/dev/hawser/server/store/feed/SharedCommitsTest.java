package dev.hawser.server.store.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Floor;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class SharedCommitsTest {
    private static final int OTHER = 2;
    private static final long COMMIT_TIME = 1_000;

    private final ScriptedGroup group = new ScriptedGroup();
    private final ManualLoop loop = new ManualLoop();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private SharedCommits shared = new SharedCommits(context, group.state());

    @Test
    void aCommitBecomesTheFloorBesideAGroupThatHasNotLoggedItsTime() {
        commit(prepare(), COMMIT_TIME);
        announce(COMMIT_TIME - 1);

        passTicks(24);
        assertThat(floor().beside(OTHER)).isZero();
        passTicks(1);

        assertThat(floor().beside(OTHER)).isEqualTo(COMMIT_TIME);
    }

    @Test
    void butNotBesideOneThatHas() {
        commit(prepare(), COMMIT_TIME);
        announce(COMMIT_TIME);

        passTicks(25);

        assertThat(floor().beside(OTHER)).isZero();
        assertThat(floor().beside(OTHER + 1)).as("an unknown group").isEqualTo(COMMIT_TIME);
    }

    @Test
    void theFloorStaysWhenThatGroupIsInTimeAgain() {
        commit(prepare(), COMMIT_TIME);
        passTicks(25);
        commit(prepare(), 2 * COMMIT_TIME);
        announce(2 * COMMIT_TIME);

        passTicks(25);

        assertThat(floor().beside(OTHER)).isEqualTo(COMMIT_TIME);
    }

    @Test
    void newsThatIsFoundAfterAPauseComesTooLate() {
        commit(prepare(), COMMIT_TIME);
        loop.passMillis(4_000);
        announce(COMMIT_TIME);

        passTicks(1);

        assertThat(floor().beside(OTHER)).isEqualTo(COMMIT_TIME);
    }

    @Test
    void thereIsNoFloorWhileAnAttemptIsDueAndUndecided() {
        AttemptId attempt = prepare();
        passTicks(25);
        announce(COMMIT_TIME);
        passTicks(1);
        assertThat(shared.floorAsOf(loop.nowMicros())).isNull();

        commit(attempt, COMMIT_TIME);

        assertThat(floor().beside(OTHER)).isEqualTo(COMMIT_TIME);
    }

    @Test
    void aNewLeaderNamesAFloorAtOnceAndHasLanesHold() {
        commit(prepare(), COMMIT_TIME);
        announce(COMMIT_TIME);

        shared = new SharedCommits(context, group.state());

        assertThat(floor().beside(OTHER)).isEqualTo(COMMIT_TIME);
        passTicks(35);
        assertThat(shared.holdTicks()).containsExactly(1, 1);
        passTicks(1);
        assertThat(shared.holdTicks()).isEmpty();
    }

    private AttemptId prepare() {
        Attempt attempt = group.attempt(ScriptedGroup.put(Key.of("slot")));
        group.prepare(attempt);
        var partners = new BitSet();
        partners.set(OTHER);
        shared.onShared(partners);
        return AttemptId.of(attempt);
    }

    private void commit(AttemptId attempt, long time) {
        group.apply(new Command.Commit(attempt, time));
    }

    private void announce(long last) {
        context.paths().onLeading(OTHER, 1, 1, 0, last, List.of(1));
    }

    private void passTicks(int count) {
        for (int tick = 0; tick < count; tick++) {
            loop.passMillis(100);
            shared.tick();
        }
    }

    private Floor floor() {
        return Objects.requireNonNull(shared.floorAsOf(loop.nowMicros()));
    }
}
