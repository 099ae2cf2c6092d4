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
        return !holdsTheDirectory() && otherGroupsFit(forced);
    }

    /** Tells whether all its groups but the directory's are placed alike in the forced layout. */
    boolean otherGroupsFit(Layout forced) {
        return groups.stream().allMatch(group -> group.number() == Directory.GROUP || group.isPlacedAlikeIn(forced));
    }

    /**
     * Returns the groups whose replicas on the server can never be of use again: the directory's own, those that the force has lost, and
     * those that have gone on elsewhere.
     */
    public List<Integer> givenUpBy(Layout forced, int server) {
        return groups.stream()
                .filter(group -> isGivenUp(group, forced, server))
                .map(GroupEntry::number)
                .toList();
    }

    /** Tells whether the server can go on with its other groups once it has set those aside. */
    public boolean fitsWithoutGivenUp(Layout forced, int server) {
        return groups.stream().allMatch(group -> isGivenUp(group, forced, server) || group.isPlacedAlikeIn(forced));
    }

    private static boolean isGivenUp(GroupEntry lost, Layout forced, int server) {
        if (lost.number() == Directory.GROUP || !lost.isKnownTo(forced)) {
            return true;
        }
        GroupEntry present = forced.group(lost.number());
        return !present.unheard() && !present.holders().contains(server) && !lost.isPlacedAlikeIn(forced);
    }
}
