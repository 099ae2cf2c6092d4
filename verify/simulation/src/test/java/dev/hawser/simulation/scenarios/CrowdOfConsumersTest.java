package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More consumers ask at once than a store can answer before their gateways repeat the questions, or give them up. */
class CrowdOfConsumersTest extends FeedStory {
    private static final int LAG_FOR_25_ANSWERS_A_SECOND = 200_000;

    @ParameterizedTest
    @CsvSource({"1, 40", "1, 120", "1, 200", "3, 120"})
    void eachGetsPageAfterPage(int stores, int readers) {
        story = new Scenario(stores, stores, 1);
        write(story.connect(), 1, 10);
        List<FeedReader> feeds = Stream.generate(story::connect)
                .limit(readers / 10)
                .flatMap(
                        client -> Stream.generate(() -> open(client, "billing")).limit(10))
                .toList();
        story.cluster.stores().forEach(store -> store.process().starve("disk-history", LAG_FOR_25_ANSWERS_A_SECOND));

        int[] pages = new int[readers];
        long workMillis = readers * 1_000L / 25;
        for (long millis = 0; millis < 10 * workMillis; millis += 50) {
            List<CompletableFuture<ToProcess>> asked = feeds.stream()
                    .map(feed -> feed.askForPage(HistoryPage.MAX_BYTES))
                    .toList();
            story.passMillis(50);
            for (int i = 0; i < readers; i++) {
                if (asked.get(i).isDone() && !asked.get(i).isCompletedExceptionally()) {
                    assertThat(feeds.get(i).take(asked.get(i).join()).commits()).hasSize(pages[i]++ == 0 ? 1 : 0);
                }
            }
        }

        assertThat(IntStream.of(pages).min().orElseThrow())
                .as("the fewest pages, where a store has the time for ten each")
                .isGreaterThanOrEqualTo(3);
    }
}
