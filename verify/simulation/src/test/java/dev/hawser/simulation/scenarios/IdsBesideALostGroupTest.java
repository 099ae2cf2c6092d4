package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Directory;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ids are used and resolved for work on {@code share1}, in group 2, while another group is down. */
class IdsBesideALostGroupTest {
    private static final String HEALTHY = "share1";

    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient minter = story.connect(HEALTHY);
    private final SimulatedClient other = story.connect(HEALTHY);
    private final TransactionId id = minter.hawser().newTransactionId();

    @ParameterizedTest
    @ValueSource(ints = {Directory.GROUP, 1, 3})
    void aCommitInAHealthyGroupResolves(int lostGroup) {
        assertThat(run(minter)).isInstanceOf(Outcome.Committed.class);
        lose(lostGroup);

        assertThat(resolve()).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void lookingForACommitWithoutTheDirectoryDoesNotShutTheId() {
        lose(Directory.GROUP);
        assertThat(resolve()).isInstanceOf(Resolution.Unknown.class);

        assertThat(run(minter)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/resolve-needs-the-directory.md", withExceptions = AssertionError.class)
    void anUnusedIdResolvesWhileOnlyTheDirectoryIsDown() {
        lose(Directory.GROUP);

        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/adoption-needs-every-group.md", withExceptions = AssertionError.class)
    void anotherProcessCommitsUnderTheId() {
        lose(3);

        assertThat(run(other)).isInstanceOf(Outcome.Committed.class);
    }

    private void lose(int group) {
        story.cluster.silenceGroup(group);
        story.passMillis(3_000);
    }

    private Outcome<?> run(SimulatedClient client) {
        return awaitEnd(client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withId(id),
                        tx -> client.share(HEALTHY).counter("n").add(tx, 1)));
    }

    private Resolution resolve() {
        return awaitEnd(other.hawser().resolveAsync(id));
    }

    private <T> T awaitEnd(CompletableFuture<T> call) {
        return story.cluster.await(call, Micros.ofSeconds(11), "the call ends by its deadline");
    }
}
