package dev.hawser.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DrainCommandTest {
    private final DrainCommand drain = CommandLine.populateCommand(new DrainCommand(), "4");

    @Test
    void itWaitsUntilTheServerKeepsNoTime() {
        assertThat(drain.isFinished(withoutReplicas("1, 2, 3, 4", false))).isFalse();
        assertThat(drain.isFinished(withoutReplicas("1, 2, 3", false))).isTrue();
        assertThat(drain.conclusion(withoutReplicas("1, 2, 3", false))).contains("holds nothing");
    }

    @Test
    void aKeeperThatCannotBeSparedIsNotSaidToHoldNothing() {
        ClusterStatus stuck = withoutReplicas("1, 2, 3, 4", true);

        assertThat(drain.isFinished(stuck)).isTrue();
        assertThat(drain.conclusion(stuck)).contains("time keeper").doesNotContain("holds nothing");
    }

    private static ClusterStatus withoutReplicas(String keepers, boolean isSettled) {
        return Json.read("""
                {"settled": %s, "keepers": [%s], "servers": [{"id": 4, "replicas": 0}], "history": {"merging": false}}""".formatted(isSettled, keepers), ClusterStatus.class);
    }
}
