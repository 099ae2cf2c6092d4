package dev.hawser.server.directory.copy;

import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import java.util.List;

/**
 * What a store holds, by a version of the directory that a force has lost.
 *
 * @param forces how many forces that version knows of
 * @param groups those of which it has a replica
 */
public record LeftBehind(int forces, List<GroupEntry> groups) {
    static LeftBehind of(int server, Directory lost) {
        return new LeftBehind(
                lost.history().forces(),
                lost.layout().groups().stream()
                        .filter(group -> group.holders().contains(server)
                                || group.leaving().contains(server))
                        .toList());
    }

    boolean holdsTheDirectory() {
        return groups.stream().anyMatch(group -> group.number() == Directory.GROUP);
    }

    /** Nothing on the store's disk rests on the lost versions, unless it has their log, or they have moved its groups' replicas. */
    public boolean fits(Layout forced) {
        return !holdsTheDirectory() && groups.stream().allMatch(group -> group.isPlacedAlikeIn(forced));
    }
}
