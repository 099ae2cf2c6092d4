package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.Vote;
import org.junit.jupiter.api.Test;

/** A blind write of a whole record meets objects that other versions have stored. */
class ReplaceTest {
    private static final Key BOX = Key.of("box");
    private static final Write WEIGHT = new Write.Replace(BOX, Fields.of("kg", new byte[] {1}));

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void itCommitsOverNothingAndOverTheFieldsThatItNames() {
        var first = group.attempt(WEIGHT);
        var second = group.attempt(WEIGHT);

        assertThat(group.commit(first)).isInstanceOf(Vote.Committed.class);
        assertThat(group.commit(second)).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void itConflictsWithAFieldThatItDoesNotName() {
        for (String other : new String[] {"hazard", "owner"}) {
            group.commit(group.attempt(new Change.Put(BOX, Fields.of(other, new byte[] {2}))));

            assertThat(group.commit(group.attempt(WEIGHT)))
                    .isEqualTo(new Vote.No(new Denial(Denial.Reason.CONFLICT, ScriptedGroup.SHARE, BOX)));
        }
    }
}
