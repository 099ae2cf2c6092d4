package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A list of several pages gets appends under random ids, so that each of its pages keeps growing. */
class ReadingGrowingListsTest {
    record Job(int number, String note) {}

    private final Scenario story = new Scenario(3, 3, 1);
    private final SimulatedClient writer = story.connect();
    private final SimulatedClient reader = story.cluster.connect(List.of());
    private final String name = story.shares.get(0);
    private final List<Job> appended = new ArrayList<>();

    // journal/bugs/a-growing-list-still-cannot-be-read.md
    @Test
    void aFetchEnds() {
        var ids = new Random(1);
        while (appended.size() < 400) {
            story.await(append(ids));
        }
        Share remote = story.await(reader.findRemote(name));
        story.cluster.network().setWeather(Weather.calm(3_000));

        var read = reader.hawser().fetchAsync(now -> List.copyOf(jobsIn(remote).values(now)));
        for (int step = 0; step < 500 && !read.isDone(); step++) {
            var unused = append(ids);
            story.passMillis(4);
        }

        assertThat(read).isCompleted();
        assertThat(read.join()).containsAll(appended.subList(0, 400)).doesNotHaveDuplicates();
    }

    private CompletableFuture<?> append(Random ids) {
        var job = new Job(appended.size(), "n".repeat(2_000));
        appended.add(job);
        String id = Long.toHexString(ids.nextLong());
        return writer.hawser().runAsync(tx -> jobsIn(writer.share(name)).append(tx, id, job));
    }

    private static SharedList<Job> jobsIn(Share share) {
        return share.list("jobs", Job.class);
    }
}
