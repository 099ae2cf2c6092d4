package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.TransactionOptions;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nothing can stop a second process from using an id again for other work. That must harm nobody else. */
class ReusedIdTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient first = story.connect();
    private final SimulatedClient second = story.connect();
    private final TransactionOptions sameId =
            TransactionOptions.DEFAULT.withId(first.hawser().newTransactionId());

    @Test
    void aGroupDoesNotTakeAnEarlierCommitOfTheIdForItsDecision() {
        assertThat(story.await(count(first, "share1"))).isInstanceOf(Outcome.Committed.class);
        story.passMillis(100);

        story.await(count(second, "share0", "share1"));
        story.passMillis(1_000);

        assertThat(counts()).containsExactly(0L, 1L, 0L);
        story.append(first, story.newLists(story.shares));
    }

    @Test
    void twoTransactionsOfOneIdDoNotWaitForEachOtherForEver() {
        Runnable mend = loseBallotsExceptFrom("share2");
        count(first, "share0", "share1");
        story.passMillis(50);
        count(second, "share0", "share1", "share2");
        story.passMillis(500);

        mend.run();
        story.passMillis(5_000);

        assertThat(counts()).startsWith(1L, 1L);
    }

    private Runnable loseBallotsExceptFrom(String share) {
        int group = story.stage.groupOf(share);
        return Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToGroup.Detour
                        || (message instanceof ToGroup.Ballot ballot && ballot.group() != group));
    }

    private CompletableFuture<?> count(SimulatedClient client, String... shares) {
        return client.hawser().runAsync(sameId, tx -> {
            for (String share : shares) {
                counter(client, share).add(tx, 1);
            }
        });
    }

    private List<Long> counts() {
        return story.shares.stream()
                .map(share -> counter(first, share).get(first.hawser().snapshot()))
                .toList();
    }

    private static SharedCounter counter(SimulatedClient client, String share) {
        return client.share(share).counter("count");
    }
}
