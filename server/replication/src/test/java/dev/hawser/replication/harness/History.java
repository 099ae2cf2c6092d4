package dev.hawser.replication.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The one sequence of commands that a group may apply. Whatever any replica has applied counts as confirmed. */
public final class History {
    private final List<Applied> applied = new ArrayList<>();
    private final Map<Integer, Integer> leaderByTerm = new TreeMap<>();

    private record Applied(long index, long id) {}

    public int size() {
        return applied.size();
    }

    /** Forgets the later commands, as all disks have been rolled back. */
    public void giveUpAfter(int count) {
        applied.subList(count, applied.size()).clear();
    }

    void onApplied(int server, int ordinal, long index, long id) {
        var command = new Applied(index, id);
        if (ordinal == applied.size()) {
            applied.add(command);
        }
        if (!applied.get(ordinal).equals(command)) {
            throw new AssertionError(
                    "server " + server + " applies " + command + " in place of " + applied.get(ordinal));
        }
    }

    void onLead(int server, int term, int commandsApplied) {
        assertThat(leaderByTerm.put(term, server))
                .as("an earlier leader of term %s", term)
                .isNull();
        if (leaderByTerm.keySet().stream().allMatch(other -> other <= term)) {
            assertThat(commandsApplied)
                    .as("commands held by the new leader %s", server)
                    .isEqualTo(applied.size());
        }
    }
}
