package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.server.store.log.Command;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** See journal/bugs/typed-text-ends-as-an-earlier-keystroke.md. */
class FollowsTest {
    private static final Key KEY = Key.of("note");

    @Test
    void anAttemptCommitsOnlyAfterTheOneThatItFollowsAlsoInTheSameBatch() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            var group = new ScriptedGroup();
            GroupState state = group.state();
            Attempt first = group.attempt(put(KEY));
            Attempt second = group.attempt(new Guard.Follows(first.id()), put(KEY));
            var decider = new Decider(state, 1);
            Decider.Draft draft = decider.begin(state.last() + 10, 0, 0);
            var command = new Command.Validate(List.of(1), first, false);
            boolean arrives = random.nextBoolean();
            if (arrives && (random.nextBoolean() || ScriptedGroup.tryCommit(draft, command) == 0)) {
                draft.decide(ScriptedGroup.asReceived(command));
            }
            if (random.nextBoolean()) {
                decider.onApplied(Applier.apply(state, state.index() + 1, draft.finish()));
                decider = random.nextBoolean() ? new Decider(state, state.term + 2) : decider;
                draft = decider.begin(state.last() + 10, 0, 0);
            }

            draft.decide(ScriptedGroup.asReceived(new Command.Validate(List.of(1), second, false)));
            decider.onApplied(Applier.apply(state, state.index() + 1, draft.finish()));

            assertThat(state.ledger.commitTimeOf(second.id()) > 0)
                    .as("seed %d", seed)
                    .isEqualTo(arrives);
        }
    }
}
