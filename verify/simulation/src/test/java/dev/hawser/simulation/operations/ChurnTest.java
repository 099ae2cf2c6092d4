package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Operators add, drain and remove servers at random, while servers crash and the network misbehaves. */
class ChurnTest {
    private static final int STEPS = 25;

    private final List<Integer> servers = new ArrayList<>(List.of(1, 2, 3));
    private final List<ShareEntry> confirmed = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("churn.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noShareIsLostAndEverythingSettles(long seed) {
        var dice = new Dice(seed);
        var site = Site.running(seed, dice.oneOf(1, 3, 3), 3, "a", "b", "c");
        site.network.setWeather(new Weather(500, 0.02, 0.02, 0.01, Micros.ofSeconds(2)));

        for (int step = 0; step < STEPS; step++) {
            try {
                meddle(site, dice);
                confirmed.addAll(site.create(dice.pick(servers), "share/" + step));
            } catch (CompletionException turnedDown) {
                assertThat(turnedDown).hasMessageFindingMatch("INVALID|UNAVAILABLE|TRY_ELSEWHERE");
            }
            site.timeline.runFor(dice.scaled(1_000, Micros.ofSeconds(4)));
        }
        site.network.setWeather(Weather.calm(500));

        ClusterStatus status = site.settle();
        assertThat(status.problems()).isEmpty();
        for (ServerStatus server : status.servers()) {
            assertThat(site.groupsOn(server.id())).hasSize(server.replicas());
            assertThat(site.find(
                            server.id(),
                            confirmed.stream().map(ShareEntry::name).toArray(String[]::new)))
                    .isEqualTo(confirmed);
        }
    }

    private void meddle(Site site, Dice dice) {
        int server = dice.pick(servers);
        switch (dice.between(0, 8)) {
            case 0, 1 -> {
                servers.add(servers.size() + 1);
                site.add(servers.size(), dice.pick(List.of("a", "b", "c")));
            }
            case 2 -> site.admin("drain", Order.forServer(server));
            case 3 -> site.admin("undrain", Order.forServer(server));
            case 4 -> site.admin("remove", Order.forServer(server));
            case 5 -> site.admin("grow", Order.forGroups(dice.between(3, 6)));
            case 6 -> site.timeline.after(dice.scaled(1_000, Micros.ofSeconds(5)), site.isolate(server));
            default -> {
                site.crash(server);
                site.timeline.runFor(dice.scaled(1_000, Micros.ofSeconds(3)));
                site.start(server);
            }
        }
    }
}
