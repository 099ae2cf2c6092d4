package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.FinalPiece;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RetiredGroupsTest {
    private final ScriptedGroup group = new ScriptedGroup();
    private final ScriptedGroup survivor = new ScriptedGroup();

    @Test
    void aGroupEndsOnlyWithNothingPrepared() {
        Attempt attempt = group.attempt(ScriptedGroup.put(Key.of("a")));
        group.prepare(attempt);
        group.apply(new Command.EndGroup());
        assertThat(group.state().isFinal()).isFalse();

        group.apply(new Command.Abort(AttemptId.of(attempt)));
        group.apply(new Command.EndGroup());
        group.restartFromCheckpoint();

        assertThat(group.state().isFinal()).isTrue();
    }

    @Test
    void theSurvivorTakesOverOutcomesErasAndTimeThoughItRestartsAfterEveryPiece() {
        group.apply(1_000_000, false, List.of(new Command.BeginEra(7)));
        Map<AttemptId, @Nullable Vote> votes = new HashMap<>();
        for (int i = 0; i < 1_000; i++) {
            Attempt attempt = group.attempt(ScriptedGroup.put(Key.of("a")));
            votes.put(AttemptId.of(attempt), group.commit(attempt));
        }
        group.apply(new Command.EndGroup());

        GroupCheckpoint rest = GroupCheckpoint.withoutShares(group.state(), 16);
        for (int number = 0; survivor.state().retiredGroups().stateOf(2) == null; number++) {
            byte[] chunk = rest.nextChunk();
            survivor.apply(new Command.TakeFinalState(new FinalPiece(
                    2,
                    group.state().highestTime(),
                    number,
                    chunk == null,
                    chunk == null ? List.of() : List.of(Slice.of(chunk)))));
            survivor.restartFromCheckpoint();
        }

        GroupState kept =
                Objects.requireNonNull(survivor.state().retiredGroups().stateOf(2));
        votes.forEach((attempt, vote) -> assertThat(Voter.finalVoteOn(attempt, kept))
                .isInstanceOf(Vote.Committed.class)
                .isEqualTo(vote));
        assertThat(kept.bookmark(2)).isEqualTo(group.state().bookmark(2));
        assertThat(kept.objectCount()).isZero();
        assertThat(survivor.state().last()).isGreaterThanOrEqualTo(group.state().last());
    }
}
